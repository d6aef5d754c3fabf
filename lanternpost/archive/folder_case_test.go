package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestAFolderThatHasBeenOnADiskWhichIgnoresCaseIsWhole(t *testing.T) {
	ctx := t.Context()
	for name, spreads := range map[string][2]string{"mark": {"ma", "MA"}, "PRINTED": {"PR", "pr"}} {
		f := Folder(t.TempDir())
		must.Succeed(t, f.Put(ctx, name, 0, []byte("a part")))
		must.Succeed(t, os.Rename(filepath.Join(string(f), spreads[0]), filepath.Join(string(f), spreads[1])))
		must.Succeed(t, f.Put(ctx, name, 1, nil))
		if part := must.Get(f.Get(ctx, name, 0))(t); string(part) != "a part" || !slices.Equal(must.Get(f.Numbers(ctx, name))(t), []int{0, 1}) {
			t.Errorf("%s gives %q, or lacks a part", name, part)
		}
		must.Succeed(t, f.Delete(ctx, name))
		if _, err := f.Get(ctx, name, 0); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("once deleted, %s gives %v", name, err)
		}
	}
}
