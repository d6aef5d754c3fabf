package intake

// This file is one session's part in room.go: it draws grants, gives up those that are not used, and
// frees the memory of a session whose source has gone.

import (
	"sync/atomic"
	"time"

	"example.org/wick/internal/session"
	"example.org/wick/internal/when"
)

// leastUse is what a session must receive between two reviews to keep its grant while others wait. It is two
// packets, where the slowest pacing sends fifty.
const leastUse = 6 << 10

// A holding is what a session has of its node's room. All but buffered belongs to the pass.
type holding struct {
	buffered atomic.Int64 // its part of usage.buffered
	memory   int64        // its part of usage.memory
	since    time.Time    // when it last went from no memory to some
	heldBack bool         // its part of health.heldBack
	taken    int64        // as of the last pass; see stream.Demand

	borrower  borrower
	borrowing bool      // it holds or wants a grant, or may have been offered one
	reviewAt  time.Time // when its use of its grant is next judged; zero if it has none
	reviewed  int64     // taken, at the last review
}

// patience returns how long a source may be silent, or slow, before the room that it has is given up.
func (r *resident) patience() time.Duration {
	return when.Stretch(awayAfter, r.shard.node.port.View().Hold())
}

// SpoolFull reports whether the service's writes to bulk streams must wait.
func (r *resident) SpoolFull() bool { return r.shard.node.store.Full() }

// Begin tells the streams what they may take of this pass's packets.
func (r *resident) Begin(time.Time) {
	if !r.isTomb() {
		room, _ := r.room()
		r.machine.Streams.SetRoom(room)
	}
}

// drawGrants opens the session's bulk windows as far as the node allows. It returns when it wants
// another pass, or zero.
func (r *resident) drawGrants(now time.Time) time.Time {
	n := r.shard.node
	h := &r.holding
	streams := r.machine.Streams
	demand := streams.Demand()
	n.countTaken(demand.Taken - h.taken)
	h.taken = demand.Taken
	if demand.Backlog == 0 && !h.borrowing {
		return time.Time{}
	}

	// Take the grant back from a source that has gone, or that hardly uses it while others wait.
	absentAt := r.machine.Heard().Add(r.patience())
	if r.machine.Cause() != session.Running || !now.Before(absentAt) {
		streams.Revoke()
		r.stopBorrowing()
		return time.Time{}
	}
	if r.wastesGrant(now, int64(demand.Granted)) {
		streams.Revoke()
		n.grants.settle(&h.borrower, 0, 0) // so that it goes to the back of the queue
		demand = streams.Demand()
	}
	// Tell the pool what the session holds and wants, and pass on what it gives.
	_, withinQuota := r.room()
	if !withinQuota {
		demand.Wanted = 0
	}
	more := n.grants.settle(&h.borrower, int64(demand.Granted), int64(demand.Wanted))
	streams.Grant(int(more))
	room, _ := r.room() // the session may just have made grants scarce
	streams.SetRoom(room)

	// A session that has a grant is reviewed after a while, to see whether it has used it.
	granted := demand.Granted > 0 || more > 0
	h.borrowing = demand.Backlog > 0
	r.setHeldBack(h.borrowing && !granted && withinQuota)
	if !granted {
		h.reviewAt = time.Time{}
	} else if h.reviewAt.IsZero() {
		h.reviewAt = now.Add(r.patience())
		h.reviewed = h.taken
	}
	if !h.borrowing {
		return time.Time{}
	}
	return when.Earliest(absentAt, h.reviewAt)
}

// wastesGrant holds a review, if one is due. It reports whether others wait while this session has
// hardly used its grant, or still holds far more than its portion.
func (r *resident) wastesGrant(now time.Time, granted int64) bool {
	h := &r.holding
	if !when.Due(h.reviewAt, now) {
		return false
	}
	h.reviewAt = time.Time{}
	contended, portion := r.shard.node.grants.standing()
	return contended && (h.taken-h.reviewed < leastUse || granted > 2*portion)
}

func (r *resident) stopBorrowing() {
	h := &r.holding
	if h.borrowing {
		r.shard.node.grants.settle(&h.borrower, 0, 0)
	}
	h.borrowing = false
	h.reviewAt = time.Time{}
	r.setHeldBack(false)
}

func (r *resident) setHeldBack(heldBack bool) {
	if heldBack != r.holding.heldBack {
		r.shard.node.health.heldBack.Add(sign(heldBack))
	}
	r.holding.heldBack = heldBack
}

// freeMemory parks the session's saved bytes if memory is short, and frees all that it can if the
// source is absent. It returns when it wants another pass, or zero.
func (r *resident) freeMemory(now time.Time) time.Time {
	h := &r.holding
	streams := r.machine.Streams
	if h.memory == 0 {
		h.since = now
	}
	r.account()
	if h.memory == 0 {
		return time.Time{}
	}

	// A reply to a quiet source gets the same patience, since it is about to be acknowledged.
	lastUse := r.machine.Heard()
	if h.since.After(lastUse) {
		lastUse = h.since
	}
	absentAt := lastUse.Add(r.patience())
	absent := !now.Before(absentAt)
	if !absent && r.shard.node.roomForCopies() {
		return absentAt
	}
	if absent {
		streams.Shed()
	}
	streams.Park(r.readState)
	r.account()
	switch {
	case streams.Cached() > 0:
		return now // the rest can be parked once this pass has saved it
	case absent:
		return time.Time{}
	}
	return absentAt
}

// readState is the streams' [stream.Disk].
func (r *resident) readState(key string) ([]byte, error) {
	e, err := r.shard.Get(statePrefix(r.id) + key)
	return e.Value, err
}

func (r *resident) account() {
	streams := r.machine.Streams
	r.setUsage(int64(streams.Buffered()), int64(streams.Memory()))
}

func (r *resident) setUsage(buffered, memory int64) {
	h := &r.holding
	total := &r.shard.node.usage
	before := h.buffered.Swap(buffered)
	total.buffered.Add(buffered - before)
	total.memory.Add(memory - h.memory)
	h.memory = memory
}
