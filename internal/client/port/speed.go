package port

// No pacing hides a source on a slow link: its packets hold up a service's pings for long enough to be
// noticed. So a Client can be asked to send nothing until a link has proved fast, or the person agrees.

import (
	"context"
	"net/netip"
	"time"

	"example.org/wick/internal/client/tether"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// trialPackets fit TCP's first window, so the distance counts only if TCP paces them. They are no more than a
	// message sends. A longer trial would fill the link, just before a session opens, for pings to find.
	trialPackets = 3
	// slowestTrial is what they take at 2.8 Mbit/s. With a gateway's tick as the error, 5 passes and 2 does not.
	slowestTrial = 40 * time.Millisecond
	// trialPings are sent alone, and as many behind packets. With a warm-up's, that is within a gateway's ration.
	trialPings = 3
	// longestPacing is the most that pacing alone adds to a trial, at a round trip of about 600 ms.
	longestPacing = 200 * time.Millisecond
	// maxWarmUp bounds the packets that raise TCP's pace. They fit a link's backlog, and are under a second of an upload.
	maxWarmUp = 24
	// trialGap is a gateway's longest tick. A random part of it keeps the pings out of step with that.
	trialGap = 20 * time.Millisecond
)

// HeldBack reports whether nothing is being sent for the sake of [ClientConfig.SlowLink], and if so
// whether a link has been found slow, or is still being timed.
func (c *Client) HeldBack() (held, slow bool) { return c.held.Load(), c.slow.Load() }

// awaitConsent lets the Client send once the person has agreed.
func (c *Client) awaitConsent(ctx context.Context) {
	for c.held.Load() {
		select {
		case <-c.cfg.SlowLink:
			c.release()
		case <-time.After(tether.PingPatience):
			c.pingSlowLinks()
		case <-ctx.Done():
			return
		}
	}
}

// pingSlowLinks finds out if they have died, as they do when the person moves to a faster connection.
// A link that has yet to be timed is left alone, or the answer would be taken for one of the trial's.
func (c *Client) pingSlowLinks() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.sample {
		if g.line != nil && g.line.slow.Load() && c.held.Load() {
			g.line.pingIfQuiet(time.Now())
			g.line.conn.Flush()
		}
	}
}

func (c *Client) release() {
	wasHeld := c.held.Swap(false)
	if v := c.View(); wasHeld && v != nil && c.cfg.OnView != nil {
		c.cfg.OnView(v) // since it has Mailboxes now
	}
}

// timeLink releases the Client if line is fast. Through a proxy it times the whole way, which is never
// faster than the source's own link. It must be called by line's reader.
func (c *Client) timeLink(line *attachment) error {
	c.timing <- struct{}{}
	defer func() { <-c.timing }()
	if !c.held.Load() {
		return nil
	}
	fast, err := c.isFast(line)
	if fast {
		c.release()
	} else if err == nil {
		line.slow.Store(true)
		c.slow.Store(true)
	}
	return err
}

func (c *Client) isFast(line *attachment) (bool, error) {
	// The way to a gateway on this computer, or on its own network, is no link that a service could ping.
	at, _ := netip.ParseAddrPort(line.gateway.Address)
	if at.Addr().IsLoopback() || at.Addr().IsPrivate() {
		return true, nil
	}
	line.conn.Hurry(true)
	defer line.conn.Hurry(false)
	defer line.conn.SetReadDeadline(time.Time{})
	alone := 2 * tether.PingPatience // no ping takes longer
	for range trialPings {
		took, err := c.timePing(line, 0)
		if err != nil {
			return false, err
		}
		alone = min(alone, took)
	}
	for try := 1; try <= trialPings; try++ {
		took, err := c.timePing(line, trialPackets)
		if err != nil || took-alone <= slowestTrial {
			return err == nil, err
		}
		// BBR spreads its first window over a third of a round trip, however fast the link. If that could be the cause, the last
		// trial follows as much as the slowest link allowed holds in a round trip. The limit is the same, so no slow link passes.
		if try == trialPings-1 && took-alone <= min(alone/2, longestPacing) {
			if _, err := c.timePing(line, min(int(alone*trialPackets/slowestTrial), maxWarmUp)); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// timePing returns how long a ping takes behind so many packets. They are addressed to the gateway itself, which drops them.
func (c *Client) timePing(line *attachment, packets int) (time.Duration, error) {
	time.Sleep(time.Duration(mixnet.Rand.Int64N(int64(trialGap))))
	gateway, _ := working(c.View(), line.gateway.Identity)
	for range packets {
		mixnet.QueuePacket(line.conn, gateway, new(sphinx.Packet))
	}
	began := time.Now()
	line.conn.SetReadDeadline(began.Add(2 * tether.PingPatience))
	line.conn.Flush() // apart from the ping, since a shaper may let one long write through, and make the next wait
	err := line.conn.Send(mixnet.FramePing)
	for kind := link.Kind(0); err == nil && kind != mixnet.FramePing; {
		kind, err = c.receive(line)
	}
	return time.Since(began), err
}
