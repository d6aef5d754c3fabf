package agent

import (
	"time"

	"example.org/wick/internal/network/charter"
)

// reofferEvery is well within the rate of frames that an authority allows.
const reofferEvery = 3 * time.Second

// An offer is the delegate's charter that was last sent to the authorities.
type offer struct {
	charter *charter.Charter
	at      time.Time
}

// offerDelegated sends the delegate's charter until the view has it. An authority drops one
// that comes before the charter which names its delegate. The caller holds the lock.
func (a *Agent) offerDelegated(delegated *charter.Charter, now time.Time) {
	v := a.View()
	if delegated == nil || v != nil && charter.Compare(delegated, v.Charters()[delegated.Address]) <= 0 {
		return
	}
	pause := reofferEvery
	if delegated != a.offered.charter {
		pause = time.Second // any quicker, and heartbeats would wait behind them
	}
	if now.Sub(a.offered.at) < pause {
		return
	}
	a.offered = offer{delegated, now}
	for _, c := range a.conns {
		if c != nil {
			c.Send(KindCharter, []byte(delegated.Signed))
		}
	}
}
