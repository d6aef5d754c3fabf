package newsroom

import (
	"testing"
	"time"

	"example.org/wick"
)

func TestOfTwinsThatHaveOnlyTheirDayTheRestoredOneYields(t *testing.T) {
	opened := DayOf(time.Now())
	for _, session := range []wick.SessionID{{1}, {3}} {
		restored := &claim{Session: session, Opened: opened, Restored: opened.Add(30 * day)}
		inUse := &claim{Session: wick.SessionID{2}, Opened: opened}
		if restored.beats(inUse) || !inUse.beats(restored) {
			t.Errorf("%v keeps the codename", session)
		}
	}
}
