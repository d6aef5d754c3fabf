package newsroom_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// What is saved counts towards a conversation's limit, so a large document that is saved twice may never fit.
func TestADocumentWhoseSessionEndsIsNotSavedTwice(t *testing.T) {
	virtual.Test(t, testADocumentWhoseSessionEndsIsNotSavedTwice)
}

func testADocumentWhoseSessionEndsIsNotSavedTwice(t *testing.T) {
	ctx := testservice.Context(t)
	folder := &interruptingFolder{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	room := r.Rooms[0]
	s := r.Begin()
	folder.source.Store(s)
	content := upload(t, s, 16*format.PartSize)
	testnet.Eventually(t, "a part is saved", func() bool {
		d := document(t, room, s.ID, 0).Document
		return d != nil && d.Saved > 0
	})
	must.Get(comeBack(t, r, s))(t).Close()
	s.Resume()
	testnet.Eventually(t, "the session's end", func() bool { return s.Session().Err() != nil })
	must.Succeed(t, s.Reconnect(ctx))
	must.Succeed(t, s.WaitSent(ctx))

	download(t, room, s.ID, 0, content)
	if document(t, room, s.ID, 1).Document != nil {
		t.Error("the document has been sent again")
	}
}

// cutOff ends a source's session once the newsroom has acknowledged some more of its first document. It returns how much that is in all.
func cutOff(t *testing.T, r *rig.Rig, s *rig.Source, beyond int64) (acknowledged int64) {
	testnet.Eventually(t, "more is acknowledged", func() bool {
		acknowledged = must.Get(s.History(t.Context()))(t)[0].Document.Saved
		return acknowledged > beyond
	})
	s.Close()
	must.Get(comeBack(t, r, s))(t).Close()
	s.Resume()
	testnet.Eventually(t, "the session's end", func() bool { return s.Session().Err() != nil })
	return acknowledged
}

func TestADocumentGoesOnFromItsLastAcknowledgedByte(t *testing.T) {
	for name, archived := range map[string]bool{"archive": true, "spool": false} {
		virtual.Run(t, name, func(t *testing.T) {
			var cfg newsroom.Config
			if archived {
				cfg.Archive = newsroom.Folder(t.TempDir())
			}
			r := rig.Start(t, 1, 0, cfg)
			s := r.Begin()
			content := upload(t, s, 24*format.PartSize+7)
			var saved int64
			for range 3 {
				acknowledged := cutOff(t, r, s, saved)
				d := document(t, r.Rooms[0], s.ID, 0).Document
				if !d.Paused || d.Saved < acknowledged {
					t.Fatalf("%d bytes were acknowledged, and the newsroom has %+v", acknowledged, d)
				}
				saved = d.Saved
				must.Succeed(t, s.Reconnect(t.Context()))
				must.Succeed(t, s.WaitReady(t.Context()))
				if shown := must.Get(s.History(t.Context()))(t)[0].Document.Saved; shown < saved {
					t.Fatalf("it goes on from %d, and the newsroom has %d", shown, saved)
				}
			}
			must.Succeed(t, s.WaitSent(testservice.Context(t)))
			download(t, r.Rooms[0], s.ID, 0, content)
		})
	}
}

func TestARestoredDocumentGetsNoReceiptForPartsThatAreGone(t *testing.T) {
	virtual.Test(t, testARestoredDocumentGetsNoReceiptForPartsThatAreGone)
}

func testARestoredDocumentGetsNoReceiptForPartsThatAreGone(t *testing.T) {
	dir := t.TempDir()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(dir)})
	s := r.Begin()
	content := upload(t, s, 24*format.PartSize)
	cutOff(t, r, s, 2*format.PartSize)
	restore := r.BackUp(0)

	other := must.Get(comeBack(t, r, s))(t)
	must.Succeed(t, other.Cancel(t.Context(), 0))
	must.Succeed(t, other.WaitSent(t.Context()))
	other.Close()
	testnet.Eventually(t, "its parts are removed", func() bool {
		return !slices.ContainsFunc(files(dir), func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() >= format.PartSize
		})
	})
	restore()
	must.Succeed(t, s.Reconnect(t.Context()))
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	download(t, r.Rooms[0], s.ID, 0, content)
}

// An interruptingFolder stops a source as soon as it is given a whole part.
type interruptingFolder struct {
	newsroom.Folder
	source atomic.Pointer[rig.Source]
}

func (f *interruptingFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if len(part) >= format.PartSize {
		if s := f.source.Swap(nil); s != nil {
			s.Close()
		}
	}
	return f.Folder.Put(ctx, name, n, part)
}

func TestADeletionSparesADocumentThatHasComeWholeSince(t *testing.T) {
	virtual.Test(t, testADeletionSparesADocumentThatHasComeWholeSince)
}

func testADeletionSparesADocumentThatHasComeWholeSince(t *testing.T) {
	ctx := testservice.Context(t)
	folder := &interruptingFolder{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	room := r.Rooms[0]
	s := r.Begin()
	folder.source.Store(s)
	upload(t, s, 16*format.PartSize)
	testnet.Eventually(t, "a part is saved", func() bool {
		d := document(t, room, s.ID, 0).Document
		return d != nil && d.Saved > 0
	})
	seen := must.Get(room.Look(ctx, s.ID))(t).AllSeen()
	s.Resume()
	must.Succeed(t, s.WaitSent(ctx))
	if err := room.Delete(newsroom.Saw(ctx, seen), s.ID); !errors.Is(err, newsroom.ErrChanged) {
		t.Error("the deletion gives", err)
	}
}

func TestACodenameOfACellThatWasWronglyRetiredIsNotCalledUnknown(t *testing.T) {
	virtual.Test(t, testACodenameOfACellThatWasWronglyRetiredIsNotCalledUnknown)
}

func testACodenameOfACellThatWasWronglyRetiredIsNotCalledUnknown(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(1)
	s.Say("tip")
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	s.Close()
	r.Forget(1)
	r.Stop(1)
	back := openIn(r, 0, s.Config.Secret, true)
	time.Sleep(testservice.Patience)
	if back.Status(t.Context()).Unknown != nil {
		t.Fatal("the codename is called unknown")
	}
	r.Restart(1)
	must.Succeed(t, back.WaitReady(testservice.Context(t)))
}

func TestASourceReturnsToACellThatTheRootHasRetiredWhileItRuns(t *testing.T) {
	virtual.Test(t, testASourceReturnsToACellThatTheRootHasRetiredWhileItRuns)
}

func testASourceReturnsToACellThatTheRootHasRetiredWhileItRuns(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(1)
	must.Get(s.Send(ctx, "", []byte("a tip")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	r.Forget(1)
	testnet.Eventually(t, "the source to have the list", func() bool { return len(s.Session().Charter().Retired) > 0 })
	must.Get(comeBack(t, r, s))(t).Close()
	testnet.Eventually(t, "the session's end", func() bool { return s.Session().Err() != nil })
	must.Succeed(t, errors.Join(s.Reconnect(ctx), s.WaitReady(ctx)))
}
