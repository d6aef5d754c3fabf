package session

import (
	"math/bits"
	"sync"
	"time"

	"example.org/wick/internal/protocol/supply"
)

// A lookout goes by beats, of which a round trip has beatsPerTrip. In each it sends one loop, and notes whether any has come back.
const (
	beatsPerTrip = 6
	// closedAfter so many beats with none, the way is closed. Loss alone all but never does that.
	closedAfter = 3 * beatsPerTrip
	// It is open again once openAt of the last round trip's beats have had one. One alone may only show that a few links are back.
	openAt = 3

	// Each loop adds one to the deficit, and each that comes back takes off so many. It grows if under a quarter do.
	loopsPerReturn = 4
	// The way is lossy from a deficit of lossyAt until half of that, if loops go on coming back all the same.
	lossyAt    = 12
	maxDeficit = 3 * lossyAt
	// lossyFor is how many beats after the last loop that is forgotten.
	lossyFor = 10 * beatsPerTrip
)

// A Lookout tells an intake node's sessions of an outage of the relays that no view shows, and of its end (promise 5).
// They could find that out only by spending blocks, of which no stock outlasts every outage. So while replies go
// unanswered, the node sends loops: packets to itself, through all the layers, which take no block. No source has any part in it.
// The loops also show when the way is lossy: it passes some packets, but far fewer than the view says.
//
// The zero value is ready, and it is safe for concurrent use.
type Lookout struct {
	mu       sync.Mutex
	watching bool
	closed   int  // for so many beats the way has been closed, or 0
	silent   int  // beats since a loop came back
	recent   uint // a bit for each beat in which one did, the present one lowest
	openings int

	deficit int
	strayed int // beats since the first loop that came back despite a deficit, or 0
	lossy   int // for so many more beats
}

// BeatEvery returns how often Beat is to be called.
func (*Lookout) BeatEvery(hold time.Duration) time.Duration { return unloadedAt(hold) / beatsPerTrip }

// Beat reports whether to send a loop now.
func (l *Lookout) Beat() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lossy = max(l.lossy-1, 0)
	if l.watching {
		l.deficit = min(l.deficit+1, maxDeficit)
		if l.strayed > 0 {
			l.strayed++
		}
		l.silent++
		l.recent <<= 1
		if l.closed > 0 || l.silent > closedAfter {
			l.closed++
		}
	}
	return l.watching
}

// Back takes a loop that has come back. If it reports that the way has opened, flush every session whose streams are not idle.
func (l *Lookout) Back() (opened bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent = 0
	l.recent |= 1
	opened = l.closed > 0 && bits.OnesCount(l.recent%(1<<beatsPerTrip)) >= openAt
	if opened {
		l.closed = 0
		l.openings++
	}
	l.weigh(opened)
	l.watching = l.closed > 0 || l.strayed > 0
	return opened
}

// weigh takes a loop that has come back off the deficit. The first few after an outage do not make the way lossy.
func (l *Lookout) weigh(opened bool) {
	switch {
	case l.deficit < lossyAt/2 || opened && l.lossy == 0:
		l.deficit = min(l.deficit, lossyAt/2)
		l.strayed = 0
		l.lossy = 0
	case l.lossy > 0 || l.deficit >= lossyAt && l.strayed > closedAfter:
		l.lossy = lossyFor
	default:
		l.strayed = max(l.strayed, 1)
	}
	if opened {
		l.strayed = 0
	}
	l.deficit = max(l.deficit-loopsPerReturn, 0)
}

// seesLoss reports whether the way is lossy.
func (l *Lookout) seesLoss() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lossy > 0
}

// watch has loops sent until one is back, and returns for how many beats the way has been closed.
func (l *Lookout) watch() (closed int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watching = true
	return l.closed
}

// opened returns how often the way has opened again.
func (l *Lookout) opened() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.openings
}

// lossy reports whether the node's loops show far more loss than the view.
func (s *Intake) lossy() bool { return s.config.Lookout != nil && s.config.Lookout.seesLoss() }

// loss returns the loss that replies are to make up for.
func (s *Intake) loss(net supply.Network) float64 {
	if s.lossy() {
		return max(net.Loss(), seenLoss)
	}
	return net.Loss()
}

// followLookout starts the streams' rounds again if they were lost in an outage that has now ended. The reserve still
// goes only a pair at a time: no loop shows that the last layer reaches the source's gateways again.
func (s *Intake) followLookout(now time.Time, net supply.Network) {
	if s.config.Lookout == nil {
		return
	}
	if !s.Confirmed() { // nothing else would show that a welcome went unanswered
		s.config.Lookout.watch()
	}
	if s.lossy() { // the reserve is for an outage that will end, and each block now has the same small chance
		s.reserve.lift()
	}
	before := s.openings
	s.openings = s.config.Lookout.opened()
	if s.openings == before || !s.unanswered(now, net, s.spokeAt) {
		return
	}
	s.Streams.Restart()
	s.sentIn = nil
	s.reserve.hurry()
}
