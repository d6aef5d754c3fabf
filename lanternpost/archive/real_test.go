package archive_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// stores shows what a fake cannot; there is no gain to measure. It is off because it needs the two programs, and fixed ports.
// `make stores` sets it: run that after a change to the bucket's client. See journal/two-archives.md.
var stores = flag.String("stores", "", "the folder that has minio and weed")

// A store is a real server.
type store struct {
	*child.Process
	address string
	client  *minio.Client
}

func startStore(t *testing.T, address, program string, args ...string) store {
	keys := []string{"MINIO_ROOT_USER=access", "MINIO_ROOT_PASSWORD=a-long-secret", "AWS_ACCESS_KEY_ID=access", "AWS_SECRET_ACCESS_KEY=a-long-secret"}
	s := store{address: address}
	s.Process = &child.Process{Path: filepath.Join(*stores, program), Args: args, Dir: t.TempDir(), Env: append(keys, "MINIO_UPDATE=off"), Output: io.Discard}
	must.Succeed(t, s.Start())
	t.Cleanup(func() { s.Kill() })
	s.client = must.Get(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("access", "a-long-secret", "")}))(t)
	return s
}

// bucket makes an empty one.
func (s store) bucket(t *testing.T, name string) *archive.Bucket {
	testnet.Eventually(t, "the store to make a bucket", func() bool { return s.client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{}) == nil })
	return must.Get(archive.NewBucket(archive.BucketConfig{URL: "http://" + s.address + "/" + name, AccessKey: "access", SecretKey: "a-long-secret"}))(t)
}

// empty removes every object of a bucket.
func (s store) empty(t *testing.T, bucket string) {
	for _, object := range slices.Collect(s.client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Recursive: true})) {
		must.Succeed(t, object.Err)
		must.Succeed(t, s.client.RemoveObject(t.Context(), bucket, object.Key, minio.RemoveObjectOptions{}))
	}
}

func TestRealStores(t *testing.T) {
	if *stores == "" {
		t.Skip("`make stores` runs this")
	}
	servers := map[string]store{
		"MinIO": startStore(t, "127.0.0.1:9000", "minio", "server", "--address=127.0.0.1:9000", "."),
		"SeaweedFS": startStore(t, "127.0.0.1:8333", "weed", "server", "-dir=.", "-ip=127.0.0.1", "-s3",
			"-master.volumeSizeLimitMB=64", "-volume.max=100", "-master.telemetry=false"),
	}
	for name, s := range servers {
		t.Run(name+" keeps a log of over a page", func(t *testing.T) { keepsALog(t, s.bucket(t, "log"), 1050) })
		t.Run(name+" upholds the fence", func(t *testing.T) { upholdsTheFence(t, s.bucket(t, "fence").Logs()[0]) })
		t.Run(name+" is refused if it keeps versions", func(t *testing.T) {
			bucket := s.bucket(t, "versions")
			must.Succeed(t, s.client.EnableVersioning(t.Context(), "versions"))
			if err := archive.Check(t.Context(), bucket); !errors.Is(err, archive.ErrKeepsVersions) {
				t.Errorf("the check gives %v", err)
			}
		})
	}
	t.Run("MinIO keeps no marker with versioning suspended", func(t *testing.T) { keepsNoMarker(t, servers["MinIO"]) })
	t.Run("each mends the other, and restores the cell alone", func(t *testing.T) { mendEachOther(t, servers["MinIO"], servers["SeaweedFS"]) })
}

func keepsNoMarker(t *testing.T, s store) {
	ctx := t.Context()
	bucket := s.bucket(t, "suspended")
	must.Succeed(t, s.client.EnableVersioning(ctx, "suspended"))
	must.Succeed(t, bucket.Put(ctx, "minutes", 0, []byte("a version")))
	must.Succeed(t, s.client.SuspendVersioning(ctx, "suspended"))
	must.Succeed(t, bucket.Put(ctx, "minutes", 1, []byte("the null version")))
	for i := range 1100 { // as an earlier release left them
		name := fmt.Sprintf("log/0/%d-part-0", i)
		must.Succeed(t, bucket.Logs()[0].Put(ctx, name, nil))
		must.Succeed(t, s.client.RemoveObject(ctx, "suspended", name, minio.RemoveObjectOptions{}))
	}
	must.Succeed(t, bucket.Delete(ctx, "minutes"))
	must.Succeed(t, archive.Check(ctx, bucket))
	began := time.Now()
	must.Succeed(t, archive.ClearMarkers(bucket, ctx))
	t.Log("1,100 markers took", time.Since(began))
	for left := range s.client.ListObjectsIter(ctx, "suspended", minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		t.Fatalf("%s is left (%v)", left.Key, left.Err)
	}
}

// upholdsTheFence has two writers each put and then list, at once. At least one must see the other.
func upholdsTheFence(t *testing.T, log intake.Archive) {
	for round := range 200 {
		stem := fmt.Sprintf("log/0/%04d", round)
		var seen [2][]string
		var g errgroup.Group
		for i := range seen {
			g.Go(func() (err error) {
				if err := log.Put(t.Context(), fmt.Sprint(stem, "-", i), nil); err != nil {
					return err
				}
				seen[i], err = log.List(t.Context(), "log/0/", stem)
				return err
			})
		}
		must.Succeed(t, g.Wait())
		if len(seen[0]) < 2 && len(seen[1]) < 2 {
			t.Fatalf("neither sees the other: %q", seen)
		}
	}
}

func mendEachOther(t *testing.T, servers ...store) {
	ctx := t.Context()
	copies := []archive.Archive{servers[0].bucket(t, "tips"), servers[1].bucket(t, "tips")}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive.Mirror(copies...), FoldAfter: time.Millisecond})
	var room *newsroom.Newsroom
	serve := func() {
		room = r.Rooms[0]
		running, stop := context.WithCancel(ctx)
		go room.Watch(running)
		go room.ProbeArchive(running)
		go room.Archive().Scrub(running, archive.Keeper{Prefix: "none/"}, time.Second)
		go func(node *intake.Node) {
			node.Wait()
			stop()
		}(room.Node())
	}
	serve()
	source := r.Begin()
	content := make([]byte, 300_000)
	rand.Read(content)
	must.Get(source.Upload(ctx, "", "minutes.pdf", bytes.NewReader(content)))(t)
	testnet.Eventually(t, "the document", func() bool {
		d, _, err := room.Document(ctx, source.ID, 0)
		return err == nil && d.Verdict == lanternpost.Verified
	})
	download := func() {
		_, reader, err := room.Document(ctx, source.ID, 0)
		must.Succeed(t, err)
		if !bytes.Equal(must.Get(io.ReadAll(reader))(t), content) {
			t.Error("the document has changed")
		}
	}
	well := func() bool { return len(room.Troubles()) == 0 }
	for _, s := range servers {
		time.Sleep(3 * time.Second)
		testnet.Eventually(t, "health", well)
		s.empty(t, "tips")
		testnet.Eventually(t, "the alarm", func() bool { return strings.Contains(strings.Join(room.Archive().Troubles(), ""), "archive") })
		download()
		// A survey finds the log's loss within a minute, and that alarm then lasts for another.
		logAlarm := func() bool { return strings.Contains(strings.Join(room.Troubles(), ""), "part of the cell's log") }
		for _, want := range []bool{true, false} {
			for began := time.Now(); logAlarm() != want; time.Sleep(time.Second) {
				if time.Since(began) > 90*time.Second {
					t.Fatalf("the log's alarm is not %v: %q", want, room.Troubles())
				}
			}
		}
	}
	for _, s := range servers { // the disk and one archive are lost together
		testnet.Eventually(t, "health", well)
		r.Stop(0)
		s.empty(t, "tips")
		r.Recover(0)
		serve()
		download()
		time.Sleep(3 * time.Second)
	}
	testnet.Eventually(t, "health", well)
	servers[0].Kill()
	download()
}
