package archive_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
)

func TestABucketOnSeaweedFSNeedsNoRegion(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	s3 := gofakes3.New(store).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("location") {
			s3.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/xml")
		io.WriteString(w, `<CreateBucketConfiguration><LocationConstraint></LocationConstraint></CreateBucketConfiguration>`)
	}))
	defer server.Close()
	bucket := must.Get(archive.NewBucket(archive.BucketConfig{URL: server.URL + "/tips", AccessKey: "access", SecretKey: "secret"}))(t)
	must.Succeed(t, archive.Check(t.Context(), bucket))
}

// With versioning suspended, S3 puts the marker "null" over a part that was stored before, and keeps the part.
func TestADeletedPartLeavesABucketWhoseVersioningIsSuspendedOrTheCheckFails(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	must.Succeed(t, store.SetVersioningConfiguration("tips", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	s3 := gofakes3.New(store).Server()
	var suspended atomic.Bool
	bucket := bucketAt(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !suspended.Load() || r.Method != http.MethodDelete || r.URL.Query().Has("versionId") {
			s3.ServeHTTP(w, r)
			return
		}
		s3.ServeHTTP(httptest.NewRecorder(), r)
		w.Header().Set("X-Amz-Delete-Marker", "true")
		w.Header().Set("X-Amz-Version-Id", "null")
		w.WriteHeader(http.StatusNoContent)
	}))
	must.Succeed(t, bucket.Put(t.Context(), "minutes", 1, []byte("a part")))
	suspended.Store(true)
	if bucket.Delete(t.Context(), "minutes") != nil || archive.Check(t.Context(), bucket) != nil {
		return
	}
	for _, item := range must.Get(store.ListBucketVersions("tips", nil, nil))(t).Versions {
		if version, is := item.(*gofakes3.Version); is && strings.HasPrefix(version.Key, "minutes/") {
			t.Errorf("the check passes, and the bucket keeps %d bytes of %s", version.Size, version.Key)
		}
	}
}

func TestALargeKeyStoreIsReadBackFromABucket(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	bucket := bucketAt(t, gofakes3.New(store).Server())
	name := strings.Repeat("ab", 16) + "-memo"
	memo := make([]byte, 5<<20)
	must.Succeed(t, bucket.Put(t.Context(), name, 0, memo))
	got, err := bucket.Get(t.Context(), name, 0)
	if errors.Is(err, archive.ErrLost) {
		t.Fatal("a sound memo is called damaged")
	}
	if err != nil || !bytes.Equal(got, memo) {
		t.Errorf("it gives %d bytes, and %v", len(got), err)
	}
}
