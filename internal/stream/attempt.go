package stream

import (
	"time"

	"example.org/wick/internal/when"
)

// A Policy says how hard to try. The two ends have different means, so each has its own.
type Policy interface {
	// Packets says how many packets are to carry something of which need must arrive: must of
	// them now, and want in all unless it is acknowledged first.
	Packets(importance Importance, need int) (must, want float64)
	// Retry says when to try again for something that was first sent at first (or since a Restart), last sent at last,
	// and so far carried in that many packets for each one needed.
	Retry(first, last time.Time, copies float64) time.Time
	// RepairSpan says how many bulk symbols get across in the time that one repair takes.
	RepairSpan() float64
}

// An Importance tells a Policy what a loss would cost.
type Importance uint8

const (
	Urgent Importance = iota // interactive bytes
	Again                    // interactive bytes whose last round seems to have been lost
	Last                     // bulk bytes with few behind them, so that a repair costs a whole round trip
	Steady                   // bulk bytes with enough behind them to send while they are repaired
	Note                     // no bytes: an opening, a closing, or a question about the window
)

// An attempt is the effort to get one thing across, in rounds.
type attempt struct {
	must, want  float64   // of this round
	carried     float64   // in this round
	need        int       // in this round; zero before the first
	first, last time.Time // of the packets that have carried it in any round
	hopeful     time.Time // of the first since a round was given up, or else first
	repair      bool      // this is not the first round
}

// owes rounds to the nearest packet, because a block of doubtful health counts for less than one.
func (a *attempt) owes(goal float64) float64 {
	if goal-a.carried < 0.5 {
		return 0
	}
	return goal - a.carried
}

// retry returns when the next round is due, or zero if this one is not yet out.
func (a *attempt) retry(p Policy) time.Time {
	if a.need == 0 || a.owes(a.must) > 0 {
		return time.Time{}
	}
	return p.Retry(a.hopeful, a.last, a.carried/float64(a.need))
}

// plan starts a round if one is due.
func (a *attempt) plan(now time.Time, p Policy, importance Importance, need int) {
	if a.need == 0 || when.Due(a.retry(p), now) {
		a.repair = !a.first.IsZero()
		if a.repair && importance == Urgent {
			importance = Again
		}
		a.must, a.want = p.Packets(importance, need)
		a.need = need
		a.carried = 0
	}
}

// giveUp has the next plan start another round. The silence so far is explained, so it is no reason to back off.
func (a *attempt) giveUp() {
	a.need = 0
	a.hopeful = time.Time{}
}

func (a *attempt) carry(now time.Time, worth float64) {
	if a.first.IsZero() {
		a.first = now
	}
	if a.hopeful.IsZero() {
		a.hopeful = now
	}
	a.last = now
	a.carried += worth
}
