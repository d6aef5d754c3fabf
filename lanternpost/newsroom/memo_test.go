package newsroom_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// wantNothingBack returns with a source's codename alone, which must open no history.
func wantNothingBack(t *testing.T, r *rig.Rig, s *rig.Source) {
	t.Helper()
	back, err := comeBack(t, r, s)
	if errors.Is(err, lanternpost.ErrUnknown) {
		return
	}
	must.Succeed(t, err)
	for _, e := range must.Get(back.History(t.Context()))(t) {
		if len(e.Text) > 0 {
			t.Errorf("the codename brings back %q", e.Text)
		}
	}
}

// replyAndBackUp takes a backup while a reply waits for its source, who then reads it.
func replyAndBackUp(t *testing.T, r *rig.Rig) (s *rig.Source, restore func()) {
	watch(t, r.Rooms[0])
	probeOnce(t, r.Rooms[0])
	s = r.Begin()
	s.Say("tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	s.Close()
	reply(t, r.Rooms[0], s.ID, "on Friday")
	_, restore = tipAndBackUp(t, r, 0)
	s.Resume()
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"on Friday"})
	return s, restore
}

func TestARestoreGivesBackNoReplyOfAWithheldHistory(t *testing.T) {
	virtual.Test(t, testARestoreGivesBackNoReplyOfAWithheldHistory)
}

func testARestoreGivesBackNoReplyOfAWithheldHistory(t *testing.T) {
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	s, restore := replyAndBackUp(t, r)
	must.Succeed(t, s.WithholdHistory(testservice.Context(t)))
	awaitMemos(t, folder, 1)
	s.Close()
	restore()
	wantNothingBack(t, r, s)
	history := must.Get(r.Rooms[0].History(t.Context(), s.ID))(t)
	if history[1].Delivery != wick.DeliveryFailed || history[2].Kind != lanternpost.Note {
		t.Errorf("editors are not told that the reply was not sent: %+v", history)
	}
	reply(t, r.Rooms[0], s.ID, "on Monday")
	testnet.Eventually(t, "a later reply arrives", func() bool {
		return must.Get(r.Rooms[0].Look(t.Context(), s.ID))(t).Delivery(1) == wick.DeliverySaved
	})
}

func TestARestoreWithNoArchiveOpensNoHistoryThatItsSourceClosed(t *testing.T) {
	virtual.Test(t, testARestoreWithNoArchiveOpensNoHistoryThatItsSourceClosed)
}

func testARestoreWithNoArchiveOpensNoHistoryThatItsSourceClosed(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the cluster is noted", r.Rooms[0].HasChecked)
	sources := []*rig.Source{r.Begin(), r.Begin()}
	for _, s := range sources {
		s.Say("tip")
		must.Succeed(t, s.WaitSent(ctx))
	}
	restore := r.BackUp(0)
	must.Succeed(t, errors.Join(sources[0].Void(ctx), sources[1].WithholdHistory(ctx)))
	for _, s := range sources {
		s.Close()
	}
	restore()
	watch(t, r.Rooms[0])
	for _, s := range sources {
		wantNothingBack(t, r, s)
	}
}

func TestAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended(t *testing.T) {
	virtual.Test(t, testAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended)
}

func testAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	kept := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 1)
	must.Get(archive.BackUp(ctx, kept, folder))(t)
	must.Succeed(t, sources[0].Void(ctx))
	awaitMemos(t, folder, 1)
	sources[0].Close()

	must.Succeed(t, os.Rename(string(folder), t.TempDir()+"/lost"))
	must.Succeed(t, os.MkdirAll(string(folder), 0o700))
	must.Get(archive.Copy(ctx, folder, kept, true))(t)
	r.Restart(0)
	watch(t, r.Rooms[0])
	probeOnce(t, r.Rooms[0])
	awaitMemos(t, folder, 1)
	restore()
	switch _, err := comeBack(t, r, sources[0]); {
	case err == nil:
		t.Error("the void codename works again")
	case !errors.Is(err, lanternpost.ErrUnknown):
		t.Error(err)
	}
}

func TestARestoreAfterARevocationLosesNoKeys(t *testing.T) {
	virtual.Test(t, testARestoreAfterARevocationLosesNoKeys)
}

func testARestoreAfterARevocationLosesNoKeys(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "ben"}})
	_, restore := tipAndBackUp(t, r, 0)
	office.Publish(map[uint16][]string{0: {"ana"}})
	want := keyStore(t, r.Rooms[0])
	r.Stop(0)
	nodes := filepath.Join(t.TempDir(), "service.key") // unused, since this rig's node runs on the root's own file
	must.Succeed(t, intake.Certify(r.KeyFile(), nodes, intake.Order{Add: []intake.Identity{{1}}, Revoke: true}))
	restore()
	testnet.Eventually(t, "the key store has the keys that are in use", func() bool {
		got := keyStore(t, r.Rooms[0])
		return reflect.DeepEqual(got.Personnel, want.Personnel) && reflect.DeepEqual(got.Wraps, want.Wraps)
	})
}

func TestARestoreThatCannotOpenADecisionWithholdsEveryHistory(t *testing.T) {
	virtual.Test(t, testARestoreThatCannotOpenADecisionWithholdsEveryHistory)
}

func testARestoreThatCannotOpenADecisionWithholdsEveryHistory(t *testing.T) {
	ctx := testservice.Context(t)
	r := startSharing(t, 1, newsroom.Folder(t.TempDir()))
	sources, restore := tipAndBackUp(t, r, 1)
	again := beginAgain(ctx, t, r, sources[0], 0)
	testnet.Eventually(t, "the cell has a ratchet that its backup lacks", func() bool { return r.Rooms[0].DrawRatchet() == nil })
	must.Succeed(t, again.Void(ctx))
	restore()
	wantNothingBack(t, r, sources[0])
}

func TestAnArchiveThatIsFirstGivenAtARestoreVouchesForNoHistory(t *testing.T) {
	virtual.Test(t, testAnArchiveThatIsFirstGivenAtARestoreVouchesForNoHistory)
}

func testAnArchiveThatIsFirstGivenAtARestoreVouchesForNoHistory(t *testing.T) {
	if known.Bug(t, "318", `the codename brings back "tip"`) {
		return
	}
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the cluster is noted", r.Rooms[0].HasChecked)
	s := r.Begin()
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))
	restore := r.BackUp(0)
	must.Succeed(t, s.WithholdHistory(ctx))
	s.Close()
	r.SetArchive(0, newsroom.Folder(t.TempDir()))
	restore()
	watch(t, r.Rooms[0])
	wantNothingBack(t, r, s)
}

// A desk that went back to the last release leaves such a memo.
func TestAnEmptyMemoOfARestrictionIsMendedByTheCellThatKnowsBetter(t *testing.T) {
	virtual.Test(t, testAnEmptyMemoOfARestrictionIsMendedByTheCellThatKnowsBetter)
}

func testAnEmptyMemoOfARestrictionIsMendedByTheCellThatKnowsBetter(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 1)
	id := sources[0].ID
	editors := []string{"ada"}
	memo := filepath.Base(deletionsMemo(t, folder, func() error { return r.Rooms[0].Change(ctx, id, newsroom.Change{Editors: &editors}) }))
	r.Stop(0)
	must.Succeed(t, errors.Join(folder.Delete(ctx, memo), folder.Put(ctx, memo, 0, nil)))
	r.Restart(0)
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the memo is mended", func() bool { return len(must.Get(folder.Get(ctx, memo, 0))(t)) > 0 })
	restore()
	awaitHeeding(t, r)
	if got := must.Get(r.Rooms[0].Look(ctx, id))(t).Editors; !reflect.DeepEqual(got, editors) {
		t.Errorf("it is kept to %q", got)
	}
}
