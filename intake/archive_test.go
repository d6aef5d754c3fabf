package intake_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

func startArchived(t *testing.T, nodes int) (*testservice.Service, *storetest.Archive) {
	a := &storetest.Archive{Name: "a"}
	return testservice.StartQuickly(t, testnet.Options{Intakes: nodes}, intake.Config{Archives: []intake.Archive{a}}), a
}

func TestACellIsRecoveredFromItsArchive(t *testing.T) {
	virtual.Test(t, testACellIsRecoveredFromItsArchive)
}

func testACellIsRecoveredFromItsArchive(t *testing.T) {
	s, a := startArchived(t, 3)
	ctx := testservice.Context(t)
	era := s.Nodes[0].Era()
	must.Succeed(t, s.Nodes[1].Swap(ctx, intake.Entry{Key: "secret-name", Value: []byte("secret-value")}))
	for _, n := range s.Nodes {
		must.Succeed(t, n.Archived(ctx))
	}
	if !s.Nodes[0].Recovered().Stale {
		t.Error("a cell that no recovery made passes for a current one")
	}
	for name, body := range a.Objects() {
		if bytes.Contains(body, []byte("secret-")) {
			t.Errorf("%s is readable", name)
		}
	}
	died := time.Now()
	for i, cfg := range s.Configs {
		s.Stop(i)
		must.Succeed(t, os.RemoveAll(cfg.Dir))
	}

	other := t.TempDir() + "/other.key"
	must.Get(intake.NewKey(other))(t)
	if _, err := intake.Recover(ctx, s.Configs[0], intake.Recovery{Root: other}); err == nil || !strings.Contains(err.Error(), "another service") {
		t.Errorf("another root gives %v", err)
	}
	var done, total int
	progress := func(d, of int) {
		done = d
		total = of
	}
	got := must.Get(intake.Recover(ctx, s.Configs[0], intake.Recovery{Died: died, Progress: progress}))(t)
	if got.Stale || got.From != era || done == 0 || done != total || !got.Time.Equal(must.Get(intake.LogHead(ctx, s.Configs[0]))(t)) {
		t.Errorf("recovered %+v, with %d of %d done", got, done, total)
	}
	var keys []string
	must.Succeed(t, intake.ReadSpool(ctx, s.Configs[0], func(intake.Record) {}, func(e intake.Entry) { keys = append(keys, e.Key) }))
	s.Start()
	e := must.Get(s.Nodes[2].Get(ctx, "secret-name"))(t)
	if string(e.Value) != "secret-value" || !slices.Contains(keys, e.Key) || s.Nodes[2].Era() == era || s.Nodes[2].Recovered().Stale {
		t.Errorf("the restored cell has %q, and says %+v", e.Value, s.Nodes[2].Recovered())
	}
}

func TestANodeStopsOnceARecoveryHasReplacedIt(t *testing.T) {
	virtual.Test(t, testANodeStopsOnceARecoveryHasReplacedIt)
}

func testANodeStopsOnceARecoveryHasReplacedIt(t *testing.T) {
	s, _ := startArchived(t, 1)
	ctx := testservice.Context(t)
	n := s.Nodes[0]
	must.Succeed(t, n.Archived(ctx))
	elsewhere := s.Configs[0]
	elsewhere.Dir = t.TempDir()
	if _, err := intake.Recover(ctx, elsewhere, intake.Recovery{}); !errors.Is(err, intake.ErrAlive) {
		t.Fatalf("a recovery beside a running cell gives %v", err)
	}
	must.Succeed(t, n.Archived(ctx))
	must.Get(intake.Recover(ctx, elsewhere, intake.Recovery{Force: true}))(t)
	s.Nodes[0] = nil
	swapped := n.Swap(ctx, intake.Entry{Key: "late", Value: []byte{1}})
	archived := n.Archived(ctx)
	if swapped == nil || !errors.Is(archived, intake.ErrSuperseded) || !errors.Is(n.Wait(), intake.ErrSuperseded) {
		t.Errorf("the replaced node gives %v, %v and %v", swapped, archived, n.Wait())
	}
	if _, err := intake.Listen(ctx, s.Configs[0]); !errors.Is(err, intake.ErrSuperseded) {
		t.Errorf("it starts with %v", err)
	}
}

func TestALoneNodeGoesOnWithAnAlarmWhileItsArchiveIsDown(t *testing.T) {
	virtual.Test(t, testALoneNodeGoesOnWithAnAlarmWhileItsArchiveIsDown)
}

func testALoneNodeGoesOnWithAnAlarmWhileItsArchiveIsDown(t *testing.T) {
	s, a := startArchived(t, 1)
	ctx := testservice.Context(t)
	n := s.Nodes[0]
	alarmed := func() bool { return strings.Contains(strings.Join(n.Troubles(), ""), a.String()) }
	must.Succeed(t, n.Archived(ctx))
	a.Down.Store(true)
	must.Succeed(t, n.Swap(ctx, intake.Entry{Key: "a", Value: []byte{1}}))
	if !alarmed() {
		t.Error("a write is confirmed with one copy, and no alarm")
	}
	began := time.Now()
	must.Succeed(t, n.Swap(ctx, intake.Entry{Key: "b", Value: []byte{1}}))
	if err := n.Archived(ctx); !errors.Is(err, intake.ErrArchiveDown) || time.Since(began) > time.Second/2 {
		t.Errorf("the barrier gives %v, after %v", err, time.Since(began))
	}
	a.Down.Store(false)
	testnet.Eventually(t, "the alarm to end", func() bool { return !alarmed() })
	must.Succeed(t, n.Archived(ctx))
}

// The relays forget, or are out of reach, so only the archive can tell.
func TestDisksThatWerePutBackAreRefusedAndLoseNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			ctx := testservice.Context(t)
			c := newStockedCell(t, testnet.Options{Intakes: nodes})
			c.stopAll()
			a := &storetest.Archive{Name: "a"}
			for i := range c.Configs {
				c.Configs[i].Archives = []intake.Archive{a}
			}
			putBack := c.copyDisks()
			c.Start()
			must.Succeed(t, c.Nodes[0].Swap(ctx, intake.Entry{Key: "order", Value: []byte("paid")}))
			must.Succeed(t, c.echo())
			era := c.Nodes[0].Era()
			time.Sleep(2 * time.Second)
			c.stopAll()
			putBackLater := c.copyDisks()
			putBack()
			restartFirstLayer(t, c.Service)
			wantRefusal(t, c.Service)

			putBackLater() // the old disks have left nothing with the relays or the archive
			c.Start()
			must.Succeed(t, c.echo())
			c.stopAll()

			for _, cfg := range c.Configs {
				must.Succeed(t, os.RemoveAll(cfg.Dir))
			}
			must.Get(intake.Recover(ctx, c.Configs[0], intake.Recovery{}))(t)
			c.Start()
			if e := must.Get(c.Nodes[0].Get(ctx, "order"))(t); string(e.Value) != "paid" || c.Nodes[0].Era() == era {
				t.Errorf("the order is %q, in era %x after %x", e.Value, c.Nodes[0].Era(), era)
			}
		})
	}
}
