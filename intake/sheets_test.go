package intake_test

import (
	"fmt"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestInALargeSpoolASessionGoesOnWithNoKeyForItsStateOrItsBox(t *testing.T) {
	virtual.Test(t, testInALargeSpoolASessionGoesOnWithNoKeyForItsStateOrItsBox)
}

func testInALargeSpoolASessionGoesOnWithNoKeyForItsStateOrItsBox(t *testing.T) {
	d := startDiary(t, 1)
	ctx := t.Context()
	restart := func(atRest func()) {
		d.Stop(0)
		atRest()
		d.Start()
		serveDiary(d.Nodes[0])
	}
	const swell intake.SessionMethod[struct{}, struct{}] = "diary.swell/1"
	swell.Serve(d.Nodes[0], func(tx *wick.Tx, none struct{}) (struct{}, error) {
		for i := range 10_000 {
			tx.Put(fmt.Sprint("filler/", i), []byte{1})
		}
		return none, nil
	})
	must.Get(swell.Ask(ctx, d.Nodes[0], d.dial(8).ID(), struct{}{}))(t)
	restart(func() {})

	session := d.dial(7)
	box := must.Get(newDiary.Ask(ctx, d.Nodes[0], session.ID(), struct{}{}))(t)
	for _, line := range []string{"1;", "2;"} {
		restart(func() {
			for prefix, suffix := range map[string]string{"s/07/": "/s", "h/": "", "b/": ""} {
				if loseKeys(t, d.Configs[0], prefix, suffix) > 0 {
					t.Errorf("it has a key under %s", prefix)
				}
			}
		})
		d.write(session, line)
	}
	if got := must.Get(postDiary.Ask(ctx, d.Nodes[0], box, ""))(t); got != ";1;2;" {
		t.Errorf("the box has %q", got)
	}
}
