package newsroom_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAnotherArchiveIsRefusedUntilAllHasBeenCopiedToIt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder, FoldAfter: time.Millisecond})
	room := r.Rooms[0]
	watch(t, room)
	go room.ProbeArchive(ctx)
	c := &talk{Source: r.Begin(), t: t}
	content := upload(t, c.Source, 1000)
	c.exchange(room)
	c.fold(room)
	testnet.Eventually(t, "none is not the archive", func() bool { return newsroom.CheckMark(ctx, nil, r.Dir(0)) != nil })

	old := folder + "-old"
	must.Succeed(t, errors.Join(os.Rename(string(folder), string(old)), os.Mkdir(string(folder), 0o700)))
	if _, err := room.Keep(ctx, []byte("more")); !errors.Is(err, newsroom.ErrOtherArchive) {
		t.Errorf("keeping more there: %v", err)
	}
	refused := func() {
		t.Helper()
		if err := newsroom.CheckMark(ctx, folder, r.Dir(0)); !errors.Is(err, newsroom.ErrOtherArchive) {
			t.Errorf("the check says %v", err)
		}
		if got := kinds(t, room, c.ID); got != "uuu" {
			t.Errorf("editors see %q, want it all unavailable, and nothing lost", got)
		}
	}
	refused()
	if _, err := newsroom.Copy(ctx, old, folder, true); err == nil {
		t.Error("it passes for something to back up")
	}
	must.Get(newsroom.Copy(ctx, folder, old, false))(t)
	refused()
	if again := must.Get(newsroom.Copy(ctx, folder, old, true))(t); again > 0 {
		t.Errorf("%d parts were copied twice", again)
	}
	agree(t, room, c.Source, c.source, c.editor)
	download(t, room, c.ID, 0, content)
}

// A vanishingFolder is gone by the time that it is listed, as when its disk is unmounted.
type vanishingFolder struct{ newsroom.Folder }

func (f vanishingFolder) Parts(ctx context.Context) iter.Seq2[newsroom.Part, error] {
	os.RemoveAll(string(f.Folder))
	return f.Folder.Parts(ctx)
}

func TestAnArchiveThatVanishesDoesNotPassForCopied(t *testing.T) {
	from := vanishingFolder{newsroom.Folder(t.TempDir())}
	must.Succeed(t, from.Put(t.Context(), "mark", 0, []byte{1}))
	if _, err := newsroom.Copy(t.Context(), newsroom.Folder(t.TempDir()), from, true); err == nil {
		t.Error("the copy succeeded")
	}
}
