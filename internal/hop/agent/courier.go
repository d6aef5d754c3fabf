package agent

import (
	"time"

	"example.org/wick/internal/network/directory"
)

// A Courier is an authority's part in the pulses: it holds the other authorities' opinions until they are to
// be passed on. Gateways and sources keep the latest that they have ever had, and so does it. Otherwise
// a liar could go back on its word, and a gateway that starts would have another than the rest.
type Courier struct {
	Waitlist
	latest *directory.Follower
}

// NewCourier returns a Courier that has nothing to pass on.
func NewCourier(n *directory.Network) *Courier {
	return &Courier{Waitlist: Waitlist{Lag: Pulse / 2}, latest: directory.NewFollower(n)}
}

// Take takes opinions from anyone, at the network's time. own is the authority's Book, or nil if it has signed none.
// Those that no gateway would count are left out, so that they can displace none that it would.
func (c *Courier) Take(now time.Time, own *Book, b directory.Bulletin) {
	if own == nil {
		return
	}
	taken := directory.Bulletin{Replacements: b.Replacements}
	for seat, o := range b.Opinions {
		if o != nil && seat != own.Opinion.Seat && !turned(o) && bulk(o) <= 2*bulk(own.Opinion)+bulkSlack {
			taken.Opinions[seat] = o
		}
	}
	c.latest.Add(now, taken)
	c.Add(now, c.latest.Held().Opinions)
}

// turned reports whether an opinion has been given a later epoch's keys, which is not for an authority to do.
func turned(o *directory.Opinion) bool { return o != nil && len(o.Earlier) > 0 }
