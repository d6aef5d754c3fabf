package session

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

// A goldenSession is both ends' disks, and messages that have yet to arrive.
type goldenSession struct {
	At             time.Time
	ID             ID
	Source, Intake map[string][]byte
	Hello, Verdict []byte
	Forward, Reply []byte // each has sampleSize bytes of one stream
}

const sampleSize = 100

func makeGoldenSession(t *testing.T) (g goldenSession) {
	w := newWorld(t, 1, lossy().losing(0))
	w.onPacket = func(message []byte) { g.Hello = bytes.Clone(message) }
	w.until(time.Minute, func() bool { return g.Hello != nil })
	g.Verdict = must.Get(ParseHello(sim.ServiceKEM, g.Hello))(t).Refuse()[0].Message
	w.onPacket = nil
	w.open()
	w.source.Streams.SetDiskless() // for the newest form of the state
	w.intake.Streams.SetDiskless()
	w.cutOneStream()
	w.openAllStreamsBut(1)

	w.Filter = func(bool) bool { return false }
	w.onPacket = func(message []byte) { g.Forward = bytes.Clone(message) }
	w.onFlight = func(b *Batch) { g.Reply = bytes.Clone(b.Replies[0].Message) }
	w.write(stream.Source, must.Get(w.source.Streams.Open(false))(t), sampleSize)
	w.write(stream.Intake, must.Get(w.intake.Streams.Open(false))(t), sampleSize)
	w.until(time.Minute, func() bool { return g.Forward != nil && g.Reply != nil })
	w.run(100 * time.Millisecond) // for the intake's commit
	g.At = w.Now
	g.ID = w.source.ID()
	g.Source = w.ends[stream.Source].disk
	g.Intake = w.ends[stream.Intake].disk
	return g
}

// cutOneStream leaves each end with one stream to remember as cut.
func (w *world) cutOneStream() {
	for side, streams := range []*stream.Mux{w.source.Streams, w.intake.Streams} {
		s := must.Get(streams.Open(false))(w.tb)
		w.write(stream.Side(side), s, 1)
		s.Reset()
	}
	w.require(w.until(time.Minute, func() bool {
		all := slices.Concat(w.source.Streams.Streams(), w.intake.Streams.Streams())
		for _, s := range all {
			s.Close()
		}
		return len(all) == 0
	}), "the streams did not finish")
}

// openAllStreamsBut leaves each end room for so many more interactive streams, and no other.
func (w *world) openAllStreamsBut(spare int) {
	for side, streams := range []*stream.Mux{w.source.Streams, w.intake.Streams} {
		for i := range 2*limits.MaxStreams - spare {
			w.write(stream.Side(side), must.Get(streams.Open(i%2 == 0))(w.tb), 0)
		}
	}
	w.run(time.Minute)
}

func TestACrowdedSessionKeepsItsCuts(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0))
	w.open()
	w.cutOneStream()
	check := func() {
		t.Helper()
		g := goldenSession{At: w.Now, ID: w.source.ID(), Source: w.ends[stream.Source].disk, Intake: w.ends[stream.Intake].disk}
		source, intake, sourceErr, intakeErr := g.restore()
		must.Succeed(t, errors.Join(sourceErr, intakeErr))
		if !reflect.DeepEqual(source.Streams.Cuts(), w.source.Streams.Cuts()) || !reflect.DeepEqual(intake.Streams.Cuts(), w.intake.Streams.Cuts()) {
			t.Errorf("after a restart the cuts are %v and %v", source.Streams.Cuts(), intake.Streams.Cuts())
		}
	}
	w.openAllStreamsBut(0)
	check()

	for _, s := range slices.Concat(w.source.Streams.Streams(), w.intake.Streams.Streams()) {
		s.Close()
	}
	w.run(10 * time.Minute)
	check()
}

func (g goldenSession) restore() (source *Source, intake *Intake, sourceErr, intakeErr error) {
	source, sourceErr = restoreSource(g.At, (&party{disk: g.Source}).entries())
	intake, intakeErr = (&party{disk: g.Intake}).restoreIntake(g.At, new(lossy().config), g.ID)
	return source, intake, sourceErr, intakeErr
}

// received returns how many bytes a message puts on an end's streams.
func (e *end) received(t *testing.T, k *key, message []byte) (n int) {
	kind, _, sealed, _ := unwrap(message)
	p := must.Get(parseBody(k.open(kind, sealed), kind == kindReply))(t)
	must.Get(e.Streams.Receive(&p.frames, true))(t)
	for _, s := range e.Streams.Streams() {
		n += s.Unreleased()
	}
	return n
}

func TestGoldenSession(t *testing.T) {
	both := version.Format{Oldest: 4, Newest: stateFormat.Newest + protocolFormat.Newest - 1} // a step in either takes a new sample
	create := func() goldenSession { return makeGoldenSession(t) }
	cutsApart := golden.Values(t, "session-with-cuts-apart", version.Format{Newest: 1}, create)
	spoken := 0
	for _, g := range append(golden.Values(t, "session", both, create), cutsApart...) {
		source, intake, sourceErr, intakeErr := g.restore()
		must.Succeed(t, errors.Join(sourceErr, intakeErr))
		hello := must.Get(ParseHello(sim.ServiceKEM, g.Hello))(t)
		if hello.ID != g.ID {
			t.Errorf("the hello is %+v", hello)
		}
		_, _, sealed, _ := unwrap(g.Verdict)
		if cause, _, _, err := parseVerdict(&hello.secret, g.ID, sealed); cause != Refused || (err == nil) != hello.Spoken() {
			t.Errorf("the verdict is %v, %v", cause, err)
		}
		if _, apart := g.Source["c"]; apart && reflect.DeepEqual(source.Streams.Cuts(), stream.Cuts("")) {
			t.Error("the cuts were not read")
		}
		if intake.Stock() == 0 {
			t.Error("the shelved blocks were not read")
		}
		if n := source.received(t, &source.keys.reply, g.Reply); n != sampleSize {
			t.Errorf("the reply brought %d bytes", n)
		}
		if !hello.Spoken() {
			if err := intake.Receive(g.At, nil, g.Forward); err != ErrForged {
				t.Errorf("a packet of version %d gives %v", hello.version, err)
			}
			continue
		}
		spoken++
		if n := intake.received(t, &intake.keys.forward, g.Forward); n != sampleSize {
			t.Errorf("the packet brought %d bytes", n)
		}
	}
	if spoken == 0 {
		t.Error("no sample is of the version that is spoken")
	}
}

func TestNewerStateIsNotDamaged(t *testing.T) {
	g := makeGoldenSession(t)
	g.Source[keyState][0] = byte(stateFormat.Newest + 1)
	g.Intake[keyState][0] = byte(stateFormat.Newest + 1)
	_, _, sourceErr, intakeErr := g.restore()
	if !errors.Is(sourceErr, version.ErrNewer) || !errors.Is(intakeErr, version.ErrNewer) {
		t.Errorf("the source says %v, and the intake %v", sourceErr, intakeErr)
	}
}

func TestASourceIsToldWhatTheServiceSpeaks(t *testing.T) {
	for want, speaks := range map[error]uint64{version.ErrNewer: uint64(sourceVersion + 1), version.ErrRetired: uint64(sourceVersion - 1)} {
		w := newWorld(t, 1, lossy())
		w.admit = func(h *Hello) []Reply {
			plain := wire.AppendUints(make([]byte, 8), uint64(Running), 0, speaks, speaks)
			plain = append(plain, "and what a later release adds"...)
			return answer(h.ID, h.life, &h.supply, func() []byte { return h.secret.seal(kindVerdict, h.ID, nil, plain) })
		}
		w.require(w.until(5*time.Minute, func() bool { return w.source.Mismatch() == want }), "it was not told %v", want)
		w.admit = nil // the service goes back, or catches up
		w.open()
		w.require(w.source.Mismatch() == nil && w.source.Cause() == Running, "it did not carry on")
	}
}
