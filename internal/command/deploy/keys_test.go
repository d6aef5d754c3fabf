package deploy

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/keyfile"
)

// A desk leaves the list, its disk is stolen, and a clean machine later takes its name.
func TestNoIdentityThatLeftIsCertifiedAfterARevocation(t *testing.T) {
	t.Parallel()
	for name, leavesWithRoot := range map[string]bool{"it left with the root at hand": true, "it left without": false} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			root := filepath.Join(t.TempDir(), "root.key")
			service := filepath.Join(dir, serviceFile)
			key := filepath.Join(dir, keysDir, "d2.key")
			must.Get(intake.NewKey(root))(t)
			run := func(desks, root string) error {
				const others = "authorities = ['a']\nlayer1 = ['r1']\nlayer2 = ['r2']\nlayer3 = ['r3']\ngateways = ['g']\nhold = '1s'\nweb = false\n"
				const desk = "\n[desk]\none_archive = true\n[desk.bucket]\nurl = 'https://s3.example.org/tips'\n"
				hosts := filepath.Join(dir, "hosts.toml")
				must.Succeed(t, os.WriteFile(hosts, []byte(others+"desks = "+desks+desk), 0o600))
				return Init(hosts, root, io.Discard)
			}
			const all = "['d1', 'd2', 'd3']"
			must.Succeed(t, run(all, root))
			stolen := must.Get(node.LoadIdentity(key))(t).Key()
			certified := func() bool { return slices.Contains(must.Get(keyfile.Load(service))(t).Nodes(), stolen) }
			if !leavesWithRoot {
				must.Succeed(t, run("['d1']", ""))
			}
			must.Succeed(t, run("['d1']", root))
			if certified() {
				t.Fatal("a desk that has left is renewed")
			}
			must.Succeed(t, intake.Certify(root, service, intake.Order{Revoke: true}))
			must.Succeed(t, run("['d1']", root))

			if err := run(all, root); err == nil || !strings.Contains(err.Error(), "delete "+key) || certified() {
				t.Fatalf("with the stolen key, init gives %v", err)
			}
			must.Succeed(t, os.Remove(key))
			must.Succeed(t, os.Remove(filepath.Join(dir, keysDir, "d3.key")))
			must.Succeed(t, run(all, root))
			if certified() {
				t.Error("the stolen identity is certified again")
			}
		})
	}
}
