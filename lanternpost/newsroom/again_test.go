package newsroom_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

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

	if document(t, room, s.ID, 1).Document == nil {
		download(t, room, s.ID, 0, content)
		return
	}
	download(t, room, s.ID, 1, content)
	if saved := document(t, room, s.ID, 0).Document.Saved; saved > 0 {
		t.Errorf("the document has been sent again from nothing, and the first sending still takes %d bytes", saved)
	}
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
