package archive

import (
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestACopyLeavesAGapJustIfTheArchiveMayHaveLostMemos(t *testing.T) {
	ctx := t.Context()
	for lost, want := range map[string]int{"nothing": 0, "DOCUMENT": 0, "CHOICE-memo": 1, markName: 1} {
		live := Folder(t.TempDir())
		kept := Folder(t.TempDir())
		for _, name := range []string{markName, "DOCUMENT", "CHOICE-memo"} {
			must.Succeed(t, live.Put(ctx, name, 0, nil))
		}
		must.Get(BackUp(ctx, kept, live))(t)
		must.Succeed(t, live.Delete(ctx, lost))
		for range 2 {
			must.Get(Copy(ctx, live, kept, true))(t)
		}
		if gaps := must.Get(live.Numbers(ctx, gapsName))(t); len(gaps) != want {
			t.Errorf("an archive that had lost %s has %d gaps, want %d", lost, len(gaps), want)
		}
	}
}
