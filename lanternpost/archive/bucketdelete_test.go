package archive_test

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/base/stall"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost/archive"
)

func memoryStore(t *testing.T) (*s3mem.Backend, http.Handler) {
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	return store, gofakes3.New(store).Server()
}

// S3 tells of the marker when it deletes, and MinIO only when it is asked for the object.
func TestADeletionLeavesNoMarker(t *testing.T) {
	t.Parallel()
	for _, method := range []string{http.MethodDelete, http.MethodGet} {
		t.Run(method, func(t *testing.T) { leavesNoMarker(t, method) })
	}
}

func leavesNoMarker(t *testing.T, tellsAt string) {
	ctx := t.Context()
	store, s3 := memoryStore(t)
	must.Succeed(t, store.SetVersioningConfiguration("tips", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	var one sync.Mutex
	bucket := bucketAt(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		one.Lock()
		defer one.Unlock()
		answer := httptest.NewRecorder()
		s3.ServeHTTP(answer, r)
		w.Header().Set("ETag", `"0"`)
		if r.Method == tellsAt && r.URL.RawQuery == "" {
			w.Header().Set("X-Amz-Delete-Marker", "true")
			w.Header().Set("X-Amz-Version-Id", "null")
		}
		w.WriteHeader(answer.Code)
		answer.Body.WriteTo(w)
	}))
	log := bucket.Logs()[0]
	must.Succeed(t, bucket.Put(ctx, "minutes", 1, []byte("a part")))
	for _, name := range []string{"log/0/a-part-1", "log/0/a-part-10"} {
		must.Succeed(t, log.Put(ctx, name, []byte(name)))
	}
	must.Succeed(t, bucket.Delete(ctx, "minutes"))
	must.Succeed(t, log.Delete(ctx, "log/0/a-part-1"))
	var left []string
	for _, item := range must.Get(store.ListBucketVersions("tips", nil, nil))(t).Versions {
		switch version := item.(type) {
		case *gofakes3.Version:
			left = append(left, version.Key)
		case *gofakes3.DeleteMarker:
			left = append(left, version.Key)
		}
	}
	if !slices.Equal(left, []string{"log/0/a-part-10"}) {
		t.Errorf("the bucket has %q", left)
	}
}

func TestOnlyMarkersThatHideNothingAreCleared(t *testing.T) {
	t.Parallel()
	entry := func(kind, key string, latest bool) string {
		return fmt.Sprintf("<%s><Key>%s</Key><VersionId>null</VersionId><IsLatest>%t</IsLatest></%[1]s>", kind, key, latest)
	}
	removed := make(chan string, 10)
	bucket := bucketAt(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			var batch struct {
				Keys []string `xml:"Object>Key"`
			}
			xml.NewDecoder(r.Body).Decode(&batch)
			for _, key := range batch.Keys {
				removed <- key
			}
			fmt.Fprint(w, "<DeleteResult></DeleteResult>")
		case r.URL.Query().Get("prefix") == "log/":
			fmt.Fprint(w, "<ListVersionsResult>", entry("DeleteMarker", "log/0/a-part-0", true),
				entry("DeleteMarker", "log/0/b-part-0", true), entry("Version", "log/0/b-part-0", false), entry("DeleteMarker", "log/0/c-claim", true),
				entry("Version", "log/0/d-part-0", true), entry("DeleteMarker", "log/0/e-part-0", true), "</ListVersionsResult>")
		default:
			fmt.Fprint(w, "<ListVersionsResult></ListVersionsResult>")
		}
	}))
	must.Succeed(t, archive.ClearMarkers(bucket, t.Context()))
	var got []string
	for len(removed) > 0 {
		got = append(got, <-removed)
	}
	slices.Sort(got)
	if !slices.Equal(got, []string{"log/0/a-part-0", "log/0/e-part-0"}) {
		t.Errorf("it removes %q", got)
	}
}

func TestPartsAreDeletedSideBySideAndMayBeGoneAlready(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	_, s3 := memoryStore(t)
	const parts = 8
	var asked atomic.Int64
	all := make(chan struct{})
	bucket := bucketAt(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete {
			s3.ServeHTTP(w, r)
			return
		}
		if asked.Add(1) == parts {
			close(all)
		}
		select {
		case <-all:
		case <-ctx.Done():
		}
		s3.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}))
	for n := range parts {
		must.Succeed(t, bucket.Put(ctx, "minutes", n, []byte("a part")))
	}
	must.Succeed(t, bucket.Delete(ctx, "minutes"))
	must.Succeed(t, bucket.Logs()[0].Delete(ctx, "log/0/gone"))
}

func TestABucketReportsProgressInBothDirections(t *testing.T) {
	t.Parallel()
	_, s3 := memoryStore(t)
	log := bucketAt(t, s3).Logs()[0]
	for _, transfer := range []func(context.Context) error{
		func(ctx context.Context) error { return log.Put(ctx, "log/0/a", make([]byte, 4<<20)) },
		func(ctx context.Context) error {
			_, err := log.Get(ctx, "log/0/a")
			return err
		},
	} {
		var reports atomic.Int64
		must.Succeed(t, transfer(stall.Notify(t.Context(), func() { reports.Add(1) })))
		if reports.Load() < 8 {
			t.Errorf("4 MiB give %d reports", reports.Load())
		}
	}
}
