// Package model holds Promela models of the supply protocol, the store's guard, fence and daybook, and the watermarks. Its tests
// check them with spin, and show that the checks can fail. The models of the archive's log and of the in-sync set are in Go.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A part of each assertion, as spin prints it.
const (
	overCapacity = "node[owner].held!=0"
	spentTwice   = "spent["
	openedTwice  = "opened["
	keyDropped   = "!=life"
	stalled      = "waits==0"
)

// bugs are the faults that the model can plant, and what each must break.
var bugs = map[string]string{
	"BUG_NO_EVICTION":             overCapacity,
	"BUG_NO_CLOSED_SET":           spentTwice,
	"BUG_SEND_BEFORE_COMMIT":      spentTwice,
	"BUG_NO_FENCE":                spentTwice,
	"BUG_LEASE_INHERITED":         spentTwice,
	"BUG_SHELF_TRUSTED":           spentTwice,
	"BUG_SHELF_OUTLIVES_RESTORE":  spentTwice,
	"BUG_OLD_DISK_SERVES":         spentTwice,
	"BUG_LEASE_TELLS_THE_UNSAVED": keyDropped,
	"BUG_ANY_LIFE":                spentTwice,
	"BUG_CREDENTIAL_KEPT":         openedTwice,
	"BUG_GONE_IF_NOT_HELD":        keyDropped,
	"BUG_SNAPSHOT_TRUSTED":        stalled,
	"BUG_CLOSED_OUTLIVES_SOURCE":  stalled,
}

func TestSupplyKeepsItsPromises(t *testing.T) {
	t.Parallel()
	checkSupply(t)
}

func TestSupplyKeepsItsPromisesAcrossARestore(t *testing.T) {
	t.Parallel()
	checkSupply(t, "-DBACKUPS", "-DFAULTS=1")
}

func TestSupplyKeepsItsPromisesWhenShelvesLoseBlocks(t *testing.T) {
	t.Parallel()
	checkSupply(t, "-DSHELVES", "-DFAULTS=2")
}

func checkSupply(t *testing.T, defines ...string) { checkWhole(t, "supply.pml", defines...) }

func checkWhole(t *testing.T, file string, defines ...string) {
	// spin reports no errors, and exits with 0, when a search runs out of depth or memory.
	out := check(t, file, "-O2", defines...)
	if !strings.Contains(out, "errors: 0") || regexp.MustCompile(`too small|not completed|MEMLIM`).MatchString(out) {
		t.Fatal(out)
	}
	if !regexp.MustCompile(`unreached in proctype world\s+\(0 of`).MatchString(out) {
		t.Fatalf("some of the model never runs:\n%s", out)
	}
	t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(out))
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, bug := range regexp.MustCompile(`BUG_\w+`).FindAllString(string(source(t, "supply.pml")), -1) {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			out := check(t, "supply.pml", "-O0", "-D"+bug, "-DBACKUPS", "-DFAULTS=1")
			violated := regexp.MustCompile(`assertion violated .*`).FindString(out)
			if bugs[bug] == "" || !strings.Contains(violated, bugs[bug]) {
				t.Fatalf("want a violation with %q:\n%s", bugs[bug], out)
			}
		})
	}
}

func source(t *testing.T, file string) []byte {
	model, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return model
}

// check searches all of the model's states, and returns what the verifier printed.
func check(t *testing.T, file, optimise string, defines ...string) (out string) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, file), source(t, file), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s, which make test installs", tool)
		}
	}
	for _, args := range [][]string{
		append(append([]string{"spin"}, defines...), "-a", file),
		{"gcc", optimise, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=1024", "-o", "pan", "pan.c"},
		{"./pan", "-w22", "-m10000"},
	} {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = dir
		printed, err := cmd.CombinedOutput()
		out = string(printed)
		if err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	return out
}
