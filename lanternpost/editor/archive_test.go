package editor

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/filing"
	heads "example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A failingArchive can be down, or have lost its large parts.
type failingArchive struct {
	rig.DownLog
	lost atomic.Bool
}

var padding = strings.Repeat(".", 10_000)

func (f *failingArchive) Get(ctx context.Context, name string, n int) ([]byte, error) {
	part, err := f.Folder.Get(ctx, name, n)
	switch {
	case f.Down.Load():
		return nil, errors.New("it is down")
	case f.lost.Load() && len(part) > len(padding):
		return nil, archive.ErrLost
	}
	return part, err
}

func folding(t *testing.T) (*world, *failingArchive) {
	store := &failingArchive{DownLog: rig.DownLog{Folder: newsroom.Folder(t.TempDir())}}
	return unsealedOn(t, func(t testing.TB, _ newsroom.Config) *rig.Rig {
		return rig.Start(t, 1, 0, newsroom.Config{Archive: store, FoldAfter: time.Millisecond})
	}), store
}

// folds waits until the text of a conversation's last entry has left the spool.
func (w *world) folds(s *rig.Source) {
	history := w.history(s)
	last := history[len(history)-1].Text
	w.awaits("all is folded", func() bool {
		for r := range w.Rooms[0].Node().Records(w.t.Context(), s.Box(), "log/") {
			if bytes.Contains(r.Value, last) {
				return false
			}
		}
		return true
	})
}

func TestADocumentThatIsDeletedInAnOutageLeavesTheIndex(t *testing.T) {
	virtual.Test(t, testADocumentThatIsDeletedInAnOutageLeavesTheIndex)
}

func testADocumentThatIsDeletedInAnOutageLeavesTheIndex(t *testing.T) {
	w, store := folding(t)
	mara := w.enrolling()
	s := w.tip(0, padding)
	must.Get(s.Upload(t.Context(), "", "payslip.txt", strings.NewReader("the figures")))(t)
	must.Succeed(t, s.End(t.Context())) // or so small an entry might never be folded
	mara.lists("q=payslip", "payslip.txt")
	w.awaits("the document's entry is folded", func() bool {
		head := must.Get(heads.DecodeHead(must.Get(w.Rooms[0].Node().Record(t.Context(), s.Box(), heads.HeadKey))(t)))(t)
		return head.Folded() == head.Entries
	})
	store.Down.Store(true)
	if e := must.Get(mara.desks.Logs(mara.context(), []filing.From{{ID: s.ID, Position: 1}}))(t)[0].Entries[0]; e.Kind != lanternpost.Unavailable {
		t.Fatalf("in the outage the entry is %+v", e)
	}
	must.Succeed(t, w.Rooms[0].DeleteDocument(t.Context(), s.ID, 1))
	w.awaits("a search has followed the deletion", func() bool { return !mara.shows("q=payslip", s.ID.String()) })
	w.awaits("the inbox has followed the deletion", func() bool { return mara.shows("", s.ID.String()) && !mara.shows("", "payslip") })
}

func TestASearchFindsWhatWasLostOnceItIsMended(t *testing.T) {
	virtual.Test(t, testASearchFindsWhatWasLostOnceItIsMended)
}

func testASearchFindsWhatWasLostOnceItIsMended(t *testing.T) {
	w, store := folding(t)
	mara := w.enrolling()
	mara.stop()
	s := w.tip(0, "harbour "+padding)
	w.folds(s)
	store.lost.Store(true)
	mara.start()
	w.awaits("it is listed", func() bool { return mara.shows("", s.ID.String()) })
	mara.awaitReady().explains("harbour", "the newsroom has lost")
	store.lost.Store(false)
	w.awaits("the search finds the tip", func() bool { return mara.shows("q=harbour", s.ID.String()) })
	mara.lists("q=nowhere")
}

func TestARestrictionIsNotConfirmedWhileTheArchiveIsDown(t *testing.T) {
	virtual.Test(t, testARestrictionIsNotConfirmedWhileTheArchiveIsDown)
}

func testARestrictionIsNotConfirmedWhileTheArchiveIsDown(t *testing.T) {
	w, store := folding(t)
	mara := w.enrolling()
	s := w.tip(0, "tip")
	mara.reads(s, "tip")
	seen := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).AllSeen()
	restrict := func(status int) {
		t.Helper()
		mara.call(status, "PATCH", path(s)+"?version="+seen.String(), object{"editors": []string{"mara"}, "label": "port"})
	}
	store.Down.Store(true)
	mara.call(202, "PATCH", path(s), object{"editors": []string{"mara"}, "label": "port"})
	restrict(202) // as a script repeats it, with the version that it was shown
	store.Down.Store(false)
	w.awaits("the archive is back", func() bool { return w.Rooms[0].Archived(t.Context()) == nil })
	restrict(204)
	if v := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t); !v.Restricted() || len(v.Labels) != 1 {
		t.Errorf("it is kept to %q, and has the labels %q", v.Editors, v.Labels)
	}
}

func TestAKeysRemovalIsNotConfirmedWhileTheArchiveIsDown(t *testing.T) {
	virtual.Test(t, testAKeysRemovalIsNotConfirmedWhileTheArchiveIsDown)
}

func testAKeysRemovalIsNotConfirmedWhileTheArchiveIsDown(t *testing.T) {
	w, store := folding(t)
	mara := w.enrolling()
	omar := mara.hire("omar", true)
	store.Down.Store(true)
	for range 2 {
		mara.call(202, "POST", "/api/keys/remove", object{"name": "omar"})
		if mara.program.keyring.Load().List.Member(omar.program.me.Identity().Fingerprint(), 0) {
			t.Fatal("his key is still on the list")
		}
	}
	store.Down.Store(false)
	w.awaits("the archive has caught up", func() bool { return w.Rooms[0].Archived(t.Context()) == nil })
	mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
}
