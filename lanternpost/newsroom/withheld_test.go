package newsroom_test

import (
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestARestoreGivesBackNoReplyOfAHistoryThatWasWithheldBeforeItsBackup(t *testing.T) {
	virtual.Test(t, testARestoreGivesBackNoReplyOfAHistoryThatWasWithheldBeforeItsBackup)
}

func testARestoreGivesBackNoReplyOfAHistoryThatWasWithheldBeforeItsBackup(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, _ := tipAndBackUp(t, r, 1)
	s := sources[0]
	must.Succeed(t, s.WithholdHistory(testservice.Context(t)))
	s.Close()
	reply(t, r.Rooms[0], s.ID, "on Friday")
	_, restore := tipAndBackUp(t, r, 0)
	s.Resume()
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"on Friday"})
	s.Close()
	restore()
	wantNothingBack(t, r, s)
}

func TestARestoreToAnArchiveThatWasMarkedByHandDoubtsJustWhatItBroughtBack(t *testing.T) {
	virtual.Test(t, testARestoreToAnArchiveThatWasMarkedByHandDoubtsJustWhatItBroughtBack)
}

func testARestoreToAnArchiveThatWasMarkedByHandDoubtsJustWhatItBroughtBack(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, restore := tipAndBackUp(t, r, 1)
	must.Succeed(t, sources[0].Void(ctx))
	sources[0].Close()
	anew := newsroom.Folder(t.TempDir())
	must.Succeed(t, anew.Put(ctx, "mark", 0, nil))
	r.SetArchive(0, anew)
	restore()
	wantNothingBack(t, r, sources[0])

	later := r.Begin()
	later.Say("tip")
	must.Succeed(t, later.WaitSent(ctx))
	later.Close()
	testnet.Eventually(t, "it keeps only its day", func() bool {
		must.Succeed(t, r.Rooms[0].Blur(ctx, time.Now().AddDate(0, 0, 2)))
		opened := must.Get(r.Rooms[0].Look(ctx, later.ID))(t).Opened
		return opened.Equal(newsroom.DayOf(opened))
	})
	r.Recover(0)
	must.Get(comeBack(t, r, later))(t)
	if must.Get(r.Rooms[0].Look(ctx, later.ID))(t).NoHistory {
		t.Error("a source who began after that restore has lost its history")
	}
}

func TestAReplyThatTheReturningDeviceHasIsNotCalledFailedAfterARestore(t *testing.T) {
	virtual.Test(t, testAReplyThatTheReturningDeviceHasIsNotCalledFailedAfterARestore)
}

func testAReplyThatTheReturningDeviceHasIsNotCalledFailedAfterARestore(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, _ := tipAndBackUp(t, r, 1)
	s := sources[0]
	must.Succeed(t, s.WithholdHistory(ctx))
	s.Close()
	reply(t, r.Rooms[0], s.ID, "on Friday")
	_, restore := tipAndBackUp(t, r, 0)
	s.Resume()
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"on Friday"})
	s.Say("agreed") // so that its session cannot outlast the restore
	must.Succeed(t, s.WaitSent(ctx))
	s.Close()
	restore()
	s.Resume()
	testnet.Eventually(t, "the session fails", func() bool { return s.Status(ctx).Err != nil })
	must.Succeed(t, s.Reconnect(ctx))
	must.Succeed(t, s.WaitReady(ctx))
	history := must.Get(r.Rooms[0].History(ctx, s.ID))(t)
	if len(history) != 2 || history[1].Delivery != wick.DeliverySaved {
		t.Errorf("editors see %d entries, and the reply as %v", len(history), history[1].Delivery)
	}
	wantNothingBack(t, r, s)
}
