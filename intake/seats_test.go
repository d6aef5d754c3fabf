package intake_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// farAway returns a connection that takes so long each way, and is otherwise perfect.
func farAway(conn net.Conn, oneWay time.Duration) net.Conn {
	type parcel struct {
		bytes []byte
		due   time.Time
	}
	carry := func(from, to net.Conn) {
		way := make(chan parcel, 4096)
		go func() {
			defer to.Close()
			for p := range way {
				time.Sleep(time.Until(p.due))
				to.Write(p.bytes)
			}
		}()
		defer close(way)
		for b := make([]byte, 64<<10); ; {
			n, err := from.Read(b)
			if err != nil {
				return
			}
			way <- parcel{bytes.Clone(b[:n]), time.Now().Add(oneWay)}
		}
	}
	near, far := net.Pipe()
	go carry(conn, far)
	go carry(far, conn)
	return near
}

// Nothing fails here. One node of three is 100 ms from the others, most seats are free, and some sources come and go.
// In any one of that node's round trips, the other two nearly always write to the ledger.
func TestANodeThatIsFurtherAwayGetsItsTurnAtTheSeats(t *testing.T) {
	virtual.Test(t, testANodeThatIsFurtherAwayGetsItsTurnAtTheSeats)
}

func testANodeThatIsFurtherAwayGetsItsTurnAtTheSeats(t *testing.T) {
	const far = 2
	s := testservice.New(t, testnet.Options{Intakes: 3}, intake.Config{})
	var clusters []string
	for _, cfg := range s.Configs {
		clusters = append(clusters, cfg.Cluster)
	}
	for i := range s.Configs {
		s.Configs[i].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := netio.Dial(ctx, network, address)
			if to := slices.Index(clusters, address); err == nil && to >= 0 && (to == far) != (i == far) {
				conn = farAway(conn, 100*time.Millisecond)
			}
			return conn, err
		}
	}
	s.Start()
	s.Stop(far) // so that it does not lead
	s.Start()
	testnet.Eventually(t, "the far node to have its share of the shards", func() bool { return s.Nodes[far].Shards() > 15 })
	for _, n := range s.Nodes[:far] {
		go func() {
			for t.Context().Err() == nil {
				n.ComeAndGo()
				time.Sleep(10 * time.Millisecond)
			}
		}()
	}
	const count = 12 // the far node gets none once in 130 runs
	if inside := dialAll(t, s, sources(s, count)...); len(inside) != count {
		t.Errorf("%d of %d sources were let in", len(inside), count)
	}
}

// A node counts a shard, and hands it over. The heir gives the last seat in it before the first node has claimed one.
func TestASeatInAShardThatWasJustHandedOverIsCounted(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{Admit: 1})
	s.Stop(2)
	var turn *intake.StalledTurn
	testnet.Eventually(t, "the takeover", func() bool {
		turn = s.Nodes[0].StallATurn()
		return turn != nil
	})
	defer turn.Resume()
	s.StartNodes([]int{2})
	// On a machine so busy that a node is taken for dead, the request or the seat is gone, and there is nothing to judge.
	var seatLost func() bool
	testnet.Eventually(t, "the heir to give the seat", func() bool {
		for _, heir := range s.Nodes[1:] {
			if seatLost == nil {
				seatLost = heir.Seat(turn.First)
			}
		}
		return seatLost != nil || turn.Lost()
	})
	turn.Resume()
	testnet.Eventually(t, "the newcomer to be refused", func() bool { return s.Nodes[0].Refusals() > 0 || turn.Lost() || seatLost() })
}
