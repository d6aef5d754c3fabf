// Package pace owns the public rates at which sources send. A network chooses them in its file, and
// the authorities' signatures cover them, so that all its sources look alike.
package pace

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Rates are in packets a second, from the slowest up. A [Level] is a place among them.
type Rates []float64

// A Level names one of the rates.
type Level int

const (
	Dozing Level = iota - 1 // has no place among the rates: a network's quiet slot gives its own
	Quiet
	Talking   // in conversation
	Racing    // the copies of a message leave so close together that the fastest counts
	Uploading // the first of one or more, among which the congestion test chooses
)

// Default serves a network whose file names no rates. It must not be changed.
var Default = Rates{0.1, 2, 12, 40, 80, 160, 320, 640}

// GentleReplies a second from each of two gateways carry the busiest conversation, and are 0.5 Mbit/s in all.
// They pass no more to a source that is not fast, but for a burst of two seconds' worth.
const GentleReplies = 8

// These bound what a network can ask of a source.
const (
	// MaxLevels keeps the rates few: each that a source can be seen at tells it from others.
	MaxLevels = 8
	// MaxRate is 35 Mbit/s.
	MaxRate = 1024
	// A quiet source's probes need slots, and it pays for them for as long as it is open.
	minQuiet = 0.1
	maxQuiet = 2
	// A dozing session is slower than any quiet one, and has some slots in which to renew its stock each hour.
	MinQuietSlot = 10 * time.Second
	MaxQuietSlot = 15 * time.Minute
	// Every receipt and every message is followed by seconds at the talking rate.
	minTalking = 1
	maxRacing  = 32
	// maxStep bounds how far one step up can overshoot what the network carries.
	maxStep = 4
)

// Top returns the fastest level.
func (r Rates) Top() Level { return Level(len(r) - 1) }

// OrDefault returns r, or [Default] if it is empty.
func (r Rates) OrDefault() Rates {
	if len(r) == 0 {
		return Default
	}
	return r
}

// Check says what is wrong with r, if a source is not to send at such rates.
func (r Rates) Check() error {
	if r.Top() < Uploading || len(r) > MaxLevels {
		return fmt.Errorf("list from %d to %d rates: quiet, talking, racing, and those for uploads", Uploading+1, MaxLevels)
	}
	if slices.ContainsFunc(r, func(rate float64) bool { return !(rate >= minQuiet && rate <= MaxRate) }) {
		return fmt.Errorf("keep all rates between %v and %v packets a second", minQuiet, MaxRate)
	}
	if r[Quiet] > maxQuiet || r[Talking] < minTalking || r[Racing] > maxRacing {
		return fmt.Errorf("keep the first rate to at most %v, the second to at least %v, and the third to at most %v", maxQuiet, minTalking, maxRacing)
	}
	for level := Talking; level <= r.Top(); level++ {
		if r[level] <= r[level-1] {
			return errors.New("list the rates from the slowest up, each once")
		}
		if level >= Uploading && r[level] > maxStep*r[level-1] {
			return fmt.Errorf("keep each rate for uploads to at most %d times the one before", maxStep)
		}
	}
	return nil
}
