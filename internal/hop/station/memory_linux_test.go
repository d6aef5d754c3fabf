package station

import (
	"runtime/debug"
	"testing"

	"example.org/wick/internal/hop/limits"
)

func TestTheRoomForTagsFollowsTheMemory(t *testing.T) {
	if memory := usableMemory(); memory < 256<<20 || memory > 1<<50 {
		t.Fatalf("the machine is said to have %d bytes", memory)
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(256 << 20))
	for memory, want := range map[uint64]int{usableMemory(): 1 << 23, 8 << 30: 1 << 28, 1 << 40: limits.MostTags} {
		if got := tagsFor(memory); got != want {
			t.Errorf("%d MiB have room for %d tags, and not %d", memory>>20, got, want)
		}
	}
}
