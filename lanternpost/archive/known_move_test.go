package archive

import (
	"context"
	"io/fs"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

type readOnly struct{ Folder }

func (readOnly) Put(context.Context, string, int, []byte) error { return fs.ErrPermission }

func TestAnArchiveThatAReadOnlyMoveLeftDoesNotPassForWhole(t *testing.T) {
	if known.Bug(t, "1504", "has its mark, and no gap") {
		return
	}
	ctx := t.Context()
	old := Folder(t.TempDir())
	must.Succeed(t, old.Put(ctx, markName, 0, nil))
	must.Get(MoveFromReadOnly(ctx, Folder(t.TempDir()), readOnly{old}))(t)
	Abandon(ctx, readOnly{old})
	if _, err := findMark(ctx, old); err == nil && len(must.Get(old.Numbers(ctx, gapsName))(t)) == 0 {
		t.Error("the old archive has its mark, and no gap")
	}
}

// ErrMoved has the caller abandon the old archive.
func TestAMoveOfAnArchiveToItselfIsNotCalledEnded(t *testing.T) {
	live := Folder(t.TempDir())
	must.Succeed(t, live.Put(t.Context(), markName, 0, nil))
	if _, err := MoveFromReadOnly(t.Context(), live, live); err == nil || err == ErrMoved {
		t.Errorf("it gives %v", err)
	}
}
