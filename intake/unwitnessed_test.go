package intake_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The echo shows the relays and the source a later commit than the copy has, but the relays forget it.
func TestANodeSaysSoIfNothingCanShowThatItsDiskWasPutBack(t *testing.T) {
	virtual.Test(t, testANodeSaysSoIfNothingCanShowThatItsDiskWasPutBack)
}

func testANodeSaysSoIfNothingCanShowThatItsDiskWasPutBack(t *testing.T) {
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))(t)
	os.Stderr = log // the test has a process of its own
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	putBack := c.copyDisks()
	c.Start()
	must.Succeed(t, c.Nodes[0].Swap(testservice.Context(t), intake.Entry{Key: "order", Value: []byte("paid")}))
	must.Succeed(t, c.echo())
	c.stopAll()
	putBack()
	restartFirstLayer(t, c.Service)
	before := len(must.Get(os.ReadFile(log.Name()))(t))
	c.Configs[0].Log = slog.LevelWarn
	c.Start()
	if said := must.Get(os.ReadFile(log.Name()))(t)[before:]; !bytes.Contains(said, []byte("were put back to a copy")) {
		t.Errorf("a confirmed entry is gone, and the node says only %s", said)
	}
}
