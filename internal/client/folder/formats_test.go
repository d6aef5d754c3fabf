package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenFolder(t *testing.T) {
	key := [32]byte{1}
	for _, sample := range golden.Samples(t, "folder", logFormat, func() []byte {
		dir := t.TempDir()
		f := must.Get(Open(dir, key))(t)
		must.Succeed(t, f.Commit([]Change{{"kept", []byte("value")}, {"gone", []byte("soon")}}))
		must.Succeed(t, f.Commit([]Change{{"gone", nil}}))
		return must.Get(os.ReadFile(filepath.Join(dir, logName)))(t)
	}) {
		if values := must.Get(parseLog(sample, key))(t); len(values) != 1 || string(values["kept"]) != "value" {
			t.Errorf("it holds %q", values)
		}
	}
}

func TestANewerFolderIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, logName)
	newer := logFormat.Line(logFormat.Newest+1) + "in some other form"
	must.Succeed(t, os.WriteFile(path, []byte(newer), 0o600))
	if _, err := Open(dir, [32]byte{1}); !errors.Is(err, version.ErrNewer) || errors.Is(err, ErrDamaged) {
		t.Errorf("opening it: %v", err)
	}
	if after := must.Get(os.ReadFile(path))(t); string(after) != newer {
		t.Errorf("it now holds %q", after)
	}
}
