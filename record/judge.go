package main

// The judge reads nothing but the record. Each finding names a promise of PROMISES.md.
//
// A request that got no definite answer may have been served, even a minute later. A deletion or a
// restore excuses the loss of only what it could have taken.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
)

const (
	late   = 60 // seconds after which a request with no answer can no longer take effect
	moment = 10 // by which a list may be behind
	noting = 5  // in which a source's choice reaches an archive that works
)

// A fact says that the newsroom had something at a time.
type fact struct {
	tok         string
	pos         int // or -1
	from, known float64
}

// A wipe is a deletion, or a restore of a backup that was begun at keeps.
type wipe struct {
	from, until, keeps  float64
	restore, archiveToo bool
	logged              bool // the restore is from the log
}

// spares reports that a restore must have kept an editor's act that takes access away. A 202 says that the log may lack it.
func (w wipe) spares(act *Event) bool {
	takes := act.Op == "delete" || act.Op == "shred" || act.Op == "editors" && act.Arg != ""
	return w.logged && takes && act.good() && act.Status != 202 && act.T < w.from
}

// A file is all that the record has of one source.
type file struct {
	name, id string   // the ID is the last that its source was told
	named    []*Event // the screens that showed another ID than before
	events   []*Event // in the order in which they ended
	byOp     map[string][]*Event
	facts    []fact
	wipes    []wipe
	cleared  []*Event          // the purges and the like among those
	offers   map[string]*Event // the first try of each token
}

type court struct {
	events            []*Event
	files             map[string]*file
	cells, per, seats int
	inspected, sealed bool
	restores          []wipe
	findings          map[string][]string
	checks            map[string]int
	threads           map[string]*Thread // at the end, by ID
}

// hold counts a check of a promise, and notes a finding if it fails. The rule's text groups the findings.
func (c *court) hold(ok bool, rule string, e *Event, what ...any) {
	promise, _, _ := strings.Cut(rule, " ")
	c.checks[promise]++
	if !ok {
		where := strings.Join(strings.Fields(fmt.Sprint(e.Kind, " ", e.Op, " ", e.Src, " ", e.Who, " ", e.Node)), " ")
		c.findings[rule] = append(c.findings[rule], fmt.Sprintf("%.2f-%.2f %s: %s", e.T0, e.T, where, strings.TrimSpace(fmt.Sprintln(what...))))
	}
}

// until is the last time at which a request could take effect.
func until(e *Event) float64 {
	if e.open() {
		return e.T + late
	}
	return e.T
}

// began reports whether something of a kind, which may have had an effect, began before a time.
func (f *file) began(op string, before float64, tok ...string) bool {
	return slices.ContainsFunc(f.byOp[op], func(e *Event) bool {
		return e.T0 < before && (e.good() || e.open()) && (len(tok) == 0 || slices.Contains(e.Toks, tok[0]))
	})
}

func (f *file) excused(a fact, by float64) bool {
	tip := f.offers[a.tok] != nil && f.offers[a.tok].Op != "write"
	receipt := tip && f.offers[a.tok].Op == "upload" && a.pos < 0
	return slices.ContainsFunc(f.wipes, func(w wipe) bool {
		if w.logged && receipt && a.known < w.from {
			return false
		}
		clearance := slices.ContainsFunc(f.cleared, func(e *Event) bool { return e.T0 == w.from }) // which may take no tip
		return w.from < by && w.until > a.from && a.known > w.keeps && !(tip && clearance)
	})
}

func (f *file) wiped(by float64) bool {
	return slices.ContainsFunc(f.wipes, func(w wipe) bool { return w.from < by })
}

// mayHaveTaken reports whether a deletion or a restore came after one of some things was first offered, and before a time.
func (f *file) mayHaveTaken(by float64, toks ...string) bool {
	return slices.ContainsFunc(toks, func(tok string) bool {
		return f.offers[tok] != nil && f.excused(fact{from: f.offers[tok].T0, known: by}, by)
	})
}

func (f *file) restored(from, to float64) bool {
	return slices.ContainsFunc(f.wipes, func(w wipe) bool { return w.restore && w.from < to && w.until > from })
}

func (c *court) faulted(op string, from, to float64) bool {
	return slices.ContainsFunc(c.faults(), func(e *Event) bool { return e.Op == op && e.T0 < to && e.T > from })
}

// forgotten reports that a restore may have undone a source's choice by a time: the backup lacks it, and so may the archive.
// A choice does not wait for an archive that is down. It gets there just after it is confirmed, and so is unsure if the spool is lost then.
// A voiding does wait, unless an earlier release made it. Only the wipes of its own conversation count.
// A restore that has lost the archive too knows it, and must withhold every history. P44 then lets a void codename open a session.
func (c *court) forgotten(wipes []wipe, e *Event, by float64) bool {
	return slices.ContainsFunc(wipes, func(w wipe) bool {
		waits := e.Op == "void" && len(c.files[e.Src].named) > 0 && !c.files[e.Src].renamed(by)
		unsure := !waits && (e.T+noting > w.from || c.faulted("archive down", e.T0, e.T+noting))
		if w.archiveToo {
			unsure = e.Op == "void"
		}
		return w.restore && w.from < by && e.T > w.keeps && e.T0 < w.until && unsure
	})
}

// withholds reports that a source's choice still stands. It does not for a conversation that began again, as one that the backup lacked.
func (c *court) withholds(f *file, choice *Event, by float64) bool {
	return !c.forgotten(f.wipes, choice, by) && !slices.ContainsFunc(f.wipes, func(w wipe) bool {
		inBackup := slices.ContainsFunc(f.facts, func(a fact) bool {
			deletedFirst := func(d wipe) bool { return !d.restore && d.until > a.from && c.faulted("backup", d.from, w.from) }
			return a.known < w.keeps && !slices.ContainsFunc(f.wipes, deletedFirst)
		})
		return w.from < by && choice.T0 <= w.until && !inBackup
	})
}

func (c *court) faults() []*Event { return c.files["faults"].events }

// owed returns what the newsroom must still have, for a request.
func (f *file) owed(from, to float64) (facts []fact) {
	for _, a := range f.facts {
		if a.known < from && !f.excused(a, to) {
			facts = append(facts, a)
		}
	}
	return facts
}

// possible returns the requests, of those that is picks, whose value a setting may have for e. Nil stands for its first value.
func (f *file) possible(e *Event, is func(*Event) bool) (may []*Event) {
	var sets []*Event
	var settled float64 // when the last began that is sure to have been served before e
	for _, s := range f.events {
		if s.Kind == "editor" && (is(s) || s.Op == "delete") && s != e && s.T0 < e.T && (s.good() || s.open()) {
			sets = append(sets, s)
			undone := slices.ContainsFunc(f.wipes, func(w wipe) bool { return w.restore && w.from < e.T && w.until > s.T0 && s.T > w.keeps && !w.spares(s) })
			if s.good() && s.T < e.T0 && !undone && s.Arg != partOfAPage {
				settled = max(settled, s.T0)
			}
		}
	}
	cleared := slices.ContainsFunc(f.cleared, func(s *Event) bool { return s.T0 < e.T && until(s) >= settled })
	if settled == 0 || cleared || f.restored(settled, e.T) && len(f.owed(e.T0, e.T)) == 0 {
		may = append(may, nil)
	}
	for _, s := range sets {
		if until(s) >= settled && s.Op == "delete" {
			may = append(may, nil)
		} else if until(s) >= settled {
			may = append(may, s)
		}
	}
	return may
}

func (f *file) values(e *Event, op, first string) (values []string) {
	for _, s := range f.possible(e, func(s *Event) bool { return s.Op == op }) {
		values = append(values, first)
		if s != nil {
			values[len(values)-1] = s.Arg
		}
	}
	return values
}

// admits reports whether e's editor may be let in, and whether they may be kept out.
func (f *file) admits(e *Event) (in, out bool) {
	for _, list := range f.values(e, "editors", "") {
		listed := list == "" || slices.Contains(strings.Split(list, ","), e.Who)
		in = in || listed
		out = out || !listed
	}
	return in, out
}

func judge(events []*Event) (status int) {
	c := &court{events: events, files: map[string]*file{"faults": {}}, findings: map[string][]string{}, checks: map[string]int{}, threads: map[string]*Thread{}}
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.T, b.T) })
	if i := slices.IndexFunc(events, func(e *Event) bool { return e.Op == "inspected" }); i >= 0 { // then everything is deleted
		c.inspected = true
		c.events = append(events[:i], slices.DeleteFunc(events[i:], func(e *Event) bool { return e.Src != "" })...)
	}
	c.gather()
	for _, e := range c.events {
		f := c.files[e.Src]
		switch {
		case e.Kind == "editor":
			c.request(f, e)
		case e.Kind == "exit":
			c.hold(e.Op != "by itself", "P14 a program stopped by itself", e, e.Status, e.Err)
			c.hold(e.Op != "hung", "P14 a program that was asked to stop had not in 40 s", e)
		case e.Op == "status" && e.Err == "": // a node that has no spool open says "0 of 0 MiB"
			c.hold(!strings.Contains(e.Arg, " of 0 MiB"), "P20 wick cluster status succeeded, and a node had yet to open its spool", e, strings.Join(strings.Fields(e.Arg), " "))
		case e.Kind == "fault" && e.Op == "restore":
			c.hold(e.Err == "", "P65 a restore failed", e, e.Arg)
		case e.Kind == "mark":
			c.hold(e.Op != "stuck", "P13 not everything went on once the faults were over", e, e.Err)
			c.hold(e.Op != writtenAgain || c.mayPassOver(e), "P13 a reply had to be written again, and limit 2 does not excuse that", e, e.Err)
			c.hold(e.Op != "plain text", "P37 a disk or a log has plain text", e, e.Err)
			c.hold(e.Op != "alarm", "P14 a log tells of a panic, or calls a sound disk damaged", e, e.Err)
			c.hold(e.Op != "left in the archive", "P56 parts are in the archive 45 s after everything was deleted", e, e.Toks)
		}
	}
	for name, f := range c.files {
		if name != "faults" {
			c.source(f)
			c.ending(f)
			c.names(f)
			c.notices(f)
		}
	}
	c.chores()
	c.strays()
	c.longFaults()
	c.sealing()
	return c.verdict()
}

// gather sorts the record by source, and works out what was known when.
func (c *court) gather() {
	var backup float64
	var disasters []*Event
	for _, e := range c.events {
		switch {
		case e.Op == "shape":
			fmt.Println(e.Arg)
			c.cells = e.Pos[0]
			c.per = e.Pos[1]
			c.seats = e.Pos[2]
		case e.Kind == "mark" && e.Op == "sealed":
			c.sealed = true
		case e.Op == "backup" && e.Err == "":
			backup = e.T0
		case e.Op == "disaster":
			disasters = append(disasters, e)
			c.restores = append(c.restores, wipe{e.T0, e.T, backup, true, e.Arg == archiveToo, e.Arg != archiveToo})
		case e.Op == "read" && e.Final && e.Thread != nil:
			c.threads[e.Conv] = e.Thread
		}
		name := e.Src
		if e.Kind == "fault" {
			name = "faults"
		}
		if c.files[name] == nil && name != "" {
			c.files[name] = &file{name: name, offers: map[string]*Event{}}
		}
		if f := c.files[name]; f != nil {
			f.events = append(f.events, e)
		}
	}
	for name, f := range c.files {
		for i, d := range disasters {
			if !slices.Contains(d.Toks, name) {
				f.wipes = append(f.wipes, c.restores[i])
			}
		}
		f.byOp = map[string][]*Event{}
		for _, e := range f.events {
			f.byOp[e.Op] = append(f.byOp[e.Op], e)
			if e.Op == "delete" && (e.good() || e.open()) {
				f.wipes = append(f.wipes, wipe{from: e.T0, until: until(e), keeps: -1})
			}
			f.noteID(e)
			for _, tok := range e.Toks {
				if f.offers[tok] == nil && slices.Contains([]string{"send", "upload", "write"}, e.Op) {
					f.offers[tok] = e
				}
			}
		}
		c.noteClearances(f)
		f.learn()
	}
}

func (f *file) learn() {
	seen := map[fact]bool{}
	add := func(a fact, era float64) {
		if key := (fact{a.tok, a.pos, era, 0}); !seen[key] {
			seen[key] = true
			f.facts = append(f.facts, a)
		}
	}
	sent := map[string]float64{}
	for _, e := range f.events {
		switch {
		case e.Op == "resend":
			sent[e.Toks[0]] = e.T0
		case e.Op == "write" && e.good():
			for i, tok := range e.Toks {
				a := fact{tok, -1, e.T0, e.T}
				if len(e.Pos) > i {
					a.pos = e.Pos[i]
				}
				add(a, e.T0)
			}
		case (e.Op == "begin" || e.Op == "join") && e.Err == "":
			add(fact{"", -1, e.T0, e.T}, e.T0) // the conversation itself
		case e.Op == "read" && e.Thread != nil:
			var era float64
			for _, w := range f.wipes {
				if w.until < e.T0 {
					era++
				}
			}
			for _, entry := range e.Thread.Entries {
				if f.offers[entry.Tok] != nil {
					add(fact{entry.Tok, entry.Pos, e.T0, e.T}, -1-era)
				}
			}
		case e.Kind == "view":
			for i, item := range e.View.Items {
				// Until the screen has been drawn afresh, one that is sent again may be there twice.
				again := slices.ContainsFunc(e.View.Items[i+1:], func(later Item) bool { return later.Tok == item.Tok })
				if offer := f.offers[item.Tok]; item.State == saved && offer != nil && !again {
					from := max(offer.T0, sent[item.Tok])
					add(fact{item.Tok, -1, from, e.T}, from)
				}
			}
		}
	}
}

// clashText is sent under an id that is taken.
const clashText = "another text"

// freed reports whether a clash may have found its id free: each earlier write of that id may have been wiped before it.
func (f *file) freed(clash *Event) bool {
	return !slices.ContainsFunc(f.byOp["write"], func(w *Event) bool {
		return w.good() && w.T < clash.T0 && slices.Contains(w.Toks, clash.Toks[0]) && !f.excused(fact{from: w.T0, known: w.T}, until(clash))
	})
}

// clashes returns how many replies with clashText there may be at a time: one for each id that a clash may have found free.
func (f *file) clashes(by float64) int {
	ids := map[string]bool{}
	for _, e := range f.byOp["clash"] {
		if e.T0 < by && (e.good() || e.open()) && f.freed(e) {
			ids[e.Toks[0]] = true
		}
	}
	return len(ids)
}

// sumOf returns the hash of a message, or of a document before it was sealed.
func (f *file) sumOf(tok string) string {
	if e := f.offers[tok]; e != nil {
		return e.Sums[slices.Index(e.Toks, tok)]
	}
	return "never sent"
}

func (c *court) request(f *file, e *Event) {
	if slices.Contains(staff, e.Who) {
		c.hold(e.Status != 401, "P47 an editor was signed out", e)
	}
	if e.Final && e.Op != "probe" {
		c.hold(!e.open() || c.expectsAlarm(e), "P13 a request failed with no fault", e, e.Status, e.Err)
	}
	switch e.Op {
	case "healthz":
		c.health(e)
	case "probe":
		c.probe(e)
	case "audit":
		c.audit(e)
	case "list", "search", "counts":
		if e.good() {
			c.listing(e)
		}
	default:
		if f != nil {
			c.access(f, e)
		}
	}
	if f == nil || !e.good() && e.Op != "clash" {
		return
	}
	switch e.Op {
	case "read":
		c.thread(f, e)
		c.filing(f, e)
	case "write":
		c.hold(slices.IsSorted(e.Pos) || f.mayHaveTaken(e.T, e.Toks...), "P30 a batch is out of order", e, e.Pos)
		for _, a := range f.owed(e.T0, e.T) {
			if i := slices.Index(e.Toks, a.tok); a.pos >= 0 && len(e.Pos) > 0 {
				c.hold(i < 0 && !slices.Contains(e.Pos, a.pos) || i >= 0 && e.Pos[i] == a.pos, "P27 a position was given twice, or a retry got another", e, e.Toks, e.Pos, a)
			}
		}
	case "clash":
		c.hold(!e.good() || f.freed(e), "P30 an id was taken with another text", e, e.Toks)
	case "download":
		c.hold(f.mayHaveTaken(e.T, e.Toks[0]) && !e.Final || e.Sums[1] == e.Sums[0] && e.Sums[2] == f.sumOf(e.Toks[0]), "P34 a whole download has other bytes, or does not open", e, e.Toks, e.Sums)
	case "export":
		c.hold(e.Thread != nil, "P53 a whole export does not open", e)
		if e.Thread != nil {
			c.thread(f, e)
			for _, d := range e.Thread.Entries {
				if i := slices.Index(e.Toks, d.Tok); d.State == "verified" && !d.Deleted && !d.closed() {
					c.hold(i >= 0 && e.Sums[i] == f.sumOf(d.Tok), "P53 an export lacks a document, or has another in its place", e, d)
				}
			}
		}
	}
}

// access judges whether a request about a conversation was rightly served or refused.
func (c *court) access(f *file, e *Event) {
	in, out := f.admits(e)
	c.hold(in || !e.good(), "P54 a restricted conversation was open to another editor", e)
	aboutDocument := e.Op == "download" || e.Op == "shred"
	removed := aboutDocument && (f.began("shred", e.T, e.Toks[0]) || f.began("cancel", e.T, e.Toks[0]) || f.cancelledByVoiding(e.Toks[0], e.T) || f.mayHaveTaken(e.T, e.Toks[0]) && !e.Final)
	if !out && !removed && e.Conv == f.idAt(e.T) && !f.renamed(e.T) && len(f.owed(e.T0, e.T)) > 0 {
		c.hold(e.Status != 404, "P43 a conversation or a document that is there was called unknown", e, e.Toks)
	}
	if e.Op == "download" && !removed && !c.faulted("damage", e.T0, e.T) && !f.began("delete", e.T) {
		c.hold(e.Status != 400, "P32 a sound document was called damaged", e, e.Toks, e.Err)
	}
}

// thread judges the entries of a conversation, as a reading or an export gave them.
func (c *court) thread(f *file, e *Event) {
	t := e.Thread
	places := map[string][]Entry{}
	changing := slices.ContainsFunc(f.wipes, func(w wipe) bool { return w.from < e.T && w.until > e.T0 })
	hidden := 0 // entries that cannot be read, each of which may be one that is missing
	missing := map[string]bool{}
	clashes := f.clashes(e.T)
	last := ""
	c.hold(len(t.Entries) == t.Length || changing, "P27 a conversation is shorter than its length", e, len(t.Entries), t.Length)
	c.verdicts(f, e)
	for i, entry := range t.Entries {
		c.hold(entry.Pos == i, "P27 positions have a hole", e, i, entry)
		if entry.Kind == "audience" || entry.Kind == "share" {
			c.hold(f.began("editors", e.T) || c.faulted("lost laptop", 0, e.T), "P27 an entry is not what was sent", e, entry)
			continue
		}
		if entry.closed() {
			hidden++
			continue
		}
		if entry.Kind == "lost" || entry.Kind == "unavailable" {
			hidden++
			c.hold(entry.Kind != "lost" || changing || c.faulted("damage", e.T0, e.T), "P38 an entry is called lost, and nothing was damaged", e, entry)
			c.hold(!e.Final, "P40 an entry cannot be read at the end", e, entry)
		}
		kind, _ := kindOf(entry.Tok)
		if entry.Kind == "lost" || entry.Kind == "unavailable" || entry.Deleted || entry.Kind == "note" && kind == 0 {
			continue
		}
		if entry.Kind == "editor" && entry.Sum == sum(clashText) && clashes > 0 {
			clashes--
			continue
		}
		right := map[byte]string{'m': "source", 'r': "editor", 'n': "note", 'd': "document"}[kind] == entry.Kind
		c.hold(right && f.offers[entry.Tok] != nil && (kind == 'd' || entry.Sum == f.sumOf(entry.Tok)), "P27 an entry is not what was sent", e, entry)
		if kind == 'd' {
			c.hold(entry.Sealed, "P35 a document is not sealed", e, entry)
		}
		if kind != 'd' || entry.State == "verified" {
			places[entry.Tok] = append(places[entry.Tok], entry)
		}
		if kind == 'm' && !f.began("resend", e.T, entry.Tok) {
			c.hold(entry.Tok > last || changing || f.cameBackAfter(entry.Tok, last), "P24 a source's messages are out of order", e, last, entry.Tok)
			last = entry.Tok
		}
	}
	for tok, entries := range places {
		c.hold(len(entries) == 1 || changing || c.mayRepeat(f, tok, e.T), "P24 something arrived twice", e, entries)
	}
	for _, a := range f.owed(e.T0, e.T) {
		kind, _ := kindOf(a.tok)
		removed := kind == 'd' && (f.began("shred", e.T, a.tok) || f.began("cancel", e.T, a.tok) || f.cancelledByVoiding(a.tok, e.T))
		switch {
		case a.tok == "" || removed:
		case a.pos >= 0:
			there := a.pos < len(t.Entries) && (t.Entries[a.pos].Tok == a.tok || t.Entries[a.pos].closed() || slices.Contains([]string{"lost", "unavailable"}, t.Entries[a.pos].Kind))
			c.hold(there, "P27 an entry that was confirmed or shown is not at its position", e, a)
		default:
			if len(places[a.tok]) == 0 {
				missing[a.tok] = true
			}
			c.hold(!missing[a.tok] || len(missing) <= hidden, "P23 something that was called saved is not at the desk", e, a)
		}
	}
	for _, d := range f.events {
		undoes := func(w wipe) bool { return w.restore && w.from < e.T && w.until > d.T0 && !w.spares(d) }
		if !d.good() || d.T > e.T0 || slices.ContainsFunc(f.wipes, undoes) {
			continue
		}
		if d.Op == "shred" {
			wiped := slices.ContainsFunc(f.wipes, func(w wipe) bool { return w.from < e.T && !w.spares(d) })
			c.hold(len(places[d.Toks[0]]) == 0 || wiped || f.sentAgain(d.Toks[0], d.T0-late), "P55 a deleted document is still there", e, d.Toks)
		}
		for _, a := range f.facts {
			if d.Op == "delete" && a.known < d.T0 && a.tok != "" {
				c.hold(len(places[a.tok]) == 0 || f.sentAgain(a.tok, d.T0), "P55 a conversation whose deletion was confirmed is still there", e, a.tok)
			}
		}
	}
}

// cameBackAfter reports that a message was still waiting on one device when a return had brought that device another's message.
func (f *file) cameBackAfter(tok, other string) bool {
	if f.offers[tok] == nil || f.offers[other] == nil || f.offers[tok].Device == f.offers[other].Device {
		return false
	}
	return slices.ContainsFunc(f.events, func(e *Event) bool {
		shows := func(tok, state string) bool {
			return slices.ContainsFunc(e.View.Items, func(i Item) bool { return i.Tok == tok && i.State == state })
		}
		return e.View != nil && shows(tok, waiting) && shows(other, saved)
	})
}

// sentAgain reports whether something may have been sent after a time.
func (f *file) sentAgain(tok string, after float64) bool {
	kind, _ := kindOf(tok)
	return slices.ContainsFunc(f.events, func(e *Event) bool {
		again := (e.Op == "resend" || e.Op == "write" || e.Op == "clash") && slices.Contains(e.Toks, tok) || kind == 'd' && e.Op == "reconnect"
		return again && e.T > after || again && e.Kind == "editor" && until(e) > after
	})
}

// mayRepeat reports whether a source was warned that something may have arrived before it went again, or could not know.
func (c *court) mayRepeat(f *file, tok string, by float64) bool {
	kind, _ := kindOf(tok)
	broughtBack := f.began("delete", by) && f.restored(0, by)
	return slices.ContainsFunc(f.events, func(e *Event) bool {
		blind := e.Kind == "view" && e.View.Earlier && kind == 'd' && (e.View.NoHistory || e.View.Gap != "" || broughtBack)
		return blind || e.Op == "resend" && e.Toks[0] == tok && (e.Arg == perhaps || broughtBack || c.faulted("damage", 0, e.T))
	})
}

// filing judges a conversation's labels, marks and count of what is unread.
func (c *court) filing(f *file, e *Event) {
	t := e.Thread
	c.hold(slices.Contains(f.values(e, "spam", "false"), fmt.Sprint(t.Spam)), "P51 the mark as spam is wrong", e, t.Spam)
	c.hold(slices.Contains(c.restrictions(f, e), strings.Join(t.Editors, ",")), "P54 the list of editors is wrong", e, t.Editors)
	c.hold(slices.Contains(f.values(e, "assignee", ""), t.Assignee) || t.Assignee == "" && f.began("editors", e.T), "P51 the assignee is wrong", e, t.Assignee)
	for _, label := range []string{"red", "green", "blue"} {
		sets := f.possible(e, func(s *Event) bool { return strings.HasSuffix(s.Op, "label") && s.Arg == label })
		c.hold(slices.ContainsFunc(sets, func(s *Event) bool { return (s != nil && s.Op == "label") == slices.Contains(t.Labels, label) }), "P51 a label is wrong", e, label, t.Labels)
	}
	if f.wiped(e.T) || slices.ContainsFunc(t.Entries, func(e Entry) bool { return e.Kind == "lost" || e.Kind == "unavailable" }) {
		return
	}
	fits := func(s *Event) bool {
		var all, after, unsure int
		for _, entry := range t.Entries {
			if entry.Kind != "source" && entry.Kind != "document" {
				continue
			}
			all++
			if s == nil {
				continue
			}
			if f.cameAfter(entry, s) {
				after++
			}
			if !f.cameBefore(entry, s) {
				unsure++
			}
		}
		switch {
		case s == nil:
			return t.Unread == all
		case s.Arg == "false":
			return min(1, all) <= t.Unread && t.Unread <= all || after == all && t.Unread == all
		}
		surely, maybe := c.alerted(f, s, e)
		if surely {
			after = min(max(after, 1), all)
		}
		if maybe {
			unsure = min(unsure+1, all)
		}
		return after <= t.Unread && t.Unread <= unsure
	}
	c.hold(slices.ContainsFunc(f.lastReads(e), fits), "P50 the count of what is unread is wrong", e, t.Unread)
}

// cameAfter and cameBefore report that an entry surely did.
func (f *file) cameAfter(entry Entry, s *Event) bool {
	offer := f.offers[entry.Tok]
	return offer != nil && offer.T0 > until(s)
}

func (f *file) cameBefore(entry Entry, s *Event) bool {
	return slices.ContainsFunc(f.facts, func(a fact) bool { return a.pos >= entry.Pos && a.known < s.T0 })
}

// lastReads is possible, for what e's editor has read. It settles what each partOfAPage must have done.
func (f *file) lastReads(e *Event) []*Event {
	isRead := func(s *Event) bool { return s.Op == "mark read" && s.Who == e.Who }
	var pages []*Event
	for _, s := range f.events {
		if s.Kind == "editor" && isRead(s) && s.Arg == partOfAPage && s.good() {
			pages = append(pages, s)
		}
	}
	void := map[*Event]bool{} // the pages that must have left the news unread
	standing := func(at *Event) []*Event {
		return slices.DeleteFunc(f.possible(at, isRead), func(read *Event) bool {
			return void[read] || slices.ContainsFunc(pages, func(page *Event) bool {
				_, maybe := f.hidesNews(page, read, e.Thread)
				return !maybe && (read == nil || until(read) < page.T0) && page.T < at.T0
			})
		})
	}
	for _, page := range pages {
		void[page] = !slices.ContainsFunc(standing(page), func(read *Event) bool {
			surely, _ := f.hidesNews(page, read, e.Thread)
			return !surely
		})
	}
	return standing(e)
}

// hidesNews reports whether a partOfAPage lacked an entry that read had left unread.
func (f *file) hidesNews(page, read *Event, t *Thread) (surely, maybe bool) {
	for _, entry := range t.Entries {
		if entry.Kind != "source" && entry.Kind != "document" || entry.Pos >= page.Shown || f.cameAfter(entry, page) {
			continue
		}
		maybe = maybe || read == nil || read.Arg == "false" || !f.cameBefore(entry, read)
		surely = surely || f.cameBefore(entry, page) && (read == nil || f.cameAfter(entry, read))
	}
	return surely, maybe
}

// listing judges a list, a search or the counts.
func (c *court) listing(e *Event) {
	listed := map[string]Row{}
	for _, row := range e.List.Rows {
		_, twice := listed[row.ID]
		c.hold(!twice || !e.Final, "P49 a conversation is listed twice", e, row.ID)
		listed[row.ID] = row
	}
	query := strings.Join(e.Toks, "")
	least := 0
	kind, about := kindOf(query)
	c.hold(!e.Final || !e.List.Warned, "P49 a list is incomplete with no fault", e)
	c.hold(!strings.HasPrefix(query, "absent") || len(listed) == 0, "P52 a search found a word that nobody wrote", e, query)
	for _, f := range c.files {
		if f.id == "" {
			continue
		}
		has := slices.ContainsFunc(f.named, func(told *Event) bool { return listed[told.View.ID].ID != "" })
		in, _ := f.admits(e)
		c.hold(in || !has, "P54 a restricted conversation was listed for another editor", e, f.name)
		c.hold(kind == 0 || !has || f.name == about, "P52 a search found another conversation", e, query, f.name)
		since := &Event{T0: e.T0 - moment, T: e.T, Who: e.Who}
		if e.Final {
			since.T0 = e.T0
		}
		_, out := f.admits(since)
		aside := e.Arg != "aside" && slices.ContainsFunc(f.cleared, func(by *Event) bool { return by.T0 < e.T })
		if out || aside || e.List.Warned || f.renamed(e.T) || slices.Contains(f.values(since, "spam", "false"), fmt.Sprint(e.Arg != "spam")) {
			continue
		}
		owed := slices.DeleteFunc(f.owed(since.T0, e.T), func(a fact) bool { return a.tok == "" })
		// A conversation in which something happens moves up, past whoever is turning the pages.
		moved := e.List.Pages > 1 && !e.Final && (f.name[0] == 's' || slices.ContainsFunc(f.facts, func(a fact) bool { return a.known > since.T0 }))
		switch {
		case len(owed) == 0:
		case e.Op == "counts":
			least++
		case e.Op == "list" && e.Arg == "" && !moved:
			c.hold(has, "P49 the inbox lacks a conversation, and does not say so", e, f.name)
		case f.name == about && slices.ContainsFunc(owed, func(a fact) bool { return a.tok == query }) && !f.began("shred", e.T, query) && !f.began("cancel", e.T, query) && !f.cancelledByVoiding(query, e.T):
			if c.faulted("damage", e.T0, e.T) {
				c.hold(has, "P52 a search missed a tip in a damaged archive, and did not say so", e, query)
			} else {
				c.hold(has, "P52 a search missed a tip, and did not say so", e, query)
			}
		}
	}
	if e.Op == "counts" {
		c.hold(e.List.Counts[""] >= least, "P49 the inbox's count is too low, and it does not say so", e, e.List.Counts[""], "of", least)
	}
	if e.Final && c.inspected && (e.Op != "search" || query == marker) {
		c.lastListing(e, listed)
	}
}

// lastListing holds a list or the counts to the conversations as that editor read them at the end.
func (c *court) lastListing(e *Event, listed map[string]Row) {
	want := map[string][]string{}
	rows := map[string]Row{}
	for _, r := range c.events {
		if _, done := rows[r.Conv]; done || !r.Final || r.Op != "read" || r.Who != e.Who || r.Thread == nil {
			continue
		}
		t := r.Thread
		rows[t.ID] = t.Row
		if t.Aside {
			continue
		}
		inbox := !t.Spam && t.Length > 0
		in := map[string]bool{"": inbox, "spam": t.Spam, "silent": !t.Spam && t.Length == 0, "unread": inbox && t.Unread > 0, "title": inbox && t.Unread > 0,
			"mine": !t.Spam && t.Assignee == e.Who, "unassigned": inbox && t.Assignee == "",
			"documents": inbox && slices.ContainsFunc(t.Entries, func(e Entry) bool { return e.Kind == "document" && !e.Deleted }),
			marker:      inbox && slices.ContainsFunc(t.Entries, func(e Entry) bool { kind, _ := kindOf(e.Tok); return kind != 0 })}
		for _, label := range t.Labels {
			in["label="+label] = !t.Spam
		}
		for view, is := range in {
			if is {
				want[view] = append(want[view], t.ID)
			}
		}
	}
	if e.Op == "counts" {
		for _, view := range append(views, "title", "label=red", "label=green", "label=blue") {
			c.hold(e.List.Counts[view] == len(want[view]), "P49 a count is wrong at the end", e, "view", view, e.List.Counts[view], "for", len(want[view]))
		}
		return
	}
	ids := want[e.Arg+strings.Join(e.Toks, "")]
	slices.Sort(ids)
	c.hold(slices.Equal(ids, slices.Sorted(maps.Keys(listed))), "P49 a list is wrong at the end", e, "view", e.Arg, e.Toks, len(listed), "for", len(ids))
	for id, row := range listed {
		c.hold(reflect.DeepEqual(row, rows[id]), "P49 a row differs from its conversation at the end", e, row, rows[id])
	}
}

func (c *court) health(e *Event) {
	down := map[string]bool{}
	for _, f := range c.faults() {
		for name := range strings.SplitSeq(f.Node, ",") {
			if slices.Contains([]string{"kill", "stop", "pause"}, f.Op) && f.T0 < e.T0-moment && f.T > e.T && strings.HasPrefix(name, e.Node[:5]) {
				down[name] = true
			}
		}
	}
	if len(down) > c.per/2 {
		c.hold(e.Status != 200, "P20 /healthz was green with no majority", e)
	}
}

// probe judges the use of a sign-in that may have ended. A 202 confirms nothing: it names the cells that have not heard, or the archive.
func (c *court) probe(e *Event) {
	for _, d := range c.events {
		if d.Op == "dismiss" && d.Arg == e.Who && d.T < e.T0 && d.good() && d.Status != 202 {
			c.hold(!e.good(), "P59 a sign-in was accepted after its end was confirmed", e, "confirmed at", d.T, "by", d.Node, "to", d.Who)
		}
	}
}

func (c *court) audit(e *Event) {
	if !e.good() || !c.inspected || e.List.Warned { // it has named a cell whose lines are missing
		return
	}
	const orTried = ", or tried to"
	has := map[[3]string]int{}
	searched := map[string]int{}
	wordless := map[string]int{} // by editor: the searches whose words are kept from this reader
	for _, line := range e.Lines {
		done := 1
		if line.Outcome == "failed" { // so it stands for no request that succeeded
			done = 0
		}
		tried := done
		if line.Action == "deleted a document" && (line.Reason == "" || line.Reason == "It had been deleted already") { // and not a refusal's
			tried = 1
		}
		has[[3]string{line.Editor, line.Action}] += done
		has[[3]string{line.Editor, line.Action + orTried}] += tried
		searched[line.Detail]++
		if line.Action == "searched" && line.Detail == "" {
			wordless[line.Editor]++
		}
		for _, id := range line.Conversations {
			has[[3]string{line.Editor, line.Action, id}] += done
			has[[3]string{line.Editor, line.Action + orTried, id}] += tried
			t := c.threads[id]
			c.hold(t != nil && (len(t.Editors) == 0 || slices.Contains(t.Editors, e.Who)), "P54 the audit log names a conversation that is restricted or gone", e, line)
		}
	}
	want := map[[3]string]int{}
	shredded := map[string]bool{}
	for _, r := range c.events {
		if r.Kind != "editor" || !r.good() || r.T > e.T0 || slices.ContainsFunc(c.restores, func(w wipe) bool { return r.T > w.keeps && r.T0 < w.until }) {
			continue
		}
		action := map[string]string{"write": "wrote to the source", "search": "searched", "download": "downloaded a document", "export": "exported", "delete": "deleted",
			"shred": "deleted a document", "label": "labelled", "unlabel": "unlabelled", "assignee": "assigned", "editors": "restricted"}[r.Op]
		switch kind, _ := kindOf(strings.Join(r.Toks, "")); {
		case r.Op == "write" && kind == 'n':
			action = "added a note"
		case r.Op == "editors" && r.Arg == "":
			action = "opened to all editors"
		case r.Op == "spam" || r.Op == "mark read":
			action = map[string]string{"spamtrue": "marked as spam", "spamfalse": "marked as not spam", "mark readtrue": "marked as read", "mark readfalse": "marked as unread"}[r.Op+r.Arg]
		case r.Op == "search" && strings.HasPrefix(r.Toks[0], "absent"):
			shown := searched[r.Toks[0]]
			// Its editor may have had a restricted conversation. A sealed newsroom keeps no words.
			if (r.Who != e.Who || c.sealedSince() < math.Inf(1)) && shown < r.List.Pages {
				wordless[r.Who] -= r.List.Pages - shown
				shown = r.List.Pages + min(wordless[r.Who], 0)
			}
			c.hold(shown == r.List.Pages, "P57 a search is not in the audit log once", e, r.Toks, searched[r.Toks[0]], "at", r.T)
		}
		if action == "" {
			continue
		}
		lines := []string{action + orTried}
		if r.Op != "shred" || !shredded[r.Toks[0]] { // a second deletion has a line too, which says that it did nothing
			lines = append(lines, action)
		}
		if r.Op == "shred" {
			shredded[r.Toks[0]] = true
		}
		f := c.files[r.Src]
		for _, line := range lines {
			want[[3]string{r.Who, line}]++
			if t := c.threads[r.Conv]; f != nil && r.Op != "search" && t != nil && len(t.Editors) == 0 && !f.wiped(e.T) && !f.renamed(e.T) {
				want[[3]string{r.Who, line, r.Conv}]++
			}
		}
	}
	for key, n := range want {
		c.hold(has[key] >= n, "P57 the audit log lacks lines", e, key, has[key], "of", n)
	}
}

// source judges all that a source was shown and told.
func (c *court) source(f *file) {
	opened := map[int]float64{} // when each device set out to open its present session
	told := map[int]bool{}
	var withheld *Event
	for _, e := range f.events {
		switch {
		case e.Kind == "view" && e.Op == "":
			c.screen(f, e, withheld)
			c.alarms(f, e)
			if e.View.Over && !told[e.Device] {
				told[e.Device] = true
				c.hold(c.mayEnd(f, e, opened[e.Device]), "P10 a session failed, for no reason but faults", e, "device", e.Device, e.View.Title)
			}
		case e.Kind != "source":
		case e.Op == "withhold" && e.Err == "":
			withheld = e
		case e.Op == "leave":
			c.hold(e.Err == "", "P42 a return did not end the conversation on the first device", e, "device", e.Device)
		case e.Op == "return" && f.began("void", e.T0):
			c.hold(e.Err != "" || c.forgotten(f.wipes, f.byOp["void"][0], e.T), "P44 a void codename brought the conversation back", e)
		case e.Op == "return" && e.Err == "unknown":
			c.hold(len(f.owed(e.T0, e.T)) == 0, "P43 a codename that has a conversation was called unknown", e)
		case (e.Op == "return" || e.Op == "reconnect") && e.Err == "full":
			// One whose conversation is gone has to begin again, as a newcomer.
			c.hold(e.T0 < 60 || len(f.owed(e.T0, e.T)) == 0, "P46 a return was refused, though strangers had seats", e)
		case e.Err == "" && slices.Contains([]string{"begin", "return", "reconnect", "join"}, e.Op):
			c.hold(true, "P43", e)
			opened[e.Device] = e.T0
			told[e.Device] = false
		}
	}
}

func (c *court) mayEnd(f *file, e *Event, opened float64) bool {
	answered := slices.ContainsFunc(f.owed(e.T-late, e.T), func(a fact) bool { kind, _ := kindOf(a.tok); return kind == 'r' }) && !f.began("spam", e.T)
	return c.seats > 0 && !answered || f.began("void", e.T) || c.faulted("damage", opened, e.T) || c.faulted("upgrade", opened, e.T) ||
		slices.ContainsFunc(f.wipes, func(w wipe) bool { return w.from < e.T && w.until > opened }) ||
		slices.ContainsFunc(f.events, func(o *Event) bool { return o.Kind == "source" && o.Device > e.Device && o.T0 < e.T })
}

func (c *court) screen(f *file, e *Event, withheld *Event) {
	v := e.View
	states := map[string][]string{}
	last := ""
	clashes := f.clashes(e.T)
	whole := !v.NoHistory && v.Gap == "" && !f.began("withhold", e.T)
	c.hold(v.Gap != "lost" || c.faulted("damage", 0, e.T), "P38 a source was told of damage, and there was none", e)
	for _, item := range v.Items {
		kind, _ := kindOf(item.Tok)
		states[item.Tok] = append(states[item.Tok], item.State)
		c.hold(kind != 'n', "P31 a note reached a source", e, item)
		if !item.Mine && item.Sum == sum(clashText) && clashes > 0 {
			clashes--
			continue
		}
		c.hold(f.offers[item.Tok] != nil && item.Mine == (kind == 'm' || kind == 'd') && (kind == 'd' || item.Sum == f.sumOf(item.Tok)), "P28 a source was shown something that was not sent to it", e, item)
		if kind == 'r' && item.State == "" && !f.mayHaveTaken(e.T, item.Tok) {
			c.hold(item.Tok > last || !whole && item.Tok != last, "P28 replies came twice, or out of order", e, last, item.Tok)
			last = item.Tok
		}
		if offer := f.offers[item.Tok]; withheld != nil && offer != nil && item.Mine && e.Device > withheld.Device && c.withholds(f, withheld, e.T) {
			c.hold(offer.Device == e.Device, "P44 a history that was withheld came back", e, item)
		}
		if (item.State == gone || item.State == notDelivered) && kind != 'd' && !c.faulted("damage", 0, e.T) {
			c.hold(!f.laterHas(item.Tok, e), "P25 a source was told that the newsroom lacks something that it has", e, item)
		}
	}
	var entered *Event
	var fetched float64 // the screen's history was fetched by then
	for _, o := range f.events {
		switch {
		case o.Kind != "source" || o.Device != e.Device || o.T0 > e.T0:
		case (o.Op == "return" || o.Op == "reconnect") && o.Err == "" && o.T < e.T0:
			entered = o
			fetched = max(fetched, o.T)
		case (o.Op == "return" || o.Op == "reconnect") && o.Err == "" && !v.Over: // its session is shown a moment before it says that it is done
			fetched = max(fetched, e.T)
		case (o.Op == "send" || o.Op == "upload") && o.Err == "" && o.T < e.T0 && !f.began("shred", e.T, o.Toks[0]) && !f.began("cancel", e.T, o.Toks[0]):
			shown := states[o.Toks[0]]
			c.hold(len(shown) > 0 || f.erasedOnceSettled(o, e.T0), "P24 something that was accepted has left the source's screen", e, o.Toks)
			c.hold(v.Tone != "ok" || len(shown) == 0 || slices.Contains(shown, saved), "P26 the screen is green, and something has not arrived", e, o.Toks, shown)
		}
	}
	if !whole || f.began("void", e.T) {
		return
	}
	for _, a := range f.facts {
		kind, _ := kindOf(a.tok)
		if kind == 'r' && a.tok < last && !f.mayHaveTaken(e.T, a.tok) {
			c.hold(len(states[a.tok]) > 0, "P28 a reply was skipped", e, a.tok, "before", last)
		}
		if entered != nil && (kind == 'm' || kind == 'r') && a.known < entered.T0 && !f.excused(a, fetched) {
			c.hold(len(states[a.tok]) > 0, "P42 a return did not bring the whole history back", e, a.tok)
		}
	}
}

// erasedOnceSettled reports that by some time a confirmed voiding had erased the device that accepted an offer, as P143 says it does.
// P24 asks that it "reaches the newsroom", "or is shown as failed": so the last screen before that must have shown it, and not as waiting.
func (f *file) erasedOnceSettled(offer *Event, by float64) bool {
	settled := false
	for _, e := range f.events {
		switch {
		case e.Device != offer.Device || e.T > by:
		case e.Kind == "view":
			settled = slices.ContainsFunc(e.View.Items, func(i Item) bool { return i.Tok == offer.Toks[0] && i.State != waiting })
		case e.Kind == "source" && e.Op == "void" && e.Err == "" && e.T0 >= offer.T:
			return settled
		}
	}
	return false
}

// laterHas reports whether the desk had something after a screen, although nobody had sent it again.
func (f *file) laterHas(tok string, screen *Event) bool {
	for _, e := range f.events {
		if e.Op == "read" && e.Thread != nil && e.T0 > screen.T {
			again := slices.ContainsFunc(f.events, func(o *Event) bool {
				return (o.Op == "resend" || o.Op == "write") && slices.Contains(o.Toks, tok) && o != f.offers[tok] && o.T0 < e.T
			})
			return !again && !f.restored(0, e.T) && slices.ContainsFunc(e.Thread.Entries, func(entry Entry) bool { return entry.Tok == tok })
		}
	}
	return false
}

// ending judges what both ends had at last.
func (c *court) ending(f *file) {
	kept := map[string]Entry{}
	for id, t := range c.threads {
		for _, entry := range t.Entries {
			if (id == f.id || f.renamed(math.Inf(1))) && (entry.Kind != "document" || entry.State == "verified") {
				kept[entry.Tok] = entry
			}
		}
	}
	seen := map[string]float64{}
	first := map[string]*Thread{}
	var last, end *Event
	for _, e := range f.events {
		if e.Op == "read" && e.Final && e.Conv == f.id {
			end = e
			if first[e.Who] == nil {
				first[e.Who] = e.Thread
			}
			c.hold(reflect.DeepEqual(e.Thread, first[e.Who]), "P27 two desks differ at the end", e)
		}
		if e.Op == "last" {
			last = e
		}
		for i := 0; e.Kind == "view" && i < len(e.View.Items); i++ {
			item := e.View.Items[i]
			if seen[item.Tok] == 0 {
				seen[item.Tok] = e.T
			}
			if _, has := kept[item.Tok]; item.State == cancelled && e.Op == "last" {
				c.hold(!has, "P36 a cancelled document is at the desk", e, item)
			}
		}
	}
	if end == nil || !c.inspected {
		return
	}
	void := f.began("void", end.T)
	for _, a := range f.owed(end.T0, end.T) {
		_, has := kept[a.tok]
		if kind, _ := kindOf(a.tok); kind != 0 && !f.began("shred", end.T, a.tok) && !f.began("cancel", end.T, a.tok) {
			c.hold(has || kind == 'd' && a.pos >= 0, "P12 something that was confirmed is not in its conversation at the end", end, a)
			if kind == 'r' && !void && last != nil && !last.View.Over {
				// A reading after the restore learns of the same reply again.
				// But a write that is confirmed again is a new reply, unless the restore surely kept the first.
				written := slices.ContainsFunc(f.byOp["write"], func(e *Event) bool { return e.T0 == a.from && slices.Contains(e.Toks, a.tok) })
				earlier := slices.ContainsFunc(f.facts, func(b fact) bool {
					return b.tok == a.tok && b.pos == a.pos && f.restored(b.known, end.T) && !(written && f.excused(b, end.T))
				})
				withheld := last.View.NoHistory && earlier && kept[a.tok].State == "unknown" // and editors are told so
				c.hold(seen[a.tok] > 0 || withheld, "P28 a confirmed reply never reached its source", last, a.tok)
			}
		}
	}
	for tok, entry := range kept {
		if _, src := kindOf(tok); src == f.name && entry.State == "saved" && !void {
			c.hold(seen[tok] > 0, "P29 a reply that no screen ever had is called saved by the source", end, entry)
		}
	}
	if last == nil || last.View.Over || void {
		return
	}
	for _, item := range last.View.Items {
		entry, has := kept[item.Tok]
		if item.State != saved || f.began("shred", end.T, item.Tok) || f.began("cancel", end.T, item.Tok) {
			continue
		}
		if last.View.NoHistory || last.View.Gap != "" {
			c.hold(has, "P66 a source with no history, or a part of it, is shown as saved what the newsroom has lost", last, item)
		} else {
			c.hold(has, "P66 a source is shown as saved what the newsroom has lost", last, item)
		}
		if has && item.Doc {
			c.hold(entry.Sum == item.Sum, "P32 a receipt has another hash than the document", last, item, entry)
		}
	}
}

func (c *court) verdict() (status int) {
	tally := map[string]int{}
	for _, e := range c.events {
		if e.Kind == "fault" || e.Kind == "source" && e.Err == "" || e.Kind == "editor" && e.good() {
			tally[e.Kind+" "+e.Op]++
		}
	}
	for _, kind := range []string{"fault ", "source ", "editor "} {
		fmt.Print(strings.TrimSpace(kind), "s:")
		for _, key := range slices.Sorted(maps.Keys(tally)) {
			if op, is := strings.CutPrefix(key, kind); is {
				fmt.Printf(" %s %d,", op, tally[key])
			}
		}
		fmt.Println()
	}
	fmt.Println("checks:", strings.Trim(fmt.Sprint(c.checks), "map[]"))
	for _, rule := range slices.Sorted(maps.Keys(c.findings)) {
		found := c.findings[rule]
		fmt.Printf("BROKEN %s (%d)\n", rule, len(found))
		for _, line := range found[:min(len(found), 3)] {
			fmt.Println("   ", line[:min(len(line), 600)])
		}
		status = 1
	}
	thin := c.checks["P100"] == 0 && (c.checks["P57"] == 0 || tally["editor write"] < 20 && tally["source begin"] > 0)
	if last := c.events[len(c.events)-1]; status == 0 && (last.Op != "end" || len(c.threads) == 0 || thin) {
		fmt.Println("Nothing broke, but the record is incomplete, or has too little in it.")
		return 2
	}
	if status == 0 {
		fmt.Println("Every promise held.")
	}
	return status
}
