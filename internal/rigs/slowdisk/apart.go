package slowdisk

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// Apart runs a test in a process of its own, and reports that it has, so that the test should return.
// A Disk takes over every sync of its process for good, which other tests' stores must not depend on.
func Apart(t *testing.T) (done bool) {
	const inside = "WICK_SLOWDISK_TEST"
	if os.Getenv(inside) == t.Name() {
		return false
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"="+t.Name())
	if said, err := again.CombinedOutput(); err != nil || !strings.Contains(string(said), "--- PASS: "+t.Name()) {
		t.Errorf("%v:\n%s", err, said)
	}
	return true
}
