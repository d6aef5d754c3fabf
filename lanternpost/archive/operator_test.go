package archive

import (
	"errors"
	"os"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestTakingOverAnArchiveThatWasMarkedByHandLeavesAGap(t *testing.T) {
	ctx := t.Context()
	dir := t.TempDir()
	u := user{Address: "ours", Era: 7, Noted: true}
	must.Succeed(t, errors.Join(os.MkdirAll(dir+"/member/snap", 0o700), saveUser(dir, u)))
	for text, want := range map[string]int{"any file": 1, string(encodeMark(mark{Address: u.Address})): 0} {
		folder := Folder(t.TempDir())
		must.Succeed(t, folder.Put(ctx, markName, 0, []byte(text)))
		must.Succeed(t, errors.Join(TakeOver(ctx, folder, dir), TakeOver(ctx, folder, dir)))
		if gaps := must.Get(folder.Numbers(ctx, gapsName))(t); len(gaps) != want {
			t.Errorf("one that is marked %q has %d gaps, want %d", text, len(gaps), want)
		}
	}
}
