package attack

// In these attacks the service fires a hoard of one source's blocks. It is itself a source at every
// gateway, and looks there for the work that the volley makes.

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/sphinx"
)

// greet opens a link to a gateway as a source, with a new mailbox.
func (s *spy) greet(g int, dial link.DialFunc) (*link.Conn, sphinx.Mailbox) {
	var hello mixnet.Hello
	rand.Read(hello.Secret[:])
	c := s.dial(link.Endpoint{Dialer: dial}, s.gateways[g])
	c.Send(mixnet.FrameHello, hello.Bytes())
	return c, hello.Mailbox()
}

// specTo describes a block of the spy's own.
func (s *spy) specTo(v *directory.View, g int, box sphinx.Mailbox) sphinx.BlockSpec {
	ref, _ := v.Ref(s.gateways[g].ID)
	spec := sphinx.BlockSpec{To: box}
	spec.Path, _ = mixnet.DrawPath(v, 0, ref) // every node works
	rand.Read(spec.Seed[:])
	return spec
}

// awaitHoards waits until it has so many of each source's blocks.
func (s *spy) awaitHoards(all []*quarry, blocks int) {
	for began := time.Now(); ; time.Sleep(time.Second) {
		if !slices.ContainsFunc(all, func(q *quarry) bool { return s.hoarded(q) < blocks }) {
			return
		}
		if time.Since(began) > 15*time.Minute {
			s.t.Fatal("the sources gave the service too few blocks")
		}
	}
}

// countParked leaves a few replies in the one queue that a gateway's sources share, that for lost keys,
// and fires the blocks of a source that has closed its program. In the control every gateway has
// restarted, so that those blocks are for lost keys too.
func countParked(t testnet.T) []Finding {
	const volley = 3600
	s := newSpy(t, testnet.Options{Relays: 3, Gateways: spiedGateways, Hooks: shortenParking})
	all := s.meetCrowd(16)
	s.hoard(all)
	s.awaitHoards(all, volley+200)
	for _, q := range all {
		q.session.Close()
	}
	guess := func(q *quarry) []int { return s.emptied(func() { s.volley(q, volley) }) }
	found := named("gateways named", all[:len(all)/2], guess)
	for _, g := range s.gateways {
		before := s.view().Entry(g.ID).Generation
		must.Succeed(t, g.Stop())
		g.Start()
		g.Await(t, func(v *directory.View) bool { return v.Listed(g.ID) && v.Entry(g.ID).Generation != before })
	}
	time.Sleep(5 * time.Second)
	return []Finding{found.within(0.25, "keys that last as long as the hoard", named("", all[len(all)/2:], guess).Success)}
}

// shortenParking has a gateway's queue full with 1,024 replies, so that a hoard of a few minutes overflows it.
func shortenParking(*testnet.Node) node.Hooks {
	return node.Hooks{Out: func(next node.Sink) node.Sink {
		return func(p *node.Packet) {
			next(p)
			if p.Stub == (sphinx.Stub{}) {
				return
			}
			filler := *p
			for range limits.Parked/1024 - 1 {
				rand.Read(filler.Stub[:])
				next(&filler)
			}
		}
	}}
}

// emptied parks replies at each gateway, and returns those that have none left after a volley.
func (s *spy) emptied(volley func()) (gateways []int) {
	const canaries = 20
	view := s.view()
	stubs := make([][]mixnet.Stub, spiedGateways)
	for g := range stubs {
		specs := make([]sphinx.BlockSpec, canaries)
		for i := range specs {
			specs[i] = s.specTo(view, g, sphinx.Mailbox{})
			for hop := range specs[i].Path {
				specs[i].Path[hop].Hold = 0
			}
			specs[i].Path[directory.GatewayTier].Ref.Key ^= 0x100 // of another generation
		}
		blocks, made, err := sphinx.NewBlocksWithStubs(specs)
		must.Succeed(s.t, err)
		for _, stub := range made {
			stubs[g] = append(stubs[g], mixnet.Stub{Stub: stub})
		}
		s.fire(blocks, nil)
	}
	parked := time.Now()
	volley()
	time.Sleep(time.Until(parked.Add(4 * time.Second)))

	left := make([]int, spiedGateways)
	var visits sync.WaitGroup
	for g := range left {
		c, _ := s.greet(g, nil)
		c.Send(mixnet.FrameStubs, mixnet.StubsFrame(stubs[g]))
		c.SetReadDeadline(time.Now().Add(time.Second))
		visits.Go(func() {
			for kind, _, err := c.Receive(); err == nil; kind, _, err = c.Receive() {
				left[g] += count(kind == mixnet.FrameReply)
			}
		})
	}
	visits.Wait()
	time.Sleep(5 * time.Second) // for the queues to empty
	for g := range left {
		if left[g] == 0 {
			gateways = append(gateways, g)
		}
	}
	return gateways
}

// timeGateways stays far below any overload. If a gateway echoed a numbered ping before it unwrapped a
// tick's packets, and delivered replies after, the gap between the two frames would be that tick's work.
func timeGateways(t testnet.T) []Finding {
	const (
		volleys = 3
		size    = 1500
		others  = 3000 // replies a second to everyone else
	)
	s := newSpy(t, testnet.Options{Relays: 3, Gateways: spiedGateways})
	all := s.meetCrowd(8)
	s.hoard(all)
	s.awaitHoards(all, volleys*size)
	view := s.view()
	own := net.IPv4(127, 252, 0, 1)
	gap, lateness := s.watchWork(own)

	var probes [spiedGateways]*link.Conn
	var mine, theirs [spiedGateways]sphinx.Mailbox
	for g := range probes {
		var other *link.Conn
		probes[g], mine[g] = s.greet(g, dialFrom(own))
		other, theirs[g] = s.greet(g, nil)
		go discard(probes[g])
		go discard(other)
	}
	s.every(18*time.Millisecond, func(n int) {
		var specs []sphinx.BlockSpec
		for g := range probes {
			specs = append(specs, s.specTo(view, g, mine[g]))
		}
		blocks, _ := sphinx.NewBlocks(specs)
		for g, b := range blocks {
			p, _ := b.Reply(nil)
			mixnet.QueuePacket(probes[g], b.FirstHop(), p)
			probes[g].Send(mixnet.FramePing, binary.BigEndian.AppendUint32(nil, uint32(n)))
		}
	})
	s.every(10*time.Millisecond, func(int) {
		specs := make([]sphinx.BlockSpec, others/100)
		for i := range specs {
			g := mixnet.Rand.IntN(spiedGateways)
			specs[i] = s.specTo(view, g, theirs[g])
		}
		blocks, _ := sphinx.NewBlocks(specs)
		s.fire(blocks, nil)
	})
	time.Sleep(5 * time.Second)

	// fire returns when it fired each source's volleys, of a size.
	fire := func(size int) map[*quarry][]time.Time {
		fired := map[*quarry][]time.Time{}
		for _, q := range all {
			for range volleys {
				at := time.Now()
				fired[q] = append(fired[q], at)
				s.volley(q, size)
				time.Sleep(time.Until(at.Add(4 * time.Second)))
			}
		}
		return fired
	}
	// slowest ranks the gateways by their work as those landed.
	slowest := func(fired map[*quarry][]time.Time, work measure) func(*quarry) []int {
		return func(q *quarry) []int {
			var scores [spiedGateways]float64
			for _, at := range fired[q] {
				for g := range scores {
					scores[g] += work(g, at.Add(400*time.Millisecond), at.Add(2*time.Second))
				}
			}
			order := mixnet.Rand.Perm(spiedGateways)
			slices.SortFunc(order, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
			return order
		}
	}
	volleyed := fire(size)
	idle := fire(0)
	return []Finding{
		named("gateways named, by the gap from an echo to a reply", all, slowest(volleyed, gap)),
		named("gateways named, by how late in its tick a reply comes", all, slowest(volleyed, lateness)),
		named("by the gap, with no volley", all, slowest(idle, gap)),
		named("by lateness, with no volley", all, slowest(idle, lateness)),
	}
}

// A measure is of a gateway's work between two times, in seconds.
type measure func(g int, from, to time.Time) float64

func discard(c *link.Conn) {
	for _, _, err := c.Receive(); err == nil; _, _, err = c.Receive() {
	}
}

// watchWork reads the kernel's times for the segments that reach an address, which takes root. It returns the
// median gap between a gateway's echo and its next reply, and how much later in its ticks replies come than just before.
func (s *spy) watchWork(own net.IP) (medianGap, lateness measure) {
	type gap struct{ from, to time.Time }
	var mu sync.Mutex
	var gaps [spiedGateways][]gap
	var replied [spiedGateways][]time.Time
	var echoed [spiedGateways]time.Time
	capture := must.Get(net.ListenIP("ip4:tcp", &net.IPAddr{IP: own}))(s.t)
	s.t.Cleanup(func() { capture.Close() })
	stampArrivals(s.t, capture)
	go readStamped(capture, func(at time.Time, segment []byte) {
		port := fmt.Sprint(":", binary.BigEndian.Uint16(segment))
		size := len(segment) - 4*int(segment[12]>>4)
		g := slices.IndexFunc(s.gateways, func(n *testnet.Node) bool { return strings.HasSuffix(n.Address, port) })
		mu.Lock()
		defer mu.Unlock()
		if g >= 0 && size >= 100 {
			replied[g] = append(replied[g], at)
		}
		switch {
		case g < 0 || size == 0:
		case size < 100:
			echoed[g] = at
		case at.Sub(echoed[g]) < 8*time.Millisecond:
			gaps[g] = append(gaps[g], gap{echoed[g], at})
			echoed[g] = time.Time{}
		}
	})
	lateness = func(g int, from, to time.Time) float64 {
		mu.Lock()
		defer mu.Unlock()
		return laterInTick(replied[g], from, to)
	}
	medianGap = func(g int, from, to time.Time) float64 {
		mu.Lock()
		defer mu.Unlock()
		seconds := []float64{0}
		for _, x := range gaps[g] {
			if x.to.After(from) && x.to.Before(to) {
				seconds = append(seconds, x.to.Sub(x.from).Seconds())
			}
		}
		return quantile(seconds, 0.5)
	}
	return medianGap, lateness
}

// laterInTick compares the median phase of those times that lie between two with that of the second before.
func laterInTick(times []time.Time, from, to time.Time) float64 {
	const tick = 20 * time.Millisecond
	var before, during []float64
	var first time.Time
	for _, at := range times {
		if at.Before(from.Add(-time.Second)) || at.After(to) {
			continue
		}
		first = cmp.Or(first, at)
		phase := ((at.Sub(first) + tick/2) % tick).Seconds()
		if at.Before(from) {
			before = append(before, phase)
		} else {
			during = append(during, phase)
		}
	}
	if before == nil || during == nil {
		return 0
	}
	return quantile(during, 0.5) - quantile(before, 0.5)
}
