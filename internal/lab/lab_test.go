//go:build linux

package lab_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/rigs/child"
)

// program is the real wick-lab, which these tests run as an operator would.
var program string

func TestMain(m *testing.M) {
	child.PlayIfAsked(newsroomVariable, runNewsroom)
	dir, err := os.MkdirTemp("", "wick-lab-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "wick-lab")
	if err := child.Build("../..", dir, nil, "./cmd/wick-lab"); err != nil {
		panic(err)
	}
	m.Run()
}

func wick(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), program, args...)
}

// expect runs wick-lab, checks its exit code, and returns what it printed.
func expect(t *testing.T, code int, args ...string) string {
	t.Helper()
	cmd := wick(t, args...)
	output, _ := cmd.CombinedOutput()
	if got := cmd.ProcessState.ExitCode(); got != code {
		t.Fatalf("wick-lab %s: exit code %d, want %d\n%s", strings.Join(args, " "), got, code, output)
	}
	return string(output)
}

// processes lists those that have dir on their command line.
func processes(dir string) (pids []int) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if args, _ := os.ReadFile(file); bytes.Contains(args, []byte(dir)) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			pids = append(pids, pid)
		}
	}
	return pids
}

func awaitNoProcess(t *testing.T, dir string) {
	t.Helper()
	for began := time.Now(); len(processes(dir)) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("left behind: %v", processes(dir))
		}
	}
}

// showLogsOnFailure prints the end of each log in the folders that match, before they are removed.
func showLogsOnFailure(t *testing.T, folders string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		const tail = 4000
		logs, _ := filepath.Glob(filepath.Join(folders, "*.log"))
		for _, name := range logs {
			text, _ := os.ReadFile(name)
			t.Logf("%s:\n%s", filepath.Base(name), text[max(len(text)-tail, 0):])
		}
	})
}

// checkRecord makes sure that a run which passed had something in it to judge.
func checkRecord(t *testing.T, out string, faults int) {
	t.Helper()
	lines := map[string]int{}
	if err := record.Read(out, func(e *record.Event) { lines[e.Ev]++ }); err != nil {
		t.Fatal(err)
	}
	sent := lines[record.Send]
	if sent == 0 || lines[record.Recv] != sent || lines[record.Acked] != sent || lines[record.Kept] != sent || lines[record.Fault] != faults || lines[record.Crashed] > 0 {
		t.Errorf("the record has %v", lines)
	}
	for _, ev := range []string{record.Dial, record.Open, record.Taken, record.Spent, record.Opened, record.Sampled, record.Clock} {
		if lines[ev] == 0 {
			t.Errorf("the record has no %q", ev)
		}
	}
	if text, _ := os.ReadFile(filepath.Join(out, "report.json")); !json.Valid(text) {
		t.Error("there is no report.json")
	}
}

// TestRuns starts its runs together, whatever -parallel says, as far as there are sixteen cores for each.
// A virtual machine may get only a part of those, and with too few a run's sources may not have opened their sessions by the time that it ends.
func TestRuns(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	var runs errgroup.Group
	runs.SetLimit(max(runtime.NumCPU()/16, 1))
	start := func(name string, run func(*testing.T)) {
		runs.Go(func() error {
			t.Run(name, run)
			return nil
		})
	}
	start("smoke", func(t *testing.T) { testOneHost(t, "../../scenarios/smoke.toml", 1) })
	start("every fault", func(t *testing.T) { testOneHost(t, "testdata/every-fault.toml", 16) })
	start("sites and leaders", testSitesAndLeaders)
	start("many hosts", testManyHosts)
	start("several cells", testSeveralCells)
	runs.Wait()
}

func testOneHost(t *testing.T, file string, faults int) {
	out := t.TempDir()
	showLogsOnFailure(t, filepath.Join(out, "logs"))
	t.Log(expect(t, 0, "run", file, "--out", out))
	checkRecord(t, out, faults)
	awaitNoProcess(t, out)
}

func testManyHosts(t *testing.T) {
	path := runOnHosts(t, []string{"editor source", "", "", "source", "intake"}, 1, []int{3, 4})
	t.Log(expect(t, 0, "merge", path("plan"), path("records"), "--out", path("out")))
	checkRecord(t, path("out"), 3) // smoke's own, and the two outages
}

// The hosts' own judgements must give the very report that the whole record does.
func testSeveralCells(t *testing.T) {
	path := runOnHosts(t, []string{"editor source", "editor", "", "source", "intake", "intake"}, 101, []int{3},
		"--set", "network.intake=6", "--set", "fault.0.target=intake", "--set", "fault.0.at=2s")
	t.Log(expect(t, 0, "merge", path("plan"), path("records"), "--out", path("whole")))
	checkRecord(t, path("whole"), 2)
	cells := map[int]bool{}
	err := record.Read(path("whole"), func(e *record.Event) {
		if e.Ev == record.Open {
			cells[e.Cell] = true
		}
	})
	if err != nil || len(cells) != 2 {
		t.Errorf("sessions opened in the cells %v: %v", cells, err)
	}

	parts, _ := filepath.Glob(path("records/*/parts"))
	for _, dir := range parts {
		os.RemoveAll(dir)
	}
	if output := expect(t, 0, "merge", path("plan"), path("records"), "--out", path("judged")); strings.Contains(output, "no records") {
		t.Error(output)
	}
	whole := readFigures(t, path("whole"))
	judged := readFigures(t, path("judged"))
	if !reflect.DeepEqual(whole, judged) {
		t.Errorf("from the whole record: %v\nfrom the judgements: %v", whole, judged)
	}
}

// readFigures reads report.json, but for what goes on being measured while the hosts judge.
func readFigures(t *testing.T, out string) (figures map[string]any) {
	text, _ := os.ReadFile(filepath.Join(out, "report.json"))
	if err := json.Unmarshal(text, &figures); err != nil {
		t.Fatal(err)
	}
	delete(figures, "clock_error_s")
	delete(figures["rss_mib_max"].(map[string]any), "editor")
	return figures
}

// runOnHosts runs a short smoke on hosts whose addresses end in first and up. It kills some of them
// in the middle of the run, and starts them again with the same commands.
func runOnHosts(t *testing.T, hosts []string, first int, killed []int, flags ...string) (path func(string) string) {
	dir := t.TempDir()
	path = func(name string) string { return filepath.Join(dir, name) }
	showLogsOnFailure(t, path("records/*/logs"))
	var list []byte
	for i, roles := range hosts {
		list = fmt.Appendf(list, "127.0.%d.%d %s\n", 1+os.Getpid()%255, first+i, roles)
	}
	if err := os.WriteFile(path("hosts"), list, 0o600); err != nil {
		t.Fatal(err)
	}
	plan := []string{"plan", "../../scenarios/smoke.toml", "--hosts", path("hosts"), "--out", path("plan"), "--scale", "0.5",
		"--set", "warmup=6s", "--set", "duration=9s", "--set", "network.mix_delay=20ms", "--set", "network.loss=0.02"}
	expect(t, 0, append(plan, flags...)...)

	start := time.Now().Add(3 * time.Second)
	running := make([]*exec.Cmd, len(hosts))
	boot := func(i int) {
		running[i] = wick(t, "host", path("plan"), "--index", strconv.Itoa(i), "--start", start.Format(time.RFC3339Nano),
			"--data", path("data"), "--out", path("records/"+strconv.Itoa(i)))
		running[i].Stderr = t.Output()
		if err := running[i].Start(); err != nil {
			t.Fatal(err)
		}
	}
	for i := range hosts {
		boot(i)
	}
	time.Sleep(time.Until(start.Add(9 * time.Second)))
	for _, i := range killed {
		running[i].Process.Kill()
		running[i].Wait()
		awaitNoProcess(t, path("records/"+strconv.Itoa(i)))
		boot(i)
	}
	for i, host := range running {
		if err := host.Wait(); err != nil {
			t.Fatalf("host %d: %v", i, err)
		}
	}
	return path
}

// The figures are not judged here, only that a real relay process gives them. One that is built
// for the race detector can be so slow that it sheds the benchmark's load.
func TestBench(t *testing.T) {
	figures := regexp.MustCompile(`(?m)^\{"x25519_us":[0-9.]+,"block_us":[0-9.]+,"relay_us":[0-9.]+,"block_bytes":\d+,"blocks_per_packet":\d+\}$`)
	if output := expect(t, 0, "bench"); !figures.MatchString(output) {
		t.Errorf("it said: %s", output)
	}
}

func TestWrongFileNamesItsLine(t *testing.T) {
	file := filepath.Join(t.TempDir(), "wrong.toml")
	if err := os.WriteFile(file, []byte("name = \"wrong\"\ncolour = 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if output := expect(t, 2, "run", file, "--out", t.TempDir()); !strings.Contains(output, "wrong.toml:2") {
		t.Errorf("it said: %s", output)
	}
}

func TestWrongOptionIsNamed(t *testing.T) {
	for option, args := range map[string][]string{
		"--mix-delay":       {"up", "--dir", t.TempDir(), "--mix-delay", "45m"},
		"--scale":           {"run", "../../scenarios/smoke.toml", "--out", t.TempDir(), "--scale", "half"},
		"sessions.capacity": {"run", "../../scenarios/smoke.toml", "--out", t.TempDir(), "--set", "sessions.capacity=1"},
	} {
		if output := expect(t, 2, args...); !strings.Contains(output, option) {
			t.Errorf("of %s it said: %s", option, output)
		}
	}
}

func TestUpLeavesNoProcessHoweverItEnds(t *testing.T) {
	dir := t.TempDir()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		up := wick(t, "up", "--dir", dir, "--mix-delay", "5ms")
		stdout, _ := up.StdoutPipe()
		if err := up.Start(); err != nil {
			t.Fatal(err)
		}
		said := bufio.NewReader(stdout)
		if line, err := said.ReadString('\n'); !strings.HasPrefix(line, "ready") {
			t.Fatalf("it said %q, %v", line, err)
		}
		// The last line, about `wick ping`, has the first backquote.
		if text, err := said.ReadString('`'); !strings.Contains(text, "plan for a loss of") {
			t.Errorf("it did not say what loss it plans for: %q, %v", text, err)
		}
		pids := processes(dir)
		if len(pids) != 15 {
			t.Errorf("%d processes, want itself and 14 nodes", len(pids))
		}
		for _, pid := range pids {
			if pid != up.Process.Pid {
				syscall.Kill(pid, syscall.SIGSTOP) // even these must go
			}
		}
		up.Process.Signal(signal)
		if err := up.Wait(); err != nil && signal == syscall.SIGINT {
			t.Errorf("interrupted, it ended with %v", err)
		}
		awaitNoProcess(t, dir)
	}
}
