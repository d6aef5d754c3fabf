package pressure

// The door lets in so many a second for nothing: fewer as seats or room run short. While more come
// than that, a new session costs a proof of work, which doubles until they do not. A crowd pays it in
// parallel, a few seconds each at most. A flood pays for every session itself.

import (
	"math"
	"time"
)

const (
	// mostRate is the openings a second that a node can afford, at about 0.3 ms each.
	mostRate = 2000
	// leastRate is what a cell always takes for nothing, so that a trickle keeps no price up.
	leastRate = 1.5
	// A trickle is so many openings in a window. No laptop can buy more at the highest price, and an overloaded node takes no more.
	trickle = 30

	// leastWork takes a few milliseconds. Less would not be worth the round trip that asks for it.
	leastWork = 16
	// mostWork takes one core about three seconds.
	mostWork = 25
	// The price is halved after each window in which no more came than were allowed.
	window = 3 * time.Second

	// Three quarters of the seats are free, but no more than mostFree or half of them, whichever is more.
	// That is a quarter more than the busiest day that a cell is built for. No price could protect fewer than leastFree.
	mostFree  = 50_000
	leastFree = 4000
	// An opening counts for up to crowdMemory even if its session ends, or a flood could open and
	// close sessions for nothing, and leave their records behind.
	crowdMemory = 30 * time.Minute

	// Openings that go nowhere are a flood once they hold one in floodShare of the seats, or leastFlood if that
	// is more, which is above what loss does to honest sources. It is taken to last floodMemory longer.
	floodShare  = 50
	leastFlood  = 64
	floodMemory = 30 * time.Second
	// A flood is let in so fast that it renews that many seats in each floodTurn: a quarter of an opening's life.
	floodTurn = 11 * time.Second
	// AbandonedAfter is several round trips. An opening that has not been followed up by then is [Abandoned].
	AbandonedAfter = 15 * time.Second
)

// A door is the price, and the openings that it follows.
type door struct {
	work     int       // in bits
	passed   int       // openings in this window
	passedAt time.Time // when that began
	recent   float64   // the cell's openings, less those that are forgotten
	recentAt time.Time
	floodEnd time.Time
}

func (m *Machine) freeSeats() int {
	return max(min(m.cfg.Seats*3/4, mostFree), m.cfg.Seats/2, leastFree)
}

// beyondFree returns by how many the cell's sessions, or its recent openings, exceed those that are free.
func (m *Machine) beyondFree(d *door) int { return max(m.house.seated, int(d.recent)) - m.freeSeats() }

func (m *Machine) floodSize() int { return max(m.cfg.Seats/floodShare, leastFlood) }

func (m *Machine) idle() int { return m.counts[Idle] + m.counts[Unwanted] }

// watchOpenings notices a flood. Idle sessions make one only while they keep others out.
func (m *Machine) watchOpenings(now time.Time) {
	if m.counts[Abandoned] >= m.floodSize() || m.idle() >= m.floodSize() && m.wanted(now) {
		m.door.floodEnd = now.Add(m.stretch(floodMemory))
	}
}

// allowed returns how many openings this node takes in a window at one price, and the highest price that it may ask.
func (m *Machine) allowed(now time.Time, d *door) (openings, dearest int) {
	rate := mostRate / m.measured.Share // in the whole cell
	dearest = mostWork
	if beyond := m.beyondFree(d); beyond > 0 {
		priced := max(m.cfg.Seats-m.freeSeats(), 1)
		rate = float64(priced-beyond) / horizon.Seconds()
		// A crowd that is only a little over pays little. The whole price is reached a quarter of the way to the limit.
		dearest = min(leastWork+4*(mostWork-leastWork)*beyond/priced, mostWork)
	}
	limit := func(applies bool, to float64) {
		if applies {
			rate = min(rate, to)
			dearest = mostWork
		}
	}
	limit(now.Before(d.floodEnd), float64(m.floodSize())/m.stretch(floodTurn).Seconds()/m.measured.Share)
	limit(m.ration.short, m.roomRate()/firstWords)
	limit(m.strain.overloaded, 0)
	return int(math.Ceil(max(rate, leastRate) * m.measured.Share * window.Seconds())), dearest
}

// price brings a door up to date, and returns the bits of work that an opening costs.
func (m *Machine) price(now time.Time, d *door) int {
	forgotten := float64(m.freeSeats()) * now.Sub(d.recentAt).Seconds() / crowdMemory.Seconds()
	d.recent = max(d.recent-forgotten, 0)
	d.recentAt = now

	if windows := int(min(now.Sub(d.passedAt)/window, mostWork)); windows > 0 {
		allowed, _ := m.allowed(now, d)
		if d.passed > allowed {
			windows-- // the price could rise no further, and this is no reason to lower it
		}
		d.setWork(now, d.work-windows)
	}
	if now.Before(d.floodEnd) {
		return max(d.work, leastWork, m.cfg.LeastWork)
	}
	return max(d.work, m.cfg.LeastWork)
}

// pass counts an opening, and raises the price if that is one too many.
func (m *Machine) pass(now time.Time, d *door) {
	d.recent += 1 / m.measured.Share
	d.passed++
	allowed, dearest := m.allowed(now, d)
	if d.passed > allowed && d.work < dearest {
		d.setWork(now, max(d.work+1, leastWork))
	}
}

// setWork begins a new window.
func (d *door) setWork(now time.Time, work int) {
	d.work = work
	if work < leastWork {
		d.work = 0
	}
	d.passed = 0
	d.passedAt = now
}

// Knock answers a request that has just come: with [Wait], if it may ask for a seat.
func (m *Machine) Knock(now time.Time, r Request) Answer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.screen(now, &m.door, r)
}

func (m *Machine) screen(now time.Time, d *door, r Request) Answer {
	price := m.price(now, d)
	tooMany := m.strain.overloaded && d.work == mostWork && d.passed >= trickle
	switch {
	case r.Barred || m.brimming():
		return Answer{Verdict: Refuse}
	case !r.Returning && (tooMany || m.strangersRoom() <= 0):
		return Answer{Verdict: Refuse}
	case r.Proved < price:
		return Answer{Verdict: Demand, Work: price}
	}
	return Answer{Verdict: Wait}
}
