package intake

import "time"

// A flood that completes its handshakes cannot be told from a crowd, except by its size. So the
// first freeCrowd sessions cost nothing, and beyond that the price doubles with every twentieth more.
// A crowd pays it in parallel, a few seconds each at most. A flood pays for every session itself.
const (
	// freeCrowd is a quarter more than the busiest day that one cluster is built for. If half of
	// the limit on sessions is more, that is free.
	freeCrowd  = 50_000
	crowdSteps = 20
	// mostCrowdWork takes one core about three seconds.
	mostCrowdWork = 25
	// An opening counts for up to crowdMemory even if its session ends, or a flood could open and
	// close sessions for nothing, and leave their records behind.
	crowdMemory = 30 * time.Minute
)

// A crowd is how many sessions the whole cluster has, or has lately opened. The door's lock guards it.
type crowd struct {
	free     int
	seated   int       // as of this node's last turn at the ledger
	recent   float64   // openings, less those that are forgotten: all that are free in each crowdMemory
	recentAt time.Time // when recent was last brought up to date
}

// forget brings recent up to date.
func (c *crowd) forget(now time.Time) {
	forgotten := float64(c.free) * now.Sub(c.recentAt).Seconds() / crowdMemory.Seconds()
	c.recent = max(c.recent-forgotten, 0)
	c.recentAt = now
}

// work returns the bits that a crowd of this size pays for an opening.
func (c *crowd) work(now time.Time) int {
	if c.free == 0 {
		return 0
	}
	c.forget(now)
	beyond := max(c.seated, int(c.recent)) - c.free
	if beyond <= 0 {
		return 0
	}
	return min(leastWork+beyond*crowdSteps/c.free, mostCrowdWork)
}

// opened counts an opening on a node that sees a share of the cluster's.
func (d *door) opened(now time.Time, share float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crowd.forget(now)
	d.crowd.recent += 1 / share
}

func (d *door) setSeated(seated int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crowd.seated = seated
}
