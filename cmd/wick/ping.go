package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/mixnet"
	"example.org/wick/internal/port"
	"example.org/wick/internal/proxy"
	"example.org/wick/sphinx"
)

const (
	// minPingInterval keeps within a gateway's limit on one source.
	minPingInterval = 12500 * time.Microsecond
	// connectPatience is long enough to try every gateway of a small network.
	connectPatience = 30 * time.Second
)

func init() {
	command("ping", "Operators", "Send packets through the network and back on reply blocks.", &pingCmd{})
}

type pingCmd struct {
	Network  string        `arg:"" help:"The network file."`
	Count    uint          `short:"c" help:"Stop after this many pings. Without it, go on until interrupted."`
	Interval time.Duration `short:"i" default:"1s" help:"The time between pings."`
	Quiet    bool          `short:"q" help:"Print only the summary."`
	Proxy    string        `placeholder:"URL" help:"A SOCKS5 or HTTP proxy for every connection, such as Tor's socks5://127.0.0.1:9050, or none. By default, ALL_PROXY."`
	Web      bool          `help:"Reach the gateways as a browser does, inside ordinary HTTPS. An HTTP proxy implies this."`
}

// A pinger's round trip is three relays to a random gateway, which answers, and
// three more back to one of its own two.
type pinger struct {
	client *port.Client
	quiet  bool

	mu      sync.Mutex
	pending map[sphinx.Label]*ping
	trips   []time.Duration
}

type ping struct {
	seq  int
	seed sphinx.Seed
	sent time.Time
}

func (c *pingCmd) Run(ctx context.Context) error {
	if c.Interval < minPingInterval {
		return fmt.Errorf("gateways would drop pings sent so fast; set --interval to %v or more", minPingInterval)
	}
	network, err := directory.LoadNetwork(c.Network)
	if err != nil {
		return err
	}
	route, err := proxy.Choose(c.Proxy)
	if err != nil {
		return err
	}
	web := c.Web || route.NeedsWeb()
	if web && len(network.Web) == 0 {
		return port.ErrNoWeb
	}
	p := &pinger{quiet: c.Quiet, pending: make(map[sphinx.Label]*ping)}
	p.client = port.NewClient(port.ClientConfig{Network: network, Dial: route.Dialer(nil), Web: web, OnReply: p.receive})
	defer p.client.Close()

	for began := time.Now(); len(p.client.Mailboxes()) == 0; time.Sleep(minPingInterval) {
		if ctx.Err() != nil || time.Since(began) > connectPatience {
			return errors.Join(fmt.Errorf("no working gateway of %s answered", c.Network), p.client.Diagnose(), p.client.Trouble())
		}
	}
	v := p.client.View()
	fmt.Printf("PING through %d, %d and %d relays and %d gateways, mean hold %v\n",
		len(v.Nodes(0)), len(v.Nodes(1)), len(v.Nodes(2)), len(v.Nodes(directory.GatewayTier)), v.Hold())

	// Six holds add up to more than twenty means once in 14,000 round trips.
	timeout := 20*v.Hold() + 2*time.Second
	ticker := time.NewTicker(c.Interval)
	defer ticker.Stop()
	sent := 0
	count := int(c.Count)
	for ctx.Err() == nil {
		if count == 0 || sent < count {
			if err := p.send(sent); err != nil && !c.Quiet {
				fmt.Printf("seq=%d not sent: %v\n", sent, err)
			}
			sent++
			if sent == count {
				ticker.Reset(minPingInterval) // to end as soon as the last is back
			}
		}
		if p.expire(timeout) == 0 && sent == count {
			break
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return p.summarise(sent)
}

func (p *pinger) send(seq int) error {
	boxes := p.client.Mailboxes()
	if len(boxes) == 0 {
		return port.ErrOffline
	}
	box := boxes[mixnet.Rand.IntN(len(boxes))]
	path, err := mixnet.DrawPath(p.client.View(), 0, box.Gateway)
	if err != nil {
		return err
	}
	var label sphinx.Label
	out := &ping{seq: seq}
	rand.Read(label[:])
	rand.Read(out.seed[:])
	block, err := sphinx.NewBlock(path, &out.seed, box.Name, label)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	out.sent = time.Now()
	if err := p.client.Ping(&block, nil); err != nil {
		return err
	}
	p.pending[label] = out
	return nil
}

func (p *pinger) receive(label sphinx.Label, payload []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	out := p.pending[label]
	if out == nil {
		return
	}
	if _, err := sphinx.Open(&out.seed, payload); err != nil {
		return
	}
	delete(p.pending, label)
	trip := time.Since(out.sent)
	p.trips = append(p.trips, trip)
	if !p.quiet {
		fmt.Printf("%d bytes: seq=%d time=%.3f s\n", sphinx.PacketSize, out.seq, trip.Seconds())
	}
}

// expire gives up on old pings, and returns how many are left.
func (p *pinger) expire(timeout time.Duration) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	for label, out := range p.pending {
		if time.Since(out.sent) > timeout {
			delete(p.pending, label)
			if !p.quiet {
				fmt.Printf("seq=%d lost\n", out.seq)
			}
		}
	}
	return len(p.pending)
}

func (p *pinger) summarise(sent int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := len(p.trips)
	underWay := len(p.pending)
	fmt.Printf("--- %d sent, %d received, %d under way, %.1f%% loss\n",
		sent, n, underWay, 100*float64(sent-underWay-n)/float64(max(sent-underWay, 1)))
	if n == 0 {
		return errors.New("no ping came back")
	}
	slices.Sort(p.trips)
	var sum time.Duration
	for _, trip := range p.trips {
		sum += trip
	}
	at := func(q float64) float64 { return p.trips[int(q*float64(n-1))].Seconds() }
	fmt.Printf("round trip min/mean/p50/p90/p99/max = %.3f/%.3f/%.3f/%.3f/%.3f/%.3f s\n",
		at(0), sum.Seconds()/float64(n), at(.5), at(.9), at(.99), at(1))
	return nil
}
