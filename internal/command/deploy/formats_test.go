package deploy

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.toml")
	for _, sample := range golden.Samples(t, "hosts", hostsFormat, func() []byte { return must.Get(os.ReadFile("../../../docs/deploy/hosts.toml"))(t) }) {
		must.Succeed(t, os.WriteFile(path, sample, 0o600))
		if f := must.Get(openFolder(path))(t); len(f.hosts.Authorities) != 3 {
			t.Errorf("the hosts are %+v", f.hosts)
		}
	}
	want := directory.Replacement{Number: 1, Retired: link.Key{1}, Successor: directory.Peer{Address: "192.0.2.1:4700", Identity: link.Key{2}}}
	for _, sample := range golden.Samples(t, "proposal", proposalFormat, func() []byte {
		must.Succeed(t, (&proposal{Proposed: want}).save(path))
		return must.Get(os.ReadFile(path))(t)
	}) {
		must.Succeed(t, os.WriteFile(path, sample, 0o600))
		if p := must.Get(loadProposal(path))(t); !p.Proposed.Same(want) {
			t.Errorf("the proposal is %+v", p)
		}
	}
}
