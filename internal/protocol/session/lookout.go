package session

import (
	"math/bits"
	"sync"
	"time"

	"example.org/wick/internal/protocol/supply"
)

// A lookout goes by beats, of which a round trip has beatsPerTrip. In each it sends loops, and notes whether any has come back.
const (
	beatsPerTrip = 6
	// closedAfter so many beats with none, the way is closed. Loss alone all but never does that.
	closedAfter = 3 * beatsPerTrip
	// It is open again once openAt of the last round trip's beats have had one. One alone may only show that a few links are back.
	openAt = 3
	// It sends loops for watchFor beats after a session last asked, and for as long as they show anything amiss.
	watchFor = 3 * beatsPerTrip
)

// A Lookout tells an intake node's sessions of an outage of the relays that no view shows, and of its end (promise 5).
// They could find that out only by spending blocks, of which no stock outlasts every outage. So while replies go
// unanswered, the node sends loops: packets to itself, through all the layers, which take no block. No source has any part in it.
// The loops also measure a loss that the view does not show: see loops.go.
//
// The zero value is ready, and it is safe for concurrent use.
type Lookout struct {
	mu       sync.Mutex
	watching int  // for so many more beats
	closed   int  // for so many beats the way has been closed, or 0
	silent   int  // beats since a loop came back
	recent   uint // a bit for each beat in which one did, the present one lowest
	openings int

	meter lossMeter
	loss  float64 // as of the last beat
}

// BeatEvery returns how often Beat is to be called.
func (*Lookout) BeatEvery(hold time.Duration) time.Duration { return unloadedAt(hold) / beatsPerTrip }

// Beat returns how many loops to send now, and the number that they are to carry. listed is the view's loss.
func (l *Lookout) Beat(listed float64) (loops int, beat uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meter.advance()
	l.loss = l.meter.loss(listed)
	switch {
	case l.meter.suspects(listed):
		loops = manyLoops
	case l.watching > 0 || l.closed > 0 || l.silent > 0:
		loops = 1
	default:
		return 0, 0
	}
	l.meter.counts[0].sent = loops
	l.watching = max(l.watching-1, 0)
	l.silent++
	l.recent <<= 1
	if l.closed > 0 || l.silent > closedAfter {
		l.closed++
	}
	return loops, l.meter.beat
}

// Back takes a loop that has come back. If it reports that the way has opened, flush every session whose streams are not idle.
func (l *Lookout) Back(beat uint32) (opened bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meter.back(beat)
	l.silent = 0
	l.recent |= 1
	opened = l.closed > 0 && bits.OnesCount(l.recent%(1<<beatsPerTrip)) >= openAt
	if opened {
		l.closed = 0
		l.openings++
	}
	return opened
}

// measured returns the loss of a crossing, or zero if the view's will do.
func (l *Lookout) measured() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.loss
}

// watch has loops sent, and returns for how many beats the way has been closed.
func (l *Lookout) watch() (closed int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watching = watchFor
	return l.closed
}

// opened returns how often the way has opened again.
func (l *Lookout) opened() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.openings
}

// measuredLoss returns what the node's loops show, or zero if that is no more than the view does.
func (s *Intake) measuredLoss() float64 {
	if s.config.Lookout == nil {
		return 0
	}
	return s.config.Lookout.measured()
}

func (s *Intake) lossy() bool { return s.measuredLoss() > 0 }

// loss returns the loss that replies are to make up for.
func (s *Intake) loss(net supply.Network) float64 { return max(net.Loss(), s.measuredLoss()) }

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
