package store

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/storetest"
)

func TestCallsAndPacketsGoRoundABrokenLink(t *testing.T) {
	virtual.Test(t, testCallsAndPacketsGoRoundABrokenLink)
}

func testCallsAndPacketsGoRoundABrokenLink(t *testing.T) {
	configs := create(t, 3)
	var link storetest.Cutter
	configs[0].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == configs[1].Address {
			return link.Dial(ctx, network, address)
		}
		return netio.Dial(ctx, network, address)
	}
	nodes := start(t, configs...)
	nodes[1].anyShard(t)
	link.Cut.Store(true)

	countAll(t, &ledger{t: t}, nodes[0])
	eventually(t, "a packet to come", func() bool {
		nodes[0].Send(nodes[1].anyShard(t).Index, []byte("packet"))
		return nodes[1].packets.Load() > 0
	})
}

func TestAWaitingCallFollowsANewTenureAtOnceThoughItsOwnerLearnsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{ctx: t.Context(), cfg: Config{Methods: new(peer.Mux)}}
		var owned atomic.Bool
		countMethod.Serve(s.cfg.Methods, func(context.Context, countRequest) ([]byte, error) {
			if !owned.Load() {
				return nil, ErrLost
			}
			return nil, nil
		})
		s.publish(&routes{owners: [Shards]string{"/before the restart"}})
		answered := make(chan error, 1)
		go func() {
			_, err := s.count(t.Context(), 0)
			answered <- err
		}()
		time.Sleep(5 * time.Second)
		s.publish(&routes{owners: [Shards]string{"/after the restart"}})
		synctest.Wait()
		owned.Store(true)
		began := time.Now()
		if err := <-answered; err != nil || time.Since(began) > 2*firstCallPause {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
