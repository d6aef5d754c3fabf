package desk

import (
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/newsroom"
)

func TestOnlyASourceJustHeardFromIsConnected(t *testing.T) {
	for heard, want := range map[time.Time]string{
		time.Now():                       "connected",
		time.Now().Add(-2 * time.Minute): "quiet",
		{}:                               "quiet", // as after a restart
	} {
		view := &newsroom.View{Status: wick.Status{State: wick.Open, Heard: heard}}
		if got := (thread{View: view}).Source(); got != want {
			t.Errorf("last heard at %v: %s, want %s", heard, got, want)
		}
	}
}
