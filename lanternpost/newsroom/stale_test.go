package newsroom_test

import (
	"errors"
	"os"
	"testing"

	"example.org/wick"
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
	s.Close()
	restore()
	wantNothingBack(t, r, s)
	history := must.Get(r.Rooms[0].History(t.Context(), s.ID))(t)
	if history[1].Delivery != wick.DeliveryUnknown || history[2].Kind != lanternpost.Note {
		t.Errorf("editors are not told that the reply was not sent: %+v", history)
	}
	reply(t, r.Rooms[0], s.ID, "on Monday")
	testnet.Eventually(t, "a later reply arrives", func() bool {
		return must.Get(r.Rooms[0].Look(t.Context(), s.ID))(t).Delivery(1) == wick.DeliverySaved
	})
}

func TestAStaleRestoreOpensNoHistoryThatItsSourceClosed(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"from a backup", "to a new archive", "from an archive that was put back", "and then one that is not"} {
		virtual.Run(t, way, func(t *testing.T) {
			r, log := startLogged(t, 1)
			sources, restore := tipAndBackUp(t, r, 2)
			r.Stop(0)
			earlier := t.TempDir()
			must.Succeed(t, os.CopyFS(earlier, os.DirFS(string(log.Folder))))
			r.Restart(0)
			must.Succeed(t, sources[0].Void(testservice.Context(t)))
			must.Succeed(t, sources[1].WithholdHistory(testservice.Context(t)))
			for _, s := range sources {
				s.Close()
			}
			switch way {
			case "from an archive that was put back":
				r.SetArchive(0, newsroom.Folder(earlier))
				r.RecoverStale(0)
			case "to a new archive":
				r.SetArchive(0, newsroom.Folder(t.TempDir()))
				restore()
			case "and then one that is not":
				restore()
				loseDisk(t, r, log)
			default:
				restore()
			}
			for _, s := range sources {
				wantNothingBack(t, r, s)
			}
		})
	}
}

func TestAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended(t *testing.T) {
	virtual.Test(t, testAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended)
}

func testAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	s := tips(t, r, 1)[0]
	kept := newsroom.Folder(t.TempDir())
	must.Get(archive.BackUp(ctx, kept, log))(t)
	must.Succeed(t, s.Void(ctx))
	s.Close()

	r.Stop(0)
	must.Succeed(t, errors.Join(os.RemoveAll(string(log.Folder)), os.MkdirAll(string(log.Folder), 0o700)))
	must.Get(archive.Copy(ctx, log, kept))(t)
	r.Restart(0)
	testnet.Eventually(t, "it has a log again", func() bool { return r.Rooms[0].Archived(ctx) == nil })
	loseDisk(t, r, log)
	if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}
