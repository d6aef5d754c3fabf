package archivelog

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

var (
	testSecret = NewSecret([32]byte{1}, 0)
	founding   = time.Unix(1_800_000_000, 0)
)

func testKeys(t testing.TB) Keys { return must.Get(NewKeys(testSecret.Address(), 0, [32]byte{2}))(t) }

type archive map[string][]byte

func (a archive) names(from string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a)), func(name string) bool { return name < from })
}

type spool map[string]string

func (s spool) apply(changes []Change) {
	for _, c := range changes {
		s[string(c.Key)] = string(c.Value)
		if c.Delete {
			delete(s, string(c.Key))
		}
	}
}

func set(key, value string) Change { return Change{Key: []byte(key), Value: []byte(value)} }

func each(changes ...Change) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}
}

// A cell is a spool with its leader and one archive. It calls the rules as a server would.
type cell struct {
	t       testing.TB
	keys    Keys
	archive archive
	spool   spool
	beats   [][]Change
	history History
	run     uint64
	writer  Writer
}

func newCell(t testing.TB) *cell {
	return &cell{t: t, keys: testKeys(t), archive: archive{}, spool: spool{}, run: 1}
}

// threeBeats has a snapshot and two segments, whose last parts it returns.
func threeBeats(t testing.TB) (c *cell, ends []Object) {
	c = newCell(t)
	for _, change := range []Change{set("a", "1"), set("b", "2"), {Key: []byte("a"), Delete: true}} {
		c.commit(change)
		ends = append(ends, c.mustStore())
	}
	return c, ends
}

func (c *cell) now() time.Time { return founding.Add(time.Duration(c.history.Last) * BeatEvery) }

func (c *cell) list() Listing { return c.keys.Listing(c.archive.names("")) }

func (c *cell) commit(changes ...Change) {
	c.spool.apply(changes)
	c.beats = append(c.beats, changes)
	c.history = c.history.Next(c.run, c.writer)
}

// successor returns another leader, with a copy of the spool and the same archive.
func (c *cell) successor() *cell {
	next := *c
	next.spool = maps.Clone(c.spool)
	next.beats = slices.Clone(c.beats)
	next.run++
	next.writer = NewWriter(c.writer.keys)
	return &next
}

// seal surveys, and returns the parts that are due.
func (c *cell) seal() (parts []Part, err error) {
	if err := c.writer.Survey(c.history, c.list()); err != nil {
		return nil, err
	}
	var changes []Change
	o, due := c.writer.Snapshot(c.history, c.now(), 0)
	if due {
		for key, value := range c.spool {
			changes = append(changes, set(key, value))
		}
	} else {
		o, _ = c.writer.Segment(c.history, c.now(), 0)
		changes = slices.Concat(c.beats[o.From:]...)
	}
	for part, err := range c.keys.Seal(o, c.history, each(changes...)) {
		must.Succeed(c.t, err)
		parts = append(parts, part)
	}
	return parts, nil
}

func (c *cell) put(parts []Part) (last Object, err error) {
	for _, part := range parts {
		c.archive[c.keys.Name(part.Object)] = part.Body
		last = part.Object
	}
	return last, c.writer.Stored(c.history, last, c.keys.Listing(c.archive.names(c.writer.Tail(last).Prefix())))
}

func (c *cell) mustStore() Object {
	c.t.Helper()
	return must.Get(c.put(must.Get(c.seal())(c.t)))(c.t)
}

func (c *cell) prune() {
	for _, o := range c.list().Prunable(c.writer.Base()) {
		delete(c.archive, c.keys.Name(o))
	}
}

// recover runs a recovery to its end. It calls meanwhile, if there is one, after each step.
func (c *cell) recover(r *Recovery, meanwhile func(Step)) (recovered spool, err error) {
	var unreadable []Object
	for {
		step, err := r.Next(unreadable, c.list())
		if err != nil || step.Done() {
			return recovered, err
		}
		if step.Claim != (Era{}) {
			c.archive[testSecret.Claim(step.Claim)] = nil
		}
		for _, o := range step.Read {
			h, changes, err := c.keys.Open(testSecret, Part{o, c.archive[c.keys.Name(o)]})
			if err != nil {
				unreadable = append(unreadable, o)
				break
			}
			if err := r.Apply(o, h); err != nil {
				return nil, err
			}
			if o.Snapshot() && o.Part == 0 {
				recovered = spool{}
			}
			recovered.apply(changes)
		}
		if meanwhile != nil {
			meanwhile(step)
		}
	}
}

func (c *cell) expectRecovered(want spool) {
	c.t.Helper()
	got := must.Get(c.recover(new(NewRecovery(Rehearse, 0)), nil))(c.t)
	if !maps.Equal(got, want) {
		c.t.Fatalf("recovered %.40q, and want %.40q", got, want)
	}
}

func expectError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, and want %v", got, want)
	}
}
