package source

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestASavedFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "terms")
	halfWay := lastRead(func() error {
		if _, err := os.Stat(path); err == nil {
			t.Error("a kill now would leave half of it under its name")
		}
		return io.EOF
	})
	must.Succeed(t, saveWhole(path, io.MultiReader(strings.NewReader("sign "), halfWay, strings.NewReader("here"))))
	if saveWhole(path, strings.NewReader("another")) == nil || saveWhole(path+"2", lastRead(func() error { return os.ErrClosed })) == nil {
		t.Error("a file was replaced, or one that could not be read was saved")
	}
	if got := must.Get(os.ReadFile(path))(t); string(got) != "sign here" || len(must.Get(os.ReadDir(dir))(t)) != 1 {
		t.Errorf("it has %q, or something else is left", got)
	}
}
