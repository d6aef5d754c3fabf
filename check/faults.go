package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A blow is one fault: the seed settles all of it before the run starts.
type blow struct {
	faultKind
	at, lasts time.Duration
	targets   []*machine
	others    []*machine // for a cut, the far side
	size      int64      // of a jump or a delay
	until     func()     // if set, the blow lasts while this runs
}

// A faultKind says whom a fault can hit, and what it does. do breaks, calls wait, and mends.
type faultKind struct {
	name   string
	weight int
	whom   string // kinds of machine or names, by their beginnings; one is drawn, and then one machine
	all    bool   // hit every machine that was drawn
	shared bool   // it needs no hold on the machine, and so overlaps the others there too
	do     func(w *world, b blow, m *machine, wait func())
}

const (
	anyone = "authority relay gateway intake intake source"
	disks  = "intake intake source"
	// Only one of the sources' machines loses its data, so that the others have no excuse.
	forgetful = "intake intake source-0"
	oneCell   = "cell"
)

var faultKinds = []faultKind{
	{name: "kill", weight: 5, whom: anyone, do: kill},
	{name: "restart", weight: 1, whom: "authority relay gateway intake", do: restart},
	{name: "pause", weight: 5, whom: anyone, do: pause},
	{name: "cut", weight: 3, whom: anyone, shared: true, do: cut(true, true)},
	{name: "mute", weight: 2, whom: anyone, shared: true, do: cut(true, false)},
	{name: "deafen", weight: 2, whom: anyone, shared: true, do: cut(false, true)},
	{name: "power cut", weight: 3, whom: disks, do: powerCut},
	{name: "power cut", weight: 1, whom: "intake source", all: true, do: powerCut},
	{name: "wipe", weight: 2, whom: forgetful, do: forget(false)},
	{name: "roll back", weight: 3, whom: forgetful, do: forget(true)},
	{name: "lose a write", weight: 1, whom: oneCell, all: true},
	{name: "full disk", weight: 2, whom: disks, do: fillDisk},
	{name: "failed disk", weight: 1, whom: disks, do: failDisk},
	{name: "slow disk", weight: 2, whom: disks, shared: true, do: turn(syncKnob)},
	{name: "clock jump", weight: 3, whom: anyone, shared: true, do: turn(clockKnob)},
	{name: "outage", weight: 1, whom: "authority", all: true, do: kill},
	{name: "outage", weight: 1, whom: "gateway relay1 relay2 relay3", all: true, do: kill},
}

// cellFaults are dealt too, where there are several cells. Each hits all the nodes of one.
var cellFaults = []faultKind{
	{name: "outage", weight: 2, whom: oneCell, all: true, do: kill},
	{name: "pause", weight: 2, whom: oneCell, all: true, do: pause},
	{name: "power cut", weight: 1, whom: oneCell, all: true, do: powerCut},
	{name: "cut from the other cells", weight: 2, whom: oneCell, all: true, shared: true, do: cut(true, true)},
}

// stops are dealt on top of the other faults, one for about every five.
var stops = []faultKind{
	{name: "stop", weight: 2, whom: anyone, do: stop},
	{name: "stop", weight: 1, whom: "intake", do: stop},
	{name: "stop", weight: 1, whom: oneCell, all: true, do: stop},
}

// storm deals blows for a time, and returns when all are mended.
func (w *world) storm(ctx context.Context, dice *rand.Rand) {
	var wg sync.WaitGroup
	kinds := faultKinds
	if w.cells > 1 {
		kinds = slices.Concat(faultKinds, cellFaults)
	}
	ownDice := rand.New(rand.NewPCG(w.Seed, 1)) // so that a seed's other faults are what they were before there were stops
	for _, b := range slices.Concat(w.deal(dice, kinds, w.Load.Gap), w.deal(ownDice, stops, 5*w.Load.Gap)) {
		wg.Go(func() { w.strike(ctx, b) })
	}
	wg.Wait()
}

func (w *world) deal(dice *rand.Rand, kinds []faultKind, gap time.Duration) (blows []blow) {
	var deck []faultKind
	for _, k := range kinds {
		deck = append(deck, slices.Repeat([]faultKind{k}, k.weight)...)
	}
	for at := time.Duration(0); at < w.Load.Storm; at += time.Duration(dice.ExpFloat64() * float64(gap)) {
		k := draw(dice, deck)
		b := blow{at: at, lasts: time.Duration(dice.Int64N(int64(w.Load.Longest))), faultKind: k}
		b.targets = w.find(draw(dice, strings.Fields(k.whom)))
		if k.whom == oneCell {
			b.targets = w.drawCell(dice)
		}
		dice.Shuffle(len(b.targets), func(i, j int) { b.targets[i], b.targets[j] = b.targets[j], b.targets[i] })
		if !k.all {
			b.targets = b.targets[:1]
		}
		switch k.name {
		case "cut", "mute", "deafen": // from everyone, or from a random half
			whole := dice.IntN(2) == 0
			b.others = slices.DeleteFunc(w.find(""), func(m *machine) bool { return dice.IntN(2) == 0 && !whole || m == b.targets[0] })
		case "cut from the other cells":
			b.others = without(w.find("intake"), b.targets...)
		case "slow disk":
			b.size = int64(draw(dice, []time.Duration{20, 200, 2000}) * time.Millisecond)
		case "clock jump":
			b.size = draw(dice, []int64{3, 25, 200, 2 * 3600, 3 * 86400}) * draw(dice, []int64{-1, 1})
		}
		blows = append(blows, b)
	}
	return blows
}

func draw[T any](dice *rand.Rand, from []T) T { return from[dice.IntN(len(from))] }

func (w *world) strike(ctx context.Context, b blow) {
	sleep(ctx, b.at)
	var names []string
	for _, m := range w.machines { // in one order, so that two blows cannot wait for each other
		if slices.Contains(b.targets, m) {
			names = append(names, m.name)
			if !b.shared {
				m.busy.Lock()
				defer m.busy.Unlock()
			}
		}
	}
	w.write(line{Kind: fault, Text: fmt.Sprintf("%s %v for %v, size %d, from %d", b.name, names, b.lasts.Round(time.Millisecond), b.size, len(b.others))})
	wait := func() { sleep(ctx, b.lasts) }
	if b.until != nil {
		wait = sync.OnceFunc(b.until)
	}
	if b.do == nil {
		w.loseAWrite(b, wait)
		return
	}
	var wg sync.WaitGroup
	for _, m := range b.targets {
		wg.Go(func() { b.do(w, b, m, wait) })
	}
	wg.Wait()
}

func kill(_ *world, _ blow, m *machine, wait func()) {
	m.stop(syscall.SIGKILL)
	wait()
	m.start()
}

func stop(_ *world, _ blow, m *machine, wait func()) {
	m.stop(syscall.SIGTERM)
	wait()
	m.start()
}

func restart(_ *world, _ blow, m *machine, _ func()) {
	m.stop(syscall.SIGTERM)
	m.start()
}

func pause(_ *world, _ blow, m *machine, wait func()) {
	m.signal(syscall.SIGSTOP)
	wait()
	m.signal(syscall.SIGCONT)
}

// cut has the router drop packets from the machine, or to it, without a word to either side.
func cut(from, to bool) func(*world, blow, *machine, func()) {
	return func(w *world, b blow, m *machine, wait func()) {
		var rules []string
		for _, other := range b.others {
			if from {
				rules = append(rules, "from "+m.ip+" to "+other.ip)
			}
			if to {
				rules = append(rules, "from "+other.ip+" to "+m.ip)
			}
		}
		// Each blow has its own priority, so that mending one leaves another's rules alone.
		script := `verb=$1 priority=$2; shift 2; for rule; do echo rule $verb priority $priority $rule blackhole; done | ip -batch -`
		priority := fmt.Sprint(w.cuts.Add(1))
		w.must(shell(script, append([]string{"add", priority}, rules...)...))
		wait()
		w.must(shell(script, append([]string{"delete", priority}, rules...)...))
	}
}

func turn(knob int64) func(*world, blow, *machine, func()) {
	return func(_ *world, b blow, m *machine, wait func()) {
		m.turn(knob, b.size)
		wait()
		m.turn(knob, 0)
	}
}

func powerCut(_ *world, _ blow, m *machine, wait func()) {
	m.stop(syscall.SIGKILL)
	m.failDisk()
	wait()
	m.remount()
	m.start()
}

// cutPowerDuringSaves is aimed at whoever says "saved" too soon. A save takes milliseconds, so a storm's
// power cuts seldom fall inside one. Here both ends are at work, and no sync finishes before the power goes.
func (w *world) cutPowerDuringSaves(ctx context.Context) error {
	const (
		working  = 5 * time.Second // for the sessions to get going again
		stalling = 3 * time.Second
	)
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	sleep(ctx, working)
	w.write(line{Kind: fault, Text: "every disk stalls, and then loses power"})
	var wg sync.WaitGroup
	for _, m := range slices.Concat(w.find("intake"), w.find("source")) {
		wg.Go(func() {
			m.turn(syncKnob, int64(time.Hour))
			sleep(ctx, stalling)
			powerCut(w, blow{}, m, func() { m.turn(syncKnob, 0) })
		})
	}
	wg.Wait()
	return nil
}

func failDisk(_ *world, _ blow, m *machine, wait func()) {
	m.failDisk()
	wait()
	m.stop(syscall.SIGKILL)
	m.remount()
	m.start()
}

func fillDisk(w *world, _ blow, m *machine, wait func()) {
	m.ail()
	// What the program frees meanwhile it may use again, as on any full disk.
	w.must(shell(`fallocate -l $2 $1/filler || cat /dev/zero >$1/rest || true`, m.disk, fmt.Sprint(diskSize)))
	wait()
	// The folder is synced, or the next power cut would bring the filler back for good.
	w.must(shell(`rm -f $1/filler $1/rest; sync $1`, m.disk))
	m.mend()
}

// forget wipes a disk, or puts back a copy that was made when the blow began.
func forget(rollBack bool) func(*world, blow, *machine, func()) {
	return func(w *world, b blow, m *machine, wait func()) {
		if m.kind == "intake" && !w.mayForget() {
			kill(w, b, m, wait)
			return
		}
		if rollBack {
			w.copyDisk(m, m.disk+".old")
			wait()
		}
		m.stop(syscall.SIGKILL)
		w.replaceDisk(m)
		if !rollBack {
			wait()
		}
		m.start()
	}
}

// loseAWrite is the case in which etcd alone loses what it has acknowledged: a minority is behind, the
// rest are killed, and one of those returns with an old disk while the others stay down.
func (w *world) loseAWrite(b blow, wait func()) {
	minority := len(b.targets) / 2
	behind := b.targets[:minority]
	forgets := b.targets[minority]
	keep := b.targets[minority+1:]
	may := w.mayForget()
	if may {
		w.copyDisk(forgets, forgets.disk+".old")
	}
	killAll(behind)
	time.Sleep(5 * time.Second) // their shards move in four
	wait()
	killAll(b.targets[minority:])
	if may {
		w.replaceDisk(forgets)
	}
	startAll(behind)
	forgets.start()
	time.Sleep(5 * time.Second)
	startAll(keep)
}

func killAll(machines []*machine) {
	for _, m := range machines {
		m.stop(syscall.SIGKILL)
	}
}

func startAll(machines []*machine) {
	for _, m := range machines {
		m.start()
	}
}

// mayForget reports whether an intake node may lose its data now. A write is promised to survive
// only while one disk that acknowledged it does, so the last such node must have caught up first,
// and a lone node never may.
func (w *world) mayForget() bool {
	may := w.nodes > 1 && w.whole.CompareAndSwap(true, false)
	if !may {
		w.write(line{Kind: note, Text: "no disk is lost this time: it might have the only copy of a write"})
	}
	return may
}

func (w *world) copyDisk(m *machine, to string) {
	m.signal(syscall.SIGSTOP)
	w.must(shell(`sleep 0.2; [ ! -e $1 ] || cp -a --sparse=always $1 $2`, m.data(), to))
	m.signal(syscall.SIGCONT)
}

// replaceDisk puts the copy in the data's place, or nothing if there is none.
func (w *world) replaceDisk(m *machine) {
	os.Remove(filepath.Join(m.disk+".old", eraFile)) // only a source has one
	w.must(shell(`rm -rf $1; [ ! -e $2.old ] || mv $2.old $1; sync --file-system $2`, m.data(), m.disk))
	if m.kind == "intake" {
		go func() {
			for w.mark.serving() != nil {
				time.Sleep(500 * time.Millisecond)
			}
			w.whole.Store(true)
		}()
	}
}
