package newsroom_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// realBucket shows what a fake cannot; the gain was not measured. It is off because it needs a server. Use it after a change to the
// bucket's client. See journal/folding.md.
var realBucket = flag.String("bucket", "", "the URL of an empty bucket on a real server, whose keys are `access` and `secret`")

func TestABucketKeepsAConversationAndGetsBackWhatItLost(t *testing.T) {
	virtual.Test(t, testABucketKeepsAConversationAndGetsBackWhatItLost)
}

func testABucketKeepsAConversationAndGetsBackWhatItLost(t *testing.T) {
	ctx := t.Context()
	cfg := newsroom.BucketConfig{URL: *realBucket, AccessKey: "access", SecretKey: "secret"}
	if cfg.URL == "" {
		store := s3mem.New()
		must.Succeed(t, store.CreateBucket("tips"))
		server := virtual.NewServer(gofakes3.New(store).Server())
		t.Cleanup(server.Close)
		cfg.URL = server.URL + "/tips"
	}
	bucket := must.Get(newsroom.NewBucket(cfg))(t)
	list := func() (parts []archive.Part) {
		for part, err := range bucket.Parts(ctx) {
			must.Succeed(t, err)
			parts = append(parts, part)
		}
		return parts
	}
	must.Succeed(t, archive.Check(ctx, bucket))
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: bucket, FoldAfter: time.Millisecond})
	room := r.Rooms[0]
	watch(t, room)
	go room.ProbeArchive(ctx)
	c := &talk{Source: r.Begin(), t: t}
	content := upload(t, c.Source, format.PartSize+1)
	c.exchange(room)
	c.fold(room)

	backup := newsroom.Folder(t.TempDir())
	must.Get(rig.CopyAll(ctx, backup, bucket))(t)
	for _, part := range list() {
		if !strings.HasPrefix(part.Name, "mark") {
			must.Succeed(t, bucket.Delete(ctx, part.Name))
		}
	}
	got := kinds(t, room, c.ID)
	if strings.Replace(got, "d", "", 1) != "ll" { // the document has a record in the spool
		t.Errorf("with nothing in the bucket, editors see %q", got)
	}
	_, gone, err := room.Document(ctx, c.ID, strings.Index(got, "d"))
	must.Succeed(t, err)
	if _, err := io.ReadAll(gone); !errors.Is(err, newsroom.ErrLost) {
		t.Errorf("with nothing in the bucket, a download gives %v", err)
	}
	const many = 1100 // more than one page of a listing
	must.Succeed(t, backup.Put(ctx, "many", 0, []byte{1}))
	dir := filepath.Join(string(backup), "ma", "many")
	for n := range many {
		must.Succeed(t, os.Link(filepath.Join(dir, "0"), filepath.Join(dir, fmt.Sprint(n+1))))
	}
	must.Get(rig.CopyAll(ctx, bucket, backup))(t)
	if got := len(list()); got < many {
		t.Errorf("the bucket lists %d parts", got)
	}
	agree(t, room, c.Source, c.source, c.editor)
	download(t, room, c.ID, 0, content)

	must.Succeed(t, bucket.Delete(ctx, "many"))
	must.Succeed(t, room.Delete(ctx, c.ID))
	testnet.Eventually(t, "only the mark and the signatures are left", func() bool {
		return slices.Equal(list(), []archive.Part{{Name: "mark"}, {Name: "marked-by-0"}, {Name: "marked-by"}})
	})
}
