package deploy

import (
	"testing"
	"time"
)

func TestDaysAreCountedToAnyYear(t *testing.T) {
	now := time.Date(2000, 1, 1, 0, 0, 0, 1e6, time.UTC)
	for ends, want := range map[time.Time]int64{
		time.Date(2000, 1, 31, 0, 0, 0, 0, time.UTC):     29,
		time.Date(1999, 12, 29, 0, 0, 0, 0, time.UTC):    -3,
		time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC): 20*146097 - 1, // 400 years have 146,097 days
	} {
		if got := daysUntil(ends, now); got != want {
			t.Errorf("%v is in %d days, not %d", ends, got, want)
		}
	}
}
