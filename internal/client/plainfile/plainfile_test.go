package plainfile

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/rigs/must"
)

func TestProcessesThatStartTogetherHaveOneSecret(t *testing.T) {
	dir := t.TempDir()
	first := &File{path: filepath.Join(dir, "kept"), Secret: bytes.Repeat([]byte{1}, 32), Values: must.Get(Open(filepath.Join(dir, "other")))(t).Values}
	unlock := must.Get(folder.Lock(dir))(t) // as another process does, which has found no file either
	written := make(chan error, 1)
	time.AfterFunc(100*time.Millisecond, func() {
		written <- first.write()
		unlock()
	})
	second := must.Get(Open(first.path))(t)
	must.Succeed(t, <-written)
	if !bytes.Equal(second.Secret, first.Secret) {
		t.Error("each has drawn a secret of its own")
	}
}
