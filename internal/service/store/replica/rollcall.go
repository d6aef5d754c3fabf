package replica

import (
	"slices"
	"time"

	"example.org/wick/internal/service/limits"
)

const (
	// signEvery is how often a node sends each of the others a sign of life.
	signEvery = 50 * time.Millisecond

	// The rest count a node's own ticks, one each signEvery. A node that is itself held up misses
	// ticks, and so does not blame the others for the time that it lost.

	// leastPatience is how long a node must be unheard to be missed, on machines that keep time.
	leastPatience = 6
	// On those that do not, it is gapMargin times the longest gap between two signs that was seen
	// in the last one or two gapMemory.
	gapMargin = 3
	gapMemory = int(30 * time.Second / signEvery)
	// mostPatience is where the fence's own timer takes over. A longer gap was an outage, and says
	// nothing of how well the machines keep time.
	mostPatience = int(limits.DeadAfter / signEvery)
)

// A rollCall tells a node that is gone from one that is only slow.
//
// A fence that stands still could mean either, since a commit waits for disks and for every commit
// before it. A sign of life waits for nothing but the processor and the network. Each sign names the
// nodes that its sender misses, and a node is gone once a majority misses it. That only hastens what
// the slower timers of the fence and of etcd would do anyway, so no promise rests on it.
type rollCall struct {
	others   map[string]*attendance // by address; only those that have been heard at least once
	majority int

	ticks      int
	longestGap [2]int // in this gapMemory, and in the one before
	// After an outage that this node shared, links come back one by one. Until this tick it misses nobody.
	waryUntil int
}

type attendance struct {
	quiet    int      // ticks since its last sign
	misses   []string // as of that sign
	ailments          // likewise
}

// hear takes a sign of life.
func (c *rollCall) hear(from string, misses []string) {
	if a := c.others[from]; a != nil && a.quiet < mostPatience {
		c.longestGap[0] = max(c.longestGap[0], a.quiet)
	}
	c.others[from] = &attendance{misses: misses}
}

// greet takes the first sign on a new connection. The gap before it was a restart or a broken link,
// and no sign of lateness.
func (c *rollCall) greet(from string, misses []string) {
	delete(c.others, from)
	c.hear(from, misses)
}

// refused notes that nothing listens at an address. That is no lateness, so it needs no patience.
func (c *rollCall) refused(address string) {
	if a := c.others[address]; a != nil {
		a.quiet = max(a.quiet, mostPatience+1)
	}
}

// tick lets one signEvery pass.
func (c *rollCall) tick() {
	c.ticks++
	if c.ticks%gapMemory == 0 {
		c.longestGap = [2]int{0, c.longestGap[0]}
	}
	present := 1 // this node
	for _, a := range c.others {
		a.quiet++
		if a.quiet <= c.patience() {
			present++
		}
	}
	justStarted := len(c.others)+1 < c.majority
	if present < c.majority && !justStarted {
		c.waryUntil = c.ticks + mostPatience
	}
}

func (c *rollCall) patience() int {
	stretched := gapMargin * slices.Max(c.longestGap[:])
	patience := max(stretched, leastPatience)
	return min(patience, mostPatience)
}

// missed returns the nodes that this one has not heard for too long, in order.
func (c *rollCall) missed() (addresses []string) {
	if c.ticks < c.waryUntil {
		return nil
	}
	for address, a := range c.others {
		if a.quiet > c.patience() {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// gone returns those of them that a majority misses.
func (c *rollCall) gone() (addresses []string) {
	missed := c.missed()
	for _, address := range missed {
		votes := 1 // this node's
		for witness, a := range c.others {
			if !slices.Contains(missed, witness) && slices.Contains(a.misses, address) {
				votes++
			}
		}
		if votes >= c.majority {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (c *rollCall) hears(address string) bool {
	a := c.others[address]
	return a != nil && a.quiet <= c.patience()
}

// majoritySync returns how long the quickest majority of the nodes that are heard needs for a sync, or zero if they are too few.
func (c *rollCall) majoritySync(own time.Duration) time.Duration {
	syncs := []time.Duration{own}
	for address, a := range c.others {
		if c.hears(address) {
			syncs = append(syncs, a.Sync)
		}
	}
	if len(syncs) < c.majority {
		return 0
	}
	slices.Sort(syncs)
	return syncs[c.majority-1]
}

// detour returns a node that this one hears, and that does not miss address, unless this one hears that itself.
func (c *rollCall) detour(address string) (via string) {
	if c.hears(address) {
		return ""
	}
	for witness, a := range c.others {
		if c.hears(witness) && !slices.Contains(a.misses, address) {
			via = max(via, witness)
		}
	}
	return via
}
