// Record runs a whole tip line under faults, records what its clients send and get back, and judges the record.
// It is built by the script run: see README.md.
package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

type shape struct {
	name                  string
	cells, nodesPerCell   int
	archive               string // bucket or folder
	losesArchives         bool   // see mirror.go
	oneArchive            bool
	fold, admit           int     // settings, or 0 for the default
	sources, crowd        int     // full sources, and light ones
	storm, between        float64 // its seconds, and the mean seconds between faults
	returns               float64 // scales how often sources change device
	restore, rot, twins   bool
	chores                bool
	upgrades, sick, sited bool
	recent                bool // the upgrade is from level 6, and not 4
	sealed, hostile       bool
	converts              bool  // to sealing, in the storm
	salvages              bool  // the disaster leaves one disk, and no backup
	oneCell               bool  // is all that a disaster takes
	oneProcess            bool  // has the desks and everyone else in it, so nothing can be seized
	large                 int64 // the size of one more document
}

// slowness keeps the record of a long storm small.
func (s shape) slowness() float64 { return max(1, s.storm/400) }

// arrivals is the mean of the seconds before one of the crowd comes.
func (s shape) arrivals() float64 {
	if s.chores {
		return s.storm * 0.4
	}
	return s.storm / 10 * float64(s.cells*s.cells)
}

var shapes = []string{"three", "cells", "lone", "restore", "full", "damage", "cells-restore", "large", "lone-restore", "spool", "twins"}

// namedShapes run only when they are asked for, so that each seed keeps its shape.
var namedShapes = []string{"chores", "cells-chores", "sick", "sites", "salvage", "upgrade", "cells-upgrade", "lone-upgrade", "upgrade-restore", "cells-upgrade-restore",
	"sealed", "cells-sealed", "sealed-restore", "sealing", "upgrade-sealing", "hostile", "recent-upgrade", "cells-recent-upgrade", "recent-upgrade-restore",
	"mirror", "cells-mirror", "lone-mirror"}

func shapeOf(name string, r *rand.Rand) shape {
	s := shape{name: name, cells: 1, nodesPerCell: 3, archive: "bucket", fold: pick(r, []int{1, 2, 5, 20}), sources: 12, crowd: 48, storm: 170, between: 3 + 3*r.Float64(), returns: 1}
	if strings.HasPrefix(name, "cells") {
		s.cells = 2
	}
	if strings.HasPrefix(name, "lone") {
		s.nodesPerCell = 1
		s.archive = "folder"
		s.between = 2 * s.between
	}
	s.restore = strings.HasSuffix(name, "restore")
	s.upgrades = strings.Contains(name, "upgrade")
	s.recent = strings.Contains(name, "recent")
	s.sealed = strings.Contains(name, "sealed")
	switch name {
	case "sealing", "upgrade-sealing":
		s.converts = true
		s.fold = 5
	case "hostile":
		s = shape{name: name, cells: 1, nodesPerCell: 1, archive: "folder", storm: s.storm, sealed: true, hostile: true}
	case "salvage":
		s.restore = true
		s.salvages = true
	case "sick", "sites":
		s.sick = name == "sick"
		s.sited = !s.sick
		s.between = 0
		s.returns = 0.3
	case "chores", "cells-chores":
		s.chores = true
		s.sources = 4
		s.crowd = 90
	case "full":
		s.admit = 36
		s.crowd = 40
		s.returns = 2
	case "mirror", "cells-mirror", "lone-mirror":
		s.losesArchives = true
	case "damage":
		s.rot = true
		s.fold = 2
		s.returns = 1.5
	case "spool":
		s.oneArchive = true
		s.fold = 0
	case "large": // every setting is the default
		megabytes, err := strconv.Atoi(os.Getenv("LARGE_MB"))
		if err != nil {
			megabytes = 100
		}
		s.large = int64(megabytes) << 20
		s.fold = 0
		s.sources = 8
		s.between = 10
	case "twins":
		s.cells = 2
		s.twins = true
		s.sources = 0
		s.crowd = 60
		s.between = 0
		s.storm = 0
	}
	if all := slices.Concat(shapes, namedShapes); !slices.Contains(all, name) {
		must(fmt.Errorf("the shapes are %v", all))
	}
	if seconds, err := strconv.Atoi(os.Getenv("STORM")); err == nil {
		s.storm = float64(seconds)
	}
	if seconds, err := strconv.Atoi(os.Getenv("FOLD")); err == nil {
		s.fold = seconds
	}
	return s
}

var (
	storming, quiet atomic.Bool
	everyone        []*person
)

func main() {
	switch args := os.Args[1:]; args[0] {
	case "source":
		runChild(context.Background(), args[1], args[2], args[3], os.Stdin, os.Stdout)
	case "judge":
		os.Exit(judge(readRecord(args[1])))
	case "run":
		seed, err := strconv.ParseUint(args[2], 10, 64)
		must(err)
		name := shapes[seed%uint64(len(shapes))]
		if len(args) > 3 {
			name = args[3]
		}
		limit, _ := strconv.Atoi(os.Getenv("LIMIT"))
		r := rand.New(rand.NewPCG(seed, 0))
		w := &world{dir: args[1], shape: shapeOf(name, r)}
		os.Exit(judge(w.record(seed, r, float64(cmp.Or(limit, 700)))))
	}
}

// record runs for at most so many seconds, and returns what happened.
func (w *world) record(seed uint64, r *rand.Rand, limit float64) []*Event {
	file, err := os.Create(filepath.Join(w.dir, "record.jsonl"))
	must(err)
	record.file = bufio.NewWriter(file)
	var over atomic.Bool
	go func() { w.run(seed, r); over.Store(true) }()
	if !within(limit, over.Load) {
		fmt.Println("The run is out of time.")
	}
	return recorded()
}

func mark(op, trouble string) { note(Event{Kind: "mark", Op: op, Err: trouble}) }

func (w *world) run(seed uint64, r *rand.Rand) {
	dice := func(n int) *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(n))) }
	w.oneCell = w.restore && seed%2 == 0
	note(Event{Kind: "mark", Op: "shape", Arg: fmt.Sprintf("seed %d %+v", seed, w.shape), Pos: []int{w.cells, w.nodesPerCell, w.admit}})
	if w.upgrades {
		earlier.Store(new(filepath.Join(w.dir, "bin", "earlier")))
	}
	if w.sealed {
		mark("sealed", "")
	}
	w.open()
	accounts := slices.Concat(staff, guests)
	if w.chores {
		accounts = slices.Concat(accounts, racers, []string{besieged, namesake})
	}
	for _, name := range accounts {
		var err error
		within(60, func() bool { err = w.hire(name); return err == nil })
		must(err)
	}
	if w.hostile {
		w.runHostile(seed)
		return
	}
	if w.sealed {
		w.startEnroller()
		w.enrolStaff()
	}
	for i := range w.sources + w.crowd {
		everyone = append(everyone, newPerson(w, seed, i, i >= w.sources))
	}
	s := &storm{world: w, people: everyone[:w.sources]}
	crowd := everyone[w.sources:]

	storming.Store(true)
	var work, lives sync.WaitGroup
	for i, p := range s.people {
		arrives := 8 * r.Float64()
		if i%4 == 3 && w.admit == 0 {
			arrives = w.storm * 0.6 * r.Float64()
		}
		if i == 0 && w.large > 0 {
			p.moves = 0
			p.documents = 0
			lives.Go(func() { p.sendLarge(w.large) })
		} else {
			lives.Go(func() { p.live(arrives) })
		}
		p.editors = &beat{w: w, r: dice(300 + i), p: p}
		work.Go(func() { p.editors.work(i%3 == 0 && i > 0) })
		work.Go((&beat{w: w, r: dice(350 + i), p: p}).watch)
	}
	for i, n := range w.desks {
		work.Go(func() { w.browse(dice(400+i), n) })
	}
	if w.chores {
		p := crowd[0]
		crowd = crowd[1:]
		work.Go(func() { w.succeed(dice(514), p) })
		work.Go(func() { w.doChores(dice, crowd) })
	}
	if w.twins {
		s.twins(dice(1), crowd)
	} else {
		for _, p := range crowd {
			lives.Go(func() {
				// On a full line the crowd must not take the seats of those who are to return.
				within(120, func() bool {
					return w.admit == 0 || !slices.ContainsFunc(s.people, func(p *person) bool { return !p.began.Load() })
				})
				if !within(12+p.r.ExpFloat64()*w.arrivals(), func() bool { return !storming.Load() }) {
					p.launch()
					p.visit(p.r.IntN(4))
				}
				p.settled.Store(true)
			})
		}
		sleep(15)
		within(45, s.people[0].began.Load)
		work.Go(func() { s.blow(dice(1)) })
		work.Go(func() { w.dismiss(dice(2)) })
		var story sync.WaitGroup
		if w.restore {
			story.Go(func() { s.disaster(dice(3)) })
		}
		if w.losesArchives {
			story.Go(func() { s.loseEitherArchive(dice(3)) })
		}
		if w.rot {
			story.Go(func() { s.rot(dice(3)) })
		}
		if w.sealed {
			story.Go(func() { s.changeStaff(dice(5)) })
		}
		if w.story != nil {
			story.Go(func() { w.story(s, dice(7)) })
		}
		work.Go(func() { s.crashPrograms(dice(6)) })
		switch {
		case w.converts:
			sleep(w.storm * 0.3)
			if w.upgrades {
				s.upgrade(dice(4))
			}
			s.turnSealingOn(dice(5))
			sleep(w.storm * 0.6)
		case w.sick:
			s.sicken(dice(3))
		case w.sited:
			s.loseSites(dice(3))
		case w.upgrades && !w.restore:
			sleep(w.storm * 0.4)
			s.upgrade(dice(4))
			sleep(w.storm * 0.3)
		default:
			sleep(w.storm)
		}
		story.Wait()
	}
	storming.Store(false)
	s.calm.Lock()
	mark("the faults are over", "")
	s.calm.Unlock()
	w.drain(&work)
	if w.sealed || w.converts {
		s.settleKeys()
	}
	quiet.Store(true)
	w.inspect()
	w.clearUp()
}

// sendLarge sends one document as fast as it will go, and chats meanwhile.
func (p *person) sendLarge(size int64) {
	within(60, p.open)
	p.upload(size)
	var hurried *process
	for ; !quiet.Load(); sleep(3) {
		p.settled.Store(p.tend())
		if pr := p.process.Load(); pr != nil && pr.open && pr != hurried {
			hurried = pr
			p.do(order{Op: "fast"}, Event{})
		} else if pr != nil && pr.open && storming.Load() {
			p.send()
		} else if p.began.Load() && p.r.IntN(5) == 0 { // for the record to show how far it has got
			read(Event{Who: staff[0], Src: p.name, Conv: p.id.Load().(string)}, p.w.desks[0])
		}
	}
}

// drain waits until the desks are well, and everything that is under way has arrived.
func (w *world) drain(work *sync.WaitGroup) {
	patience := 180 + float64(w.large>>20)*1.3 // README.md gives 784 KiB/s
	end := now() + patience
	if !within(120, w.well) {
		status, _ := w.desks[0].operate(15, "wick", "cluster", "status", "intake.toml")
		mark("stuck", "two minutes after the last fault the desks are not well: "+status)
		return
	}
	mark("the desks are well", "")
	var stopped atomic.Bool
	go func() { work.Wait(); stopped.Store(true) }()
	var late string
	done := func() bool {
		var mu sync.Mutex
		late = ""
		if !stopped.Load() {
			late = "the editors"
			return false
		}
		each(everyone, func(p *person) {
			if !w.drained(p) {
				mu.Lock()
				defer mu.Unlock()
				late += p.name + " "
			}
		})
		return late == ""
	}
	// Twice over, since a session may be about to hear that it has failed.
	if !within(end-now(), func() bool { return done() && !within(4, func() bool { return !done() }) }) {
		mark("stuck", fmt.Sprintf("%s had not finished %.0f s after the last fault", late, patience))
	}
	mark("drained", "")
}

func (w *world) drained(p *person) bool {
	pr := p.process.Load()
	if !p.settled.Load() && !w.twins {
		return false
	}
	if pr == nil || pr.view.Load() == nil || p.light && pr.view.Load().Over {
		return true
	}
	if v := pr.view.Load(); v.Over || v.Gone || !p.began.Load() || slices.ContainsFunc(v.Items, func(i Item) bool { return i.State == waiting }) {
		return false
	}
	if p.light && !w.twins && !w.restore {
		return true
	}
	waits := func(e replyState) bool {
		// P13 asks that "all is delivered". This one was, and only its receipt was lost with the disks. One that no screen has shown still waits.
		delivered := e.Delivery == "unknown" && w.restore && p.leftBehind(pr.view.Load(), tokenOf(e.Text))
		return e.Delivery != "" && e.Delivery != "saved" && !delivered
	}
	for _, who := range staff { // the desk must agree that the session runs, and that no reply waits
		var t struct {
			Source  string
			Length  int
			Entries []replyState
		}
		e := Event{Who: who}
		path := "/api/conversations/" + p.id.Load().(string)
		if ask(&e, w.desks[0], "GET", path+"?from=99999", nil, into(&t)) && ask(&e, w.desks[0], "GET", fmt.Sprint(path, "?from=", max(t.Length-100, 0)), nil, into(&t)) {
			for i, entry := range t.Entries {
				if waits(entry) && !(w.stale.Load() && passedOver(t.Entries[i:]) && p.hasAgain(tokenOf(entry.Text))) {
					return false
				}
			}
			return t.Source != "failed"
		}
		if e.Status != 404 {
			return false
		}
	}
	return false // its source has yet to hear that it is gone
}

// inspect reads everything back, at every desk and as every editor.
func (w *world) inspect() {
	sleep(2)
	ids := map[string]string{}
	for _, p := range everyone {
		for id := range p.ids.Range {
			ids[id.(string)] = p.name
		}
	}
	var mu sync.Mutex
	each(w.desks, func(n *node) {
		health(n, true)
		each(staff, func(who string) {
			counts(Event{Who: who}, n)
			list(Event{Who: who}, n, "", marker)
			for _, view := range views {
				for _, row := range list(Event{Who: who}, n, view, "").List.Rows {
					mu.Lock()
					ids[row.ID] += ""
					mu.Unlock()
				}
			}
		})
	})
	threads := map[string]*Event{}
	each(slices.Collect(maps.Keys(ids)), func(id string) {
		for i, who := range staff {
			for j, n := range w.desks {
				if strings.HasPrefix(ids[id], "c") && j != (i+int(id[0]))%len(w.desks) {
					continue
				}
				if e := read(Event{Who: who, Src: ids[id], Conv: id}, n); e.Thread != nil {
					mu.Lock()
					threads[id] = e
					mu.Unlock()
				}
			}
		}
	})
	turns := make(chan struct{}, 12)
	each(slices.Collect(maps.Keys(threads)), func(id string) {
		turns <- struct{}{}
		defer func() { <-turns }()
		t := threads[id]
		r := rand.New(rand.NewPCG(rand.Uint64(), 0))
		e := Event{Who: t.Who, Src: t.Src, Conv: id}
		view := ""
		if t.Thread.Spam {
			view = "spam"
		}
		if t.Thread.Aside {
			view = "aside"
		}
		for _, entry := range t.Thread.Entries {
			if entry.State == "verified" && !entry.Deleted {
				w.download(e, pick(r, w.desks), entry)
			}
			if kind, _ := kindOf(entry.Tok); kind != 0 && r.IntN(len(t.Thread.Entries)) < 8 {
				list(e, pick(r, w.desks), view, entry.Tok)
			}
		}
		if !strings.HasPrefix(t.Src, "c") {
			w.export(e, pick(r, w.desks))
		}
		if w.sealed || w.converts {
			w.envelopes(e, t.Thread.Length)
		}
	})
	each([]*node{w.desks[0], w.desks[len(w.desks)-1]}, audit)
	for _, p := range everyone {
		if pr := p.process.Load(); pr != nil && pr.view.Load() != nil {
			note(Event{Kind: "view", Op: "last", Src: p.name, Device: p.device, View: pr.view.Load(), Final: true})
		}
	}
	if (w.sealed || w.converts) && !w.oneProcess {
		w.seizeSealed()
	}
	mark("inspected", "")

	// Last, everything is deleted.
	each(slices.Collect(maps.Keys(threads)), func(id string) {
		t := threads[id]
		r := rand.New(rand.NewPCG(rand.Uint64(), 0))
		e := Event{Kind: "editor", Who: t.Who, Conv: id}
		if len(t.Thread.Editors) > 0 {
			ask(&e, w.desks[0], "PATCH", asSeen(e, w.desks), map[string]any{"editors": []string{}}, nil)
		}
		insistAsSeen(r, w.desks, Event{Op: "clear", Who: staff[0], Conv: id}, "DELETE", nil)
	})
}

var alarming = regexp.MustCompile(`(?m)^(panic:|fatal error:).*|^.*: panic: .*|^.*"level":"(?i:error|fatal|panic)".*is damaged.*`)

// belongsToNoConversation reports whether a file of the archive is of the log or of an earlier release's memos, or else a part 0:
// a mark, a probe or a bundle of the audit log.
func belongsToNoConversation(file string) bool {
	return strings.Contains(file, "/log/") || filepath.Base(file) == "0" || strings.HasSuffix(filepath.Dir(file), "-memo") || strings.Contains("/"+file, "/log/")
}

// clearUp looks for what is left in the archive, for plain text on any disk, and for crashes in the logs.
func (w *world) clearUp() {
	w.lingering.Wait()
	for _, p := range everyone {
		p.process.Load().kill()
	}
	var left []string
	// After a restore there are parts that nothing names.
	if !w.restore && !w.rot && !within(45, func() bool {
		left = slices.DeleteFunc(filesIn(w.bucket.dir), belongsToNoConversation)
		return len(left) == 0
	}) {
		note(Event{Kind: "mark", Op: "left in the archive", Toks: left})
	}
	w.stop(syscall.SIGTERM, w.nodes...)
	for _, file := range filesIn(w.dir) {
		if strings.HasPrefix(file, "bin/") || file == "record.jsonl" {
			continue
		}
		if info, err := os.Stat(filepath.Join(w.dir, file)); err != nil || info.Size() > 300<<20 {
			continue
		}
		text, _ := os.ReadFile(filepath.Join(w.dir, file))
		if bytes.Contains(text, []byte(marker)) {
			mark("plain text", file)
		}
		if strings.HasPrefix(file, "logs/") {
			if line := alarming.Find(text); line != nil {
				mark("alarm", file+": "+string(line))
			}
		}
	}
	mark("end", "")
}
