package archivelog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

// The model has sets in place of contents. This has real keys and bytes, under leaders whose puts land late.
func TestEveryReplayEqualsTheLiveSpool(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCell(t)
		var late []func()
		for beat := range 40 {
			for range random.IntN(3) {
				change := set(fmt.Sprint(random.IntN(4)), fmt.Sprint(beat))
				change.Delete = random.IntN(3) == 0
				c.commit(change)
			}
			c.commit()
			if random.IntN(6) == 0 {
				c.writer.Damaged(c.writer.Base()) // for a new snapshot
			}
			if random.IntN(4) == 0 {
				old := c
				parts := must.Get(old.seal())(t)
				late = append(late, func() { old.put(parts) })
				c = c.successor()
				continue
			}
			c.mustStore()
			for _, land := range late {
				land()
			}
			late = nil
			must.Succeed(t, c.writer.Survey(c.history, c.list()))
			c.prune()
			c.expectRecovered(c.spool)
		}
	}
}

func TestARefusalChangesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		spoil func(c *cell, ends []Object)
		want  error
	}{
		"empty":       {func(c *cell, _ []Object) { clear(c.archive) }, ErrEmpty},
		"no snapshot": {func(c *cell, ends []Object) { delete(c.archive, c.keys.Name(ends[0])) }, ErrMissing},
		"no segment":  {func(c *cell, ends []Object) { delete(c.archive, c.keys.Name(ends[1])) }, ErrMissing},
		"torn head": {func(c *cell, ends []Object) {
			c.archive[c.keys.Name(ends[2])] = c.archive[c.keys.Name(ends[2])][:1000]
		}, ErrMissing},
		"swapped": {func(c *cell, ends []Object) {
			c.archive[c.keys.Name(ends[1])] = c.archive[c.keys.Name(ends[2])]
		}, ErrMissing},
		"a part is missing": {func(c *cell, _ []Object) {
			c.commit(set("c", strings.Repeat("x", fullPadded)), set("d", "4"))
			delete(c.archive, c.keys.Name(c.mustStore().Parts()[0]))
		}, ErrMissing},
		"parts of two tries": {func(c *cell, _ []Object) {
			c.commit(set("c", strings.Repeat("x", fullPadded)), set("d", "4"))
			first := must.Get(c.seal())(c.t)
			c.writer.segment = 0
			c.put([]Part{first[0], must.Get(c.seal())(c.t)[1]})
		}, ErrMissing},
		"an era with no claim": {func(c *cell, ends []Object) {
			ends[0].Era.Number++
			c.archive[c.keys.Name(ends[0])] = nil
		}, ErrMissing},
		"forged segment": {func(c *cell, ends []Object) {
			forger := must.Get(NewKeys(testSecret.Address(), 0, [32]byte{3}))(c.t)
			c.archive[forger.Name(ends[2])] = nil
		}, ErrForged},
		"forged claim": {func(c *cell, _ []Object) { c.archive[NewSecret([32]byte{3}, 0).Claim(Era{1, 1})] = nil }, ErrForged},
		"forked":       {func(c *cell, _ []Object) { forkLog(c) }, ErrForked},
	} {
		t.Run(name, func(t *testing.T) {
			c, ends := threeBeats(t)
			test.spoil(c, ends)
			before := c.archive.names("")
			_, err := c.recover(new(NewRecovery(Force, 1)), nil)
			expectError(t, err, test.want)
			if !slices.Equal(before, c.archive.names("")) {
				t.Fatal("the archive has changed")
			}
		})
	}
}

// forkLog has a copy of the spool store the same beat as the original, just after it.
func forkLog(c *cell) (rival *cell, err error) {
	rival = c.successor()
	rival.commit(set("b", "rival"))
	parts := must.Get(rival.seal())(c.t)
	c.commit(set("b", "original"))
	c.mustStore()
	_, err = rival.put(parts)
	return rival, err
}

func TestASegmentIsNotAppliedToAnotherHistory(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	rival, _ := forkLog(c)
	c.commit()
	next, _ := c.writer.Segment(c.history, c.now(), 0)
	r := NewRecovery(Rehearse, 0)
	must.Succeed(t, r.Apply(Object{Beat: rival.history.beat(4), Last: true}, rival.history))
	expectError(t, r.Apply(next, c.history), ErrForked)
}

func TestARunningCellIsReplacedOnlyByForce(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	running := func(step Step) {
		c.commit(set("c", fmt.Sprint(c.history.Last)))
		if parts, err := c.seal(); err == nil {
			must.Get(c.put(parts))(t)
		}
	}
	must.Get(c.recover(new(NewRecovery(Rehearse, 1)), running))(t)
	_, err := c.recover(new(NewRecovery(Restore, 1)), running)
	expectError(t, err, ErrAlive)
	must.Succeed(t, c.writer.Trouble())

	r := NewRecovery(Force, 1)
	recovered := must.Get(c.recover(&r, running))(t)
	expectError(t, c.writer.Trouble(), ErrSuperseded)
	if recovered["c"] != fmt.Sprint(Archived(c.writer)-1) || r.History() != (History{Era: Era{1, 1}}) {
		t.Fatalf("recovered %v with %v, though beat %d was confirmed", recovered, r.History(), Archived(c.writer))
	}
}

func TestARestoreThatWasKilledCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	again := NewRecovery(Restore, 1)
	_, err := c.recover(new(NewRecovery(Restore, 2)), func(step Step) {
		if step.Claim != (Era{}) && !maps.Equal(must.Get(c.recover(&again, nil))(t), c.spool) {
			t.Error("the second restore has another spool")
		}
	})
	expectError(t, err, ErrSuperseded)
}

func TestARestoreClaimsEveryArchive(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	unclaimed := c.list()
	r := NewRecovery(Restore, 1)
	must.Get(c.recover(&r, nil))(t)
	if step := must.Get(r.Next(nil, c.list(), unclaimed))(t); step.Claim != r.History().Era {
		t.Fatalf("the next step is %v", step)
	}
}

func TestWhatIsStale(t *testing.T) {
	t.Parallel()
	c, _ := threeBeats(t)
	r := NewRecovery(Rehearse, 0)
	must.Get(c.recover(&r, nil))(t)
	for _, test := range []struct {
		died  time.Time
		keys  uint64
		stale bool
	}{
		{c.now().Add(2 * time.Second), 0, false},
		{c.now().Add(3 * time.Second), 0, true},
		{c.now().Add(-time.Minute), 0, true},
		{time.Time{}, 0, true},
		{c.now(), 1, true},
	} {
		if r.Stale(test.died, test.keys) != test.stale {
			t.Errorf("want %+v", test)
		}
	}
}

func TestACopyThatHasForgottenTheLogsHeadIsAheadOfIt(t *testing.T) {
	c, _ := threeBeats(t)
	putBack := c.list()
	ended := c.now()
	c = c.successor()
	c.archive = archive{}
	for range 2 {
		c.commit()
		c.mustStore()
	}
	for at, want := range map[time.Time]error{c.now(): nil, ended.Add(-time.Second): ErrBehind} {
		r := NewRecovery(Rehearse, 0)
		r.Supply(c.history, at, 0, false, putBack)
		if _, err := r.Next(nil, putBack); err != want || c.history.has(putBack.last().Beat) {
			t.Errorf("a copy of %v gives %v", at, err)
		}
	}
}
