package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// TestOneSeed leaves out the knobs, which would rebuild all of Go, and so has no slow disk, clock jump or loss.
func TestOneSeed(t *testing.T) {
	if err := command("unshare", "--net", "--mount", "--pid", "--fork", "losetup", "--find"); err != nil {
		t.Skip("the check needs root, namespaces and loop devices: ", err)
	}
	dir := t.TempDir()
	bin := filepath.Join(dir, "bin")
	if err := build(bin); err != nil {
		t.Fatal(err)
	}
	v, err := runSeed(t.Context(), seedCmd{1, bin, filepath.Join(dir, "out"), load{Storm: 10 * time.Second, Gap: 2 * time.Second, Longest: 10 * time.Second, Sources: 3}})
	if err != nil {
		t.Fatal(err)
	}
	v.print(t.Output())
	if len(v.broken) > 0 {
		t.Fail()
	}
}

func TestPatchesStillFit(t *testing.T) {
	names, err := plants()
	if err != nil || len(names) == 0 {
		t.Fatal("no plants: ", err)
	}
	for _, name := range names {
		if _, err := apply("knobs.toml", "hurry.toml", filepath.Join("plants", name+".toml")); err != nil {
			t.Error(err)
		}
	}
}

// The one exception is package child, which starts processes, and which no judge may use.
func TestOnlyThePublicAPIIsImported(t *testing.T) {
	const starter = "example.org/wick/internal/rigs/child"
	out, err := exec.Command("go", "list", "-f", `{{join .Imports "\n"}}`, ".", starter).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, imported := range strings.Fields(string(out)) {
		if strings.Contains(imported, "internal/") && imported != starter {
			t.Errorf("it imports %s", imported)
		}
	}
	judges, _ := filepath.Glob("judge*.go")
	for _, judge := range judges {
		text, err := os.ReadFile(judge)
		if err != nil || bytes.Contains(text, []byte(starter)) {
			t.Errorf("%s shares code with the lab, or cannot be read: %v", judge, err)
		}
	}
}

func TestSeedsThatOnceFailedKeepTheirShapes(t *testing.T) {
	for seed, like := range map[uint64]uint64{378: 18, 1120: 1015, 1531: 1006, 2027: 2001, 2520: 2013, 12000: 7005, 20061: 1001, 20108: 1} {
		want := shapeOf(like).String()
		if got := shapeOf(seed).String(); got != want {
			t.Errorf("seed %d is %q, and was %q", seed, got, want)
		}
	}
}

func TestTheOperatorFetchesEachNodeThatIsAwaitedAndNoOther(t *testing.T) {
	const status = `
a:4800  -  -  -  -  no answer
b:4800  1  9  0  -  waiting for a:4800 and d:4800 to answer: no majority is running, and only that disk may hold the latest writes
c:4800  1  9  0  -  waiting for b:4800 to admit this node
d:4800  -  -  -  -  invited: start it or remove it, or the others will wait for it after a power cut
e:4800  -  -  -  -  invited: start it or remove it, or the others will wait for it after a power cut`
	for address, want := range map[string]bool{"a:4800": true, "b:4800": false, "d:4800": true, "e:4800": false} {
		if isAwaited(status, address) != want {
			t.Errorf("%s is awaited: %t", address, !want)
		}
	}
}
