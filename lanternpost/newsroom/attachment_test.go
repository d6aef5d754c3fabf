package newsroom_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func attach(ctx context.Context, room *newsroom.Newsroom, s *rig.Source, content io.Reader) error {
	_, err := room.Attach(ctx, s.ID, newsroom.Message{Text: []byte("form.pdf")}, content, intake.Entry{})
	return err
}

// awaitFile waits until something holds of the file at a position of a source's.
func awaitFile(t *testing.T, s *rig.Source, position int, what string, holds func(*lanternpost.Document) bool) {
	t.Helper()
	testnet.Eventually(t, what, func() bool {
		history := must.Get(s.History(t.Context()))(t)
		return position < len(history) && holds(history[position].Document)
	})
}

func offered(*lanternpost.Document) bool { return true }

func TestADownloadOutlastsEachNodeUnderLoss(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 3, 0.1, newsroom.Config{})
		s := r.Begin()
		content := make([]byte, 5*format.PartSize+3) // more than one load
		rand.Read(content)
		must.Succeed(t, attach(t.Context(), r.Rooms[1], s, bytes.NewReader(content)))
		awaitFile(t, s, 0, "it is offered", offered)
		must.Succeed(t, s.Accept(t.Context(), 0))
		for node := range 3 {
			awaitFile(t, s, 0, "it goes on", func(d *lanternpost.Document) bool { return d.Saved > int64(node)*format.PartSize })
			r.Restart(node)
		}
		awaitFile(t, s, 0, "it has come", func(d *lanternpost.Document) bool { return d.Fetched })
		file := must.Get(lanternpost.ReadFile(s.Config.Wick.Dir, s.Config.Secret, 0))(t)
		defer file.Close()
		if !bytes.Equal(must.Get(io.ReadAll(file))(t), content) {
			t.Error("the source has other bytes")
		}
	})
}

func TestAFileLeavesNoPartsUnlessItIsFiled(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(folder)})
		s := r.Begin()
		before := len(files(folder))
		hasParts := func(n int) func() bool { return func() bool { return len(files(folder)) == before+n } }
		cut := errors.New("the editor's link is cut")
		if err := attach(t.Context(), r.Rooms[0], s, io.MultiReader(io.LimitReader(rand.Reader, 2*format.PartSize), iotest.ErrReader(cut))); err != cut {
			t.Fatalf("a file that is cut off gives %v", err)
		}
		testnet.Eventually(t, "its parts have gone", hasParts(0))
		if view := must.Get(r.Rooms[0].Look(t.Context(), s.ID))(t); view.Entries > 0 {
			t.Fatal("it is filed")
		}

		must.Succeed(t, attach(t.Context(), r.Rooms[0], s, strings.NewReader("sign here")))
		testnet.Eventually(t, "a whole one stays", hasParts(1))
		must.Succeed(t, r.Rooms[0].Delete(t.Context(), s.ID))
		testnet.Eventually(t, "it goes with its conversation", hasParts(0))
	})
}

func TestADamagedFileFailsOpenlyAndCanBeFetchedAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(folder)})
		s := r.Begin()
		must.Succeed(t, attach(t.Context(), r.Rooms[0], s, strings.NewReader("sign here")))
		awaitFile(t, s, 0, "it is offered", offered)
		failed := func(d *lanternpost.Document) bool { return d.Verdict == lanternpost.Damaged && !d.Accepted }

		must.Succeed(t, s.Accept(t.Context(), 0))
		awaitFile(t, s, 0, "it has come", func(d *lanternpost.Document) bool { return d.Fetched })
		must.Succeed(t, os.WriteFile(files(s.Config.Wick.Dir + "/outbox")[0], []byte("bad disk."), 0o600))
		if _, _, err := s.OpenFile(t.Context(), 0); err != lanternpost.ErrNoFile {
			t.Fatalf("a damaged copy gives %v", err)
		}
		awaitFile(t, s, 0, "the copy is given up", failed)

		for _, path := range files(folder) {
			must.Succeed(t, os.Remove(path))
		}
		must.Succeed(t, s.Accept(t.Context(), 0))
		awaitFile(t, s, 0, "the source is told that the archive has lost it", failed)
		s.Say("the session goes on")
		must.Succeed(t, s.WaitSent(t.Context()))
	})
}

// A source's agreement is kept only in memory, and it may choose speed once the download has begun.
func TestADownloadIsFastAfterItsFolderIsOpenedAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		s := r.Begin()
		must.Succeed(t, attach(t.Context(), r.Rooms[0], s, io.LimitReader(rand.Reader, 4<<20)))
		awaitFile(t, s, 0, "it is offered", offered)
		must.Succeed(t, s.Accept(t.Context(), 0))
		s.Resume()
		began := time.Now()
		awaitFile(t, s, 0, "it has come", func(d *lanternpost.Document) bool { return d.Fetched })
		if took := time.Since(began); took > 12*time.Second { // the ordinary budget has too few blocks for that
			t.Errorf("it took %v", took)
		}
	})
}

func TestAFileComesThroughASmallSpool(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{Intake: intake.Config{SpoolMiB: 16}})
		s := r.Begin()
		for position, size := range []int64{99, 2*format.PartSize + 3} {
			must.Succeed(t, attach(t.Context(), r.Rooms[0], s, io.LimitReader(rand.Reader, size)))
			awaitFile(t, s, position, "it is offered", offered)
			must.Succeed(t, s.Accept(t.Context(), position))
			awaitFile(t, s, position, "it has come", func(d *lanternpost.Document) bool { return d.Fetched })
		}
	})
}

// The newsroom goes back to before the download, and so has not heard of its end.
func TestALaterSessionTellsOfAFileThatWasFetched(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		r := rig.Start(t, 1, 0, newsroom.Config{})
		s := r.Begin()
		const files = 2*format.MaxUploads + 1 // more than may be asked for at once
		for position := range files {
			must.Succeed(t, attach(ctx, r.Rooms[0], s, strings.NewReader("sign here")))
			awaitFile(t, s, position, "it is offered", offered)
		}
		restore := r.BackUp(0)
		for position := range files {
			must.Succeed(t, s.Accept(ctx, position))
			awaitFile(t, s, position, "it has come", func(d *lanternpost.Document) bool { return d.Fetched })
		}
		restore()
		testnet.Eventually(t, "the session ends", func() bool { return s.Session().Err() != nil })
		must.Succeed(t, s.Reconnect(ctx))
		testnet.Eventually(t, "editors are told, and only the chat is open", func() bool {
			history, err := r.Rooms[0].History(ctx, s.ID)
			unfetched := func(e lanternpost.Entry) bool { return e.Document != nil && !e.Document.Fetched }
			return err == nil && !slices.ContainsFunc(history, unfetched) && len(s.Session().Status().Streams) == 1
		})
	})
}

func TestRecentKeepsAnOldFileThatIsAccepted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		s := r.Begin()
		must.Succeed(t, attach(t.Context(), r.Rooms[0], s, strings.NewReader("sign here")))
		for _, letter := range "abcdefgh" {
			reply(t, r.Rooms[0], s.ID, strings.Repeat(string(letter), 8<<10))
		}
		must.Succeed(t, s.Fetch(t.Context()))
		for _, accepted := range []bool{false, true} {
			recent, _, err := s.Recent(t.Context(), 9)
			if err != nil || (recent[0].Position == 0) != accepted {
				t.Errorf("if it is accepted: %t, the first is at %d, %v", accepted, recent[0].Position, err)
			}
			must.Succeed(t, s.Accept(t.Context(), 0))
		}
	})
}
