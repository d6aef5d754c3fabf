package store

import (
	"testing"
	"time"
)

func TestOnlyANodeThatIsWorseOffWithdraws(t *testing.T) {
	tab := &table{fences: map[string]int64{"a": 1, "b": 1}, conditions: map[string]condition{}}
	k := new(keeper)
	now := time.Now()
	for _, step := range []struct {
		what       string
		after      time.Duration
		own, other Grade
		owns       bool
	}{
		{"it is the first to notice", 0, Impaired, Well, true},
		{"the other notices too", withdrawAfter / 2, Impaired, Impaired, true},
		{"that goes on", time.Hour, Impaired, Impaired, true},
		{"the other is the first to recover", time.Second, Impaired, Well, true},
		{"it does not recover", withdrawAfter, Impaired, Well, false},
		{"the other is no better off after all", time.Second, Impaired, Impaired, true},
		{"it gets worse", time.Second, Disabled, Impaired, true},
		{"it stays so", withdrawAfter, Disabled, Impaired, false},
		{"it is well", time.Second, Well, Impaired, true},
	} {
		now = now.Add(step.after)
		tab.conditions["b"] = condition(step.other)
		tab.conditions["a"] = k.judge(now, tab, step.own)
		if tab.mayOwn("a") != step.owns || !tab.mayOwn("b") {
			t.Errorf("%s: the conditions are %v", step.what, tab.conditions)
		}
	}
}

func TestAFullDiskIsTroubleUntilThereIsRoomToSpare(t *testing.T) {
	k := new(keeper)
	for _, step := range []struct {
		freeMiB int64
		want    Grade
	}{{520, Well}, {500, Impaired}, {564, Impaired}, {250, Disabled}, {314, Disabled}, {400, Impaired}, {700, Well}} {
		if got := k.diskTrouble(step.freeMiB << 20).Grade; got != step.want {
			t.Errorf("with %d MiB free the grade is %d", step.freeMiB, got)
		}
	}
}
