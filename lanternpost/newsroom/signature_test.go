package newsroom

import (
	"errors"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
)

func openMarked(t *testing.T, cfg intake.Config, a Archive) *Newsroom {
	room := must.Get(Open(t.Context(), Config{Intake: cfg, Archive: a}))(t)
	t.Cleanup(func() { room.Close() })
	must.Succeed(t, room.archive.Claim(t.Context()))
	return room
}

func TestACellRefusesAnotherCellsArchiveUntilItsOwnIsCopiedThere(t *testing.T) {
	virtual.Test(t, testACellRefusesAnotherCellsArchiveUntilItsOwnIsCopiedThere)
}

func testACellRefusesAnotherCellsArchiveUntilItsOwnIsCopiedThere(t *testing.T) {
	ctx := t.Context()
	service := testservice.New(t, testnet.Options{Cells: 2}, intake.Config{})
	shared := Folder(t.TempDir())
	own := Folder(t.TempDir())
	first := openMarked(t, service.Configs[0], shared)
	second := openMarked(t, service.Configs[1], own)
	refused := func(when string, a Archive) {
		t.Helper()
		if err := archive.CheckMark(ctx, a, second.Dir()); !errors.Is(err, ErrOtherArchive) {
			t.Errorf("%s, the check gives %v", when, err)
		}
	}
	refused("at first", shared)
	must.Succeed(t, shared.Delete(ctx, "marked-by"))
	refused("had it first been marked by hand", shared)

	moved := Folder(t.TempDir())
	must.Get(archive.Copy(ctx, moved, shared))(t)
	refused("after the other cell's copy", moved)
	must.Get(archive.Copy(ctx, moved, own))(t)

	backup := Folder(t.TempDir())
	restored := Folder(t.TempDir())
	must.Get(archive.BackUp(ctx, backup, moved))(t)
	must.Get(archive.Copy(ctx, restored, backup))(t)
	anew := Folder(t.TempDir())
	must.Succeed(t, anew.Put(ctx, "mark", 0, nil)) // as the manual says, to go on without
	for _, a := range []Archive{moved, restored, anew} {
		must.Succeed(t, errors.Join(archive.CheckMark(ctx, a, first.Dir()), archive.CheckMark(ctx, a, second.Dir())))
	}
}

func TestACellIsNewUntilItHasUsedTheArchive(t *testing.T) {
	virtual.Test(t, testACellIsNewUntilItHasUsedTheArchive)
}

func testACellIsNewUntilItHasUsedTheArchive(t *testing.T) {
	ctx := t.Context()
	folder := Folder(t.TempDir())
	room := openMarked(t, testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0], folder)
	address := room.node.Address()
	must.Succeed(t, errors.Join(archive.CheckNew(ctx, nil, address, 0), archive.CheckNew(ctx, Folder(t.TempDir()+"/absent"), address, 0), archive.CheckNew(ctx, folder, address, 1)))
	if archive.CheckNew(ctx, folder, address, 0) == nil {
		t.Error("one that serves is taken for new")
	}
	must.Succeed(t, room.beforeRetire(ctx))
	if archive.CheckNew(ctx, folder, address, 0) == nil {
		t.Error("a retired one's number may be used again")
	}
}
