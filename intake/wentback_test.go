package intake_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

// wantRefusal starts every node. The last may be left waiting for those that have refused, and is then stopped.
func wantRefusal(t *testing.T, s *testservice.Service) {
	t.Helper()
	ctx, stop := context.WithCancel(node.WithHooks(testservice.Context(t), s.Hooks))
	defer stop()
	ends := make(chan error)
	for _, cfg := range s.Configs {
		go func() {
			n, err := intake.Listen(ctx, cfg)
			if err == nil {
				n.Close()
			}
			ends <- err
		}()
	}
	for i := range s.Configs {
		err := <-ends
		if err == nil || ctx.Err() == nil && !errors.Is(err, intake.ErrWentBack) || i == 0 && ctx.Err() != nil {
			t.Errorf("a node on a disk that has gone back starts with %v", err)
		}
		if 2*(i+1) > len(s.Configs) {
			stop()
		}
	}
}

// salvageAndRestore does as a refused node says.
func salvageAndRestore(t *testing.T, s *testservice.Service) {
	spool := must.Get(spoolconfig.Of(s.Configs[0]))(t)
	var backup bytes.Buffer
	must.Succeed(t, replica.Salvage(t.Context(), spool, &backup, func(string) error { return nil }))
	for _, cfg := range s.Configs {
		must.Succeed(t, os.RemoveAll(cfg.Dir))
	}
	must.Succeed(t, replica.Restore(t.Context(), spool, &backup))
}

// restartFirstLayer has every relay forget its watermarks.
func restartFirstLayer(t *testing.T, s *testservice.Service) {
	for _, relay := range s.Net.Tiers[0] {
		must.Succeed(t, relay.Stop())
		relay.Start()
	}
}

// loseAnEcho leaves the cell stopped, on disks from before a confirmed write. It returns the way to the later disks.
func (c *stockedCell) loseAnEcho() (putBackLater func()) {
	c.stopAll()
	putBack := c.copyDisks()
	c.Start()
	must.Succeed(c.t, c.echo())
	c.stopAll()
	putBackLater = c.copyDisks()
	putBack()
	return putBackLater
}

func TestDisksThatHaveGoneBackAreRefusedUntilARestore(t *testing.T) {
	virtual.Test(t, testDisksThatHaveGoneBackAreRefusedUntilARestore)
}

func testDisksThatHaveGoneBackAreRefusedUntilARestore(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		c := newStockedCell(t, testnet.Options{Intakes: nodes})
		era := c.Nodes[0].Era()
		c.loseAnEcho()
		wantRefusal(t, c.Service)
		salvageAndRestore(t, c.Service)
		c.Start() // though the relays still have the marks that refused it
		if c.Nodes[0].Era() == era {
			t.Error("the era is the same")
		}
		testnet.Eventually(t, "the quiet source to be told", func() bool { return c.session.Status().State == wick.Failed })
	}
}

func TestARefusalOutlastsTheRelaysMemoryAndSparesTheLaterDisks(t *testing.T) {
	virtual.Test(t, testARefusalOutlastsTheRelaysMemoryAndSparesTheLaterDisks)
}

func testARefusalOutlastsTheRelaysMemoryAndSparesTheLaterDisks(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 3})
	putBackLater := c.loseAnEcho()
	wantRefusal(t, c.Service)
	putBackRefused := c.copyDisks()
	putBackLater()
	c.Start()
	must.Succeed(t, c.echo())
	c.stopAll()
	putBackRefused()
	restartFirstLayer(t, c.Service)
	wantRefusal(t, c.Service)
}

// The relays have only marks of the later era, which prove nothing, and must not vouch for the shelf either.
func TestADiskFromBeforeARestoreKeepsNoBlock(t *testing.T) {
	virtual.Test(t, testADiskFromBeforeARestoreKeepsNoBlock)
}

func testADiskFromBeforeARestoreKeepsNoBlock(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	putBack := c.copyDisks()
	salvageAndRestore(t, c.Service)
	restartFirstLayer(t, c.Service)
	c.Start()
	dialAll(t, c.Service, c.Source())
	c.stopAll()
	putBack()
	if c.restart() {
		t.Error("the shelf was kept")
	}
}

func TestARelayThatAnswersLateStopsEveryNodeOfACellThatHasGoneBack(t *testing.T) {
	virtual.Test(t, testARelayThatAnswersLateStopsEveryNodeOfACellThatHasGoneBack)
}

func testARelayThatAnswersLateStopsEveryNodeOfACellThatHasGoneBack(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 3})
	c.loseAnEcho()
	var reaches [3]atomic.Bool
	for i := range c.Configs {
		c.Configs[i].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			toRelay := slices.ContainsFunc(c.Net.Tiers[0], func(relay *testnet.Node) bool { return relay.Address == address })
			if toRelay && !reaches[i].Load() {
				return nil, net.ErrClosed
			}
			return netio.Dial(ctx, network, address)
		}
	}
	c.StartNodes([]int{0, 1, 2})
	reaches[0].Store(true)
	ends := make(chan error, len(c.Nodes))
	for i, n := range c.Nodes {
		go func() { ends <- n.Wait() }()
		defer n.Close()
		c.Nodes[i] = nil
	}
	for range c.Nodes {
		select {
		case err := <-ends:
			if !errors.Is(err, intake.ErrWentBack) {
				t.Errorf("a node has stopped with %v", err)
			}
		case <-testservice.Context(t).Done():
			t.Fatal("a node goes on")
		}
	}
}
