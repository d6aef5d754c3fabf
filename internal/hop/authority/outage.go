package authority

import "time"

// While no probe returns, no node can be blamed, so the nodes stay listed. The authorities then say that there is an
// outage, and intake nodes keep their reply blocks until it ends (promise 5). Sources do nothing about it.

const (
	// An outage begins with so many probes lost in a row, over at least the time in which a node counts as silent.
	// Where 85% of all packets are lost, such a run has a chance of one in 400.
	outageRun = 64
	// It ends once so many have returned, with no such run between them. One alone may only have been held up.
	outageEndsAfter = 3
)

// An outageWatch follows whether any probe returns.
type outageWatch struct {
	holds    bool
	run      int       // probes lost since one returned
	runBegan time.Time // when the first of them was
	returned int       // probes, since the last whole run
}

func (o *outageWatch) lost(now time.Time) {
	if o.run == 0 {
		o.runBegan = now
	}
	o.run++
	if o.run >= outageRun && now.Sub(o.runBegan) >= outage {
		o.holds = true
		o.returned = 0
	}
}

func (o *outageWatch) back() {
	o.run = 0
	o.returned++
	o.holds = o.holds && o.returned < outageEndsAfter
}
