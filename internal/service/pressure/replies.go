package pressure

// A reply costs the node, the relays and the source, whose next blocks come only once it has got through the last. Whichever
// is short, replies that are written meanwhile only queue, and spend every stock on copies and repairs. All those queues show
// as late acknowledgements. So while most are late, the node has a budget for the writes that it has in flight.
//
// An outage is no overload: nothing is acknowledged then, and writes are taken, to wait for its end.

import (
	"math"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// A write is on time if it is acknowledged within dueAfter, and dueSyncs of the disk's syncs. With no queue nine in ten are.
	dueAfter = 4 * time.Second
	dueSyncs = 4
	// One that has waited for lostAfter times as long no longer counts, since its source may have gone.
	lostAfter = 4

	// The budget begins once fewer than jammedBelow are on time, and does not fall while more than mostOnTime are.
	jammedBelow = 0.3
	mostOnTime  = 0.5
	// It also needs more than queuedAbove of the acknowledgements to come late. Those of sources that have just left never come, and show no queue.
	queuedAbove = 0.25
	// A write of several packets takes longer with no queue, since it needs them all. So it earns the budget so much more.
	batchCredit = 1.25
	// The budget is in packets' worth of replies. It is never under leastBudget, and so spares a small newsroom whatever its network does.
	packetSize  = 3000
	leastBudget = 128
	// Writes that leave together are acknowledged together, and would keep coming in waves. So the budget is spent evenly, in
	// no less than spentWithin of the time that a write has, and evenOver's worth at a time.
	spentWithin = 0.9
	evenOver    = 500 * time.Millisecond
	// Acknowledgements have stalled at under leastLanding a second, or under stalledBelow of the most that there have lately been.
	leastLanding = 8
	stalledBelow = 0.33
	// The budget is lifted once it has refused nothing for liftAfter, or they have stalled for as long.
	liftAfter = 5 * time.Second

	// Measurements fade over recentMemory, the budget over budgetMemory, and a session's use over useMemory.
	recentMemory = 1500 * time.Millisecond
	budgetMemory = 3 * time.Second
	useMemory    = 15 * time.Second
	// A session is light if its use is under lightShare of that of the sessions that ask, as an average over meanOver writes.
	lightShare = 0.6
	meanOver   = 64
	// A write counts toward that use as its bytes, and writeUse more.
	writeUse = 300

	leastRetry = time.Second
	mostRetry  = 10 * time.Second
)

// A cohort is the writes that were admitted between two measurements.
type cohort struct {
	due          time.Time
	sent, onTime float64
}

type write struct {
	cohort *cohort
	end    uint64 // in the session's stream; zero until it has been flushed
	weight float64
	light  bool
}

// A writer is a session that has lately been written to.
type writer struct {
	writes   []write // in flight, the oldest first
	inFlight float64
	written  uint64
	use      float64
	light    bool
	refused  time.Time // zero if its last write was admitted
}

type replies struct {
	writers map[*Account]*writer
	cohorts []*cohort // that are not yet due, the oldest first
	due     time.Duration

	budget                  float64 // zero while there is none
	inFlight, lightInFlight float64
	paidUntil               time.Time // when the pace will have caught up with the writes so far
	sharing, waiting        int       // the writers that have or want a part of it, and those that have been refused
	meanUse                 float64

	sent, onTime                     float64 // of the cohorts that have lately fallen due
	landed, landedWeight, landedLate float64 // lately, a second
	mostLanded                       float64
	refusedAt, flowingAt, stalledAt  time.Time
}

// Admit decides on a write of some size to a session's stream, which has had so many bytes. It returns zero, or else when to ask again.
// [Machine.Follow] must then be told of the stream at each flush.
//
// The budget is shared equally by the sessions that want it. The light ones have as much again among them.
func (m *Machine) Admit(now time.Time, a *Account, size int, written uint64) (retryAfter time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.replies
	w := r.writers[a]
	if w == nil {
		w = new(writer)
		r.writers[a] = w
	}
	if len(w.writes) == 0 {
		w.written = written
	}
	use := w.use + float64(size) + writeUse
	r.meanUse += (use - r.meanUse) / meanOver
	w.light = use < lightShare*r.meanUse
	fair := r.inFlight < r.budget && !now.Before(r.paidUntil) && w.inFlight < r.budget/float64(max(r.sharing, 1))
	if r.budget > 0 && !fair && !(w.light && r.lightInFlight < r.budget) {
		w.refused = now
		r.refusedAt = now
		// Each asks about twice for one turn, and those that have had less ask sooner.
		turn := float64(r.waiting) / max(r.landed, leastLanding) * w.use / r.meanUse
		return min(max(time.Duration(turn/2*float64(time.Second)), leastRetry), mostRetry)
	}
	w.refused = time.Time{}
	if n := len(w.writes); n == 0 || w.writes[n-1].end > 0 { // or else both leave together
		w.writes = append(w.writes, write{cohort: r.cohorts[len(r.cohorts)-1], light: w.light})
		r.weigh(w, &w.writes[n], 1)
	}
	return 0
}

// Follow takes how many of that stream's bytes have been written, and acknowledged. It reports whether any write is in flight.
// With lean, the session is to send what is likely to arrive, and leave the rest to repairs.
func (m *Machine) Follow(now time.Time, a *Account, written, acked uint64) (inFlight, lean bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.replies
	w := r.writers[a]
	if w == nil {
		return false, false
	}
	if n := len(w.writes); n > 0 && w.writes[n-1].end == 0 {
		last := &w.writes[n-1]
		if written <= w.written { // it was a repeat, or waits for room
			r.weigh(w, last, 0)
			w.writes = w.writes[:n-1]
		} else {
			size := float64(written - w.written)
			last.end = written
			last.cohort.sent++
			r.weigh(w, last, math.Ceil(size/packetSize))
			r.pay(now, last.weight)
			w.use += size + writeUse
		}
	}
	w.written = written
	for len(w.writes) > 0 && w.writes[0].end <= acked {
		first := w.writes[0]
		if now.Before(first.cohort.due) {
			first.cohort.onTime++
		} else {
			r.landedLate += 1 / recentMemory.Seconds()
		}
		r.landed += 1 / recentMemory.Seconds()
		earned := first.weight
		if earned > 1 {
			earned *= batchCredit
		}
		r.landedWeight += earned / recentMemory.Seconds()
		r.dropFirst(w)
	}
	return len(w.writes) > 0, r.pushingBack(now) && !w.light
}

func (r *replies) weigh(w *writer, which *write, weight float64) {
	more := weight - which.weight
	which.weight = weight
	w.inFlight += more
	r.inFlight += more
	if which.light {
		r.lightInFlight += more
	}
}

func (r *replies) pay(now time.Time, weight float64) {
	if r.budget > 0 {
		cost := time.Duration(weight / r.budget * spentWithin * float64(r.due))
		r.paidUntil = when.Latest(r.paidUntil, now.Add(-evenOver)).Add(cost)
	}
}

func (r *replies) dropFirst(w *writer) {
	r.weigh(w, &w.writes[0], 0)
	w.writes = slices.Delete(w.writes, 0, 1)
}

func (r *replies) pushingBack(now time.Time) bool {
	return r.budget > 0 && now.Sub(r.refusedAt) < liftAfter
}

// measure lets time pass. due is how long the next writes have.
func (r *replies) measure(now time.Time, elapsed, due time.Duration) {
	for len(r.cohorts) > 0 && !now.Before(r.cohorts[0].due) {
		r.sent += r.cohorts[0].sent
		r.onTime += r.cohorts[0].onTime
		r.cohorts = r.cohorts[1:]
	}
	r.due = due
	r.cohorts = append(r.cohorts, &cohort{due: now.Add(due)})
	r.steer(now, fading(elapsed, budgetMemory))
	for _, recent := range []*float64{&r.sent, &r.onTime, &r.landed, &r.landedWeight, &r.landedLate} {
		*recent *= fading(elapsed, recentMemory)
	}
	r.mostLanded *= fading(elapsed, useMemory)
	r.sweep(now, fading(elapsed, useMemory))
}

func fading(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

// steer has the budget follow the rate of acknowledgements. So it grows while writes are quick, and shrinks while they are slow.
func (r *replies) steer(now time.Time, fading float64) {
	r.mostLanded = max(r.mostLanded, r.landed)
	if r.landed >= max(leastLanding, r.mostLanded*stalledBelow) {
		r.flowingAt = now
	} else {
		r.stalledAt = now
	}
	share := r.onTime / max(r.sent, 1)
	carried := max(r.landedWeight*r.due.Seconds(), leastBudget)
	switch {
	case r.budget == 0:
		flowed := now.Sub(r.stalledAt) > r.due // since the writes that are being judged were admitted
		queued := r.landedLate > r.landed*queuedAbove
		if flowed && queued && r.sent >= leastLanding && share < jammedBelow && r.inFlight > carried {
			r.budget = carried
		}
	case !r.pushingBack(now) && r.inFlight < r.budget, now.Sub(r.flowingAt) >= liftAfter:
		r.budget = 0
	case carried > r.budget || share <= mostOnTime: // or else loss, and no queue, delays the rest
		r.budget = carried + (r.budget-carried)*fading
	}
}

// sweep gives up old writes, counts the writers, and forgets those that have little use left.
func (r *replies) sweep(now time.Time, fading float64) {
	r.sharing = 0
	r.waiting = 0
	for a, w := range r.writers {
		for len(w.writes) > 0 && now.Sub(w.writes[0].cohort.due) > (lostAfter-1)*r.due {
			r.dropFirst(w)
		}
		w.use *= fading
		switch {
		case now.Sub(w.refused) < 2*mostRetry:
			r.waiting++
			r.sharing++
		case len(w.writes) > 0:
			r.sharing++
		case w.use < writeUse/2:
			delete(r.writers, a)
		}
	}
}
