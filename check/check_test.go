package main

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/wick"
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

func TestWhatThePromisesCiteExists(t *testing.T) {
	page, err := os.ReadFile("../docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	var tests []byte
	err = filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			b, _ := os.ReadFile(path)
			tests = append(tests, b...)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`\b(Test|Fuzz)[A-Z]\w+`).FindAllString(string(page), -1) {
		if !bytes.Contains(tests, []byte("func "+name+"(")) {
			t.Errorf("docs/promises.md cites %s, which is gone", name)
		}
	}
}

func TestAnEmptyRecordDoesNotPass(t *testing.T) {
	if judge(nil).broken[incomplete] == nil {
		t.Error("it passed")
	}
}

// An old copy of a folder ends in good order with one message written, and the service has two.
func TestOnlyASessionThatWasOverExcusesAnOldCopy(t *testing.T) {
	first, second := &process{End: sourceEnd, Life: 1, Era: "first"}, &process{End: sourceEnd, Life: 2, Era: "second"}
	service := &process{End: serviceEnd}
	const putBackAt = 10
	for _, c := range []struct {
		firstCopy    wick.State
		serviceEnded int64
		excused      bool
	}{
		{wick.Ended, putBackAt + 1, true}, // whatever the clocks say
		{wick.Ending, putBackAt - 1, true},
		{wick.Ending, putBackAt + 1, false},
		{wick.Failed, putBackAt + 1, false},
		{wick.Open, putBackAt + 1, false},
		{wick.Open, putBackAt - 1, false}, // no other copy had ended it
	} {
		v := &verdict{broken: map[string][]string{}, count: map[string]int{}}
		newHistory(v, "session", []line{
			{Who: first, Kind: saved, Ledger: &ledger{State: c.firstCopy}},
			{Who: second, Kind: final, At: putBackAt, Ledger: &ledger{State: wick.Ended, Flows: map[wick.StreamID]flow{0: {Out: tally{N: 1}}}}},
			{Who: service, Kind: final, At: c.serviceEnded, Ledger: &ledger{State: wick.Ended, Flows: map[wick.StreamID]flow{0: {In: tally{N: 2}}}}},
		}, nil).judgeEnding()
		if excused := len(v.broken) == 0; excused != c.excused {
			t.Errorf("%+v: %v", c, v.broken)
		}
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
