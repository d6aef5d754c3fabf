package newsroom_test

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

// A lateFolder fails the first listing of its log.
type lateFolder struct{ newsroom.Folder }

func (f lateFolder) Logs() []intake.Archive {
	return []intake.Archive{&lateLog{Archive: f.Folder.Logs()[0]}}
}

type lateLog struct {
	intake.Archive
	asked atomic.Bool
}

func (l *lateLog) List(ctx context.Context, folder, after string) ([]string, error) {
	if !l.asked.Swap(true) {
		return nil, io.ErrUnexpectedEOF
	}
	return l.Archive.List(ctx, folder, after)
}

func TestADeskThatIsRefusedWhileItOpensSaysWhy(t *testing.T) {
	virtual.Test(t, testADeskThatIsRefusedWhileItOpensSaysWhy)
}

func testADeskThatIsRefusedWhileItOpensSaysWhy(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	cfg := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	anew := t.TempDir()
	must.Succeed(t, os.CopyFS(anew, os.DirFS(cfg.Dir)))
	room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: folder}))(t)
	must.Succeed(t, errors.Join(room.Archived(ctx), room.Close()))

	cfg.Dir = anew
	room, err := newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: lateFolder{folder}})
	if err == nil {
		room.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "gone back in time") {
		t.Errorf("a disk that is made anew gives %v, and the wait %v", err, ctx.Err())
	}
}
