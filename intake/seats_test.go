package intake_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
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

// Nothing fails here. One node of three is 50 ms from the others, most seats are free, and some sources come and go.
// In any one of that node's round trips, the other two nearly always write to the ledger.
func TestANodeThatIsFurtherAwayGetsItsTurnAtTheSeats(t *testing.T) {
	const far = 2
	s := testservice.New(t, testnet.Options{Intakes: 3}, intake.Config{})
	var clusters []string
	for _, cfg := range s.Configs {
		clusters = append(clusters, cfg.Cluster)
	}
	for i := range s.Configs {
		s.Configs[i].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if to := slices.Index(clusters, address); err == nil && to >= 0 && (to == far) != (i == far) {
				conn = farAway(conn, 50*time.Millisecond)
			}
			return conn, err
		}
	}
	s.Start()
	s.Stop(far) // so that it does not lead
	s.Start()
	testnet.Eventually(t, "the far node to have its share of the shards", func() bool { return s.Nodes[far].Shards() > 15 })
	visit := func(ctx context.Context, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		session, err := wick.Dial(ctx, s.Address, wick.Config{Network: s.Network, Pacing: wick.Fast, Proxy: wick.NoProxy})
		if err == nil {
			session.End(ctx)
			session.Close()
		}
		return err
	}

	crowded, disperse := context.WithCancel(t.Context())
	var crowd, patient sync.WaitGroup
	var visits, stuck atomic.Int32
	for range 40 {
		crowd.Go(func() {
			for crowded.Err() == nil {
				next := time.After(2 * time.Second)
				if visit(crowded, 2*time.Second) == nil {
					visits.Add(1)
				}
				<-next
			}
		})
		time.Sleep(50 * time.Millisecond)
	}
	began := time.Now()
	const sources = 18
	for range sources {
		patient.Go(func() {
			if visit(t.Context(), testservice.Patience) != nil {
				stuck.Add(1)
			}
		})
	}
	patient.Wait()
	rate := float64(visits.Load()) / time.Since(began).Seconds()
	t.Logf("the slowest took %v, while %.0f others a second were let in", time.Since(began), rate)
	disperse()
	crowd.Wait()
	if stuck.Load() > 0 {
		t.Errorf("%d of %d sources were neither let in nor refused, though all three nodes serve and most seats are free", stuck.Load(), sources)
	}
}
