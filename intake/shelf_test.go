package intake_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// A stockedCell has one session, whose blocks are on every shelf. Its test fails if any is spent twice.
type stockedCell struct {
	*testservice.Service
	t       *testing.T
	session *wick.Session
	stream  *wick.Stream
}

func newStockedCell(t *testing.T, options testnet.Options) *stockedCell {
	const capacity = 32
	c := &stockedCell{Service: testservice.New(t, options, intake.Config{Capacity: capacity, Handle: testservice.Echo}), t: t}
	var spent sync.Map
	var twice atomic.Int32
	for i := range c.Configs {
		c.Configs[i].Trace = &wick.Trace{Spent: func(_ wick.SessionID, block wick.BlockID, _ wick.Purpose) {
			if _, again := spent.LoadOrStore(block, true); again {
				twice.Add(1)
			}
		}}
	}
	t.Cleanup(func() {
		if twice.Load() > 0 {
			t.Errorf("%d blocks were spent twice", twice.Load())
		}
	})
	c.Start()
	c.session = dialAll(t, c.Service, c.Source())[0]
	c.stream = must.Get(c.session.OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Succeed(t, c.stream.SetDeadline(time.Now().Add(3*testservice.Patience)))
	must.Succeed(t, c.echo())
	testnet.Eventually(t, "the row on every shelf", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *intake.Node) bool { return n.Shelved(c.session.ID()) <= capacity/2 })
	})
	return c
}

func (c *stockedCell) echo() error {
	_, err := c.stream.Write([]byte("?"))
	_, readErr := io.ReadFull(c.stream, make([]byte, 1))
	return errors.Join(err, readErr)
}

func (c *stockedCell) stopAll() {
	for i := range c.Nodes {
		c.Stop(i)
	}
}

// restart starts the nodes, and reports whether any has kept its shelf.
func (c *stockedCell) restart() (kept bool) {
	names := func() (all []string) {
		for _, cfg := range c.Configs {
			all = append(all, string(must.Get(os.ReadFile(filepath.Join(cfg.Dir, "shelf", "name")))(c.t)))
		}
		return all
	}
	before := names()
	c.Start()
	return slices.ContainsFunc(names(), func(name string) bool { return slices.Contains(before, name) })
}

// copyDisks returns the way to put them back as they are now.
func (c *stockedCell) copyDisks() (putBack func()) {
	copies := c.t.TempDir()
	for _, cfg := range c.Configs {
		must.Succeed(c.t, os.CopyFS(filepath.Join(copies, cfg.Dir), os.DirFS(cfg.Dir)))
	}
	return func() {
		for _, cfg := range c.Configs {
			must.Succeed(c.t, os.RemoveAll(cfg.Dir))
			must.Succeed(c.t, os.CopyFS(cfg.Dir, os.DirFS(filepath.Join(copies, cfg.Dir))))
		}
	}
}

// Nothing but its folder outlasts a node here, so this holds for a power cut too.
func TestBlocksOutliveARestartOfTheWholeCell(t *testing.T) {
	virtual.Test(t, testBlocksOutliveARestartOfTheWholeCell)
}

func testBlocksOutliveARestartOfTheWholeCell(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		c := newStockedCell(t, testnet.Options{Intakes: nodes, Authorities: 3})
		shelves := func(v *directory.View) []string { return v.Cell(c.Address, 0).Shelves }
		before := shelves(c.Net.Await(t, func(v *directory.View) bool { return len(shelves(v)) == nodes }))
		must.Succeed(t, c.session.Close()) // so that no block is replaced
		for range 2 {
			c.stopAll()
			c.Net.Await(t, func(v *directory.View) bool { return len(shelves(v)) == 0 })
			if !c.restart() || must.Get(c.Nodes[0].Status(testservice.Context(t), c.session.ID()))(t).Stock == 0 {
				t.Fatalf("a cell of %d has dropped its blocks", nodes)
			}
			after := shelves(c.Net.Await(t, func(v *directory.View) bool { return len(shelves(v)) == nodes }))
			if !slices.Equal(before, after) || slices.Contains(after, "") {
				t.Errorf("sources are shown the shelves %q, and then %q", before, after)
			}
		}
	}
}

// The copy lacks only the commits of one echo. A second restart must not forget what the first has found.
func TestDisksThatGoBackByOneReplyKeepNoBlock(t *testing.T) {
	virtual.Test(t, testDisksThatGoBackByOneReplyKeepNoBlock)
}

func testDisksThatGoBackByOneReplyKeepNoBlock(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	time.Sleep(time.Second) // or the copy might be torn
	putBack := c.copyDisks()
	must.Succeed(t, c.echo())
	for range 2 {
		c.stopAll()
		putBack()
		wantRefusal(t, c.Service)
	}
	putBack()
	restartFirstLayer(t, c.Service)
	if c.restart() {
		t.Fatal("the shelf was kept")
	}
	testnet.Eventually(t, "the quiet source to be told", func() bool { return c.session.Status().State == wick.Failed })
}

// The later copy has more commits than the relays have seen, but those are of another history.
func TestALaterCopyOfAnotherHistoryKeepsNoBlock(t *testing.T) {
	virtual.Test(t, testALaterCopyOfAnotherHistoryKeepsNoBlock)
}

func testALaterCopyOfAnotherHistoryKeepsNoBlock(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 3})
	must.Succeed(t, c.session.Close())
	c.stopAll()
	putBackEarlier := c.copyDisks()
	c.Start()
	c.stopAll()
	putBackLater := c.copyDisks()
	putBackEarlier()
	restartFirstLayer(t, c.Service) // which may remember the last start, and so refuse the earlier copy
	c.Start()
	dialAll(t, c.Service, c.Source())
	c.stopAll()
	putBackLater()
	wantRefusal(t, c.Service)
}

func TestRelaysThatHaveAllRestartedVouchForNothing(t *testing.T) {
	virtual.Test(t, testRelaysThatHaveAllRestartedVouchForNothing)
}

func testRelaysThatHaveAllRestartedVouchForNothing(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	restartFirstLayer(t, c.Service)
	if c.restart() {
		t.Error("the shelf was kept")
	}
	must.Succeed(t, c.echo())
}

// With no majority a dead relay stays in the view, and nobody can tell what it has seen.
func TestWithNoMajorityBlocksAreKeptOnlyIfEveryRelayAnswers(t *testing.T) {
	virtual.Test(t, testWithNoMajorityBlocksAreKeptOnlyIfEveryRelayAnswers)
}

func testWithNoMajorityBlocksAreKeptOnlyIfEveryRelayAnswers(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1, Authorities: 3, Relays: 4, Gateways: 3})
	for _, authority := range c.Net.Authorities[:2] {
		must.Succeed(t, authority.Stop())
	}
	c.stopAll()
	if !c.restart() {
		t.Error("the shelf was dropped")
	}
	must.Succeed(t, c.echo())
	c.stopAll()
	must.Succeed(t, c.Net.Tiers[0][0].Stop())
	if c.restart() {
		t.Error("the shelf was kept, though a relay did not answer")
	}
}
