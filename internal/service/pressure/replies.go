package pressure

// A reply costs the relays and the source, whose next blocks come only once it has got through the last. If either is short,
// replies that are written meanwhile only queue, and spend every stock on copies and repairs. That shows as late acknowledgements.
// So a session that has many replies in flight, and gets those late, is held to a window, as in TCP. The window halves in
// each round of late acknowledgements, and doubles in each round of timely ones.
//
// A session with few in flight is never refused, whatever the delay. Nor is any in an outage, when nothing is acknowledged.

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
	// The node's replies are queueing once more than jammedAbove of its latest lateOver acknowledgements were late, until fewer than clearBelow are.
	jammedAbove = 0.6
	clearBelow  = 0.3
	lateOver    = 64

	// Writes are weighed in packets. A session gets a window if it has more than fewInAJam in flight while the node's replies are
	// queueing, or more than fewAlone while only its own are.
	packetSize = 3000
	fewInAJam  = 4
	fewAlone   = 16
	// A window is dropped once it has refused nothing for liftAfter beyond the time that it last named.
	liftAfter = 5 * time.Second
	// A stream that has under drainedBelow bytes in flight has room for any write, so none waits for it.
	drainedBelow = 16 << 10
	// mostWrites are told apart. Later ones are counted with the last.
	mostWrites = 256

	leastRetry = time.Second
	mostRetry  = 10 * time.Second
)

type write struct {
	at     time.Time
	end    uint64 // in the session's stream
	weight float64
}

// A flight is one session's writes that are not yet acknowledged.
type flight struct {
	writes   []write // the oldest first
	weight   float64
	admitted int    // bytes, since the last flush
	written  uint64 // as of that

	ackedAt   time.Time
	took      time.Duration // the latest write to be acknowledged
	lateSince time.Time     // zero if that was on time
	window    float64       // zero while there is none
	liftAt    time.Time
}

// replies is what the node knows of all its sessions' acknowledgements.
type replies struct {
	due          time.Duration
	inFlight     float64
	late         float64 // their share, of late
	jammed       bool
	ackedAt      time.Time
	flowingSince time.Time // the end of the last outage
}

// Admit decides on a write of some size to a session's stream, which has had so many bytes. It returns zero, or else when to ask again.
// [Machine.Follow] must then be told of the stream at each flush.
func (m *Machine) Admit(now time.Time, a *Account, size int, written, _ uint64) (retryAfter time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a.flight == nil {
		a.flight = &flight{written: written}
	}
	f := a.flight
	if now.After(f.liftAt) {
		f.window = 0
	}
	silent := now.Sub(f.ackedAt) > max(f.took, m.replies.due)*2
	if f.window == 0 || f.weight < f.window || silent {
		f.admitted += size
		return 0
	}
	retryAfter = min(max(f.roomAt().Sub(now), leastRetry), mostRetry)
	f.liftAt = now.Add(retryAfter + liftAfter)
	return retryAfter
}

// roomAt returns when the window will have room, if writes take as long as the last did.
func (f *flight) roomAt() (at time.Time) {
	left := f.weight
	for _, w := range f.writes {
		if left >= f.window {
			at = w.at.Add(f.took)
		}
		left -= w.weight
	}
	return at
}

// Follow takes how many of that stream's bytes have been written, and acknowledged. It reports whether it is to be told again.
// With lean, the session is to send what is likely to arrive, and leave the rest to repairs.
func (m *Machine) Follow(now time.Time, a *Account, written, acked uint64) (again, lean bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &m.replies
	f := a.flight
	if f == nil {
		return false, false
	}
	r.inFlight -= f.weight
	f.flush(now, written, acked)
	r.land(now, f, acked)
	r.inFlight += f.weight
	if len(f.writes) == 0 && now.After(f.liftAt) {
		a.flight = nil
		return false, false
	}
	return true, r.jammed && (f.window > 0 || f.weight > fewInAJam/2)
}

// flush places what has been admitted in the stream. If that has no room for it yet, it will end behind the write before.
func (f *flight) flush(now time.Time, written, acked uint64) {
	end := written
	if n := len(f.writes); n > 0 {
		end = max(end, f.writes[n-1].end+uint64(f.admitted))
	}
	drained := written-acked < drainedBelow
	if f.admitted > 0 && (written > f.written || !drained) { // or else it was a repeat
		w := write{at: now, end: end, weight: math.Ceil(float64(f.admitted) / packetSize)}
		f.weight += w.weight
		if len(f.writes) == mostWrites {
			w.weight += f.writes[mostWrites-1].weight
			f.writes = f.writes[:mostWrites-1]
		}
		f.writes = append(f.writes, w)
	}
	for i := len(f.writes) - 1; drained && i >= 0 && f.writes[i].end > written; i-- {
		f.writes[i].end = written
	}
	f.admitted = 0
	f.written = written
}

// land takes the writes that have been acknowledged. They are judged by the newest, since the others may have waited for a repair.
func (r *replies) land(now time.Time, f *flight, acked uint64) {
	n := 0
	weight := 0.0
	for ; n < len(f.writes) && f.writes[n].end <= acked; n++ {
		weight += f.writes[n].weight
	}
	if n == 0 {
		return
	}
	if now.Sub(r.ackedAt) > r.due {
		r.flowingSince = now
	}
	r.ackedAt = now
	f.ackedAt = now
	f.took = now.Sub(when.Latest(f.writes[n-1].at, r.flowingSince))
	f.writes = slices.Delete(f.writes, 0, n)
	f.weight -= weight
	r.count(f.took > r.due)
	r.steer(now, f, weight)
}

func (r *replies) count(late bool) {
	r.late -= r.late / lateOver
	if late {
		r.late += 1.0 / lateOver
	}
	r.jammed = r.late > jammedAbove || r.jammed && r.late >= clearBelow
}

// steer moves a session's window, when writes of some weight have been acknowledged.
func (r *replies) steer(now time.Time, f *flight, weight float64) {
	if f.took <= r.due {
		f.lateSince = time.Time{}
		if f.window > 0 && r.jammed {
			f.window += min(weight/f.window, 1)
		} else if f.window > 0 {
			f.window += weight
		}
		return
	}
	f.lateSince = when.Earliest(f.lateSince, now)
	switch {
	case f.window > 0:
		f.window = max(f.window-weight/2, 1)
	case r.jammed && f.weight > fewInAJam, now.Sub(f.lateSince) > r.due && f.weight > fewAlone:
		f.window = f.weight * r.due.Seconds() / f.took.Seconds() / 2
		f.liftAt = now.Add(liftAfter)
	}
}

// forget is for a session that has stopped.
func (r *replies) forget(a *Account) {
	if a.flight != nil {
		r.inFlight -= a.flight.weight
		a.flight = nil
	}
}
