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
