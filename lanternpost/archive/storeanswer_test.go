package archive_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
)

func bucketAt(t *testing.T, h http.Handler) *archive.Bucket {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return must.Get(archive.NewBucket(archive.BucketConfig{URL: server.URL + "/tips", Region: "us-east-1", AccessKey: "access", SecretKey: "secret"}))(t)
}

func TestAProxysAnswerIsNotTakenForTheStores(t *testing.T) {
	t.Parallel()
	const page = "<html><body>Back soon</body></html>"
	var all sync.WaitGroup
	defer all.Wait()
	for _, c := range []struct {
		status int
		body   string
	}{{404, "404 page not found\n"}, {404, ""}, {404, page}, {200, page}, {200, "ok"}, {200, ""}} {
		bucket := bucketAt(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if c.body != "" { // as for a file
				w.Header().Set("ETag", `"1"`)
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(c.status)
			io.WriteString(w, c.body)
		}))
		for name, use := range map[string]func(context.Context) error{
			"Put":    func(ctx context.Context) error { return bucket.Put(ctx, "name", 0, []byte{1}) },
			"Delete": func(ctx context.Context) error { return bucket.Delete(ctx, "name") },
			"Get": func(ctx context.Context) error {
				_, err := bucket.Get(ctx, "name", 0)
				return err
			},
			"Parts": func(ctx context.Context) error {
				_, err := archive.ListNames(ctx, bucket)
				return err
			},
		} {
			all.Go(func() {
				err := use(t.Context())
				if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrLost) || !strings.Contains(err.Error(), "proxy") {
					t.Errorf("with %d and %q for an answer, %s gives %v", c.status, c.body, name, err)
				}
			})
		}
	}
}

func TestTheStoresOwnNoAndItsDamageAreBelieved(t *testing.T) {
	t.Parallel()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	bucket := bucketAt(t, gofakes3.New(store).Server())
	if _, err := bucket.Get(t.Context(), "name", 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing part gives %v", err)
	}
	must.Succeed(t, bucket.Put(t.Context(), "name", 10, []byte("its name begins alike")))
	for _, rot := range []string{"rotten", ""} {
		written := map[string]string{"Last-Modified": time.Now().UTC().Format(http.TimeFormat)}
		must.Get(store.PutObject("tips", "name/1", written, strings.NewReader(rot), int64(len(rot)), nil))(t)
		if _, err := bucket.Get(t.Context(), "name", 1); err != archive.ErrLost {
			t.Errorf("a part that has become %q gives %v", rot, err)
		}
	}
}
