package intake_test

import (
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The echo shows the relays and the source a later commit than the copy has, but the relays forget it.
func TestALoneNodeWhoseDiskWasPutBackBeginsANewEra(t *testing.T) {
	virtual.Test(t, testALoneNodeWhoseDiskWasPutBackBeginsANewEra)
}

func testALoneNodeWhoseDiskWasPutBackBeginsANewEra(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	putBack := c.copyDisks()
	c.Start()
	must.Succeed(t, c.Nodes[0].Swap(testservice.Context(t), intake.Entry{Key: "order", Value: []byte("paid")}))
	must.Succeed(t, c.echo())
	era := c.Nodes[0].Era()
	c.stopAll()
	putBack()
	restartFirstLayer(t, c.Service)
	c.Start()
	entry := must.Get(c.Nodes[0].Get(testservice.Context(t), "order"))(t)
	if string(entry.Value) != "paid" && c.Nodes[0].Era() == era {
		t.Error("a confirmed entry is gone, and the era is the same")
	}
}
