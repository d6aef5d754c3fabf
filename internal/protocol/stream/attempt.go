package stream

import (
	"time"

	"example.org/wick/internal/base/when"
)

// A Policy says how hard to try. The two ends have different means, so each has its own.
type Policy interface {
	// Packets says how many packets to send in one round, so that need of them arrive. must is how many go at
	// once, and want how many in all, unless an acknowledgement comes first.
	Packets(importance Importance, need int) (must, want float64)
	// Retry says when the next round is due. first and last are when the first packet (or the first since a
	// Restart) and the latest were sent.
	Retry(first, last time.Time) time.Time
	// RepairSpan says how many bulk symbols get across in the time that one repair takes.
	RepairSpan() float64
	// PieceSpan says how many get across in the time that a reader may be left without bytes. Busy streams share those.
	PieceSpan() float64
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

// An attempt is the effort to get one piece or note across. It goes in rounds: some packets, a wait for the
// acknowledgement, and if none comes another round, which is a repair.
type attempt struct {
	must, want  float64   // packets for this round: see [Policy]
	carried     float64   // packets sent in this round, each counted at its block's worth
	need        int       // packets that must arrive; zero if no round is under way
	first, last time.Time // of the packets that have carried it in any round
	hopeful     time.Time // what the back-off counts from: first, or the first packet since giveUp
	repair      bool      // this is not the first round
}

// owes returns how many more packets it takes to reach goal. Less than half of one is none: a doubtful block
// counts for less than 1, and the fraction left over is not worth another.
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
	return p.Retry(a.hopeful, a.last)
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

// giveUp has the next plan start another round, because this one is known to be lost. That explains the
// silence so far, so the back-off starts again.
func (a *attempt) giveUp() {
	a.need = 0
	a.hopeful = time.Time{}
}

// carry notes that a packet has carried it. inRound says that the packet is one of some round, and no mere receipt.
func (a *attempt) carry(now time.Time, worth float64, inRound bool) {
	if a.first.IsZero() {
		a.first = now
	}
	if a.hopeful.IsZero() {
		a.hopeful = now
	}
	// A ride in another's round is as good as the first repair, and puts that off. A receipt has too few copies.
	if inRound && !a.repair || a.owes(a.want) > 0 {
		a.last = now
	}
	a.carried += worth
}
