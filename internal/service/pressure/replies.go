package pressure

// A reply costs the node, the relays and the source, whose next blocks come only once it has got through the last. Whichever
// is short, replies that are written meanwhile only queue, and spend every stock on copies and repairs. All those queues show
// as late acknowledgements. So while most are late, the node has a budget for the writes that it has in flight.
//
// The budget holds back only sessions that have writes in flight. So a delay that is no queue, which shrinks it too, costs little.
// An outage is no overload: nothing is acknowledged then, and writes are taken, to wait for its end.

import (
	"math"
	"slices"
	"time"

	"example.org/wick/internal/protocol/limits"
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
	// If more than clearAbove are, and they earn it over risingAbove times what it is, the cause has gone. It then gets headroom
	// times as much at once. With so much to spare it needs no sharing.
	clearAbove  = 0.85
	risingAbove = 1.1
	headroom    = 2
	// It also needs more than queuedAbove of the acknowledgements to come late. Those of sources that have just left never come, and show no queue.
	queuedAbove = 0.25
	// A write of several packets takes longer with no queue, since it needs them all. So it earns the budget so much more.
	batchCredit = 1.25
	// The budget is in packets' worth of replies. It is never under leastBudget, and so spares a small newsroom whatever its network does.
	packetSize  = 3000
	leastBudget = 128
	// A session that has under fewInFlight is spared. Once it has been refused, it is spared only with none.
	fewInFlight = 4
	// With no budget too, a session may have no more in flight than fills its stream, while its source acknowledges.
	mostInFlight = limits.InteractiveWindow
	// A stream that has under drainedBelow bytes in flight has room, so no write waits for that.
	drainedBelow = 16 << 10
	// Acknowledgements have stalled at under leastLanding a second, or under stalledBelow of the most that there have lately been.
	leastLanding = 8
	stalledBelow = 0.33
	// The budget is lifted once it has refused nothing for liftAfter, or under leastLanding have come for as long. A mere fall is no
	// reason, since editors who are held back make fewer and larger writes.
	liftAfter = 5 * time.Second

	// Measurements fade over recentMemory, the budget over budgetMemory, and the most that has landed over bestMemory.
	recentMemory = 1500 * time.Millisecond
	budgetMemory = 3 * time.Second
	bestMemory   = 15 * time.Second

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
	end    uint64 // in the session's stream
	weight float64
}

// A writer is a session that has lately been written to.
type writer struct {
	writes   []write // in flight, the oldest first
	inFlight float64
	admitted uint64 // bytes, since the last flush
	written  uint64 // as of that
	end      uint64 // what written will be, once the writes that wait for room have had it
	acked    uint64
	ackedAt  time.Time
	refused  time.Time
}

type replies struct {
	writers map[*Account]*writer
	cohorts []*cohort // that are not yet due, the oldest first
	due     time.Duration

	budget   float64 // zero while there is none
	inFlight float64
	sharing  int // the writers that have or want a part of it

	sent, onTime                     float64 // of the cohorts that have lately fallen due
	landed, landedWeight, landedLate float64 // lately, a second
	mostLanded                       float64
	refusedAt, flowingAt, stalledAt  time.Time
}

// Admit decides on a write of some size to a session's stream, which has had so many bytes. It returns zero, or else when to ask again.
// [Machine.Follow] must then be told of the stream at each flush.
//
// The budget is shared equally by the sessions that want it.
func (m *Machine) Admit(now time.Time, a *Account, size int, written, acked uint64) (retryAfter time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.replies
	w := r.writers[a]
	if w == nil {
		w = &writer{acked: acked}
		r.writers[a] = w
	}
	if len(w.writes) == 0 && w.admitted == 0 {
		w.written = written
	}
	switch {
	case w.end > acked+mostInFlight && now.Sub(w.ackedAt) < 2*r.due:
		return r.retryAfter()
	case r.budget > 0 && !r.hasRoom(now, w):
		w.refused = now
		r.refusedAt = now
		return r.retryAfter()
	}
	w.admitted += uint64(size)
	return 0
}

func (w *writer) held(now time.Time) bool { return now.Sub(w.refused) < mostRetry+liftAfter }

func (r *replies) hasRoom(now time.Time, w *writer) bool {
	spared := len(w.writes) == 0 || w.inFlight < fewInFlight && !w.held(now)
	fair := r.inFlight < r.budget/headroom || w.inFlight < r.budget/float64(max(r.sharing, 1))
	return spared || fair && r.inFlight < r.budget
}

// retryAfter has a writer ask about twice in the time that its writes have. Once those have landed it has room.
func (r *replies) retryAfter() time.Duration { return min(max(r.due/2, leastRetry), mostRetry) }

// Follow takes how many of that stream's bytes have been written, and acknowledged. It reports whether it is to be told again.
// With lean, the session is to send what is likely to arrive, and leave the rest to repairs.
func (m *Machine) Follow(now time.Time, a *Account, written, acked uint64) (again, lean bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.replies
	w := r.writers[a]
	if w == nil {
		return false, false
	}
	r.place(w, written, acked)
	if acked > w.acked {
		w.acked = acked
		w.ackedAt = now
	}
	for len(w.writes) > 0 && min(w.writes[0].end, w.end) <= acked {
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
	return w.end > acked, r.pushingBack(now) && w.held(now)
}

// place puts in flight what has been admitted since the last flush, as one write. If the stream has had no room for that, it will come
// behind the write before.
func (r *replies) place(w *writer, written, acked uint64) {
	w.end = max(w.end+w.admitted, written)
	drained := written-acked < drainedBelow
	if drained {
		w.end = written
	}
	repeat := drained && written == w.written
	if w.admitted > 0 && !repeat {
		last := write{cohort: r.cohorts[len(r.cohorts)-1], end: w.end, weight: math.Ceil(float64(w.admitted) / packetSize)}
		last.cohort.sent++
		w.writes = append(w.writes, last)
		w.inFlight += last.weight
		r.inFlight += last.weight
	}
	w.admitted = 0
	w.written = written
}

func (r *replies) dropFirst(w *writer) {
	w.inFlight -= w.writes[0].weight
	r.inFlight -= w.writes[0].weight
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
	r.mostLanded *= fading(elapsed, bestMemory)
	r.sweep(now)
}

func fading(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

func (r *replies) onTimeShare() float64 { return r.onTime / max(r.sent, 1) }

// steer has the budget follow the rate of acknowledgements. So it grows while writes are quick, and shrinks while they are slow.
func (r *replies) steer(now time.Time, fading float64) {
	r.mostLanded = max(r.mostLanded, r.landed)
	if r.landed >= leastLanding {
		r.flowingAt = now
	}
	if r.landed < max(leastLanding, r.mostLanded*stalledBelow) {
		r.stalledAt = now
	}
	share := r.onTimeShare()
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
	case share > clearAbove && carried > r.budget*risingAbove:
		r.budget = headroom * carried
	case carried > r.budget || share <= mostOnTime: // or else loss, and no queue, delays the rest
		r.budget = carried + (r.budget-carried)*fading
	}
}

// sweep gives up old writes, counts the writers, and forgets those that are done.
func (r *replies) sweep(now time.Time) {
	r.sharing = 0
	for a, w := range r.writers {
		for len(w.writes) > 0 && now.Sub(w.writes[0].cohort.due) > (lostAfter-1)*r.due {
			r.dropFirst(w)
		}
		switch {
		case w.held(now) || len(w.writes) > 0:
			r.sharing++
		case w.admitted == 0 && (w.end <= w.acked || now.Sub(w.ackedAt) > lostAfter*r.due):
			delete(r.writers, a)
		}
	}
}
