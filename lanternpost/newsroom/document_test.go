package newsroom_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func upload(t *testing.T, s *rig.Source, size int) []byte {
	t.Helper()
	content := make([]byte, size)
	rand.Read(content)
	_, err := s.Upload(t.Context(), "", "minutes.pdf", bytes.NewReader(content))
	must.Succeed(t, err)
	return content
}

// document returns the entry of the document numbered seq, or one with no Document.
func document(t *testing.T, room *newsroom.Newsroom, id lanternpost.ID, seq int) lanternpost.Entry {
	entries, _ := room.History(t.Context(), id)
	if i := slices.IndexFunc(entries, func(e lanternpost.Entry) bool { return e.Kind == lanternpost.Upload && e.Seq == seq }); i >= 0 {
		return entries[i]
	}
	return lanternpost.Entry{}
}

func download(t *testing.T, room *newsroom.Newsroom, id lanternpost.ID, seq int, want []byte) {
	t.Helper()
	_, r, err := room.Document(t.Context(), id, document(t, room, id, seq).Position)
	must.Succeed(t, err)
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, want) {
		t.Errorf("document %d: got %d bytes of %d, %v", seq, len(got), len(want), err)
	}
}

// files leaves out the log.
func files(dir string) (paths []string) {
	filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && !strings.HasPrefix(path, dir+"/log/") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestDocumentsResumeAfterCrashes(t *testing.T) {
	virtual.Test(t, testDocumentsResumeAfterCrashes)
}

func testDocumentsResumeAfterCrashes(t *testing.T) {
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	server := virtual.NewServer(gofakes3.New(store).Server())
	t.Cleanup(server.Close)
	bucket, err := newsroom.NewBucket(newsroom.BucketConfig{URL: server.URL + "/tips", Region: "here", AccessKey: "a", SecretKey: "b"})
	must.Succeed(t, err)
	folder := t.TempDir()

	for name, c := range map[string]struct {
		archive newsroom.Archive
		parts   func() int
	}{
		"folder": {newsroom.Folder(folder), func() int { return len(files(folder)) }},
		"bucket": {bucket, func() int {
			list, _ := store.ListBucket("tips", nil, gofakes3.ListBucketPage{})
			return len(slices.DeleteFunc(list.Contents, func(c *gofakes3.Content) bool { return strings.Contains(c.Key, "log/") }))
		}},
	} {
		virtual.Step(t, name, func(t *testing.T) {
			r := rig.Start(t, 1, 0, newsroom.Config{Archive: c.archive})
			s := r.Begin()
			var contents [][]byte
			for _, size := range []int{2*format.PartSize + 1, 0, 1, format.PartSize, 5000, 70_000} { // more than travel at once
				contents = append(contents, upload(t, s, size))
			}
			testnet.Eventually(t, "the first part has moved", func() bool {
				e := document(t, r.Rooms[0], s.ID, 0)
				return e.Document != nil && e.Document.Saved > 0
			})
			s.Resume()
			r.Restart(0)
			must.Succeed(t, s.WaitSent(t.Context()))
			entries, err := s.History(t.Context())
			must.Succeed(t, err)
			for seq, want := range contents {
				if entries[seq].Document.Verdict != lanternpost.Verified {
					t.Errorf("document %d is %v", seq, entries[seq].Document.Verdict)
				}
				download(t, r.Rooms[0], s.ID, seq, want)
			}
			testnet.Eventually(t, "the outbox is empty", func() bool { return len(files(filepath.Join(s.Config.Wick.Dir, "outbox"))) == 0 })

			must.Succeed(t, r.Rooms[0].Delete(t.Context(), s.ID))
			nothingLeft(t, r.Rooms[0], s.Box())
			if c.parts() > 0 {
				t.Errorf("%d parts are left", c.parts())
			}
		})
	}
}

func TestAClusterWithNoBucketKeepsDocumentsInTheSpool(t *testing.T) {
	virtual.Test(t, testAClusterWithNoBucketKeepsDocumentsInTheSpool)
}

func testAClusterWithNoBucketKeepsDocumentsInTheSpool(t *testing.T) {
	r := rig.Start(t, 3, 0, newsroom.Config{})
	s := r.Begin()
	content := upload(t, s, format.PartSize+1)
	must.Succeed(t, s.WaitSent(t.Context()))
	for _, room := range r.Rooms {
		download(t, room, s.ID, 0, content)
	}
	r.Stop(0)
	download(t, r.Rooms[1], s.ID, 0, content)
	must.Succeed(t, r.Rooms[2].Delete(t.Context(), s.ID))
	nothingLeft(t, r.Rooms[1], s.Box())
}

func TestADocumentCrossesTheLogOnce(t *testing.T) {
	virtual.Test(t, testADocumentCrossesTheLogOnce)
}

func testADocumentCrossesTheLogOnce(t *testing.T) {
	const size = format.PartSize + 100_000
	for _, archive := range []newsroom.Archive{nil, newsroom.Folder(t.TempDir())} {
		r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive})
		s := r.Begin()
		upload(t, s, size)
		must.Succeed(t, s.WaitSent(t.Context()))
		// A commit that is slow is sent again as it is, so bytes count once however often they repeat. The same
		// content in another commit is sealed afresh, and counts again.
		distinct := map[[16]byte]bool{}
		raw := 0
		for _, path := range files(r.Dir(0)) {
			if filepath.Ext(path) == ".wal" {
				log := bytes.TrimRight(must.Get(os.ReadFile(path))(t), "\x00") // etcd fills it with zeros ahead of time
				raw += len(log)
				for ; len(log) >= 16; log = log[1:] {
					distinct[[16]byte(log)] = true
				}
			}
		}
		logged := len(distinct)
		t.Logf("%d bytes, %d of them distinct, were logged for %d", raw, logged, size)
		if logged < size*9/10 || logged > size*3/2 {
			t.Fail()
		}
	}
}

type flakyArchive struct {
	newsroom.Folder
	down    atomic.Bool
	refused atomic.Int32
}

func (a *flakyArchive) Put(ctx context.Context, document string, n int, part []byte) error {
	if a.down.Load() {
		a.refused.Add(1)
		return errors.New("down")
	}
	return a.Folder.Put(ctx, document, n, part)
}

func TestNoReceiptUntilTheArchiveHasIt(t *testing.T) {
	virtual.Test(t, testNoReceiptUntilTheArchiveHasIt)
}

func testNoReceiptUntilTheArchiveHasIt(t *testing.T) {
	archive := &flakyArchive{Folder: newsroom.Folder(t.TempDir())}
	archive.down.Store(true)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive})
	s := r.Begin()
	content := upload(t, s, 10_000)
	testnet.Eventually(t, "the archive has refused twice", func() bool { return archive.refused.Load() >= 2 })
	s.Say("chat goes on")
	testnet.Eventually(t, "the message arrives", func() bool {
		v, err := r.Rooms[0].Look(t.Context(), s.ID)
		return err == nil && v.Count[lanternpost.FromSource] == 1
	})
	if entries, _ := s.History(t.Context()); entries[0].Document.Verdict != lanternpost.Unfinished {
		t.Fatal("a receipt was given early")
	}
	for _, path := range files(s.Config.Wick.Dir) {
		if b, _ := os.ReadFile(path); bytes.Contains(b, content[:32]) || bytes.Contains(b, []byte("minutes.pdf")) {
			t.Errorf("%s is not encrypted", path)
		}
	}
	r.Stop(0)
	archive.down.Store(false)
	r.Restart(0)
	must.Succeed(t, s.WaitSent(t.Context()))
	download(t, r.Rooms[0], s.ID, 0, content)

	path := files(string(archive.Folder))[0]
	part, _ := os.ReadFile(path)
	if bytes.Contains(part, content[:32]) {
		t.Error("the archive is not encrypted")
	}
	part[100]++
	must.Succeed(t, os.WriteFile(path, part, 0o600))
	_, reader, err := r.Rooms[0].Document(t.Context(), s.ID, document(t, r.Rooms[0], s.ID, 0).Position)
	must.Succeed(t, err)
	if got, err := io.ReadAll(reader); len(got) > 0 || !errors.Is(err, newsroom.ErrDamaged) {
		t.Errorf("an altered part gave %d bytes, %v", len(got), err)
	}
}

// A slowArchive's Put announces itself, and waits to be let go on.
type slowArchive struct {
	newsroom.Folder
	put chan struct{}
}

func (a slowArchive) Put(ctx context.Context, document string, n int, part []byte) error {
	a.put <- struct{}{}
	<-a.put
	defer close(a.put)
	return a.Folder.Put(ctx, document, n, part)
}

func TestAPartThatLandsAfterItsDeletionIsRemoved(t *testing.T) {
	virtual.Test(t, testAPartThatLandsAfterItsDeletionIsRemoved)
}

func testAPartThatLandsAfterItsDeletionIsRemoved(t *testing.T) {
	archive := slowArchive{newsroom.Folder(t.TempDir()), make(chan struct{})}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive})
	s := r.Begin()
	upload(t, s, 1000)
	<-archive.put
	must.Succeed(t, r.Rooms[0].Delete(t.Context(), s.ID))
	archive.put <- struct{}{}
	<-archive.put
	testnet.Eventually(t, "the archive is empty", func() bool { return len(files(string(archive.Folder))) == 0 })
}

// A denyingArchive keeps a part, and says that it has not.
type denyingArchive struct{ slowArchive }

func (a denyingArchive) Put(ctx context.Context, document string, n int, part []byte) error {
	return errors.Join(a.slowArchive.Put(ctx, document, n, part), errDown)
}

func TestAPartThatTheArchiveKeepsAndDeniesGoesWithItsDocument(t *testing.T) {
	virtual.Test(t, testAPartThatTheArchiveKeepsAndDeniesGoesWithItsDocument)
}

func testAPartThatTheArchiveKeepsAndDeniesGoesWithItsDocument(t *testing.T) {
	archive := denyingArchive{slowArchive{newsroom.Folder(t.TempDir()), make(chan struct{})}}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive})
	s := r.Begin()
	upload(t, s, 1000)
	<-archive.put
	must.Succeed(t, r.Rooms[0].DeleteDocument(t.Context(), s.ID, 0))
	archive.put <- struct{}{}
	<-archive.put
	testnet.Eventually(t, "the archive is empty", func() bool { return len(files(string(archive.Folder))) == 0 })
}

func TestBadDocuments(t *testing.T) {
	virtual.Test(t, testBadDocuments)
}

func testBadDocuments(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	room := r.Rooms[0]
	proof := format.Proof{1}
	raw(t, r, [][]byte{format.Encode(format.Hello{Proof: proof})}, [][]byte{append(offer("liar", format.File{Size: 3}), "abc"...)})
	testnet.Eventually(t, "a wrong hash is noticed", func() bool {
		e := document(t, room, find(t, room, proof), 0)
		return e.Document != nil && e.Document.Verdict == lanternpost.Damaged
	})
	if _, _, err := room.Document(t.Context(), find(t, room, proof), 0); !errors.Is(err, newsroom.ErrDamaged) {
		t.Errorf("downloading it: %v", err)
	}

	proof = format.Proof{2}
	quitter := raw(t, r, [][]byte{format.Encode(format.Hello{Proof: proof})}, [][]byte{offer("quitter", format.File{Size: 3})})
	testnet.Eventually(t, "the offer arrives", func() bool { return document(t, room, find(t, room, proof), 0).Document != nil })
	must.Succeed(t, quitter.Update(t.Context(), func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		return tx.Reset(streams[slices.IndexFunc(streams, func(st wick.StreamStatus) bool { return st.Class == wick.Bulk })].ID)
	}))
	testnet.Eventually(t, "an abandoned upload is noticed", func() bool {
		return document(t, room, find(t, room, proof), 0).Document.Verdict == lanternpost.Damaged
	})

	s := r.Begin()
	if _, err := s.Upload(t.Context(), "", "cut", iotest.ErrReader(io.ErrUnexpectedEOF)); err == nil {
		t.Error("a reader that was cut off was taken for a whole document")
	}
	must.Succeed(t, room.Change(t.Context(), s.ID, newsroom.Change{Spam: new(true)}))
	upload(t, s, 50_000)
	if err := s.WaitSent(t.Context()); err != lanternpost.ErrMissing {
		t.Errorf("a document that is declined gives %v", err)
	}
	if entries, _ := s.History(t.Context()); len(entries) != 1 || entries[0].Document.Verdict != lanternpost.Declined {
		t.Errorf("spam's document: %+v", entries)
	}
}
