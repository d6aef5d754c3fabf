package newsroom

import (
	"errors"
	"net"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func openMarked(t *testing.T, cfg intake.Config, archive Archive) *Newsroom {
	room := must.Get(Open(t.Context(), Config{Intake: cfg, Archive: archive}))(t)
	t.Cleanup(func() { room.Close() })
	must.Succeed(t, room.mark(t.Context()))
	return room
}

func TestACellRefusesAnotherCellsArchiveUntilItsOwnIsMovedThere(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	service := testservice.New(t, testnet.Options{Cells: 2}, intake.Config{})
	shared := Folder(t.TempDir())
	own := Folder(t.TempDir())
	first := openMarked(t, service.Configs[0], shared)
	second := openMarked(t, service.Configs[1], own)
	refused := func(when string, a Archive) {
		t.Helper()
		if err := CheckMark(ctx, a, second.Dir()); !errors.Is(err, ErrOtherArchive) {
			t.Errorf("%s, the check gives %v", when, err)
		}
	}
	refused("at first", shared)
	must.Get(BeginMove(ctx, shared, own))(t)
	refused("before the move's last run", shared)

	moved := Folder(t.TempDir())
	must.Get(Move(ctx, moved, shared))(t)
	refused("after the other cell's move", moved)
	must.Get(Move(ctx, moved, own))(t)

	backup := Folder(t.TempDir())
	restored := Folder(t.TempDir())
	must.Get(BackUp(ctx, backup, moved))(t)
	must.Get(Copy(ctx, restored, backup, true))(t)
	anew := Folder(t.TempDir())
	must.Succeed(t, anew.Put(ctx, markName, 0, nil)) // as the manual says, to go on without
	for _, a := range []Archive{moved, restored, anew} {
		must.Succeed(t, errors.Join(CheckMark(ctx, a, first.Dir()), CheckMark(ctx, a, second.Dir())))
	}
}

func TestACellIsNewUntilItHasUsedTheArchiveAndOnceItHasRetired(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	folder := Folder(t.TempDir())
	room := openMarked(t, testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0], folder)
	address := room.node.Address()
	must.Succeed(t, errors.Join(CheckNew(ctx, nil, address, 0), CheckNew(ctx, Folder(t.TempDir()+"/absent"), address, 0), CheckNew(ctx, folder, address, 1)))
	if CheckNew(ctx, folder, address, 0) == nil {
		t.Error("one that serves is taken for new")
	}
	must.Succeed(t, room.beforeRetire(ctx))
	must.Succeed(t, CheckNew(ctx, folder, address, 0))
}

func TestANewCellHasTheTenancyOfARetiredOneWithItsNumber(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	cfg := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	folder := Folder(t.TempDir())
	old := openMarked(t, cfg, folder)
	must.Succeed(t, errors.Join(old.beforeRetire(ctx), old.mark(ctx))) // it runs on for a while
	old.Close()

	create := func(port string) *Newsroom { // its era follows from its address
		host, _, _ := net.SplitHostPort(cfg.Cluster)
		cfg.Cluster = net.JoinHostPort(host, port)
		cfg.Dir = t.TempDir()
		must.Succeed(t, intake.Create(cfg))
		return openMarked(t, cfg, folder)
	}
	successor := create("15001")
	must.Succeed(t, successor.Remove(ctx, Key{1}.Name()))
	successor.Close()

	if create("15002").Remove(ctx, Key{1}.Name()) == nil {
		t.Error("a third takes the tenancy from a cell that has not retired")
	}
}
