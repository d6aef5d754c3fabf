package intake_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

// A quiet source's first aid waits in its owner's memory, and no view tells the source of a handover.
func TestFirstAidOutlastsAHandover(t *testing.T) {
	virtual.Test(t, testFirstAidOutlastsAHandover)
}

func testFirstAidOutlastsAHandover(t *testing.T) {
	type block struct {
		session wick.SessionID
		id      wick.BlockID
	}
	s := testservice.New(t, testnet.Options{Intakes: 3, Hold: 450 * time.Millisecond}, intake.Config{})
	var mu sync.Mutex
	stocked := map[block]bool{}            // at the first two nodes
	inherited := map[wick.SessionID]bool{} // one of those, at the third
	for i := range s.Configs {
		s.Configs[i].Trace = &wick.Trace{Stocked: func(session wick.SessionID, blocks []wick.BlockID) {
			mu.Lock()
			defer mu.Unlock()
			for _, id := range blocks {
				if i < 2 {
					stocked[block{session, id}] = true
				} else if stocked[block{session, id}] {
					inherited[session] = true
				}
			}
		}}
	}
	s.Start()
	s.Stop(2)
	var sessions []wick.SessionID
	for range 15 {
		sessions = append(sessions, must.Get(s.Dial(s.Source()))(t).ID())
	}
	time.Sleep(40 * time.Second) // until they are quiet

	mu.Lock()
	clear(stocked)
	mu.Unlock()
	for _, relay := range s.Net.Tiers[1] {
		must.Succeed(t, relay.Stop())
		relay.Start()
	}
	time.Sleep(10 * time.Second)
	s.Start()
	testnet.Eventually(t, "the third node has its share", func() bool { return s.Nodes[2].Shards() == 20 })
	must.Succeed(t, s.Nodes[2].LoadAll())
	time.Sleep(time.Second)

	mu.Lock()
	defer mu.Unlock()
	for _, session := range sessions {
		if s.Nodes[2].Owns(session) && !inherited[session] {
			t.Errorf("session %v was handed over with no block that works", session)
		}
	}
}

// The other nodes take a node for dead, while the view still lists it. It is given no notice, and can save nothing.
func TestFirstAidOutlastsATakeoverThatNoViewShows(t *testing.T) {
	virtual.Test(t, testFirstAidOutlastsATakeoverThatNoViewShows)
}

func testFirstAidOutlastsATakeoverThatNoViewShows(t *testing.T) {
	s := testservice.New(t, testnet.Options{Intakes: 3, Hold: 450 * time.Millisecond}, intake.Config{})
	var mu sync.Mutex
	aid := map[wick.SessionID][]wick.BlockID{}
	inherited := map[wick.SessionID]bool{}
	var links storetest.Cutter
	for i := range s.Configs {
		s.Configs[i].Trace = &wick.Trace{Stocked: func(session wick.SessionID, blocks []wick.BlockID) {
			mu.Lock()
			defer mu.Unlock()
			for _, id := range blocks {
				inherited[session] = inherited[session] || slices.Contains(aid[session], id)
			}
			aid[session] = append(aid[session], blocks...)
		}}
		s.Configs[i].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			toPeer := slices.Contains(s.Configs[i].Peers, address)
			if address == s.Configs[2].Cluster || i == 2 && toPeer {
				return links.Dial(ctx, network, address)
			}
			return netio.Dial(ctx, network, address)
		}
	}
	s.Start()
	var sessions []wick.SessionID
	for len(sessions) < 3 {
		if id := must.Get(s.Dial(s.Source()))(t).ID(); s.Nodes[2].Owns(id) {
			sessions = append(sessions, id)
		}
	}
	time.Sleep(40 * time.Second) // until they are quiet

	mu.Lock()
	clear(aid)
	clear(inherited)
	mu.Unlock()
	for _, relay := range s.Net.Tiers[1] {
		must.Succeed(t, relay.Stop())
		relay.Start()
	}
	time.Sleep(8 * time.Second)
	for _, gateway := range s.Net.Tiers[directory.GatewayTier] { // so that no source sends its blocks again
		must.Succeed(t, gateway.Stop())
	}
	time.Sleep(5 * time.Second)
	links.Cut.Store(true)
	testnet.Eventually(t, "the takeover", func() bool { return s.Nodes[0].Shards()+s.Nodes[1].Shards() == 60 })
	links.Cut.Store(false)
	time.Sleep(10 * time.Second)

	mu.Lock()
	defer mu.Unlock()
	for _, session := range sessions {
		if !inherited[session] {
			t.Errorf("none of the %d blocks of first aid of session %v outlasted its owner", len(aid[session]), session)
		}
	}
}

func TestFirstAidIsConfirmedOnlyOnceItsCopiesHaveLeft(t *testing.T) {
	virtual.Test(t, testFirstAidIsConfirmedOnlyOnceItsCopiesHaveLeft)
}

func testFirstAidIsConfirmedOnlyOnceItsCopiesHaveLeft(t *testing.T) {
	s := testservice.New(t, testnet.Options{Intakes: 1}, intake.Config{})
	var saved, arrived atomic.Pointer[time.Time] // the first of each
	s.Configs[0].Trace = &wick.Trace{Spent: func(wick.SessionID, wick.BlockID, wick.Purpose) { saved.CompareAndSwap(nil, new(time.Now())) }}
	s.Start()
	source := s.Source()
	source.Trace = &wick.Trace{Arrived: func(wick.SessionID, wick.Arrival) { arrived.CompareAndSwap(nil, new(time.Now())) }}
	must.Get(s.Dial(source))(t)
	time.Sleep(40 * time.Second) // until it is quiet

	saved.Store(nil)
	arrived.Store(nil)
	for _, relay := range s.Net.Tiers[1] {
		must.Succeed(t, relay.Stop())
	}
	time.Sleep(5 * time.Second)
	for _, relay := range s.Net.Tiers[1] {
		relay.Start()
	}
	testnet.Eventually(t, "the snapshot", func() bool { return arrived.Load() != nil })
	if took := arrived.Load().Sub(*saved.Load()); took < 300*time.Millisecond {
		t.Errorf("the snapshot came %v after its save", took)
	}
}
