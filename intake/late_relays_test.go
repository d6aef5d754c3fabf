package intake_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The old disk confirms nothing to anyone. It only takes up its session while the relays are silent.
func TestTheLaterDiskServesAfterAnOldOneWasRefusedLate(t *testing.T) {
	virtual.Test(t, testTheLaterDiskServesAfterAnOldOneWasRefusedLate)
}

func testTheLaterDiskServesAfterAnOldOneWasRefusedLate(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	putBackLater := c.loseAnEcho()
	var healed atomic.Bool
	c.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		toRelay := slices.ContainsFunc(c.Net.Tiers[0], func(relay *testnet.Node) bool { return relay.Address == address })
		if toRelay && !healed.Load() {
			return nil, net.ErrClosed
		}
		return netio.Dial(ctx, network, address)
	}
	old := must.Get(intake.Listen(testservice.Context(t), c.Configs[0]))(t)
	time.Sleep(5 * time.Second)
	healed.Store(true)
	if err := old.Wait(); !errors.Is(err, intake.ErrWentBack) {
		t.Fatalf("the old disk has stopped with %v", err)
	}
	putBackLater()
	later, err := intake.Listen(testservice.Context(t), c.Configs[0])
	if errors.Is(err, intake.ErrWentBack) {
		t.Fatal("the later disk is refused")
	}
	must.Succeed(t, err)
	later.Close()
}
