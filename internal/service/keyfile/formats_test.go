package keyfile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

// The samples hold a charter and a certificate too. The keys in them are for this test alone.
func TestGoldenKeyFiles(t *testing.T) {
	node := link.IdentityFromSeed([32]byte{1}).Key()
	path := filepath.Join(t.TempDir(), "key")
	root := New()
	root.Certify([]link.Key{node}, time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC))
	must.Succeed(t, root.SignCardAndDelegate([]byte("a card"), [32]byte{2}, time.Unix(1, 0)))
	for name, keys := range map[string]*Keys{"root": &root.Keys, "nodes": root.ForNodes()} {
		for _, sample := range golden.Values(t, name, fileFormat, func() (s struct{ File, Derived string }) {
			s.File = string(keys.marshal())
			s.Derived = fmt.Sprintf("%x", keys.Derive("store"))
			return s
		}) {
			must.Succeed(t, os.WriteFile(path, []byte(sample.File), 0o600))
			loaded := must.Get(Load(path))(t)
			_, _, err := loaded.Certificate(node)
			if err != nil || loaded.HoldsRoot() != keys.HoldsRoot() || fmt.Sprintf("%x", loaded.Derive("store")) != sample.Derived {
				t.Errorf("the file of the %s reads differently: %v", name, err)
			}
		}
	}
}
