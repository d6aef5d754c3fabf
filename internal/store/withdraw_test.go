package store

import (
	"testing"
	"time"
)

func TestSharedTroubleMovesNothing(t *testing.T) {
	tab := &table{fences: map[string]int64{"a": 1, "b": 1}, conditions: map[string]condition{}}
	k, now := new(keeper), time.Now()
	for _, step := range []struct {
		what  string
		after time.Duration
		other condition
		want  condition
	}{
		{"it is the first to notice", 0, well, troubled},
		{"the other notices too", withdrawAfter / 2, troubled, troubled},
		{"that goes on", time.Hour, troubled, troubled},
		{"the other is the first to recover", time.Second, well, troubled},
		{"it does not recover", withdrawAfter, well, withdrawn},
		{"the other is no better off after all", time.Second, troubled, troubled},
	} {
		now = now.Add(step.after)
		tab.conditions["b"] = step.other
		tab.conditions["a"] = troubled
		if got := k.judge(now, tab, true); got != step.want {
			t.Errorf("%s: the condition is %d, not %d", step.what, got, step.want)
		}
	}
}
