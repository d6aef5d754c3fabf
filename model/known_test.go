package model

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestAnOldDiskAndAnOldArchiveLoseNoWrite(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "2540", confirmedLost) {
		return
	}
	expect(t, "", oldArchive.explore)
}
