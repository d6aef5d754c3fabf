package archive_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
)

func fakeStore(t *testing.T) http.Handler {
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	return gofakes3.New(store).Server()
}

func TestAFolderKeepsALog(t *testing.T) {
	t.Parallel()
	keepsALog(t, archive.Folder(t.TempDir()), 30)
}

func TestABucketKeepsALog(t *testing.T) {
	t.Parallel()
	keepsALog(t, bucketAt(t, fakeStore(t)), 30)
}

// keepsALog holds an empty archive to what [intake.Archive] promises.
func keepsALog(t *testing.T, a archive.Archive, objects int) {
	ctx := t.Context()
	must.Succeed(t, archive.Check(ctx, a))
	log := a.Logs()[0]
	const folder = "log/1/"
	lists := func(after string, want []string) {
		t.Helper()
		if got := must.Get(log.List(ctx, folder, after))(t); !slices.Equal(got, want) {
			t.Fatalf("after %q it lists %d names, want %d: %q", after, len(got), len(want), got)
		}
	}
	lists("", nil)
	var names []string
	for beat := range objects {
		names = append(names, fmt.Sprintf("%s00000001-00000000000000aa-0000-%012x-part-0-true.0f", folder, 40*beat))
	}
	names = append(names, folder+"00000001-00000000000000aa-claim."+strings.Repeat("0f", 64))
	for _, name := range slices.Backward(append([]string{"log/0/before", "log/10/after"}, names...)) {
		must.Succeed(t, log.Put(ctx, name, []byte(name)))
	}
	lists("", names)
	for i := 0; i < objects; i += objects / 30 {
		lists(names[i], names[i+1:])
		lists(strings.TrimSuffix(names[i], "-part-0-true.0f"), names[i:])
	}
	for _, size := range []int{0, 17 << 20} {
		must.Succeed(t, log.Put(ctx, names[0], make([]byte, size)))
		if got := must.Get(log.Get(ctx, names[0]))(t); len(got) != size {
			t.Errorf("it gives %d bytes of %d", len(got), size)
		}
	}
	must.Succeed(t, errors.Join(log.Delete(ctx, names[0]), log.Delete(ctx, names[0])))
	if _, err := log.Get(ctx, names[0]); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted object gives %v", err)
	}
	lists("", names[1:])
	for part, err := range a.Parts(ctx) {
		t.Errorf("the log passes for parts: %v, %v", part, err)
	}
}

func TestTheCheckFailsOnAStoreThatListsLate(t *testing.T) {
	t.Parallel()
	store := fakeStore(t)
	stale := fakeStore(t)
	bucket := bucketAt(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("start-after") {
			stale.ServeHTTP(w, r)
			return
		}
		store.ServeHTTP(w, r)
	}))
	if err := archive.Check(t.Context(), bucket); err == nil || !strings.Contains(err.Error(), "does not list") {
		t.Errorf("the check gives %v", err)
	}
}

func TestTheCheckFailsOnOnePlaceUnderTwoNames(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	link := filepath.Join(t.TempDir(), "link")
	must.Succeed(t, os.Symlink(folder, link))
	must.Succeed(t, archive.Check(t.Context(), archive.Mirror(archive.Folder(folder), archive.Folder(t.TempDir()))))
	err := archive.Check(t.Context(), archive.Mirror(archive.Folder(folder), archive.Folder(link)))
	if err == nil || !strings.Contains(err.Error(), "the same folder") {
		t.Errorf("the check gives %v", err)
	}
}

func TestWhatAKilledWriterLeftInAFolderGoesAtTheNextProbe(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	draft := func(age time.Duration) string {
		path := filepath.Join(folder, fmt.Sprintf(".draft-%d-123", time.Now().Add(-age).Unix()))
		must.Succeed(t, os.WriteFile(path, []byte("half"), 0o600))
		return path
	}
	draft(2 * time.Minute)
	inUse := draft(-30 * time.Second)
	must.Succeed(t, archive.Check(t.Context(), archive.Folder(folder)))
	if left := must.Get(filepath.Glob(folder + "/.*"))(t); !slices.Equal(left, []string{inUse}) {
		t.Errorf("the folder has %q", left)
	}
}
