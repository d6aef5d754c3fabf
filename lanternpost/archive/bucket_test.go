package archive_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/must"
)

// Above 16 MiB the bucket's client would upload in parts, if it were let.
func TestABucketTakesAMemoOfOver16MiB(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	bucket := bucketAt(t, gofakes3.New(store).Server())
	name := strings.Repeat("ab", 16) + "-memo"
	memo := bytes.Repeat([]byte("wrap"), 17<<18)
	must.Succeed(t, bucket.Put(t.Context(), name, 0, memo))
	if got := must.Get(bucket.Get(t.Context(), name, 0))(t); !bytes.Equal(got, memo) {
		t.Errorf("it gives %d other bytes", len(got))
	}
}
