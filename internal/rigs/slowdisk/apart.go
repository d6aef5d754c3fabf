package slowdisk

import (
	"testing"

	"example.org/wick/internal/rigs/apart"
)

// Apart runs a test in a process of its own, and reports that it has, so that the test should return.
// A Disk takes over every sync of its process for good, which other tests' stores must not depend on.
func Apart(t *testing.T) (done bool) {
	const reason apart.Reason = "WICK_SLOWDISK_TEST"
	if reason.Inside(t) {
		return false
	}
	apart.Run(t, reason.Command(t))
	return true
}
