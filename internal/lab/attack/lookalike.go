package attack

// This file is the simulated session of the attack on readers: a reader, or a source that says hello and no more.

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/sim"
	"example.org/wick/internal/service/readers"
	"example.org/wick/sphinx"
)

// A flaw names the defence that a control takes away.
type flaw string

const (
	noFlaw          flaw = ""
	noGreeting      flaw = "a reader's greeting"
	shortCount      flaw = "a reader's counting a whole stock"
	noTicket        flaw = "a reader's ticket"
	oldestFirst     flaw = "a quiet source's being answered on its newest blocks"
	onlyReadersDoze flaw = "the same rule of dozing for both"
)

const (
	// modelSave is how long the service's disks take.
	modelSave = 50 * time.Millisecond
	// A desk's shards have no owner for takeover after it dies.
	takeover = 3 * time.Second
	// A sealed newsroom's source says hello and introduces itself in helloSize bytes, and its readers write as many.
	helloSize   = 320
	welcomeSize = 40
)

// A lookalike is a session with both its ends, and what is seen of it.
type lookalike struct {
	*sim.World
	isReader bool
	flaw     flaw
	seen     linkTrace
	err      error

	config    session.IntakeConfig
	ownerless bool
	table     *readers.Table

	// A source's service.
	intake    *session.Intake
	disk      map[string][]byte
	shelf     session.Row
	welcomeAt time.Time
}

func newLookalike(rng *rand.Rand, reader bool, f flaw, quietSlot time.Duration) *lookalike {
	w := &lookalike{isReader: reader, flaw: f, config: session.IntakeConfig{Capacity: 64, Views: new(session.RecentViews)}}
	if reader && f == shortCount {
		w.config.Capacity = 16
	}
	if f == oldestFirst { // the session never seems old enough to be at rest
		w.config.NetworkTime = func(now time.Time) time.Time { return sim.Genesis.Add(now.Sub(sim.Genesis) / 1000) }
	}
	w.World = sim.New(network, rng, w)
	if reader || f != onlyReadersDoze {
		w.QuietSlot = quietSlot
	}
	w.OnView = func() { w.config.Views.Add(w.Now, w.View) }
	w.OnView()
	w.emptyTable()
	w.dial()
	return w
}

func (w *lookalike) now() float64 { return w.Now.Sub(sim.Genesis).Seconds() }

func (w *lookalike) runUntil(end float64) {
	for w.Advance(sim.Genesis.Add(duration(end))) {
	}
}

func (w *lookalike) dial() {
	random := w.NewRand()
	c := cloak.New(w.Now, cloak.Config{QuietSlot: w.QuietSlot, Mint: &w.Mint, Rand: random})
	source := session.NewSource(w.Now, session.SourceConfig{Service: sim.ServiceKey, Blocks: c.Blocks, Pacer: c.Pacer, Rand: random, Reader: w.isReader})
	c.Cover(source)
	w.SetSource(lookalikeEnd{source, c, w})
}

// noteReply notes what its gateway sees of a reply.
func (w *lookalike) noteReply(label sphinx.Label) {
	w.seen.down = append(w.seen.down, w.now())
	block := slices.IndexFunc(w.Mint.Specs, func(s sphinx.BlockSpec) bool { return s.Label == label })
	gateway := w.Mint.Specs[block].Path[gatewayTier].Ref
	if !slices.Contains(w.View.Nodes(gatewayTier), gateway) {
		w.seen.aged = append(w.seen.aged, w.now())
	}
	if w.OwnIndex(gateway) == 0 {
		w.seen.first = append(w.seen.first, w.now())
	}
}

func (w *lookalike) loseRelays(count int) {
	w.Crash(1, w.Rand.Perm(layerWidth)[:count], 3*time.Second, time.Minute)
}

// loseDesk has the session's owner die, and another node take over.
func (w *lookalike) loseDesk() {
	w.NodeRuns++
	w.replaceOwner()
}

func (w *lookalike) loseCell() {
	w.ServiceRuns++
	w.shelf = nil
	w.replaceOwner()
}

func (w *lookalike) replaceOwner() {
	w.ownerless = true
	w.After(takeover, func() {
		w.ownerless = false
		w.emptyTable()
		if w.intake != nil {
			w.restore()
		}
		if w.isReader && w.flaw == noTicket {
			w.dial()
		}
		w.Publish()
	})
}

func (w *lookalike) emptyTable() {
	protocol := session.NewReaderConfig(w.config, func() time.Duration { return modelSave })
	w.table = readers.New(readers.Config{Protocol: protocol, Memory: 1 << 20, QuietSlot: w.QuietSlot, Send: w.send})
}

func (w *lookalike) restore() {
	var entries []session.Change
	for _, key := range slices.Sorted(maps.Keys(w.disk)) {
		if w.disk[key] != nil {
			entries = append(entries, session.Change{Key: key, Value: w.disk[key]})
		}
	}
	var err error
	w.intake, err = session.RestoreIntake(w.Now, &w.config, w.intake.ID(), entries, slices.Values([]session.Row{w.shelf}), nil)
	w.err = errors.Join(w.err, err)
}

func (w *lookalike) send(replies []session.Reply, hold time.Duration) {
	w.After(hold, func() {
		for i := range replies {
			w.Fire(sim.Number(&replies[i].Block), replies[i].Message)
		}
	})
}

// Reach takes a packet that has come through the layers.
func (w *lookalike) Reach(message []byte, _ bool) {
	switch {
	case w.ownerless:
	case w.isReader:
		w.err = errors.Join(w.err, w.reachTable(message))
	default:
		w.err = errors.Join(w.err, w.reachIntake(message))
	}
	w.Flush()
}

func (w *lookalike) reachTable(message []byte) error {
	p, err := session.ParseReader(message)
	if err != nil || w.table.Receive(w.Now, w.View, p) {
		return err
	}
	return w.table.Open(w.Now, w.View, sim.ServiceKEM, p)
}

func (w *lookalike) reachIntake(message []byte) error {
	if _, isHello, _, _ := session.Route(message); !isHello {
		return w.intake.Receive(w.Now, w.View, message)
	}
	hello, err := session.ParseHello(sim.ServiceKEM, message)
	switch {
	case err != nil:
	case w.intake != nil:
		w.intake.Hello(w.Now, w.View, hello)
	default:
		w.disk = map[string][]byte{}
		w.intake, err = session.Accept(w.Now, w.View, &w.config, hello)
	}
	return err
}

// Flush is the service's.
func (w *lookalike) Flush() {
	switch {
	case w.ownerless:
	case w.isReader:
		for w.table.Advance(w.Now, w.View) {
		}
		w.WakeIntake(w.table.Deadline())
	case w.intake != nil:
		w.welcome()
		w.save(w.intake.Flush(w.Now, w.View))
		w.WakeIntake(when.Earliest(w.intake.Deadline(w.Now, w.View), w.welcomeAt))
	}
}

// welcome answers the source's hello as a newsroom does, after it has saved the conversation and its codename.
func (w *lookalike) welcome() {
	for _, chat := range w.intake.Streams.Streams() {
		switch status := chat.Status(); {
		case status.Received == 0 || status.Written > 0:
		case w.welcomeAt.IsZero():
			w.welcomeAt = w.Now.Add(2 * modelSave)
		case when.Due(w.welcomeAt, w.Now):
			w.welcomeAt = time.Time{}
			w.err = errors.Join(w.err, chat.Write(make([]byte, welcomeSize)))
		}
	}
}

func (w *lookalike) save(b *session.Batch) {
	for _, c := range b.Changes {
		w.disk[c.Key] = c.Value
	}
	if w.shelf == nil {
		w.shelf = make(session.Row, w.config.Capacity)
	}
	for place, sealed := range b.Shelve {
		if sealed != nil {
			w.shelf[place] = sealed
		}
	}
	b.Saved()
	hold := modelSave + b.Wait
	if !w.intake.Confirmed() {
		hold += modelSave // for its seat
	}
	if len(b.Replies) > 0 {
		w.send(b.Replies, hold)
	}
}

// A lookalikeEnd is the real reader or source, with a watcher on its link.
type lookalikeEnd struct {
	*session.Source
	*cloak.Cloak
	w *lookalike
}

func (s lookalikeEnd) Save(now time.Time) {
	mute := s.w.isReader && s.w.flaw == noGreeting
	if s.Welcomed() && !s.Streams.Used() && !mute {
		s.w.err = errors.Join(s.w.err, s.greet())
	}
	s.Flush(now).Saved()
}

func (s lookalikeEnd) greet() error {
	chat, err := s.Streams.Open(false)
	if err != nil {
		return err
	}
	return chat.Write(make([]byte, helloSize))
}

func (s lookalikeEnd) Slot(now time.Time) []byte {
	s.w.seen.up = append(s.w.seen.up, s.w.now())
	return s.Cloak.Slot(now)
}

func (s lookalikeEnd) Receive(now time.Time, label sphinx.Label, payload []byte) error {
	s.w.noteReply(label)
	return s.Cloak.Receive(now, label, payload)
}

func (s lookalikeEnd) Stubs(gateway sphinx.NodeID) []mixnet.Stub {
	stubs := s.Cloak.Stubs(gateway)
	s.w.seen.stubs += len(stubs)
	return stubs
}

func (s lookalikeEnd) Left(now time.Time, holds time.Duration) {
	s.Departed(session.Departure{Number: s.LastNumber(), At: now, Holds: holds})
}
