package session

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
	"example.org/wick/sphinx"
)

// A bench is the two ends of a session in mid-conversation, with no network between them, so that
// either can be replaced by a peer that has the keys and says anything.
type bench struct {
	tb     testing.TB
	now    time.Time
	view   *sim.View
	config IntakeConfig
	id     ID
	disks  [2]party
	mint   sim.Mint
	source *cloaked
	intake *Intake
}

// benches returns a function that makes the same bench each time.
func benches(f *testing.F) func(testing.TB) *bench {
	c := lossy().losing(0)
	c.config.Capacity = 8
	w := newWorld(f, 1, c).open()
	chat := w.chat(false)
	bulk := w.chat(true)
	w.say(stream.Source, bulk, 5000)
	w.say(stream.Source, chat, 30)
	w.say(stream.Intake, chat, 5000)
	w.run(25 * time.Millisecond)
	return func(tb testing.TB) *bench {
		b := &bench{tb: tb, now: w.Now, view: w.View, config: w.config, id: w.source.ID()}
		for side, p := range w.ends {
			b.disks[side].disk = maps.Clone(p.disk)
		}
		b.require(b.restartSource() == nil && b.restartIntake() == nil, "the bench cannot be restored")
		return b
	}
}

func (b *bench) require(ok bool, problem string) {
	if !ok {
		b.tb.Helper()
		b.tb.Fatal(problem)
	}
}

func (b *bench) restartSource() (err error) {
	config := cloak.Config{Mint: &b.mint, Rand: rand.NewChaCha8([32]byte{})}
	b.source, err = newCloaked(b.now, config, b.disks[stream.Source].entries())
	if err == nil {
		b.source.SetNetwork(b.now, b.view, []cloak.Mailbox{{Gateway: b.view.Nodes(sim.GatewayTier)[0]}})
	}
	return err
}

func (b *bench) restartIntake() (err error) {
	b.intake, err = b.disks[stream.Intake].restoreIntake(b.now, &b.config, b.id)
	return err
}

func (b *bench) save(side stream.Side, batch *Batch, deadline time.Time) {
	b.require(deadline.IsZero() || deadline.After(b.now), "a deadline that has passed, which would spin")
	b.disks[side].shelve(batch.Shelve)
	for _, c := range batch.Changes {
		b.disks[side].disk[c.Key] = bytes.Clone(c.Value)
		if c.Value == nil {
			delete(b.disks[side].disk, c.Key)
		}
	}
	batch.Saved()
}

// slot returns the source's next message, or nil.
func (b *bench) slot() []byte {
	batch := b.source.Flush(b.now)
	b.save(stream.Source, batch, b.source.Deadline())
	message := b.source.Slot(b.now)
	b.require(len(message) <= sphinx.PayloadSize, "a message that fits no packet")
	b.require(b.source.CredentialBytes() <= 16<<10, "too many credentials")
	return message
}

func (b *bench) replies() []Reply {
	batch := b.intake.Flush(b.now, b.view)
	b.save(stream.Intake, batch, b.intake.Deadline(b.now, b.view))
	b.require(b.intake.Stock() <= b.config.Capacity, "a stock beyond the capacity")
	b.require(len(batch.Replies) == 0 || len(batch.Changes) > 0, "replies that wait for no save")
	for _, reply := range batch.Replies {
		b.require(len(reply.Message) <= sphinx.PayloadSize, "a reply that fits no packet")
	}
	return batch.Replies
}

// toSource delivers a message on the source's newest block.
func (b *bench) toSource(message []byte) {
	if last := len(b.mint.Specs) - 1; last >= 0 {
		spec := b.mint.Specs[last]
		b.mint.Specs = b.mint.Specs[:last]
		_ = b.source.Receive(b.now, spec.Label, sim.Payload(spec, message))
	}
}

// act lets time pass and has the application do something, as the bits of action say. It reports
// whether they also ask for a restart.
func (b *bench) act(e *end, action byte) (restart bool) {
	b.now = b.now.Add([...]time.Duration{0, 300 * time.Millisecond, 10 * time.Second, 2 * time.Minute}[action>>6])
	if streams := e.Streams.Streams(); len(streams) > 0 && e.cause == Running {
		switch s := streams[int(action>>3&7)%len(streams)]; action & 7 {
		case 1:
			_ = s.Write(make([]byte, 5000))
		case 2:
			s.Release(len(s.Peek()))
		case 3:
			s.CloseWrite()
		case 4:
			s.Reset()
		case 5:
			e.Close()
		}
	}
	return action&7 == 7
}

// honest returns what each end of a bench says when left alone, as scripts of actions and bodies.
func honest(b *bench) (forward, replies [][]byte) {
	step := func(script []byte, k *key, message []byte) []byte {
		kind, _, sealed, _ := unwrap(message)
		return wire.AppendBlob(append(script, 1<<6|byte(len(script)%8)), k.open(kind, sealed).Rest())
	}
	var said, answered []byte
	for i := range 8 {
		b.now = b.now.Add(time.Second)
		if message := b.slot(); message != nil {
			said = step(said, &b.source.keys.forward, message)
			_ = b.intake.Receive(b.now, b.view, message)
		}
		if out := b.replies(); len(out) > 0 {
			answered = step(answered, &b.source.keys.reply, out[0].Message)
			b.toSource(out[0].Message)
		}
		if i%3 == 1 {
			forward = append(forward, bytes.Clone(said))
			replies = append(replies, bytes.Clone(answered))
		}
	}
	return forward, replies
}

func FuzzHostileSource(f *testing.F) {
	fresh := benches(f)
	scripts, _ := honest(fresh(f))
	for _, script := range scripts {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		b := fresh(t)
		for r := wire.NewReader(script); r.More(); {
			action := r.Bytes(1)[0]
			plain := r.Blob()
			b.intake.Streams.SetRoom(roomWhen(action&7 == 6))
			_ = b.intake.Receive(b.now, b.view, b.intake.keys.forward.seal(kindForward, b.id, nil, plain[:min(len(plain), bodyRoom)]))
			restart := b.act(&b.intake.end, action)
			b.replies()
			b.require(!restart || b.restartIntake() == nil, "the source has spoilt the saved state")
		}
		b.require(b.restartIntake() == nil, "the source has spoilt the saved state")
	})
}

func FuzzHostileIntake(f *testing.F) {
	fresh := benches(f)
	_, scripts := honest(fresh(f))
	for _, script := range scripts {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		b := fresh(t)
		b.slot()
		for r := wire.NewReader(script); r.More(); {
			action := r.Bytes(1)[0]
			plain := r.Blob()
			b.toSource(b.source.keys.reply.seal(kindReply, b.id, nil, plain[:min(len(plain), bodyRoom)]))
			restart := b.act(&b.source.end, action)
			b.slot()
			b.require(!restart || b.restartSource() == nil, "the intake has spoilt the saved state")
		}
		b.require(b.restartSource() == nil, "the intake has spoilt the saved state")
	})
}

// FuzzRestore replaces one entry on one end's disk. Whatever is accepted must be safe to run.
func FuzzRestore(f *testing.F) {
	fresh := benches(f)
	for side, p := range fresh(f).disks {
		for _, e := range p.entries() {
			f.Add(side == 0, e.Key, e.Value)
		}
	}
	f.Fuzz(func(t *testing.T, source bool, key string, value []byte) {
		b := fresh(t)
		side := map[bool]stream.Side{true: stream.Source, false: stream.Intake}[source]
		b.disks[side].disk[key] = value
		if b.restartSource() == nil && b.restartIntake() == nil {
			honest(b)
		}
	})
}

// FuzzHello is a stranger's first message: as it comes, and as the plaintext of a hello.
func FuzzHello(f *testing.F) {
	w := newWorld(f, 1, lossy())
	message := w.source.hello(w.Now)
	hello, err := ParseHello(sim.ServiceKEM, message)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(message)
	f.Add(hello.plaintext())
	hello.Knock = true
	f.Add(hello.plaintext())
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, _, trimmed, err := Route(input); err == nil {
			_, _ = ParseHello(sim.ServiceKEM, trimmed)
		}
		h, err := parseHello(hello.ID, input)
		if err != nil {
			return
		}
		if len(h.Demand(h.Challenge, h.Work())) > verdictCopies {
			t.Fatal("too many replies to a stranger")
		}
		b := &bench{tb: t, now: w.Now, view: w.View, config: w.config}
		b.disks[stream.Intake].disk = map[string][]byte{}
		b.intake, err = Accept(b.now, b.view, &b.config, h)
		if err == nil {
			b.replies()
			b.require(b.restartIntake() == nil, "the hello has spoilt the saved state")
		}
	})
}

// FuzzAnswerToHello is whatever comes back on a hello's block: as it is, and as a verdict's plaintext.
func FuzzAnswerToHello(f *testing.F) {
	f.Add(wire.AppendUints(make([]byte, 8), uint64(Running), 10))
	f.Add(append(envelop(kindWelcome, ID{}, 1200), make([]byte, 1200)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		w := newWorld(t, 1, lossy())
		w.source.hello(w.Now)
		message := bytes.Clone(input)
		copy(message[min(3, len(message)):], w.source.id[:])
		for i, m := range [][]byte{message, w.source.secret.seal(kindVerdict, w.source.id, nil, input)} {
			_ = w.source.Receive(w.Now, w.Mint.Specs[i].Label, sim.Payload(w.Mint.Specs[i], m))
		}
		puzzle := w.source.Puzzle()
		w.require(w.source.offer != nil && (puzzle == nil || puzzle.Bits <= limits.MaxWork), "the source was taken in")
	})
}
