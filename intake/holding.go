package intake

// This file is one session's dealings with the pressure machine: it reports how it stands, draws
// grants, makes way, and frees its memory when its source has gone.

import (
	"sync/atomic"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/service/pressure"
)

const reasonMadeWay = "the service was full, and the seat was needed"

// A holding is what a session has of its node. The driver's lock guards all but the first two.
type holding struct {
	account  pressure.Account
	buffered atomic.Bool // its streams hold bytes

	standing  pressure.Standing // as the service gave it
	heard     time.Time         // when this node last had a packet of its source's
	heldSince time.Time         // when it last went from no memory to some; zero while it has none
	taken     int64             // as of the last pass; see stream.Demand
	borrowing bool              // it holds or wants a grant, or may have been offered one
	admitted  *stream.Stream    // that has replies in flight: see Admit
}

func holder(a *pressure.Account) *resident { return a.Session.(*resident) }

func residentOf(tx *api.Tx) *resident { return (*driver.Tx)(tx).Session().End().(*resident) }

// Wake has the session collect a grant.
func (r *resident) Wake() { r.driver.Kick() }

// SpoolFull reports whether the service's writes to bulk streams must wait.
func (r *resident) SpoolFull() bool { return r.shard.node.store.Full() }

// BulkRoom returns how many bytes of the service's the session's bulk streams may hold.
func (r *resident) BulkRoom() int64 { return r.shard.node.pressure.AnswersRoom() }

// Begin tells the streams what they may take of this pass's packets.
func (r *resident) Begin(time.Time) {
	if !r.isTomb() {
		room := r.shard.node.pressure.Room(&r.account)
		room.Streams = r.shard.node.cfg.Streams
		r.machine.Streams.SetRoom(room)
	}
}

func (r *resident) setStanding(tx *driver.Tx, standing pressure.Standing) {
	if standing != r.standing && !r.isTomb() && r.machine.Cause() == session.Running && tx.Stopped() == nil {
		r.standing = standing
		r.declare(time.Now())
	}
}

// declare tells the machine how the session stands.
func (r *resident) declare(now time.Time) {
	streams := r.machine.Streams
	status := pressure.Status{
		Standing: r.standing, Seated: r.machine.Cause() == session.Running, Opened: r.machine.Accepted(), Heard: r.heard,
		Buffered: int64(streams.Buffered()), Memory: int64(streams.Memory() + streams.Overhead()), Uploads: streams.Uploads(),
	}
	switch {
	case r.machine.Confirmed():
	case r.phase == phaseAbandoned:
		status.Standing = pressure.Abandoned
	default:
		status.Standing = pressure.Opening
	}
	r.buffered.Store(status.Buffered > 0)
	r.shard.node.pressure.Report(now, &r.account, status)
}

// makeWay aborts the session, unless its standing has changed since it was chosen.
func (r *resident) makeWay() {
	n := r.shard.node
	r.driver.Try(func(tx *driver.Tx) error {
		if n.pressure.Leaving(&r.account) && r.machine.Cause() == session.Running {
			tx.Abort(reasonMadeWay)
			n.metrics.displaced.Add(1)
		}
		return nil
	})
}

// drawGrants opens the session's bulk windows as far as the node allows. It returns when it wants
// another pass, or zero.
func (r *resident) drawGrants(now time.Time) time.Time {
	n := r.shard.node
	streams := r.machine.Streams
	demand := streams.Demand()
	if demand.Taken > r.taken {
		n.health.taken.Add(demand.Taken - r.taken)
		n.pressure.Take(demand.Taken - r.taken)
		r.taken = demand.Taken
	}
	if demand.Backlog == 0 && !r.borrowing {
		return time.Time{}
	}
	absentAt := r.machine.Heard().Add(n.stretch(pressure.AwayAfter))
	if r.machine.Cause() != session.Running || !now.Before(absentAt) {
		streams.Revoke()
		demand = stream.Demand{}
	}
	grant := n.pressure.Draw(now, &r.account, demand)
	if grant.Revoke {
		streams.Revoke()
	}
	streams.Grant(int(grant.More))
	r.Begin(now) // the session may just have made grants scarce
	r.borrowing = demand.Backlog > 0
	if !r.borrowing {
		return time.Time{}
	}
	return when.Earliest(absentAt, grant.Due)
}

// freeMemory parks the session's saved bytes if memory is short, and frees all that it can if the
// source is absent. It returns when it wants another pass, or zero.
func (r *resident) freeMemory(now time.Time) time.Time {
	n := r.shard.node
	streams := r.machine.Streams
	if streams.Memory() == 0 {
		r.heldSince = time.Time{}
		return time.Time{}
	}
	if r.heldSince.IsZero() {
		r.heldSince = now
	}

	// A reply to a quiet source gets the same patience, since it is about to be acknowledged.
	lastUse := r.machine.Heard()
	if r.heldSince.After(lastUse) {
		lastUse = r.heldSince
	}
	absentAt := lastUse.Add(n.stretch(pressure.AwayAfter))
	absent := !now.Before(absentAt)
	if !absent && n.pressure.KeepsCopies() {
		return absentAt
	}
	if absent {
		streams.Shed()
	}
	streams.Park(r.shard.disk(r.id))
	if streams.Memory() == 0 {
		r.heldSince = time.Time{}
	}
	switch {
	case streams.Cached() > 0:
		return now // the rest can be parked once this pass has saved it
	case absent:
		return time.Time{}
	}
	return absentAt
}

// readState is the streams' [stream.Disk].
// disk returns where a session's parked bytes are read from.
func (sh *shard) disk(id api.SessionID) stream.Disk {
	return func(key string) ([]byte, error) {
		e, err := sh.Get(statePrefix(id) + key)
		return e.Value, err
	}
}

// closeAccount gives back all that a session that has stopped had of its node.
func (r *resident) closeAccount() {
	now := time.Now()
	r.shard.node.pressure.Draw(now, &r.account, stream.Demand{})
	r.shard.node.pressure.Report(now, &r.account, pressure.Status{})
}
