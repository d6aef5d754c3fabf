package archive_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
)

func TestALargeKeyStoreIsReadBackFromABucket(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1044", "a sound memo is called damaged") {
		return
	}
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
