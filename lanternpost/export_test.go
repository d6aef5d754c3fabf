package lanternpost

import (
	"testing"
	"time"
)

// SetFirstPatience is for a test that runs alone.
func SetFirstPatience(t *testing.T, patience time.Duration) {
	usual := firstPatience
	firstPatience = patience
	t.Cleanup(func() { firstPatience = usual })
}

func SetReopenAfter(t testing.TB, after time.Duration) {
	before := reopenAfter
	reopenAfter = after
	t.Cleanup(func() { reopenAfter = before })
}
