package port

import (
	"crypto/rand"
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
)

// This file decides which gateways a source dials. Each of them learns its address, so it keeps to
// a small sample, as Tor keeps to its guards. The sample is drawn from all the gateways that there
// are, working or not. Taking gateways down therefore cuts a source off, but does not move it.

const (
	// sampleSize gateways are ever dialled: firstChoices of them always, and the last as a standby.
	sampleSize   = 3
	firstChoices = 2

	// A first choice that fails is waited for this long, while the other does the work.
	outage = 2 * time.Minute
	// The wait is shorter if the other is down too, or if this one has been down from the start. It
	// outlasts a restart, so that restarting the gateways does not bring in every source's standby.
	shortOutage = 8 * time.Second

	// A gateway leaves the sample once it has been found down on this many days, with no recovery
	// in between. The first and the last of them are at least three days apart.
	maxDaysDown = 4
	day         = 24 * time.Hour
)

// An Absence counts the days on which a gateway was down while another worked. Counting them one
// by one keeps a clock that jumps, or a source that was away for a week, from hurrying the count.
type Absence struct {
	Days int
	Last time.Time // when the last of them was counted
}

// drawSample starts from the saved sample, and fills it from the network file.
func (c *Client) drawSample(now time.Time) {
	if c.cfg.Seed == [32]byte{} {
		rand.Read(c.cfg.Seed[:])
	}
	for _, peer := range c.cfg.Gateways {
		c.enlist(peer, now)
	}
	c.unsaved = false
	c.fillSample(slices.DeleteFunc(slices.Clone(c.cfg.Network.Gateways), c.outOfReach), now)
}

// fillSample fills any free places from peers, in an order that only the seed decides.
func (c *Client) fillSample(peers []directory.Peer, now time.Time) {
	for _, peer := range drawOrder(c.cfg.Seed, peers, c.cfg.Network.Domains) {
		c.enlist(peer, now)
	}
}

// enlist puts peer last in the sample, if there is room and it is not there yet.
func (c *Client) enlist(peer directory.Peer, now time.Time) {
	if len(c.sample) == sampleSize || c.sampled(peer) {
		return
	}
	hello := c.hello(peer)
	g := &guard{c: c, gateway: peer, mailbox: hello.Mailbox(), absence: c.cfg.Absences[peer.Identity], downSince: now}
	c.sample = append(c.sample, g)
	c.unsaved = true
}

// outOfReach reports whether this Client has no way to dial a gateway.
func (c *Client) outOfReach(gateway directory.Peer) bool {
	return c.cfg.Web && c.cfg.Network.Web[gateway.Identity] == ""
}

func (c *Client) sampled(peer directory.Peer) bool {
	return slices.ContainsFunc(c.sample, func(g *guard) bool { return g.gateway.Identity == peer.Identity })
}

// Delisted reports whether the network file names none of the sample.
func (c *Client) Delisted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.sample, func(g *guard) bool { return slices.Contains(c.cfg.Network.Gateways, g.gateway) })
}

// unsampled returns the roster's other gateways, whether they work or not.
func (c *Client) unsampled(v *directory.View) (peers []directory.Peer) {
	for _, n := range v.Roster() {
		if n.Tier == directory.GatewayTier && !c.sampled(n.Peer()) && !c.outOfReach(n.Peer()) {
			peers = append(peers, n.Peer())
		}
	}
	return peers
}

// review brings the sample up to date, and dials or hangs up as that requires. It needs the lock.
// It is called whenever a packet is sent or a link changes, so a source needs no timer for it.
func (c *Client) review(now time.Time) {
	v := c.View()
	if v != nil && len(c.sample) < sampleSize {
		c.fillSample(c.unsampled(v), now) // the network file names too few
	}
	for _, g := range c.sample {
		g.review(v, now)
	}
	inUse := c.inUse()
	if len(inUse) > 0 { // or it may be the source that is offline
		c.countAbsences(v, now)
	}
	for _, g := range inUse {
		g.blocksUntil = now.Add(2 * c.cfg.Network.KeyLifetime)
	}
	standbyNeeded := c.standbyNeeded(now, len(inUse))
	for i, g := range c.sample {
		// A standby that has been relieved still collects the replies on the blocks made for it.
		if i < firstChoices || standbyNeeded || now.Before(g.blocksUntil) {
			g.start()
		} else {
			g.stop()
		}
	}
}

// inUse returns the first two gateways of the sample that are serving.
func (c *Client) inUse() []*guard {
	guards := make([]*guard, 0, firstChoices)
	for _, g := range c.sample {
		if g.serving && len(guards) < firstChoices {
			guards = append(guards, g)
		}
	}
	return guards
}

// collecting returns the gateways that blocks are to be made for: those in use, as a rule.
//
// At the start, or when both first choices restart, one link is up a moment before the other, and in
// that moment the source makes its stock. If every block were for that one gateway, they could all
// die with it. So the other counts too for a few seconds, if it is likely to follow.
func (c *Client) collecting(now time.Time) []*guard {
	inUse := c.inUse()
	if len(inUse) != 1 || len(c.sample) < firstChoices || now.Sub(inUse[0].upSince) > shortOutage {
		return inUse
	}
	for _, g := range c.sample[:firstChoices] {
		_, listed := working(c.View(), g.gateway.Identity)
		unreachable := g.hasFailed && !g.hasServed
		if !listed || unreachable {
			return inUse
		}
	}
	if !slices.Contains(c.sample[:firstChoices], inUse[0]) {
		return inUse
	}
	return c.sample[:firstChoices]
}

func (c *Client) standbyNeeded(now time.Time, inUse int) bool {
	for _, g := range c.sample[:min(firstChoices, len(c.sample))] {
		urgent := inUse == 0 || !g.hasServed
		down := g.downFor(now)
		if down > outage {
			return true
		}
		if urgent && down > shortOutage && !c.gatewayRestarting(now) {
			return true
		}
	}
	return false
}

// gatewayRestarting reports that a first choice has just begun to take connections again. It then
// has thousands of handshakes to get through, as has the standby if that restarted too.
func (c *Client) gatewayRestarting(now time.Time) bool {
	return slices.ContainsFunc(c.sample[:min(firstChoices, len(c.sample))], func(g *guard) bool {
		return g.hasServed && now.Sub(g.backAt) < dialPatience
	})
}

// countAbsences replaces a gateway that has been down for days. The newcomer is the standby.
func (c *Client) countAbsences(v *directory.View, now time.Time) {
	for i, g := range c.sample {
		if g.downFor(now) <= outage || now.Sub(g.absence.Last).Abs() < day {
			continue
		}
		g.absence = Absence{Days: g.absence.Days + 1, Last: now.Round(0)}
		c.unsaved = true
		others := c.unsampled(v)
		if g.absence.Days >= maxDaysDown && len(others) > 0 {
			g.stop()
			c.sample = slices.Delete(c.sample, i, i+1)
			c.cfg.Absences = nil
			c.enlist(others[mixnet.Rand.IntN(len(others))], now)
			return
		}
	}
}

// report hands over the network and the sample, if they have changed. It is called without the lock.
func (c *Client) report() {
	c.reporting.Lock()
	defer c.reporting.Unlock()
	n := c.follower.Network()
	if n != c.reported && c.cfg.OnNetwork != nil {
		c.cfg.OnNetwork(n)
	}
	c.reported = n
	peers, absences, changed := c.takeUnsaved()
	if changed && c.cfg.OnGateways != nil {
		c.cfg.OnGateways(peers, absences)
	}
}

func (c *Client) takeUnsaved() (peers []directory.Peer, absences map[link.Key]Absence, changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.unsaved {
		return nil, nil, false
	}
	c.unsaved = false
	absences = make(map[link.Key]Absence)
	for _, g := range c.sample {
		peers = append(peers, g.gateway)
		if g.absence.Days > 0 {
			absences[g.gateway.Identity] = g.absence
		}
	}
	return peers, absences, true
}
