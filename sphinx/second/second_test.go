// Package second holds a second implementation of the packet format, in JavaScript, that was
// written from docs/protocol.md alone. It has no Go code but the test that runs it.
package second

import (
	"os"
	"os/exec"
	"testing"
)

func TestPassesTheVectors(t *testing.T) {
	// go test caches a result until a file that the test itself has read changes.
	for _, input := range []string{"adiantum.mjs", "sphinx.mjs", "vectors.test.mjs", "../testdata/vectors.json"} {
		if _, err := os.ReadFile(input); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("needs Node.js 18 or later, which make test installs")
	}
	if out, err := exec.CommandContext(t.Context(), "node", "vectors.test.mjs").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
