package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// TestOneSeed leaves out the knobs, which would rebuild all of Go, and so has no slow disk or clock jump.
func TestOneSeed(t *testing.T) {
	if err := command("unshare", "--net", "--mount", "--pid", "--fork", "losetup", "--find"); err != nil {
		t.Skip("the check needs root, namespaces and loop devices: ", err)
	}
	dir := t.TempDir()
	bin := filepath.Join(dir, "bin")
	if err := build(bin); err != nil {
		t.Fatal(err)
	}
	v, err := runSeed(t.Context(), seedCmd{1, bin, filepath.Join(dir, "out"), load{Storm: 10 * time.Second, Sources: 3}})
	if err != nil {
		t.Fatal(err)
	}
	if v.print(t.Output()); len(v.broken) > 0 {
		t.Fail()
	}
}

func TestPatchesStillFit(t *testing.T) {
	names, err := plants()
	if err != nil || len(names) == 0 {
		t.Fatal("no plants: ", err)
	}
	for _, name := range names {
		if _, err := apply("knobs.toml", filepath.Join("plants", name+".toml")); err != nil {
			t.Error(err)
		}
	}
}

func TestOnlyThePublicAPIIsImported(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", "{{.Imports}}").Output()
	if err != nil || strings.Contains(string(out), "internal/") {
		t.Fatalf("%s %v", out, err)
	}
}

func TestAnEmptyRecordDoesNotPass(t *testing.T) {
	if judge(nil).broken[incomplete] == nil {
		t.Error("it passed")
	}
}

// FuzzJudge feeds the judge whatever a damaged record might hold.
func FuzzJudge(f *testing.F) {
	f.Add(`{"Kind":"born","Who":{"Name":"a","End":"source"}}
{"Kind":"saved","Session":"s","Ledger":{"Step":1,"Flows":{"0":{"In":{"N":1}}}}}
{"Kind":"spent","Session":"s"}
`)
	f.Fuzz(func(t *testing.T, record string) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "a.jsonl"), []byte(record), 0o600); err != nil {
			t.Fatal(err)
		}
		if lines, err := readRecords(dir); err == nil {
			judge(lines)
		}
	})
}
