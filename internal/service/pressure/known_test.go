package pressure

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
)

// In a cell of three a commit takes about three syncs. Uploads may add to that what they may on quick disks.
func TestSlowDisksLetUploadsQueueNoLongerOnANarrowLink(t *testing.T) {
	if known.Bug(t, "3913", "uploads held a commit up") {
		return
	}
	u := newUplink(150_000, 6)
	u.spool.Sync = 150 * time.Millisecond
	u.other = 3 * u.spool.Sync
	u.run(time.Minute)
	if longest, _ := u.run(5 * time.Minute); longest-u.other > 2500*time.Millisecond {
		t.Errorf("uploads held a commit up for %v", longest-u.other)
	}
}
