// Package session is the protocol between a source and the intake, as two pure state machines:
// [Source] and [Intake]. They have no clock, goroutine or I/O. docs/sessions.md is the protocol.
//
// A driver holds one of them under a lock, and after anything that happens to it (a packet, a
// deadline, the application's use of Streams) does this:
//
//	batch := s.Flush(now)    // what must be saved, and what may then be done
//	save(batch.Changes)      // atomically; batches in order; at the intake, behind the fence
//	send(batch.Replies)      // only now, and then report batch.Events
//	batch.Saved()            // received bytes become Readable
//
// If a save fails or its outcome is unknown, the driver drops the state machine and restores a
// new one from the disk. That order alone keeps promise 4, and keeps any block from being spent
// twice. A [Batch] with no changes has no replies.
//
// An Intake's packets are in its batches, and several batches may be on their way to the disk at
// once. A Source's packets come from [Source.Slot], at the times of [Source.NextSlot]; it must not
// be given a slot between a Flush and the end of its save (send cover instead).
package session

import (
	"errors"
	"time"

	"example.org/wick/internal/stream"
	"example.org/wick/internal/supply"
	"example.org/wick/internal/wire"
	"example.org/wick/sphinx"
)

// An ID names a session.
type ID [16]byte

// A Change is one entry of saved state to put, or to delete if Value is nil.
type Change = stream.Change

// The keys of saved state, beside the streams' chunks.
const (
	keyState   = "s"
	keySecrets = "k"
	// KeyReserve holds the intake's saved blocks. It may be left out of a restore, and must be if
	// the disk may be older than the last reply.
	KeyReserve = "r"
)

// ErrDamaged means that saved state is incomplete, or from another version.
var ErrDamaged = errors.New("the session's saved state is damaged")

// A Cause is why a session is over.
type Cause uint8

const (
	Running    Cause = iota // it is not
	Closed                  // in good order
	Aborted                 // by an application
	LostState               // one end came back with an old disk
	Superseded              // the source's folder is an old copy: a newer one has been used
	Unknown                 // the service has no such session any more
	Refused                 // the service is full
)

func (c Cause) String() string {
	return [...]string{
		"running", "closed", "aborted", "one end lost bytes that it had saved",
		"a newer copy of the source's folder has been used", "the service no longer has this session", "refused",
	}[min(c, Refused)]
}

// A Batch is the result of one Flush.
type Batch struct {
	Changes []Change
	Replies []Reply
	Events  []Event
	mark    stream.Mark
}

// Saved tells the state machine that the batch is on disk. It needs the machine's lock.
func (b *Batch) Saved() { b.mark.Saved() }

// A Reply is a message, and the block to send it on.
type Reply struct {
	Block   sphinx.Block
	Message []byte
	// Loose names the block if it never was in a stock, so that no Event tells of it. Otherwise it is zero.
	Loose   BlockID
	Session ID // if Loose
}

// A BlockID names a block within its session, for ever.
type BlockID uint64

// An Event is something that happened to blocks, for measurement. They are made only on request.
type Event struct {
	Kind   EventKind
	Blocks []BlockID

	Purpose Purpose       // Spent
	Issued  supply.Issued // Issued
	Label   sphinx.Label  // Opened, Unopened
	Stream  stream.ID     // Starved
	End     uint64        // Starved: the stream's unsent bytes before this have had to wait
}

// An EventKind says which fields of an [Event] are set.
type EventKind uint8

const (
	Stocked EventKind = iota
	Discarded
	Spent
	Starved
	Issued
	Opened
	Unopened
	Gone
)

// A Purpose is what a block was spent on.
type Purpose uint8

const (
	ForData Purpose = iota
	ForRepair
	ForControl
)

// A life is one run of a source, from start to crash. Later ones are greater. Its low bits are
// random, so that two runs from copies of one folder differ.
type life uint32

const lifeSalt = 1 << 10

func (l life) blocks(numbers ...supply.Number) []BlockID {
	ids := make([]BlockID, len(numbers))
	for i, n := range numbers {
		ids[i] = BlockID(l)<<32 | BlockID(n)
	}
	return ids
}

// end is what the two ends have in common.
type end struct {
	// Streams is for the application to use, while the session is [Running].
	Streams *stream.Mux

	id   ID
	keys keys
	life life

	cause     Cause
	closing   bool      // it is to be Closed once the streams are idle
	peerEnded bool      // the other end knows that it is over
	farewell  time.Time // when it was last told

	heard     time.Time
	roundTrip time.Duration // as measured; zero before the first sample
	jam       jam           // a source's only
	dirty     bool
	changes   []Change // for the next batch, beside the state and the chunks

	trace  bool
	events []Event
}

// ID returns the session's name.
func (e *end) ID() ID { return e.id }

// Cause returns why the session is over, or [Running]. Bytes already received can still be read.
func (e *end) Cause() Cause { return e.cause }

// Closing reports whether Close has been called.
func (e *end) Closing() bool { return e.closing }

// Agreed reports whether the other end knows that the session is over, or never can.
func (e *end) Agreed() bool { return e.peerEnded }

// Heard returns when the other end was last heard from, or zero if not since this end started.
func (e *end) Heard() time.Time { return e.heard }

// Close ends the session in good order, once the other end has saved all that was written.
func (e *end) Close() { e.closing, e.dirty = true, true }

// Abort ends the session at once.
func (e *end) Abort() { e.finish(Aborted, false) }

func (e *end) finish(cause Cause, agreed bool) {
	if e.cause == Running {
		e.cause, e.dirty = cause, true
		e.Streams.Shed()
	}
	if agreed && !e.peerEnded {
		e.peerEnded, e.dirty = true, true
	}
}

// receive takes the streams' part of a packet, and the other end's word on whether all is over.
func (e *end) receive(now time.Time, net supply.Network, body *body, newest, tight bool) (news stream.News) {
	e.heard = now
	if e.cause == Running {
		var err error
		if news, err = e.Streams.Receive(&body.frames, newest, tight); err != nil {
			e.finish(LostState, false)
		}
		e.measure(now, net, news.Sent)
	}
	if body.cause != Running {
		e.finish(body.cause, true)
	}
	return news
}

// fill returns the streams' frames for one packet. Those of a session that was closed in good
// order hold its last acknowledgements; those of one that failed can no longer be trusted.
func (e *end) fill(now time.Time, order stream.Order) ([]byte, stream.Load) {
	if e.cause > Closed {
		return nil, stream.Load{}
	}
	return e.Streams.Fill(now, order)
}

// settle completes a Close that has nothing left to wait for.
func (e *end) settle() {
	if e.closing && e.Streams.Idle() {
		e.finish(Closed, false)
	}
}

// expected returns the round trip to plan with: the measured one, within reach of what the holds
// imply. Copies race, so measuring alone would flatter it, and an outage would do the opposite.
func (e *end) expected(net supply.Network) time.Duration {
	least := unloaded(net)
	return min(max(e.roundTrip, e.jam.roundTrip, least), 2*least+10*time.Second)
}

// unloaded returns the mean round trip of a network with no queues.
func unloaded(net supply.Network) time.Duration {
	const links = 300 * time.Millisecond
	return 6*net.Hold() + links
}

// measure takes the round trip of something sent at that time and answered now.
func (e *end) measure(now time.Time, net supply.Network, sent time.Time) {
	if !sent.IsZero() {
		was := e.expected(net)
		e.roundTrip = was + (min(now.Sub(sent), 2*was)-was)/8
	}
}

func (e *end) emit(event Event) {
	if e.trace {
		e.events = append(e.events, event)
	}
}

func (e *end) emitBlocks(kind EventKind, numbers []supply.Number) {
	if e.trace && len(numbers) > 0 {
		e.emit(Event{Kind: kind, Blocks: e.life.blocks(numbers...)})
	}
}

const stateVersion = 1

// batch collects the unsaved changes. appendOwn appends the state that only one end has.
func (e *end) batch(appendOwn func([]byte) []byte) *Batch {
	b := &Batch{Events: e.events}
	if e.dirty || e.Streams.Dirty() {
		b.Changes, b.mark = e.Streams.Flush(e.changes)
		state := wire.AppendUints(make([]byte, 0, 128), stateVersion, uint64(e.life), uint64(e.cause))
		state = e.Streams.AppendState(wire.AppendFlags(state, e.closing, e.peerEnded))
		b.Changes = append(b.Changes, Change{Key: keyState, Value: appendOwn(state)})
	}
	e.dirty, e.changes, e.events = false, nil, nil
	return b
}

// restore reads what batch saved, and returns a reader of the rest.
func (e *end) restore(entries []Change) *wire.Reader {
	r := wire.NewReader(lookup(entries, keyState))
	r.Require(r.Uint() == stateVersion)
	e.life, e.cause = life(r.Uint32()), Cause(r.Int(int(Refused)))
	r.Flags(&e.closing, &e.peerEnded)
	e.Streams.Restore(r, entries)
	return r
}

func lookup(entries []Change, key string) []byte {
	for _, e := range entries {
		if e.Key == key {
			return e.Value
		}
	}
	return nil
}

// earliest returns the first of the times that are not zero, or zero.
func earliest(times ...time.Time) (first time.Time) {
	for _, t := range times {
		if first.IsZero() || !t.IsZero() && t.Before(first) {
			first = t
		}
	}
	return first
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
