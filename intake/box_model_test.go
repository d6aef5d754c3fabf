package intake_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// A boxStep is what one step is to do, in this order. A boxSight is what it then sees.
type (
	boxStep struct {
		Put          map[string]string // an empty value deletes
		New          bool
		Detach, Fail bool
	}
	boxSight struct {
		Box     wick.SessionID
		Records map[string]string
	}
)

const takeBoxStep intake.SessionMethod[boxStep, boxSight] = "box.step/1"

var boxKeys = []string{"a", "note/1", "own", "own/b", "z"}

func (s boxStep) take(tx *wick.Tx) (boxSight, error) {
	for key, value := range s.Put {
		if value == "" {
			tx.Delete(key)
		} else {
			tx.Put(key, []byte(value))
		}
	}
	if s.New {
		intake.NewBox(tx)
	}
	if s.Detach {
		intake.Detach(tx)
	}
	seen := boxSight{Records: map[string]string{}}
	seen.Box, _ = intake.Box(tx)
	for _, key := range boxKeys {
		if value := tx.Get(key); value != nil {
			seen.Records[key] = string(value)
		}
	}
	if keys := tx.Keys(""); !slices.Equal(keys, slices.Sorted(maps.Keys(seen.Records))) {
		return seen, fmt.Errorf("the keys are %q, and the records %q", keys, seen.Records)
	}
	if s.Fail {
		return seen, errors.New("undone")
	}
	return seen, nil
}

// startBoxes starts a service whose handler deletes two records of a session that has no box.
func startBoxes(t *testing.T) (d diary, restart func()) {
	tidy := func(tx *wick.Tx) error {
		if _, attached := intake.Box(tx); !attached {
			tx.Delete("a")
			tx.Delete("note/1")
		}
		return nil
	}
	d = diary{testservice.Start(t, testnet.Options{}, intake.Config{Handle: tidy}), t}
	serve := func() {
		takeBoxStep.Serve(d.Nodes[0], func(tx *wick.Tx, s boxStep) (boxSight, error) { return s.take(tx) })
	}
	serve()
	return d, func() {
		d.Stop(0)
		d.Start()
		serve()
	}
}

func TestStepsInAnyOrderHaveTheRecordsOfTheirBoxAndNoOthers(t *testing.T) {
	virtual.Test(t, testStepsInAnyOrderHaveTheRecordsOfTheirBoxAndNoOthers)
}

func testStepsInAnyOrderHaveTheRecordsOfTheirBoxAndNoOthers(t *testing.T) {
	d, restart := startBoxes(t)
	random := rand.New(rand.NewPCG(1, 1))
	var box wick.SessionID
	boxed := map[string]string{}
	for round := range 8 {
		id := d.dial(7).ID()
		own := map[string]string{}
		check := func(step boxStep, attached bool, seen boxSight) {
			t.Helper()
			for key, value := range step.Put {
				if strings.HasPrefix(key, intake.OwnTable) {
					own[key] = value
				} else {
					boxed[key] = value
				}
			}
			want := boxSight{Records: maps.Clone(own)}
			if attached {
				want.Box = box
				maps.Copy(want.Records, boxed)
			}
			maps.DeleteFunc(want.Records, func(_, value string) bool { return value == "" })
			if seen.Box != want.Box || !maps.Equal(seen.Records, want.Records) {
				t.Fatalf("round %d: %+v sees %v, and not %v", round, step, seen, want)
			}
		}
		ask := func(step boxStep) boxSight { return must.Get(takeBoxStep.Ask(t.Context(), d.Nodes[0], id, step))(t) }
		attach := func(step boxStep) (seen boxSight, err error) {
			err = d.Nodes[0].Attach(id, box, func(tx *wick.Tx) (err error) {
				seen, err = step.take(tx)
				return err
			})
			return seen, err
		}
		attached := false
		for detached := false; !detached; {
			step := boxStep{Put: map[string]string{"a": fmt.Sprint(random.Int())}, Detach: random.IntN(3) == 0, Fail: random.IntN(4) == 0}
			step.Put[boxKeys[1+random.IntN(len(boxKeys)-1)]] = strings.Repeat("x", random.IntN(4))
			step.New = box == wick.SessionID{}
			var seen boxSight
			var err error
			if attached || step.New {
				seen, err = takeBoxStep.Ask(t.Context(), d.Nodes[0], id, step)
			} else {
				seen, err = attach(step)
			}
			if (err != nil) != step.Fail {
				t.Fatalf("round %d: %+v gives %v", round, step, err)
			}
			if err == nil {
				box = seen.Box
				check(step, true, seen)
				attached = !step.Detach
				detached = step.Detach
			}
			if random.IntN(16) == 0 {
				restart()
			}
			check(boxStep{}, attached, ask(boxStep{}))
		}
	}
}

func TestADetachedBoxHasEndedAndAnEmptyOneLeavesNothing(t *testing.T) {
	virtual.Test(t, testADetachedBoxHasEndedAndAnEmptyOneLeavesNothing)
}

func testADetachedBoxHasEndedAndAnEmptyOneLeavesNothing(t *testing.T) {
	d, _ := startBoxes(t)
	ctx := t.Context()
	node := d.Nodes[0]
	for _, last := range []string{"kept", ""} {
		id := d.dial(7).ID()
		must.Get(takeBoxStep.Ask(ctx, node, id, boxStep{New: true, Put: map[string]string{"z": "first", "own/b": "mine"}}))(t)
		if _, err := takeBoxStep.Ask(ctx, node, id, boxStep{New: true}); err == nil {
			t.Error("a session is given a second box")
		}
		box := must.Get(takeBoxStep.Ask(ctx, node, id, boxStep{Detach: true, Put: map[string]string{"z": last}}))(t).Box
		status, err := node.Status(ctx, box)
		if last == "" && !errors.Is(err, intake.ErrNoSession) || last != "" && (err != nil || status.State != wick.Ended) {
			t.Errorf("a box with %q gives %+v, and %v", last, status, err)
		}
	}
}

func TestASessionGetsNoSecondBoxAfterARestart(t *testing.T) {
	virtual.Test(t, testASessionGetsNoSecondBoxAfterARestart)
}

func testASessionGetsNoSecondBoxAfterARestart(t *testing.T) {
	d, restart := startBoxes(t)
	id := d.dial(7).ID()
	must.Get(takeBoxStep.Ask(t.Context(), d.Nodes[0], id, boxStep{New: true, Detach: true}))(t)
	restart()
	if _, err := takeBoxStep.Ask(t.Context(), d.Nodes[0], id, boxStep{New: true}); err == nil {
		t.Error("the session is given a second box")
	}
}

func TestALastWordOnItsWayIsNeitherLostNorSavedToTheBox(t *testing.T) {
	virtual.Test(t, testALastWordOnItsWayIsNeitherLostNorSavedToTheBox)
}

func testALastWordOnItsWayIsNeitherLostNorSavedToTheBox(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	own, served := visit(t, s, dialInShard(t, s, 0), wick.Interactive)
	var box wick.SessionID
	var end int64
	must.Succeed(t, served.Session().Update(ctx, func(tx *wick.Tx) (err error) {
		box = intake.NewBox(tx)
		tx.Put("note", []byte("kept"))
		end, err = tx.Write(served.ID(), []byte("goodbye"))
		intake.Detach(tx)
		return err
	}))
	expect(t, own, "goodbye")
	status := must.Get(s.Nodes[0].Status(ctx, box))(t)
	if status.State != wick.Ended || status.Reason != "" || status.Delivery(served.ID(), end) == wick.DeliverySaved {
		t.Errorf("the box says %+v", status)
	}
}
