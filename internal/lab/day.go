package lab

// With --day, a run's cell already holds a day of a full line. The run is judged as any other. Meanwhile an editor
// pages through the inbox and searches it, and after the drain two of the nodes are restarted.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/rigs/yesterday"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

const (
	// dayLead lets the nodes read their catalogues before the warm-up.
	dayLead = 30 * time.Second
	// The editor turns a page every pageEvery, and searches after so many.
	pageEvery     = time.Second
	pagesToSearch = 20
	// restartLimit gives up on a node that has been restarted.
	restartLimit = time.Minute
)

// A day is the history of a run's cell, and what is measured of it.
type day struct {
	yesterday.Job
	dir             string // has each node's disk, until the run takes it
	bucket          io.Closer
	pages, searches []time.Duration
	failures        int
}

// loadDay runs the tests that lay a day down, and so needs Go and the repository.
func loadDay(ctx context.Context, l *Layout, conversations int, console io.Writer) (*day, error) {
	if len(l.cells()) > 1 {
		return nil, errors.New("--day is for a scenario with one cell")
	}
	began := time.Now()
	dir, err := filepath.Abs(l.path("day"))
	d := &day{Job: yesterday.Job{Conversations: conversations, DeskKey: l.deskKey()}, dir: dir}
	for _, p := range l.withRole(scenario.Intake) {
		cfg := l.intakeConfig(p, filepath.Join(dir, p.Name))
		text, marshalErr := toml.Marshal(cfg)
		d.Files = append(d.Files, cfg.Dir+".toml")
		err = errors.Join(err, marshalErr, os.MkdirAll(dir, 0o700), os.WriteFile(cfg.Dir+".toml", text, 0o600), intake.Create(cfg))
	}
	if err == nil {
		err = d.loadSpools(ctx, console)
	}
	if err != nil {
		return nil, err
	}
	sketching, err := d.test(ctx, "desk", "TestSketchADay", console)
	if err == nil {
		var said []byte
		said, err = sketching.Output()
		if err != nil {
			console.Write(said)
		}
	}
	messages := 0
	for c := range yesterday.Conversation(conversations) {
		messages += c.Length()
	}
	fmt.Fprintf(console, "day: loaded %d messages in %d conversations, in %.0f s\n", messages, conversations, time.Since(began).Seconds())
	return d, errors.Join(err, os.Setenv(oldBucketVariable, d.Bucket))
}

func (d *day) loadSpools(ctx context.Context, console io.Writer) error {
	loading, err := d.test(ctx, "newsroom", "TestLoadADay", console)
	if err != nil {
		return err
	}
	d.bucket, _ = loading.StdinPipe() // it has not been started
	said, _ := loading.StdoutPipe()
	if err := loading.Start(); err != nil {
		return err
	}
	answer := json.NewDecoder(said)
	if answer.Decode(&d.Job) != nil {
		io.Copy(console, io.MultiReader(answer.Buffered(), said))
		return errors.New("the spools could not be loaded")
	}
	return nil
}

// test builds one of Lanternpost's packages' tests, and returns the command that has one of them do its part.
func (d *day) test(ctx context.Context, pkg, name string, console io.Writer) (*exec.Cmd, error) {
	program := filepath.Join(d.dir, pkg+".test")
	if said, err := exec.CommandContext(ctx, "go", "test", "-c", "-o", program, "example.org/wick/lanternpost/"+pkg).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("--day needs Go, and to be run in the repository: %w: %s", err, said)
	}
	job, err := json.Marshal(d.Job)
	cmd := exec.CommandContext(ctx, program, "-test.run=^"+name+"$")
	cmd.Env = append(os.Environ(), yesterday.Variable+"="+string(job))
	cmd.Stderr = console
	return cmd, err
}

// oldBucketVariable tells the archive's server where the day's segments are.
const oldBucketVariable = "WICK_LAB_OLD_BUCKET"

// oldSegment returns a part as it is stored, if it is one of the day's.
func oldSegment(name string) ([]byte, error) {
	if os.Getenv(oldBucketVariable) == "" {
		return nil, fs.ErrNotExist
	}
	response, err := http.Get(os.Getenv(oldBucketVariable) + "/" + name)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fs.ErrNotExist
	}
	return io.ReadAll(response.Body)
}

// browse times pages and searches, at each node in turn, for the scenario's duration.
func (d *day) browse(ctx context.Context, h *host) {
	nodes := h.layout.withRole(scenario.Intake)
	zero := h.layout.zero(h.Start)
	client, err := newDeskClient(h.layout, nil, nil)
	if err != nil || !sleepUntil(ctx, zero) {
		return
	}
	token, _ := client.signIn(ctx, nodes[0]) // without one, every page fails
	middle := fmt.Sprintf("%d.%s", zero.Add(-12*time.Hour).UnixNano(), lanternpost.ID{})
	pages := []string{"/", "/?after=" + middle, "/?view=unread", "/?view=spam"}
	searches := []string{yesterday.Word(3), yesterday.Word(40_000) + " " + yesterday.Word(30_000), yesterday.Needle}
	for turn := 0; time.Since(zero) < h.layout.Scenario.Duration && sleep(ctx, pageEvery); turn++ {
		path := pages[turn%len(pages)]
		times := &d.pages
		if turn%pagesToSearch == pagesToSearch-1 {
			path = "/?q=" + url.QueryEscape(searches[len(d.searches)%len(searches)])
			times = &d.searches
		}
		began := time.Now()
		r, err := client.call(ctx, nodes[turn%len(nodes)], path, token, nil)
		*times = append(*times, time.Since(began).Round(time.Millisecond))
		if err != nil || r.status != http.StatusOK {
			d.failures++
		}
	}
}

// servesSessions reports whether a node owns a shard.
func servesSessions(room *newsroom.Newsroom) bool {
	for c := range yesterday.Conversation(1000) {
		if _, session := c.IDs(); room.Node().Owns(session) {
			return true
		}
	}
	return false
}

// restartNodes stops one node and kills another, while the sources are still connected, and prints all the figures.
func (d *day) restartNodes(ctx context.Context, h *host) {
	slices.Sort(d.pages)
	if count := len(d.pages); count > 0 {
		fmt.Fprintf(h.Console, "day: %d pages of the inbox took %v at the median, and at most %v\n", count, d.pages[count/2], d.pages[count-1])
	}
	fmt.Fprintf(h.Console, "day: the first pages of searches took %v; %d requests failed\n", d.searches, d.failures)
	nodes := h.layout.withRole(scenario.Intake)
	for _, p := range nodes {
		fmt.Fprintf(h.Console, "day: %s had at most %d MiB\n", p.Name, peakMiB(h.children[p].Pid()))
	}
	for i, how := range []string{"a stop", "a kill"} {
		p := nodes[i%len(nodes)]
		c := h.children[p]
		[]func() error{c.Stop, c.Kill}[i]()
		began := time.Now()
		h.check(c.Start())
		await := func(path string) float64 {
			for yes := false; !yes && time.Since(began) < restartLimit && sleep(ctx, 50*time.Millisecond); {
				h.layout.ask(ctx, h.layout.address(p, witnessPort), path, struct{}{}, &yes)
			}
			return time.Since(began).Seconds()
		}
		fmt.Fprintf(h.Console, "day: after %s, %s served sessions in %.1f s, had a whole inbox in %.1f s, and had at most %d MiB\n",
			how, p.Name, await("/serving"), await("/listing"), peakMiB(c.Pid()))
	}
}

func peakMiB(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	kib := 0
	if found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); found != nil {
		kib, _ = strconv.Atoi(string(found[1]))
	}
	return kib >> 10
}
