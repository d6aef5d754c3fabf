package archivelog

import (
	"maps"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

func TestAWriterThatHasMetARivalStaysStopped(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	before := c.list()
	rival, err := forkLog(c)
	expectError(t, err, ErrBehind)
	expectError(t, rival.writer.Survey(rival.history, before), ErrBehind)
	rival.commit()
	_, segment := rival.writer.Segment(rival.history, rival.now(), 0)
	_, snapshot := rival.writer.Snapshot(rival.history, rival.now().Add(time.Hour), 0)
	if segment || snapshot || Archived(rival.writer) != 0 {
		t.Fatalf("it goes on: %+v", rival.writer)
	}
}

func TestAnOldDiskIsRefusedHoweverFarItGoes(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	old := c.successor()
	must.Succeed(t, old.history.Check(c.list()))
	c.commit()
	c.mustStore()
	for range 3 {
		expectError(t, old.history.Check(c.list()), ErrBehind)
		old.commit()
	}
}

func TestNothingIsConfirmedThatDoesNotJoinTheChain(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *cell, ends []Object){
		"unlisted": func(c *cell, ends []Object) { delete(c.archive, c.keys.Name(ends[3])) },
		"a gap": func(c *cell, ends []Object) {
			delete(c.archive, c.keys.Name(ends[1]))
			must.Succeed(t, c.writer.Survey(c.history, c.list()))
		},
		"damaged": func(c *cell, ends []Object) {
			c.writer.Damaged(ends[1])
			must.Succeed(t, c.writer.Survey(c.history, c.list()))
		},
	} {
		c, ends := threeBeats(t)
		c.commit()
		last := must.Get(c.seal())(t)[0].Object
		c.archive[c.keys.Name(last)] = nil
		spoil(c, append(ends, last))
		if err := c.writer.Stored(c.history, last, c.list()); err != ErrIncomplete || Archived(c.writer) != 3 {
			t.Errorf("%s: %v, with beat %d confirmed", name, err, Archived(c.writer))
		}
	}
}

func TestANewLeaderPrunesOnlyOnceItHasConfirmed(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	c.writer.Damaged(c.writer.Base())
	c.commit()
	snapshot := c.mustStore()
	c = c.successor()
	c.commit()
	parts := must.Get(c.seal())(t)
	if c.writer.Base() != (Object{}) {
		t.Fatal("it would prune")
	}
	must.Get(c.put(parts))(t)
	if c.writer.Base() != snapshot || len(c.list().Prunable(snapshot)) != 3 {
		t.Fatalf("its base is %v", c.writer.Base())
	}
}

func TestWhatIsDeletedLeavesTheArchiveWithinAnHour(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	holders := maps.Clone(c.archive)
	for c.now().Sub(founding) < 2*SnapshotEvery {
		for range time.Minute / BeatEvery {
			c.commit()
		}
		c.mustStore()
		c.prune()
	}
	for name := range holders {
		if c.archive[name] != nil {
			t.Errorf("%s is still there", name)
		}
	}
	c.expectRecovered(spool{"b": "2"})
}

func TestASnapshotIsDueWhenTheClockGoesBack(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	if _, due := c.writer.Snapshot(c.history, founding.Add(-time.Hour), 0); !due {
		t.Fatal("none is due")
	}
}

func TestAHistoryDoesNotGrowWithEveryLeader(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	for range 10 {
		c = c.successor()
		c.commit()
		c.mustStore()
	}
	c.writer.Damaged(c.writer.Base())
	c.commit()
	c.mustStore()
	c.commit()
	if len(c.history.runs) != beatSize {
		t.Fatalf("it has %d runs", len(c.history.runs)/beatSize)
	}
}

func TestAnEarlierErasDamageHoldsNoWriterUp(t *testing.T) {
	t.Parallel()
	c, ends := threeBeats(t)
	c = c.successor()
	c.history = History{Era: Era{1, 1}}
	c.archive[testSecret.Claim(c.history.Era)] = nil
	c.commit()
	c.writer.Damaged(ends[2])
	if snapshot := c.mustStore(); c.writer.Base() != snapshot {
		t.Fatalf("its base is %v", c.writer.Base())
	}
}
