package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/rigs/child"
)

// replayShare is the percentage of its packets that a relay that replays follows with an old one.
const replayShare = 20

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
	Seeds []string `arg:"" default:"90001,80001,70001,60001-60003,30001-30007,5001-5010,7001-7005,2001-2017,1001-1015,31-60,1-30" help:"Numbers, or ranges such as 31-60."`
	Out   string   `default:"out/check" help:"Where to leave each seed's records and logs."`
	Bin   string   `help:"A folder that 'check build' made. With it, neither Go nor the repository is needed."`
	Side  int      `default:"${side}" help:"How many seeds to run side by side."`
	Load  load     `embed:""`
}

func (c *runCmd) Run(ctx context.Context) error {
	seeds, err := parseSeeds(c.Seeds)
	if err != nil {
		return err
	}
	bin := c.Bin
	if bin == "" {
		bin = filepath.Join(c.Out, "bin")
		if err := build(bin, knobs...); err != nil {
			return err
		}
	}
	var group errgroup.Group
	var failures atomic.Int32
	group.SetLimit(c.Side)
	for _, seed := range seeds {
		group.Go(func() error {
			began := time.Now()
			v, err := runSeed(ctx, seedCmd{seed, bin, filepath.Join(c.Out, fmt.Sprint("seed-", seed)), c.Load})
			report := bytes.NewBufferString(fmt.Sprintf("seed %d (%v; %.0f s): ", seed, shapeOf(seed), time.Since(began).Seconds()))
			if err != nil {
				fmt.Fprintln(report, err)
			} else {
				v.print(report)
			}
			fmt.Print(report)
			if err != nil || len(v.broken) > 0 {
				failures.Add(1)
			}
			return nil
		})
	}
	group.Wait()
	fmt.Printf("%d passed, %d failed\n", len(seeds)-int(failures.Load()), failures.Load())
	if failures.Load() > 0 {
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
	out, err := child.RunApart(ctx, nil, filepath.Join(s.Bin, "check"), "seed", fmt.Sprint(s.Seed), s.Bin, s.Out,
		fmt.Sprint("--storm=", s.Load.Storm), fmt.Sprint("--gap=", s.Load.Gap), fmt.Sprint("--longest=", s.Load.Longest), fmt.Sprint("--sources=", s.Load.Sources))
	if err != nil {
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
	shape
	*recorder
	scratch  string // in memory
	mark     markCmd
	machines []*machine
	visits   int // how many have been ordered
	cuts     atomic.Int32
	whole    atomic.Bool // every intake node has caught up since a disk was last lost
}

func (w *world) must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// find returns the machines whose names start with prefix, but for the spare ones.
func (w *world) find(prefix string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.spare || !strings.HasPrefix(m.name, prefix) })
}

func (c *seedCmd) Run(ctx context.Context) error {
	if os.Getpid() != 1 {
		return errors.New("a seed needs namespaces of its own: use 'check run'")
	}
	w := &world{seedCmd: *c, shape: shapeOf(c.Seed), scratch: filepath.Join(c.Out, "scratch")}
	dice := rand.New(rand.NewPCG(c.Seed, 0))
	if err := w.create(draw(dice, []int{16, 64, 64, 128})); err != nil {
		return err
	}
	startAll(w.find(""))
	for _, m := range w.machines {
		if m.kind == "intake" {
			go w.watchMemory(ctx, m)
		}
	}
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	sleep(ctx, 3*time.Second)
	var err error
	if w.trial.run == nil {
		w.storm(ctx, dice)
		if w.work != ledgerWork { // which goes on to time promise 5, and a restart would rescue its stalled streams
			err = w.cutPowerDuringSaves(ctx)
		}
	} else {
		err = w.trial.run(w, ctx, dice)
	}
	if err == nil {
		err = w.finish(ctx, dice)
	}
	if err != nil {
		w.write(line{Kind: stuck, Text: err.Error()})
		// Or the editors would never turn to the audit, which shows what is lost. It would take for lost what is still arriving.
		w.tell(ctx, drainFile, w.find("source"), drained, time.Minute)
	}
	return w.audit(ctx)
}

// create lays out the machines and their files.
func (w *world) create(capacity int) (err error) {
	w.mark = markCmd{Plan: filepath.Join(w.Out, "plan"), Records: filepath.Join(w.Out, "records"), Wick: filepath.Join(w.Bin, "wick"), Node: "intake-0.toml"}
	w.whole.Store(true)
	w.recorder, err = newRecorder(w.mark.Records, process{Name: "world"}, 0)
	if err != nil {
		return err
	}
	err = shell(`mount -t proc proc /proc; mkdir $1; mount -t tmpfs scratch $1
		ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward`, w.scratch)
	if err != nil {
		return err
	}
	add := func(tier string, count int) (addresses []string) {
		for i := range count {
			m := &machine{w: w, name: fmt.Sprint(tier, "-", i), kind: strings.TrimRight(tier, "123")}
			w.machines = append(w.machines, m)
			w.must(m.connect(100 + len(w.machines)))
			w.must(w.equip(m))
			addresses = append(addresses, m.address())
		}
		return addresses
	}
	p := planCmd{
		Dir: w.mark.Plan, Wick: w.mark.Wick, Spool: w.scratch, Work: w.work, Capacity: capacity, Hold: 100 * time.Millisecond, KeyLifetime: cmp.Or(w.trial.keyLifetime, time.Minute),
		Authority: add("authority", 3), Layer1: add("relay1", 2), Layer2: add("relay2", 2), Layer3: add("relay3", 2),
		Gateway: add("gateway", 3), Intake: add("intake", max(w.cells*w.nodes, w.trial.machines)),
		Founders: w.nodes, Settings: w.trial.settings, Terse: w.trial.light, KeepDays: cmp.Or(w.trial.keepDays, 90),
		Cells: w.cells, LateCell: w.trial.lateCell, Certified: w.full, Sealed: w.full && w.work == tipsWork,
	}
	for i, m := range w.find("intake") {
		m.cell = p.cellOf(i)
		m.spare = i >= w.cells*w.nodes || p.isLate(i)
	}
	add("source", 3)
	if w.work.atDesk() || w.work == forwardWork {
		if editor := add("editor", 1); w.bucket {
			p.Bucket = editor[0]
		}
	}
	err = p.Run()
	if err == nil && w.work == forwardWork {
		err = w.equipForwarding()
	}
	for _, m := range w.find("intake") {
		err = errors.Join(err, command(p.Wick, "cluster", "create", m.file()))
	}
	for _, m := range w.machines {
		err = errors.Join(err, m.install())
	}
	return err
}

// equip gives a machine its program, and a disk if that needs one.
func (w *world) equip(m *machine) (err error) {
	check := filepath.Join(w.Bin, "check")
	file := m.file()
	switch m.kind {
	case "intake":
		err = m.format()
		m.turn(hurryKnob, 1)
		m.program = []string{check, "service", file, "--records", w.dir}
		if w.work.atDesk() {
			m.program = []string{deskBeside(w.mark.Wick), "run", m.deskFile()}
		}
	case "source":
		err = m.format()
		if w.full {
			m.turn(hurryKnob, 1)
		}
		m.program = []string{check, "source", m.name, "--plan", w.mark.Plan, "--dir", m.data(), "--records", w.dir, "--count", fmt.Sprint(w.Load.Sources)}
	case "editor":
		m.program = []string{check, "editor", m.name, "--plan", w.mark.Plan, "--records", w.dir, "--wick", w.mark.Wick}
		if w.trial.light {
			m.program = append(m.program, "--pace=2s")
		}
		if w.trial.slowDisks {
			m.program = append(m.program, "--patience=15s")
		}
	default:
		m.program = []string{nodeBeside(w.mark.Wick), m.kind, file}
		if m.kind != "authority" {
			m.turn(lossKnob, w.loss)
		}
		if m.kind == "relay" && w.full {
			m.turn(replayKnob, replayShare)
		}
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
	killAll(layer)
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
	clients := slices.Concat(w.find("source"), w.find("editor"))
	if w.work == forwardWork {
		clients = w.find("editor")
	}
	if !w.tell(ctx, drainFile, clients, drained, draining) {
		return fmt.Errorf("the sources had not ended their sessions after %v", draining)
	}
	return w.awaitHealth(ctx)
}

// awaitHealth waits until no desk reports trouble, since none is left.
func (w *world) awaitHealth(ctx context.Context) error {
	var unwell []string
	if w.work.atDesk() {
		await(ctx, recovery, func() bool {
			unwell = w.unwellDesks(ctx)
			return len(unwell) == 0
		})
	}
	if len(unwell) > 0 {
		return fmt.Errorf("all is mended and delivered, and /healthz says %q", unwell)
	}
	return nil
}

// tell makes a file, and waits for the machines to answer with theirs.
func (w *world) tell(ctx context.Context, file string, whom []*machine, answer string, limit time.Duration) bool {
	w.must(os.WriteFile(filepath.Join(w.dir, file), nil, 0o644))
	return await(ctx, limit, func() bool {
		return !slices.ContainsFunc(whom, func(m *machine) bool { return !w.told(m.name + "." + answer) })
	})
}

func (w *world) audit(ctx context.Context) (err error) {
	sleep(ctx, 2*time.Second)
	auditors := w.find("intake")
	if w.work.atDesk() {
		auditors = slices.Concat(w.find("source"), w.find("editor"))
	}
	if w.work == forwardWork { // nothing is left to read back
		auditors = nil
	}
	for _, m := range w.machines {
		if m.spare {
			w.write(line{Kind: retired, Text: m.name})
			w.order(above(m.address(), deskPort)+"."+retired, "")
		}
	}
	if w.tell(ctx, auditFile, auditors, audited, recovery) && w.bucket && w.work == tipsWork {
		if !w.tell(ctx, purgeFile, w.find("editor"), purged, draining) {
			w.write(line{Kind: stuck, Text: fmt.Sprintf("the editors had not deleted every conversation after %v", draining)})
		}
	}
	w.readLogs()
	search := searchCmd{Records: w.dir}
	for _, m := range w.find("source") {
		search.Source = append(search.Source, m.ip)
	}
	for _, m := range w.find("intake") {
		search.Pid = m.signal(syscall.SIGSTOP)
		search.Dir = m.disk
		if search.Pid != 0 {
			err = errors.Join(err, search.Run())
		}
	}
	return err
}

// An alarm is a warning that a program can log and carry on, so that no client need notice.
type alarm struct {
	says      string
	explained string // a pattern of the causes that the check's faults give it, if there are any
}

// outages are the causes of a failed save that lie in the cluster or the disk, and not in the session.
const outages = `outcome is unknown|spool is full|context (canceled|deadline exceeded)|etcdserver: |input/output error|no space left`

var alarms = []alarm{
	{"a session's changes were not saved", outages},
	{"the handler failed", outages + "|does not decrypt, so this node's copy is damaged"}, // see untrueDamage
	{"a session has failed, and its state is left", ""},
	{"a saved chunk of a stream is missing", ""},
	{"it gave back other bytes", ""},
	{"runtime error: ", ""}, // a panic that was caught
	{"panic: ", ""},         // likewise, whatever outage its text or its stack may mention
}

func (a alarm) unexplained(said []string) []string {
	if a.explained == "" {
		return said
	}
	return slices.DeleteFunc(said, regexp.MustCompile(a.explained).MatchString)
}

// readLogs records what only the programs' logs show.
func (w *world) readLogs() {
	changes := 0
	for _, m := range w.machines {
		changes += len(m.logged("a session has new keys"))
		if said := m.untrueDamage(); len(said) > 0 {
			w.write(line{Kind: untrue, Text: fmt.Sprintf("no bit of %s had been flipped, and it said: %s", m.name, said[0])})
		}
		for _, a := range alarms {
			if said := a.unexplained(m.logged(a.says)); len(said) > 0 {
				w.write(line{Kind: alarmed, Text: fmt.Sprintf("%s says %d times: %s", m.name, len(said), said[0])})
			}
		}
	}
	if w.full {
		w.write(line{Kind: rekeyed, N: changes})
	}
}
