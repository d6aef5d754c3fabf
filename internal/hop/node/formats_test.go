package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenIdentity(t *testing.T) {
	want := link.IdentityFromSeed([32]byte{1})
	path := filepath.Join(t.TempDir(), "identity")
	for _, sample := range golden.Samples(t, "identity", identityFormat, func() []byte {
		must.Succeed(t, SaveIdentity(path, want))
		return must.Get(os.ReadFile(path))(t)
	}) {
		must.Succeed(t, os.WriteFile(path, sample, 0o600))
		if must.Get(LoadIdentity(path))(t).Key() != want.Key() {
			t.Error("it is another identity")
		}
	}
	must.Succeed(t, os.WriteFile(path, []byte(identityFormat.Line(identityFormat.Newest+1)), 0o600))
	if _, err := LoadIdentity(path); !errors.Is(err, version.ErrNewer) {
		t.Errorf("a newer identity: %v", err)
	}
}
