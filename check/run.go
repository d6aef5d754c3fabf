package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// draining is how long the sources may take to deliver everything and end their sessions.
const draining = 4 * time.Minute

// A load is the size of one run.
type load struct {
	Storm   time.Duration `default:"60s" help:"How long faults keep coming."`
	Gap     time.Duration `default:"2s" help:"The mean time between their starts."`
	Longest time.Duration `default:"10s" help:"The longest that one lasts."`
	Sources int           `default:"15" help:"How many sources each of three machines has."`
}

type runCmd struct {
	Seeds []uint64 `arg:"" optional:"" help:"The default is 1 to 20."`
	Out   string   `default:"out/check" help:"Where to leave each seed's records and logs."`
	Side  int      `default:"5" help:"How many seeds to run side by side. Each wants two cores."`
	Load  load     `embed:""`
}

func (c *runCmd) Run(ctx context.Context) error {
	if len(c.Seeds) == 0 {
		for seed := range uint64(20) {
			c.Seeds = append(c.Seeds, seed+1)
		}
	}
	bin := filepath.Join(c.Out, "bin")
	if err := build(bin, "knobs.toml"); err != nil {
		return err
	}
	var group errgroup.Group
	var failed atomic.Int32
	group.SetLimit(c.Side)
	for _, seed := range c.Seeds {
		group.Go(func() error {
			v, err := runSeed(ctx, seedCmd{seed, bin, filepath.Join(c.Out, fmt.Sprint("seed-", seed)), c.Load})
			report := bytes.NewBufferString(fmt.Sprintf("seed %d: ", seed))
			if err != nil {
				fmt.Fprintln(report, err)
			} else {
				v.print(report)
			}
			if fmt.Print(report); err != nil || len(v.broken) > 0 {
				failed.Add(1)
			}
			return nil
		})
	}
	group.Wait()
	fmt.Printf("%d passed, %d failed\n", len(c.Seeds)-int(failed.Load()), failed.Load())
	if failed.Load() > 0 {
		return fmt.Errorf("the records and logs are in %s", c.Out)
	}
	return nil
}

// runSeed runs one seed in namespaces of its own, so that its addresses, mounts and processes touch
// nothing else and all go when it does. Then it judges the record.
func runSeed(ctx context.Context, s seedCmd) (*verdict, error) {
	if err := errors.Join(os.RemoveAll(s.Out), os.MkdirAll(filepath.Join(s.Out, "logs"), 0o755)); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, filepath.Join(s.Bin, "check"), "seed", fmt.Sprint(s.Seed), s.Bin, s.Out,
		fmt.Sprint("--storm=", s.Load.Storm), fmt.Sprint("--gap=", s.Load.Gap), fmt.Sprint("--longest=", s.Load.Longest), fmt.Sprint("--sources=", s.Load.Sources))
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNET, Unshareflags: unix.CLONE_NEWNS}
	// The seed ends when this pipe closes, however this process dies.
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("the check itself failed (it needs root, ip and mkfs.ext4): %w\n%s", err, out)
	}
	lines, err := readRecords(s.Out)
	return judge(lines), err
}

type seedCmd struct {
	Seed uint64 `arg:""`
	Bin  string `arg:"" type:"path"`
	Out  string `arg:"" type:"path"`
	Load load   `embed:""`
}

// A world is the machines of one seed. This process is their router and their operator.
type world struct {
	seedCmd
	*recorder
	scratch  string // in memory
	mark     markCmd
	machines []*machine
	cuts     atomic.Int32
	whole    atomic.Bool // every intake node has caught up since a disk was last lost
}

func (w *world) must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// find returns the machines whose names start with prefix.
func (w *world) find(prefix string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !strings.HasPrefix(m.name, prefix) })
}

func (c *seedCmd) Run(ctx context.Context) error {
	if os.Getpid() != 1 {
		return errors.New("a seed needs namespaces of its own: use 'check run'")
	}
	go func() {
		os.Stdin.Read(make([]byte, 1))
		os.Exit(1)
	}()
	w := &world{seedCmd: *c, scratch: filepath.Join(c.Out, "scratch")}
	dice := rand.New(rand.NewPCG(c.Seed, 0))
	if err := w.create(draw(dice, []int{16, 64, 64, 128})); err != nil {
		return err
	}
	for _, m := range w.machines {
		m.start()
	}
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	sleep(ctx, 3*time.Second)
	w.storm(ctx, dice)
	if err := w.finish(ctx, dice); err != nil {
		w.write(line{Kind: stuck, Text: err.Error()})
	}
	return w.audit(ctx)
}

// create lays out the machines and their files.
func (w *world) create(capacity int) (err error) {
	records, planDir := filepath.Join(w.Out, "records"), filepath.Join(w.Out, "plan")
	wick, check := filepath.Join(w.Bin, "wick"), filepath.Join(w.Bin, "check")
	w.mark = markCmd{Plan: planDir, Records: records, Wick: wick}
	w.whole.Store(true)
	if w.recorder, err = newRecorder(records, process{Name: "world"}, 0); err != nil {
		return err
	}
	err = shell(`mount -t proc proc /proc; mkdir $1; mount -t tmpfs scratch $1
		ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward`, w.scratch)
	if err != nil {
		return err
	}
	at := map[string][]string{}
	for _, tier := range []struct {
		kind  string
		count int
	}{{"authority", 3}, {"relay1", 2}, {"relay2", 2}, {"relay3", 2}, {"gateway", 3}, {"intake", 3}, {"source", 3}} {
		for i := range tier.count {
			m := &machine{w: w, name: fmt.Sprint(tier.kind, "-", i), kind: strings.TrimRight(tier.kind, "123")}
			w.machines = append(w.machines, m)
			if err := m.connect(100 + len(w.machines)); err != nil {
				return err
			}
			at[tier.kind] = append(at[tier.kind], m.ip+":4700")
			file := filepath.Join(planDir, m.name+".toml")
			switch m.kind {
			case "intake":
				err = m.format()
				m.program = []string{check, "service", file, "--records", records}
			case "source":
				err = m.format()
				m.program = []string{check, "source", m.name, "--plan", planDir, "--dir", m.data(), "--records", records, "--count", fmt.Sprint(w.Load.Sources)}
			default:
				m.program = []string{wick, m.kind, file}
			}
			if err != nil {
				return err
			}
		}
	}
	err = (&planCmd{
		Dir: planDir, Wick: wick, Spool: w.scratch, Capacity: capacity, Hold: 100 * time.Millisecond, KeyLifetime: time.Minute,
		Authority: at["authority"], Layer1: at["relay1"], Layer2: at["relay2"], Layer3: at["relay3"], Gateway: at["gateway"], Intake: at["intake"],
	}).Run()
	for _, m := range w.find("intake") {
		err = errors.Join(err, command(wick, "cluster", "create", filepath.Join(planDir, m.name+".toml")))
	}
	return err
}

// finish sets the stage for promise 5, and then drains the sources. A whole layer dies, which kills
// every block, while the service keeps writing; and only one of its relays ever comes back.
func (w *world) finish(ctx context.Context, dice *rand.Rand) error {
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	layer := w.find(fmt.Sprint("relay", 1+dice.IntN(3)))
	w.write(line{Kind: fault, Text: "the last outage, which ends with " + layer[0].name})
	for _, m := range layer {
		m.stop(syscall.SIGKILL)
	}
	sleep(ctx, 6*time.Second)
	layer[0].start()
	if w.mark.Run(ctx) != nil {
		return nil // it has recorded why
	}
	// Draining makes every source talk, which would rescue a stalled stream. So wait for them first.
	await(ctx, resumeLimit, func() bool {
		lines, err := readRecords(w.dir)
		return err == nil && judge(lines).broken[resumes] == nil || !sleep(ctx, 2*time.Second)
	})
	if !w.tell(ctx, drainFile, "source", ".drained", draining) {
		return fmt.Errorf("the sources had not ended their sessions after %v", draining)
	}
	return nil
}

// tell makes a file, and waits for the machines of a kind to answer with theirs.
func (w *world) tell(ctx context.Context, file, kind, answer string, limit time.Duration) bool {
	w.must(os.WriteFile(filepath.Join(w.dir, file), nil, 0o644))
	return await(ctx, limit, func() bool {
		return !slices.ContainsFunc(w.find(kind), func(m *machine) bool { return !w.told(m.name + answer) })
	})
}

func (w *world) audit(ctx context.Context) (err error) {
	sleep(ctx, 2*time.Second)
	w.tell(ctx, auditFile, "intake", ".audited", recovery)
	search := searchCmd{Records: w.dir}
	for _, m := range w.find("source") {
		search.Source = append(search.Source, m.ip)
	}
	for _, m := range w.find("intake") {
		if search.Pid, search.Dir = m.signal(syscall.SIGSTOP), m.data(); search.Pid != 0 {
			err = errors.Join(err, search.Run())
		}
	}
	return err
}
