package session

import (
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/pace"
	"example.org/wick/internal/protocol/limits"
)

const (
	// A source is taken to get gentleReplies a second, unless it names another rate, of up to maxReplies.
	gentleReplies = 2 * pace.GentleReplies
	maxReplies    = 127
	// valveShare of that rate is used. Holds bunch replies up, and the gateways would drop the bunches.
	valveShare = 0.95
	// The gateways pass a burst of gatewayBurst's worth. Long pieces take only valveBurst of that, and leave the rest to messages.
	gatewayBurst = 2 * time.Second
	valveBurst   = 1250 * time.Millisecond
	// valveTurn's worth leave together, since each flight takes a save.
	valveTurn = 250 * time.Millisecond
)

// A valve holds long pieces to the rate at which the source's gateways pass replies. Beyond that they would be dropped,
// each with its block, and so would any message among them.
type valve struct {
	replies int       // a second, as the source last said; zero for any number
	clearAt time.Time // when the gateways will have passed all that was sent
	wakeAt  time.Time // when what it holds back may go; zero if there is nothing
}

func (v *valve) open(now time.Time) bool { return v.clearAt.Before(now.Add(valveBurst)) }

// sent counts one reply, of any kind.
func (v *valve) sent(now time.Time, loss float64) {
	if v.replies > 0 {
		takes := time.Duration(float64(time.Second) * (1 - min(loss, maxLoss)) / (valveShare * float64(v.replies)))
		v.clearAt = when.Earliest(when.Latest(v.clearAt, now).Add(takes), now.Add(gatewayBurst))
	}
}

// holdBack notes that something waits for it.
func (v *valve) holdBack() { v.wakeAt = v.clearAt.Add(valveTurn - valveBurst) }

// arriving returns how many replies a second reach the source.
func (v *valve) arriving() float64 {
	if v.replies == 0 {
		return limits.ShortRate / 2
	}
	return valveShare * float64(v.replies)
}
