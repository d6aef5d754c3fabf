package intake

// This file is the life of a session in its owner's memory, and every way in which that moves on.
//
//	loaded ─▶ opening ──────▶ running ──────▶ ended
//	             │               ▲
//	             └─▶ abandoned ──┘
//
// The phase is decided once a pass, at the flush, so it may skip ahead: a session that is taken over
// goes from loaded to wherever it was. From opening, abandoned or ended a resident retires, which
// deletes its state. If records remain, a later call loads a tomb in its place: see tomb.go.
// In any phase it stops if its shard is lost or a save fails.

import (
	"slices"
	"time"

	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/service/pressure"
)

// A phase is a state of a resident, as of its last flush.
type phase uint8

const (
	phaseLoaded    phase = iota // it has had no flush; a tomb, which has no state machine, stays so
	phaseOpening                // its source has yet to show that it has the keys
	phaseAbandoned              // and has taken so long that it may never, so its seat may go to another
	phaseRunning                // both ends have the session
	phaseEnded                  // the session is over, and waits for its source and the application to learn that
)

// unconfirmed reports whether the source has yet to show that it has the keys.
func (p phase) unconfirmed() bool { return p == phaseOpening || p == phaseAbandoned }

// A seatState is whether a session counts against the cluster's limit. It is apart from the phase
// because an opening can be aborted too.
type seatState uint8

const (
	seatFree    seatState = iota
	seatHeld              // the session is running, or opening
	seatLeaving           // it has ended, but would come back to life if that were not saved
)

// advance moves the resident on, after its state machine has been flushed.
func (r *resident) advance(now time.Time) {
	r.phase = r.phaseAt(now)
	if r.machine.Cause() != session.Running && r.seat == seatHeld {
		r.seat = seatLeaving
	}
	r.declare(now)
	r.considerRetiring(now)
}

func (r *resident) phaseAt(now time.Time) phase {
	confirmed := r.machine.Confirmed()
	switch {
	case confirmed && r.machine.Cause() == session.Running:
		return phaseRunning
	case confirmed:
		return phaseEnded
	case now.Before(r.abandonedAt()):
		return phaseOpening
	}
	return phaseAbandoned
}

// abandonedAt returns when the session counts as abandoned, if it is still opening.
func (r *resident) abandonedAt() time.Time {
	return r.since.Add(r.shard.node.stretch(pressure.AbandonedAfter))
}

// leaveSeat frees the seat of a session whose end has just been saved.
func (r *resident) leaveSeat() {
	if r.seat == seatLeaving {
		r.seat = seatFree
		r.shard.setSeat(r.id, false)
	}
}

// considerRetiring lets a session go once both the protocol and the application are done with it,
// or if it is an abandoned opening whose seat is wanted.
func (r *resident) considerRetiring(now time.Time) {
	m := r.machine
	putOut := r.phase == phaseAbandoned && r.shard.node.pressure.Overrun(now)
	if putOut && !r.retiring {
		r.shard.node.metrics.displaced.Add(1)
	}
	done := m.Finished(now) && r.applicationDone()
	r.retiring = putOut || done
	if r.retiring {
		r.tomb = r.ending()
	}
}

// applicationDone reports whether the application wants nothing more of a session that is finished.
func (r *resident) applicationDone() bool {
	switch {
	case r.phase.unconfirmed():
		return true // it was never shown the session
	case r.shard.node.cfg.Handle != nil:
		return r.handled
	}
	// The bytes of a stream that its source has reset count too: they were acknowledged, and are read before the reset.
	return !slices.ContainsFunc(r.machine.Streams.Streams(), func(st *stream.Stream) bool { return st.Unreleased() > 0 })
}
