package main

// What goes wrong. Two rules keep it fair: a disk is wiped or put back only if the last one
// is serving again and `wick cluster status` has succeeded, and never a lone node's; and only what is in the backup is damaged in the archive.

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/wick/internal/base/when"
)

type storm struct {
	*world
	people    []*person
	calm      when.RWMutex // each fault reads it, and a disaster writes it
	disks     sync.Mutex   // held from the loss of a disk until the cluster is whole again
	archiving sync.Mutex
	rollBacks int // under disks
}

func names(nodes []*node) string {
	var all []string
	for _, n := range nodes {
		all = append(all, n.name)
	}
	return strings.Join(all, ",")
}

// hit does something to nodes that no other fault has, waits, and undoes it.
func (s *storm) hit(op string, nodes []*node, lasts float64, do func() (undo func())) bool {
	for _, n := range nodes {
		if !n.busy.TryLock() {
			return false
		}
		defer n.busy.Unlock()
	}
	undo := do()
	e := Event{Kind: "fault", Op: op, Node: names(nodes), T0: now()}
	sleep(lasts)
	note(e)
	undo()
	return true
}

func (s *storm) halt(signal syscall.Signal, nodes []*node) func() func() {
	return func() func() {
		s.stop(signal, nodes...)
		return func() {
			each(nodes, s.start)
			if len(nodes) == 1 && nodes[0].role == "desk" { // as install.sh does
				go within(5, func() bool { return status(nodes[0]) })
			}
		}
	}
}

// status records what the operator is told.
func status(n *node) bool {
	e := Event{Kind: "operator", Op: "status", Node: n.name, T0: now()}
	out, err := n.operate(10, "wick", "cluster", "status", "intake.toml")
	e.Arg = out
	if err != nil {
		e.Err = err.Error()
	}
	return note(e).Err == ""
}

func pause(nodes []*node) func() func() {
	return func() func() {
		each(nodes, func(n *node) { n.signal(syscall.SIGSTOP) })
		return func() { each(nodes, func(n *node) { n.signal(syscall.SIGCONT) }) }
	}
}

// down takes nodes away in any of four ways.
func (s *storm) down(r *rand.Rand, nodes []*node, lasts float64) {
	switch r.IntN(4) {
	case 0:
		s.hit("kill", nodes, lasts, s.halt(syscall.SIGKILL, nodes))
	case 1:
		s.hit("stop", nodes, lasts, s.halt(syscall.SIGTERM, nodes))
	case 2:
		s.hit("pause", nodes, lasts, pause(nodes))
	default:
		s.hit("isolate", nodes, lasts, func() func() { return machines.cut(nodes, slices.Concat(s.nodes, s.homes)) })
	}
}

func (s *storm) sever(op string, these, those []*node, lasts float64) {
	e := Event{Kind: "fault", Op: op, Node: names(these), Arg: names(those), T0: now()}
	mend := machines.cut(these, those)
	sleep(lasts)
	mend()
	note(e)
}

// drawSwap returns an op for swapDisk.
func drawSwap(r *rand.Rand, n *node) string {
	if _, err := os.Stat(n.spool() + ".old"); err == nil && r.IntN(3) > 0 {
		return "roll back"
	}
	if r.IntN(2) == 0 {
		return "copy"
	}
	return "wipe"
}

// swapDisk stops a desk, and keeps a copy of its disk, or puts an earlier one back, or empties it. It reports false if another fault is in the way.
func (s *storm) swapDisk(r *rand.Rand, n *node, op string) bool {
	if !s.disks.TryLock() {
		return false
	}
	defer s.disks.Unlock()
	old := n.spool() + ".old"
	whole := func() bool { return status(n) && ask(&Event{}, n, "GET", "/readyz", nil, nil) }
	done := s.hit(op, []*node{n}, 3*r.Float64(), func() func() {
		s.stop(pick(r, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}), n)
		n.folder.Lock()
		defer n.folder.Unlock()
		from := n.spool()
		to := old
		if op != "copy" {
			from, to = to, from
		}
		must(os.RemoveAll(to))
		if op != "wipe" {
			sh(s.dir, "cp", "-a", "--sparse=always", from, to)
		}
		if op == "roll back" {
			s.rollBacks++
			if s.rollBacks%2 == 1 { // as a snapshot, which has no stamp to show that it is a copy
				must(os.RemoveAll(filepath.Join(to, "member", "last-served")))
			}
		}
		return func() { s.start(n) }
	})
	if done && op != "copy" {
		s.calm.RUnlock()
		within(500, func() bool { return whole() || quiet.Load() })
		s.calm.RLock()
	}
	return done
}

func (s *storm) strike(r *rand.Rand) {
	s.calm.RLock()
	defer s.calm.RUnlock()
	if !storming.Load() {
		return
	}
	lasts := pick(r, []float64{0.3, 1, 2, 4, 6, 10, 20}) * (0.7 + 0.6*r.Float64())
	desk := pick(r, s.desks)
	one := []*node{desk}
	cell := s.cell(desk.cell)
	switch dice := r.IntN(100); {
	case dice < 26:
		s.down(r, one, lasts)
	case dice < 31:
		s.sever("cut", one, []*node{pick(r, cell)}, 2*lasts)
	case dice < 36:
		s.sever("cut", one, s.role(pick(r, []string{"desk", "relay:1", "relay:3", "authority"})), lasts)
	case dice < 42:
		s.down(r, cell, lasts)
	case dice < 45:
		s.down(r, cell[:(len(cell)+1)/2], lasts)
	case dice < 57 && s.nodesPerCell > 1:
		s.swapDisk(r, desk, drawSwap(r, desk))
	case dice < 66:
		s.down(r, []*node{pick(r, s.those(func(n *node) bool { return n.role != "desk" }))}, lasts)
	case dice < 69:
		s.down(r, s.role(pick(r, []string{"relay:1", "relay:2", "relay:3", "gateway", "authority"})), lasts/2)
	case dice < 72:
		s.sever("cut", []*node{pick(r, s.homes)}, s.nodes, lasts)
	case dice < 80 && s.archiving.TryLock():
		defer s.archiving.Unlock()
		s.failArchive(pick(r, archiveFailures), 1.5*lasts)
	case dice < 90 && s.cells > 1:
		for range 2 { // they return while their own cell may be down
			pick(r, s.people).hurry.Store(true)
		}
		switch r.IntN(5) {
		case 0, 1:
			s.sever("partition", cell, s.desks, 1.5*lasts)
		case 2:
			if !s.restore {
				s.operator("close", desk, "wick", "cluster", "close", "intake.toml", "1")
				sleep(lasts)
				s.operator("open", desk, "wick", "cluster", "open", "intake.toml", "1")
			}
		default:
			s.down(r, cell, 1.5*lasts)
		}
	default:
		killSource(pick(r, s.people))
	}
}

func killSource(p *person) {
	note(Event{Kind: "fault", Op: "kill source", Src: p.name})
	p.process.Load().kill()
}

// archiveFailures are the values of a bucket's failing.
var archiveFailures = []string{"503", "403", "hang", "deny"}

func (s *storm) failArchive(how string, lasts float64) {
	e := Event{Kind: "fault", Op: "archive down", Arg: how, T0: now()}
	if s.archive == "folder" { // as when its disk is not mounted
		e.Arg = "unmounted"
		must(syscall.Mount("none", s.bucket.dir, "tmpfs", 0, ""))
		sleep(lasts)
		must(syscall.Unmount(s.bucket.dir, syscall.MNT_DETACH))
	} else {
		s.bucket.failing.Store(e.Arg)
		sleep(lasts)
		s.bucket.failing.Store("")
	}
	note(e)
}

// blow deals faults until the storm ends, and returns once all are undone. While some cell has no desk
// that serves it deals few, or the record would hold little but requests that failed.
func (s *storm) blow(r *rand.Rand) {
	var wg sync.WaitGroup
	serves := func(n *node) bool { return ask(&Event{Op: "readyz"}, n, "GET", "/readyz", nil, nil) }
	for s.between > 0 && !within(r.ExpFloat64()*s.between, func() bool { return !storming.Load() }) {
		if rand.IntN(3) > 0 && !(slices.ContainsFunc(s.cell(0), serves) && slices.ContainsFunc(s.cell(s.cells-1), serves)) {
			sleep(5)
			continue
		}
		s.calm.RLock()
		own := rand.New(rand.NewPCG(r.Uint64(), 0))
		s.calm.RUnlock()
		wg.Go(func() { s.strike(own) })
	}
	s.calm.Lock() // which waits for the faults that are under way
	defer s.calm.Unlock()
}

func (s *storm) operator(op string, n *node, args ...string) bool {
	_, err := s.command(op, n, args...)
	return err == nil
}

func (s *storm) command(op string, n *node, args ...string) (string, error) {
	e := Event{Kind: "fault", Op: op, Node: n.name, T0: now()}
	out, err := n.operate(60, args...)
	e.Arg = out
	if err != nil {
		e.Err = err.Error()
	}
	note(e)
	return out, err
}

// backUp tries under the faults, and then without them.
func (s *storm) backUp(r *rand.Rand) bool {
	try := func() bool {
		n := pick(r, s.desks)
		n.folder.Lock()
		defer n.folder.Unlock()
		return s.operator("backup", n, "lanternpost-desk", "backup", "desk.toml", filepath.Join(s.dir, "backup"))
	}
	if try() {
		return true
	}
	s.calm.Lock()
	defer s.calm.Unlock()
	return within(60, try)
}

const archiveToo = "and the archive"

// logLag is the most seconds that a restore from the log may lose. A lone desk confirms nothing that its archives lack.
func (s shape) logLag() float64 {
	if s.nodesPerCell == 1 {
		return 0
	}
	return 2
}

// disaster loses every disk of one cell or of all, and perhaps the archive, and restores them as the manual says.
func (s *storm) disaster(r *rand.Rand) {
	sleep(s.storm * 0.2)
	s.backUp(r)
	sleep(s.storm * 0.1)
	if !s.backUp(r) { // the same folder, brought up to date
		return
	}
	s.backedUp.Store(true)
	if s.upgrades { // so the backup is converted too
		s.upgrade(r)
	}
	sleep(s.storm * (0.05 + 0.15*r.Float64()))
	s.disks.Lock()
	defer s.disks.Unlock()
	s.calm.Lock()
	defer s.calm.Unlock()
	lost := s.desks
	first := pick(r, s.desks)
	if s.oneCell {
		lost = s.cell(first.cell)
	}
	within(60, s.well)
	e := Event{Kind: "fault", Op: "disaster", Node: names(lost), T0: now()}
	died := time.Now()
	s.stop(syscall.SIGKILL, lost...)
	backup := filepath.Join(s.dir, "backup")
	if s.salvages {
		backup = s.salvage(first)
	}
	for _, n := range lost {
		must(os.RemoveAll(n.spool()))
		must(os.RemoveAll(n.spool() + ".old"))
	}
	if len(lost) == len(s.desks) && !s.salvages && r.IntN(2) == 0 {
		e.Arg = archiveToo
		s.stale.Store(true)
		rehired.Add(1)
		s.bucket.mu.Lock()
		must(os.RemoveAll(s.bucket.dir))
		s.bucket.mu.Unlock()
	} else {
		note(Event{Kind: "fault", Op: "backup", Arg: "the log", T0: e.T0 - s.logLag(), T: e.T0})
	}
	if s.upgrades {
		s.convert(r, first, "backup", "desk.toml", backup, backup+"-converted")
		backup += "-converted"
	}
	if left := slices.DeleteFunc(slices.Clone(s.desks), func(n *node) bool { return slices.Contains(lost, n) }); len(left) > 0 {
		var mu sync.Mutex // what the other cell can still show must lose nothing
		each(everyone, func(p *person) {
			if id, known := p.id.Load().(string); known && read(Event{Who: staff[0], Src: p.name, Conv: id}, left[0]).good() {
				mu.Lock()
				e.Toks = append(e.Toks, p.name)
				mu.Unlock()
			}
		})
	}
	sleep(3)
	for cell := range s.cells {
		if desks := s.cell(cell); slices.Contains(lost, desks[0]) {
			restore := []string{"lanternpost-desk", "restore", "desk.toml", backup,
				"--root", filepath.Join(s.dir, "root.key"), "--died", died.UTC().Format(time.RFC3339)}
			if e.Arg == archiveToo {
				restore = append(restore, "--desks-are-off")
			}
			s.operator("restore", pick(r, desks), restore...)
		}
	}
	each(lost, s.start)
	within(60, s.well)
	if e.Arg == archiveToo {
		for _, name := range staff {
			var err error
			if !within(60, func() bool { err = s.hire(name); return err == nil }) {
				mark("stuck", "after a restore: "+err.Error())
			}
		}
		rehired.Add(1)
	}
	note(e) // from here on the restore excuses nothing
	s.restored.Store(e.Arg != archiveToo)
	for _, p := range s.people {
		if p.withheld.Load() {
			p.hurry.Store(true)
		}
	}
}

// salvage makes a backup of one disk. Its desk was well when it was killed, so that has all but the last moments.
func (s *storm) salvage(n *node) (folder string) {
	folder = filepath.Join(s.dir, "salvage")
	must(os.MkdirAll(folder, 0o700))
	s.operator("restore", n, "wick", "cluster", "salvage", "intake.toml", filepath.Join(folder, "spool.backup"), "--accept-loss")
	return folder
}

// rot damages a third of the parts in both archives, and later mends it from the backup.
func (s *storm) rot(r *rand.Rand) {
	sleep(s.storm * 0.35)
	if !s.backUp(r) {
		return
	}
	e := Event{Kind: "fault", Op: "damage", T0: now()}
	s.archiving.Lock()
	for _, file := range filesIn(filepath.Join(s.bucket.dir, bucketNames[0])) {
		name := filepath.Base(filepath.Dir(file))
		if strings.HasPrefix(file, "log/") || name == "mark" {
			continue
		}
		_, err := os.Stat(filepath.Join(s.dir, "backup", "archive", name[:2], name, filepath.Base(file)))
		stored, _ := os.ReadFile(filepath.Join(s.bucket.dir, bucketNames[0], file))
		if err != nil || len(stored) == 0 || r.IntN(3) > 0 {
			continue
		}
		e.Toks = append(e.Toks, file)
		stored[r.IntN(len(stored))] ^= 4
		switch r.IntN(3) {
		case 0:
			stored = nil
		case 1:
			stored = stored[:len(stored)/2]
		}
		s.bucket.replace(file, stored)
	}
	s.archiving.Unlock()
	sleep(s.storm * 0.35)
	s.calm.Lock()
	defer s.calm.Unlock()
	for _, file := range e.Toks {
		s.bucket.replace(file, nil)
	}
	s.operator("restore", s.desks[0], "lanternpost-desk", "restore", "desk.toml", filepath.Join(s.dir, "backup"), "--archive-only")
	note(e)
}

// twins has a cell die while a crowd begins, so that some go on to the other and leave an empty twin.
// Then the cells change places, and editors work at the one that is up.
func (s *storm) twins(r *rand.Rand, crowd []*person) {
	a := s.cell(0)
	b := s.cell(1)
	var arriving sync.WaitGroup
	for _, p := range crowd {
		p.launch()
	}
	sleep(3)
	for i, p := range crowd {
		arriving.Go(func() {
			sleep(8 * float64(i) / float64(len(crowd)))
			p.visit(1)
		})
	}
	within(30, func() bool { return slices.ContainsFunc(crowd, func(p *person) bool { return p.began.Load() }) })
	e := Event{Kind: "fault", Op: "pause", Node: names(a), T0: now()}
	var wake func()
	if r.IntN(2) == 0 {
		wake = pause(a)()
	} else { // its way out fails a little before it does
		e.Op = "kill"
		mend := machines.cut(a, slices.Concat(b, s.role("relay:1")))
		sleep(3)
		wake = s.halt(syscall.SIGKILL, a)()
		e.T0 = now()
		mend()
	}
	within(45, func() bool { return !slices.ContainsFunc(crowd, func(p *person) bool { return !p.began.Load() }) })
	sleep(8)
	beats := map[*person]*beat{}
	for i, p := range crowd {
		beats[p] = (&beat{w: s.world, r: rand.New(rand.NewPCG(r.Uint64(), 0)), p: p})
		if i%4 == 3 && p.began.Load() {
			e := beats[p].event("")
			e.Who = "bob"
			e.Arg = "bob"
			try := e
			try.Op = "editors"
			ask(&try, b[0], "PATCH", "/api/conversations/"+e.Conv, map[string]any{"editors": []string{"bob"}}, nil)
			note(try)
		}
	}
	s.hit("kill", b, 0, func() func() {
		s.stop(syscall.SIGKILL, b...)
		note(e)
		wake()
		within(60, func() bool { return ask(&Event{}, a[0], "GET", "/readyz", nil, nil) })
		sleep(5)
		each(crowd, func(p *person) {
			bt := beats[p]
			e := bt.event("")
			e.Who = staff[0]
			if !p.began.Load() || !read(e, a[0]).good() {
				return
			}
			switch slices.Index(crowd, p) % 4 {
			case 0:
				e.Op = "delete"
				insistAsSeen(bt.r, a, e, "DELETE", nil)
			case 1:
				bt.file(a, e, "editors", []string{e.Who}, e.Who)
			default:
				bt.reply(a)
			}
		})
		return func() { each(b, s.start) }
	})
	arriving.Wait()
}
