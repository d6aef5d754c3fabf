package model

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// The worlds that are searched.
var (
	overlapping = logWorld{archives: 1, logCounts: logCounts{beats: 3, leaders: 2}}
	pruning     = logWorld{archives: 1, logCounts: logCounts{beats: 3, leaders: 1, periods: 1, breaks: 1, timeouts: 1}}
	restoring   = logWorld{archives: 1, logCounts: logCounts{beats: 3, leaders: 2, restores: 1}}
	twoRestores = logWorld{archives: 1, logCounts: logCounts{beats: 2, leaders: 2, restores: 2}}
	successors  = logWorld{archives: 1, logCounts: logCounts{beats: 3, leaders: 3, restores: 2}, lostAtFirst: true}
	rehearsing  = logWorld{archives: 1, logCounts: logCounts{beats: 2, leaders: 2, restores: 1}, rehearsals: true}
	copiedSpool = logWorld{archives: 1, logCounts: logCounts{beats: 3, leaders: 2, copies: 1}}
	oneArchive  = logWorld{archives: 1, logCounts: logCounts{beats: 2, leaders: 1, periods: 1, faults: 1}}
	twoArchives = logWorld{archives: 2, logCounts: logCounts{beats: 2, leaders: 1, faults: 1}}
	theft       = logWorld{archives: 1, logCounts: logCounts{beats: 2, leaders: 2, revocations: 1}}
	sweeping    = logWorld{archives: 1, logCounts: logCounts{beats: 3, leaders: 2, restores: 1, sweeps: 1}}

	// These are walked.
	badArchives = logWorld{archives: 2, walks: 300, logCounts: logCounts{beats: 12, leaders: 4, restores: 2, periods: 2, breaks: 1, timeouts: 2, faults: 2, sweeps: 2}}
	badSpools   = logWorld{archives: 2, walks: 300, logCounts: logCounts{beats: 12, leaders: 4, restores: 2, periods: 2, breaks: 1, timeouts: 2, copies: 1, sweeps: 2}}
	badKeys     = logWorld{archives: 2, walks: 100, logCounts: logCounts{beats: 12, leaders: 4, restores: 2, periods: 2, breaks: 1, timeouts: 2, revocations: 1}}
)

func (m logWorld) with(bounds logCounts) logWorld {
	m.logCounts = bounds
	return m
}

func (m logWorld) withWalks(n int) logWorld {
	m.walks = n
	return m
}

func (m logWorld) run() verdict {
	if m.walks > 0 {
		return walk(&m, m.walks, 200, m.heal)
	}
	return explore(&m)
}

func TestTheLogKeepsItsPromises(t *testing.T) {
	t.Parallel()
	worlds := map[string]logWorld{
		"overlapping": overlapping, "pruning": pruning, "restoring": restoring, "two restores": twoRestores, "successors": successors,
		"rehearsing": rehearsing, "copied spool": copiedSpool, "one archive": oneArchive, "two archives": twoArchives,
		"theft": theft, "sweeping": sweeping.with(logCounts{beats: 3, leaders: 2, sweeps: 1}), "bad archives": badArchives, "bad spools": badSpools, "bad keys": badKeys,
	}
	if *large {
		maps.Copy(worlds, map[string]logWorld{
			"large/three leaders":      overlapping.with(logCounts{beats: 4, leaders: 3}),
			"large/pruning":            pruning.with(logCounts{beats: 3, leaders: 2, periods: 1, breaks: 1, timeouts: 1}),
			"large/restore and prune":  restoring.with(logCounts{beats: 3, leaders: 2, restores: 1, periods: 1}),
			"large/copied spool":       copiedSpool.with(logCounts{beats: 3, leaders: 2, copies: 1, periods: 1}),
			"large/sweeping":           sweeping,
			"large/two faults":         twoArchives.with(logCounts{beats: 2, leaders: 1, faults: 2}),
			"large/two restores":       twoRestores.with(logCounts{beats: 3, leaders: 2, restores: 2}),
			"large/restoring from two": twoArchives.with(logCounts{beats: 2, leaders: 2, restores: 1}),
			"large/bad archives":       badArchives.withWalks(20_000),
			"large/bad spools":         badSpools.withWalks(20_000),
			"large/bad keys":           badKeys.withWalks(5_000),
		})
	}
	for name, m := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, "", m.run)
		})
	}
}

func TestARestoredClusterConfirms(t *testing.T) {
	t.Parallel()
	m := restoring
	m.wantServed = true
	expect(t, neverRestored, m.run)
}

// These are of whoever calls the rules.
func TestTheLogsCallersPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for bug, plant := range map[string]struct {
		m      logWorld
		broken string
	}{
		"a writer lists before it puts":        {restoring, undone},
		"a snapshot is not read back":          {oneArchive, prunedTooMuch},
		"a sweep waits for no barrier":         {sweeping, documentGone},
		"a sweep lists after its barrier":      {sweeping, documentGone},
		"a sweep's barrier is an earlier beat": {sweeping, documentGone},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			plant.m.bug = bug
			expect(t, plant.broken, plant.m.run)
		})
	}
}

// logPlants each put a wrong expression in place of a right one, in the real rules.
var logPlants = map[string]struct {
	file, right, wrong string
	m                  logWorld
	broken             string
}{
	"a writer heeds no claim":       {"history.go", "l.latestClaim().compare(h.Era) > 0", "false", restoring, undone},
	"a writer heeds no rival":       {"history.go", "h.lacks(o.Beat)", "false", copiedSpool, twoConfirm},
	"a beat goes by its number":     {"history.go", "h.beat(b.Number) == b", "h.beat(b.Number) == b || b.Number < h.Last", copiedSpool, neverHad},
	"runs are forgotten at once":    {"history.go", "h.firstOfRun(1).Number <= needed", "true", copiedSpool.with(logCounts{beats: 3, leaders: 3, copies: 1}), undone},
	"any part may be the head":      {"listing.go", "!o.Last", "false", overlapping, refusedInVain},
	"segments must meet exactly":    {"listing.go", "i == 0 || useful[i-1].From > reached", "o.From == reached", overlapping, refusedInVain},
	"segments may leave a gap":      {"listing.go", "o.From <= reached && reached < o.Beat.Number", "reached < o.Beat.Number", oneArchive.with(logCounts{beats: 3, leaders: 1, faults: 1}), neverHad},
	"beats count before keys":       {"listing.go", "cmp.Compare(o.Keys, p.Keys)", "0", theft, refusedInVain},
	"a break goes unnoticed":        {"writer.go", "w.head < oldest", "false", pruning, neverHad},
	"the tail is too short":         {"writer.go", "w.confirmed+1", "last.Beat.Number", copiedSpool, twoConfirm},
	"one archive confirms":          {"writer.go", "of(w) < n", "of(w) > n", twoArchives, refusedInVain},
	"a claim is not put again":      {"writer.go", "l.claims(h.Era)", "true", badSpools, notMended},
	"a shorter chain is no trouble": {"writer.go", "w.broken(w.confirmed)", "w.head == 0", oneArchive, noAlarm},
	"damage is ignored":             {"writer.go", "!o.sameChain(w.base)", "true", oneArchive, prunedTooMuch},
	"a snapshot never ages":         {"writer.go", "at.Sub(time.Unix(w.base.Time, 0)).Abs() < SnapshotEvery", "true", badKeys, notErased},
	"later objects are pruned":      {"writer.go", "order > 0", "false", overlapping, undone},
	"a restore reads only once":     {"recovery.go", "claimed && moved", "false", restoring, undone},
	"a recovery settles for less":   {"recovery.go", "reach(links) < head.Beat.Number", "false", oneArchive, undone},
	"a recovery heeds no fork":      {"recovery.go", "o.Beat.Number <= r.at.Beat.Number && r.history.lacks(o.Beat)", "false", copiedSpool, undone},
	"a rehearsal claims":            {"recovery.go", "r.mode == Rehearse", "false", rehearsing, rehearsalWrites},
	"a restore claims no archive":   {"recovery.go", "!l.claims(r.claim)", "false", restoring, undone},
}

const plantVariable = "WICK_LOG_PLANT"

// TestTheLogsPlantedBugsAreCaught builds these tests again with every plant, and switches on one in each run.
func TestTheLogsPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	if plant, chosen := logPlants[os.Getenv(plantVariable)]; chosen {
		expect(t, plant.broken, plant.m.run)
		return
	}
	planted := buildWithPlants(t)
	for bug := range logPlants {
		name := t.Name()
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), planted, "-test.v", "-test.run", "^"+name+"$")
			run.Env = append(os.Environ(), plantVariable+"="+bug)
			out, err := run.CombinedOutput()
			t.Logf("%s", out)
			must.Succeed(t, err)
		})
	}
}

func buildWithPlants(t *testing.T) (program string) {
	rules := must.Get(filepath.Abs("../internal/service/store/archivelog"))(t)
	sources := map[string]string{"planted.go": fmt.Sprintf(`package archivelog
		import "os"
		var planted = os.Getenv(%q)
		func plant[T any](bug string, right, wrong T) T {
			if bug == planted {
				return wrong
			}
			return right
		}`, plantVariable)}
	for bug, p := range logPlants {
		if strings.Count(string(source(t, filepath.Join(rules, p.file))), p.right) != 1 {
			t.Fatalf("%s does not have %q just once", p.file, p.right)
		}
		if sources[p.file] == "" {
			sources[p.file] = string(source(t, filepath.Join(rules, p.file)))
		}
		sources[p.file] = strings.Replace(sources[p.file], p.right, fmt.Sprintf("plant(%q, %s, %s)", bug, p.right, p.wrong), 1)
	}
	dir := t.TempDir()
	replace := map[string]string{}
	for file, text := range sources {
		replace[filepath.Join(rules, file)] = filepath.Join(dir, file)
		must.Succeed(t, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
	}
	overlay := filepath.Join(dir, "overlay.json")
	must.Succeed(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": replace}))(t), 0o600))
	program = filepath.Join(dir, "planted")
	out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", program).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}
