package intake_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The echo shows the relays and the source a later commit than the copy has, but the relays forget it.
func TestALoneNodeWhoseDiskWasPutBackBeginsANewEra(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { testADiskThatWasPutBack(t, false) })
}

func TestALoneNodeThatWentBackToASnapshotBeginsANewEra(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		if !known.Bug(t, "K6", "a confirmed entry is gone, and the era is the same") {
			testADiskThatWasPutBack(t, true)
		}
	})
}

func testADiskThatWasPutBack(t *testing.T, snapshot bool) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	putBack := c.copyDisks()
	c.Start()
	must.Succeed(t, c.Nodes[0].Swap(testservice.Context(t), intake.Entry{Key: "order", Value: []byte("paid")}))
	must.Succeed(t, c.echo())
	era := c.Nodes[0].Era()
	c.stopAll()
	putBack()
	if snapshot { // which has no stamp to show that it is a copy
		must.Succeed(t, os.Remove(filepath.Join(c.Configs[0].Dir, "member", "last-served")))
	}
	restartFirstLayer(t, c.Service)
	c.Start()
	entry := must.Get(c.Nodes[0].Get(testservice.Context(t), "order"))(t)
	if string(entry.Value) != "paid" && c.Nodes[0].Era() == era {
		t.Error("a confirmed entry is gone, and the era is the same")
	}
}
