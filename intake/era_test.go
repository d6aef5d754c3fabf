package intake_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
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

func TestALoneNodeWithNoArchiveThatWentBackToASnapshotBeginsANewEra(t *testing.T) {
	if known.Bug(t, "K6", "a confirmed entry is gone, and the era is the same") {
		return
	}
	virtual.Test(t, func(t *testing.T) { testADiskThatWasPutBack(t, true) })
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

// A snapshot leaves no trace on the machine, so only an archive elsewhere can show it.
func TestALoneNodeNeedsAnArchiveThatRefusesASnapshot(t *testing.T) {
	virtual.Test(t, testALoneNodeNeedsAnArchiveThatRefusesASnapshot)
}

func testALoneNodeNeedsAnArchiveThatRefusesASnapshot(t *testing.T) {
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	cfg := &c.Configs[0]
	cfg.NoArchive = false
	if _, err := intake.Listen(testservice.Context(t), *cfg); err == nil || !strings.Contains(err.Error(), "no_archive") {
		t.Fatal("with no archive, a start gives", err)
	}

	cfg.ArchiveDirs = []string{t.TempDir()}
	putBack := c.copyDisks()
	c.Start()
	must.Succeed(t, c.Nodes[0].Swap(testservice.Context(t), intake.Entry{Key: "order", Value: []byte("paid")}))
	c.stopAll()
	putBack()
	must.Succeed(t, os.Remove(filepath.Join(cfg.Dir, "member", "last-served"))) // which would show that it is a copy
	restartFirstLayer(t, c.Service)
	if _, err := intake.Listen(testservice.Context(t), *cfg); !errors.Is(err, intake.ErrWentBack) {
		t.Error("on a snapshot, a start gives", err)
	}
}
