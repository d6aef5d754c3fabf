package limiter

// Two kinds of asker come first. Those who ask for little have a queue of their own, so that they do not wait behind the rest.
// And those who have been refused for longest may join a longer queue than newcomers, so that nobody is refused for ever.

import (
	"math"
	"time"
)

const (
	// An asker is light if its use is under lightBelow of the mean of those who ask. The light have up to lightPart of the places.
	lightBelow = 0.6
	lightPart  = 0.25
	// A request counts toward that use as its size, and requestUse more. Use fades over useMemory.
	requestUse = 300
	useMemory  = 15 * time.Second
	// meanOver is the number of requests over which means are taken.
	meanOver = 64
	// An asker is forgotten once it has been silent for forgetAfter. Its retries may go by another way.
	forgetAfter = 4 * MostRetry
	// newcomersPart is how much of the queue is open to those who have not been refused.
	newcomersPart = 0.4
)

// A Key names an asker.
type Key [16]byte

type asker struct {
	use     float64
	asked   time.Time
	refused time.Time // first, since it was last admitted; or zero
}

type shares struct {
	askers     map[Key]*asker
	swept      time.Time
	meanUse    float64
	meanWaited time.Duration // of those who come back
}

// asking notes a request, and returns its asker.
func (s *shares) asking(now time.Time, key Key, size int) *asker {
	s.sweep(now)
	a := s.askers[key]
	if a == nil {
		a = &asker{asked: now}
		s.askers[key] = a
	}
	a.use *= math.Exp(-now.Sub(a.asked).Seconds() / useMemory.Seconds())
	a.asked = now
	s.meanUse += (a.useWith(size) - s.meanUse) / meanOver
	if !a.refused.IsZero() {
		s.meanWaited += (now.Sub(a.refused) - s.meanWaited) / meanOver
	}
	return a
}

func (s *shares) sweep(now time.Time) {
	if now.Sub(s.swept) < forgetAfter {
		return
	}
	s.swept = now
	for key, a := range s.askers {
		if now.Sub(a.asked) > forgetAfter {
			delete(s.askers, key)
		}
	}
}

func (s *shares) isLight(a *asker, size int) bool { return a.useWith(size) < lightBelow*s.meanUse }

// claim returns the part of the queue that is open to an asker.
func (s *shares) claim(now time.Time, a *asker) float64 {
	if a.refused.IsZero() {
		return newcomersPart
	}
	seniority := now.Sub(a.refused).Seconds() / (2 * max(s.meanWaited, LeastRetry).Seconds())
	return newcomersPart + (1-newcomersPart)*min(seniority, 1)
}

func (a *asker) useWith(size int) float64 { return a.use + float64(size) + requestUse }

func (a *asker) admit(size int) {
	a.use = a.useWith(size)
	a.refused = time.Time{}
}

func (a *asker) refuse(now time.Time) {
	if a.refused.IsZero() {
		a.refused = now
	}
}
