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

// SetListPatience is for a test that is not parallel.
func SetListPatience(t *testing.T, d time.Duration) {
	was := listPatience
	listPatience = d
	t.Cleanup(func() { listPatience = was })
}

// StopOpening leaves all that comes unopened, as a crash just after saving it would.
func (c *Conversation) StopOpening() { c.opening.Store(true) }
