//go:build slowbugs

package newsroom_test

import (
	"bytes"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

func TestACopyThatTakesOverInARehearsalDeletesNothingNewerThanItsBackup(t *testing.T) {
	virtual.Test(t, testACopyThatTakesOverInARehearsalDeletesNothingNewerThanItsBackup)
}

func testACopyThatTakesOverInARehearsalDeletesNothingNewerThanItsBackup(t *testing.T) {
	if known.Bug(t, "K16", "the copy has deleted what the live desk kept") {
		return
	}
	ctx := t.Context()
	cfg := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	store := newsroom.Folder(t.TempDir())
	live := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store}))(t)
	probeOnce(t, live)
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(cfg))(t)))(t)
	var backup bytes.Buffer
	must.Succeed(t, admin.Backup(ctx, &backup))
	admin.Close()
	newer := must.Get(live.Archive().Keep(ctx, []byte("history")))(t).Name()
	live.Close()

	cfg.Dir = t.TempDir()
	must.Succeed(t, replica.Restore(ctx, must.Get(spoolconfig.Of(cfg))(t), &backup))
	rehearsal := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store}))(t)
	defer rehearsal.Close()
	probeOnce(t, rehearsal)
	if archive.TakeOver(ctx, store, cfg.Dir) == nil {
		rehearsal.Archive().Remove(ctx, newer) // as a sweep does with what its spool does not know
	}
	if !must.Get(archive.ListNames(ctx, store))(t)[newer] {
		t.Error("the copy has deleted what the live desk kept")
	}
}
