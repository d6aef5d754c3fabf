package archive_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
)

// To open a named pipe hangs, as any use of a dead mount does.
func TestAFolderThatHangsIsGivenUp(t *testing.T) {
	t.Parallel()
	top := t.TempDir()
	folder := archive.Folder(top)
	log := folder.Logs()[0]
	for name, use := range map[string]struct {
		pipe string
		call func(context.Context) error
	}{
		"part": {"ab/abc/0", func(ctx context.Context) error { _, err := folder.Get(ctx, "abc", 0); return err }},
		"log":  {"log/a/a", func(ctx context.Context) error { _, err := log.Get(ctx, "log/a"); return err }},
	} {
		pipe := filepath.Join(top, use.pipe)
		must.Succeed(t, errors.Join(os.MkdirAll(filepath.Dir(pipe), 0o700), syscall.Mkfifo(pipe, 0o600)))
		answer := func() { must.Get(os.OpenFile(pipe, os.O_WRONLY, 0))(t).Close() }
		watchdog := time.AfterFunc(20*time.Second, answer)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		err := use.call(ctx)
		cancel()
		if !watchdog.Stop() || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a reading of a %s gives %v", name, err)
		}
		answer()
		must.Get(folder.Numbers(t.Context(), "other"))(t) // which waits for that reading to end
	}
}
