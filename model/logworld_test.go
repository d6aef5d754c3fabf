package model

// The log in the archive. The rules are the real ones, of package archivelog: this file is only the world around them,
// and logjudge_test.go has the promises. journal/archive-log.md says what is left out.
//
// Each put, get, listing, delete and commit is one step, and may be put off for ever. That covers outages, pauses and
// kills, so a leader that has been replaced goes on with whatever needs no commit, and so does a cluster that a restore has
// replaced. Raft and the guard are trusted, but for a spool that is copied whole: that stands for a lone desk's disk that
// is put back, a clone, and a second founding.
//
// Each beat has one write, which stores a document and drops the one before. A spool is the set of writes that it has had.

import (
	"errors"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	mostArchives = 2
	mostLeaders  = 5
	mostClusters = 4
	mostRestores = 2
)

// writes are numbered as they are made, so a spool had them in that order.
type writes uint32

func (w writes) has(v writes) bool { return w&v == v }
func (w writes) last() writes      { return writes(uint64(1) << bits.Len32(uint32(w)) >> 1) }

func (w writes) withoutLast(n uint64) writes {
	for range n {
		w &^= w.last()
	}
	return w
}

// An item is a claim or an object, with its contents.
type item struct {
	archivelog.Object
	claim   bool // of the object's era
	history archivelog.History
	changes writes
	spool   writes // as it really was at the object's beat, which only the judge may read
}

// An itemSet has a rune for each item, in order, so that a state is a plain value.
type itemSet string

func (s itemSet) has(id rune) bool { return strings.ContainsRune(string(s), id) }

func (s itemSet) without(id rune) itemSet {
	return itemSet(strings.Replace(string(s), string(id), "", 1))
}

func (s itemSet) with(id rune) itemSet {
	ids := append([]rune(s), id)
	slices.Sort(ids)
	return itemSet(slices.Compact(ids))
}

type contents struct{ items, damaged itemSet }

type logArchive struct {
	contents
	lateToLand, doomed itemSet // puts that timed out, and deletes that are on their way
	copy               itemSet
	copied             bool
	faulty, stale      bool // it has had a fault; and one that may have taken the log's end
}

type cluster struct {
	history   archivelog.History
	spool     writes
	keys      uint8
	rehearsal bool
}

// An upload is a snapshot, in two parts, or a segment, in one.
type upload struct {
	first, last, toList rune
	listedEarly         itemSet // by a planted bug
}

type logLeader struct {
	cluster // as of its latest beat
	of      uint8
	oldest  uint8
	writers [mostArchives]archivelog.Writer
	stopped [mostArchives]bool
	uploads [mostArchives][2]upload
	sweep   writes // the documents that it has listed and found no use for
	sweepAt uint8  // the beat that must be confirmed first
}

type restore struct {
	archivelog.Recovery
	uses, toList, toClaim uint8 // sets of archives
	listed                [mostArchives]itemSet
	toRead                itemSet // in the plan's order
	unreadable            itemSet
	claim                 rune
	spool                 writes
}

// logCounts are a search's bounds, and in a state what has been used of them.
type logCounts struct {
	beats, leaders, restores    uint8
	periods, breaks, timeouts   uint8 // of 20 minutes; of a leader's watch; of puts
	faults, copies, revocations uint8 // of archives; of spools
	sweeps                      uint8
}

type logState struct {
	archives  [mostArchives]logArchive
	clusters  [mostClusters]cluster
	leaders   [mostLeaders]logLeader
	restores  [mostRestores]restore
	used      logCounts
	founded   uint8 // clusters
	documents writes
	confirmed writes
}

type logWorld struct {
	logCounts
	archives    int
	rehearsals  bool   // in place of restores, which are forced
	lostAtFirst bool   // the story begins once the cell has confirmed a beat, and lost every disk
	walks       int    // stories to draw, in place of a whole search
	bug         string // one of the caller's
	wantServed  bool

	items    []item
	ids      map[item]rune
	listings map[itemSet]archivelog.Listing
	outcomes map[[mostArchives]contents]outcome
	next     logState
	broken   string
	emit     func(*logState, step, string)
}

func (m *logWorld) start() logState {
	// Items keep their numbers while a story is retold, but walks would use the runes up.
	if m.ids == nil || m.walks > 0 {
		m.items = nil
		m.ids = map[item]rune{}
	}
	m.listings = map[itemSet]archivelog.Listing{}
	m.outcomes = map[[mostArchives]contents]outcome{}
	s := logState{founded: 1}
	if m.lostAtFirst {
		m.tend(&s, m.elect(&s, 0), 0)
		s.leaders[0] = logLeader{stopped: [mostArchives]bool{true, true}}
	}
	return s
}

func (m *logWorld) hash(s *logState) uint64 { return maphash.Comparable(hashSeed, *s) }

const firstID = 0x10000 // above the runes that a string cannot hold

func (m *logWorld) item(id rune) *item { return &m.items[id-firstID] }

func (m *logWorld) id(it item) rune {
	if m.ids[it] == 0 {
		m.ids[it] = firstID + rune(len(m.items))
		m.items = append(m.items, it)
	}
	return m.ids[it]
}

func (m *logWorld) claimOf(era archivelog.Era) rune {
	return m.id(item{Object: archivelog.Object{Era: era}, claim: true})
}

// find returns the item with a name, or zero.
func (m *logWorld) find(set itemSet, o archivelog.Object) rune {
	for _, id := range set {
		if it := m.item(id); it.Object == o && !it.claim {
			return id
		}
	}
	return 0
}

func (m *logWorld) list(set itemSet) archivelog.Listing {
	l, known := m.listings[set]
	if known {
		return l
	}
	for _, id := range set {
		if it := m.item(id); it.claim {
			l.Claims = append(l.Claims, it.Era)
		} else {
			l.Objects = append(l.Objects, it.Object)
		}
	}
	m.listings[set] = l
	return l
}

// listFor shows a leader what its keys verify, from a place on.
func (m *logWorld) listFor(l *logLeader, set itemSet, from archivelog.Object) archivelog.Listing {
	all := m.list(set)
	place := func(o archivelog.Object) []uint64 { return []uint64{o.Era.Number, o.Era.Draw, o.Keys, o.Beat.Number} }
	all.Objects = slices.DeleteFunc(slices.Clone(all.Objects), func(o archivelog.Object) bool {
		return o.Keys > uint64(l.keys) || slices.Compare(place(o), place(from)) < 0
	})
	return all
}

// try returns a copy of the state, for a step to change and then pass to done.
func (m *logWorld) try(s *logState) *logState {
	m.next = *s
	m.broken = ""
	return &m.next
}

func (m *logWorld) done(s *logState, format string, a, b int) {
	if m.broken == "" && m.next == *s {
		return
	}
	m.judge(&m.next)
	m.emit(&m.next, step{format, a, b}, m.broken)
}

func (m *logWorld) steps(s *logState, to func(*logState, step, string)) {
	m.emit = to
	m.clusterSteps(s)
	for n := range int(s.used.leaders) {
		m.leaderSteps(s, n)
	}
	for a := range m.archives {
		m.archiveSteps(s, a)
		m.archiveFaults(s, a)
	}
	m.restoreSteps(s)
	if s.used.periods < m.periods && s.confirmed != 0 {
		m.try(s).used.periods++
		m.done(s, "twenty minutes pass", 0, 0)
	}
}

// Clusters.

func (m *logWorld) clusterSteps(s *logState) {
	if s.used.leaders == m.leaders || s.used.beats == m.beats {
		return
	}
	for c := range int(s.founded) {
		if c == 0 && m.lostAtFirst {
			continue
		}
		m.elect(m.try(s), c)
		m.done(s, "cluster %[1]d elects leader %[2]d, which commits a beat", c, int(s.used.leaders))
		if s.used.copies < m.copies && !s.clusters[c].rehearsal {
			t := m.try(s)
			t.used.copies++
			t.found(s.clusters[c])
			m.done(s, "cluster %[1]d's spool is copied, as cluster %[2]d", c, int(s.founded))
		}
		if s.used.revocations < m.revocations {
			t := m.try(s)
			t.used.revocations++
			t.clusters[c].keys++
			m.done(s, "cluster %[1]d's keys are revoked", c, 0)
		}
	}
}

func (s *logState) found(c cluster) {
	s.clusters[s.founded] = c
	s.founded++
}

func (m *logWorld) elect(s *logState, c int) (n int) {
	n = int(s.used.leaders)
	s.used.leaders++
	l := &s.leaders[n]
	*l = logLeader{cluster: s.clusters[c], of: uint8(c)}
	for a := range m.archives {
		l.writers[a] = archivelog.NewWriter(uint64(l.keys))
	}
	m.beat(s, n)
	return n
}

func (m *logWorld) beat(s *logState, n int) {
	l := &s.leaders[n]
	l.history = l.history.Next(uint64(n+1), l.writers[:m.archives]...)
	l.spool |= 1 << s.used.beats
	s.documents |= 1 << s.used.beats
	s.used.beats++
	s.clusters[l.of] = l.cluster
}

// Leaders.

func (m *logWorld) leaderSteps(s *logState, n int) {
	l := &s.leaders[n]
	if l.cluster == s.clusters[l.of] {
		m.committing(s, n)
	}
	if l.sweepAt != 0 && (m.archived(l) >= uint64(l.sweepAt) || m.bug == "a sweep waits for no barrier") {
		t := m.try(s)
		t.documents &^= l.sweep
		if m.bug == "a sweep lists after its barrier" {
			t.documents &= l.spool &^ l.sweep
		}
		t.leaders[n].sweep = 0
		t.leaders[n].sweepAt = 0
		m.done(s, "leader %[1]d removes the documents that it has no use for", n, 0)
	}
	for a := range m.archives {
		if l.stopped[a] {
			continue
		}
		m.survey(m.try(s), n, a)
		m.done(s, "leader %[1]d surveys archive %[2]d", n, a)
		m.readBack(m.try(s), n, a)
		m.done(s, "leader %[1]d reads archive %[2]d back, and begins to prune it", n, a)
		for lane := range l.uploads[a] {
			format := m.upload(m.try(s), n, a, lane)
			m.done(s, format, n, a)
			m.timeout(s, n, a, lane)
		}
	}
}

// committing has the steps that need a majority.
func (m *logWorld) committing(s *logState, n int) {
	l := &s.leaders[n]
	if s.used.beats == m.beats {
		return
	}
	m.beat(m.try(s), n)
	m.done(s, "leader %[1]d commits beat %[2]d", n, int(l.history.Last+1))
	if s.used.breaks < m.breaks {
		t := m.try(s)
		t.used.breaks++
		t.leaders[n].oldest = uint8(l.history.Last)
		m.done(s, "leader %[1]d loses its changes so far", n, 0)
	}
	if s.used.sweeps < m.sweeps && l.sweepAt == 0 {
		t := m.try(s)
		t.used.sweeps++
		t.leaders[n].sweep = s.documents &^ l.spool.last()
		t.leaders[n].sweepAt = uint8(l.history.Last + 1)
		if m.bug == "a sweep's barrier is an earlier beat" {
			t.leaders[n].sweepAt--
		}
		m.done(s, "leader %[1]d lists the documents", n, 0)
	}
}

func (m *logWorld) archived(l *logLeader) uint64 {
	return archivelog.Archived(l.writers[:m.archives]...)
}

// stopIf drops the writer's own note of why it stopped, which would tell equal states apart.
func (l *logLeader) stopIf(err error, a int, was archivelog.Writer) {
	if errors.Is(err, archivelog.ErrSuperseded) || errors.Is(err, archivelog.ErrBehind) {
		l.stopped[a] = true
		l.writers[a] = was
	}
}

func (m *logWorld) survey(s *logState, n, a int) {
	l := &s.leaders[n]
	archive := &s.archives[a]
	was := l.writers[a]
	err := l.writers[a].Survey(l.history, m.listFor(l, archive.items, archivelog.Object{}))
	l.stopIf(err, a, was)
	if errors.Is(err, archivelog.ErrUnclaimed) {
		archive.items = archive.items.with(m.claimOf(l.history.Era))
	}
	if err == nil {
		m.judgeAlarm(s, n, a)
	}
}

func (m *logWorld) readBack(s *logState, n, a int) {
	l := &s.leaders[n]
	archive := &s.archives[a]
	for _, id := range archive.damaged {
		if m.bug != "a snapshot is not read back" {
			l.writers[a].Damaged(m.item(id).Object)
		}
	}
	base := l.writers[a].Base()
	if slices.ContainsFunc(base.Parts(), func(o archivelog.Object) bool { return m.find(archive.items, o) == 0 }) {
		return
	}
	for _, o := range m.listFor(l, archive.items, archivelog.Object{}).Prunable(base) {
		archive.doomed = archive.doomed.with(m.find(archive.items, o))
	}
	m.judgePruning(s, a, base)
}

// upload takes the next step with a segment, in lane 0, or with a snapshot.
func (m *logWorld) upload(s *logState, n, a, lane int) (format string) {
	l := &s.leaders[n]
	u := &l.uploads[a][lane]
	switch {
	case u.first != 0:
		m.put(s, n, a, u.first)
		u.first = 0
		return "leader %[1]d puts half its snapshot in archive %[2]d"
	case u.last != 0:
		m.put(s, n, a, u.last)
		u.toList = u.last
		u.last = 0
		return []string{"leader %[1]d puts its segment in archive %[2]d", "leader %[1]d ends its snapshot in archive %[2]d"}[lane]
	case u.toList != 0:
		listed := s.archives[a].items
		if u.listedEarly != "" {
			listed = u.listedEarly
		}
		m.confirm(s, n, a, u.toList, listed)
		*u = upload{}
		return []string{"leader %[1]d lists archive %[2]d after its segment", "leader %[1]d lists archive %[2]d after its snapshot"}[lane]
	}
	now := time.Unix(0, 0).Add(time.Duration(s.used.periods) * archivelog.SnapshotEvery)
	if lane == 0 {
		if o, due := l.writers[a].Segment(l.history, now, uint64(l.oldest)); due {
			o.Draw = uint64(o.Time)
			o.Last = true
			lost := l.spool.withoutLast(l.history.Last - max(o.From, uint64(l.oldest)))
			u.last = m.id(item{Object: o, history: l.history, changes: l.spool &^ lost, spool: l.spool})
			if m.bug == "a writer lists before it puts" {
				u.listedEarly = s.archives[a].items.with(u.last)
			}
		}
		return "leader %[1]d makes a segment for archive %[2]d"
	}
	if o, due := l.writers[a].Snapshot(l.history, now, uint64(l.oldest)); due {
		o.Draw = uint64(o.Time) // two writers that give out the same share its parts
		u.first = m.id(item{Object: o, history: l.history, changes: l.spool.withoutLast(1), spool: l.spool})
		o.Part = 1
		o.Last = true
		u.last = m.id(item{Object: o, history: l.history, changes: l.spool.last(), spool: l.spool})
	}
	return "leader %[1]d makes a snapshot for archive %[2]d"
}

func (m *logWorld) put(s *logState, n, a int, id rune) {
	m.require(!s.leaders[n].rehearsal, rehearsalWrites)
	s.archives[a].items = s.archives[a].items.with(id)
}

func (m *logWorld) confirm(s *logState, n, a int, last rune, listed itemSet) {
	l := &s.leaders[n]
	o := m.item(last).Object
	was := l.writers[a]
	l.stopIf(l.writers[a].Stored(l.history, o, m.listFor(l, listed, was.Tail(o))), a, was)
	if beat := m.archived(l); beat > 0 {
		m.judgeConfirmation(s, l, l.spool.withoutLast(l.history.Last-beat))
	}
}

func (m *logWorld) timeout(s *logState, n, a, lane int) {
	u := s.leaders[n].uploads[a][lane]
	if s.used.timeouts == m.timeouts || u.last == 0 {
		return
	}
	t := m.try(s)
	t.used.timeouts++
	t.leaders[n].uploads[a][lane] = upload{}
	if u.first == 0 {
		u.first = u.last
	}
	t.archives[a].lateToLand = s.archives[a].lateToLand.with(u.first)
	m.done(s, "leader %[1]d's put in archive %[2]d times out", n, a)
}

// Archives.

func (a *logArchive) remove(id rune) {
	a.items = a.items.without(id)
	a.damaged = a.damaged.without(id)
}

func (m *logWorld) archiveSteps(s *logState, a int) {
	for _, id := range s.archives[a].lateToLand {
		archive := &m.try(s).archives[a]
		archive.lateToLand = archive.lateToLand.without(id)
		archive.items = archive.items.with(id)
		m.done(s, "a late put of beat %[2]d lands in archive %[1]d", a, int(m.item(id).Beat.Number))
	}
	for _, id := range s.archives[a].doomed {
		archive := &m.try(s).archives[a]
		archive.doomed = archive.doomed.without(id)
		archive.remove(id)
		m.done(s, "archive %[1]d deletes an object of beat %[2]d", a, int(m.item(id).Beat.Number))
	}
	// Until a beat under the new keys is stored, no rule could tell a thief from the cell.
	if slices.ContainsFunc(m.list(s.archives[a].items).Objects, func(o archivelog.Object) bool { return o.Keys > 0 && o.Last }) {
		forged := item{Object: archivelog.Object{Beat: archivelog.Beat{Number: 99}, Last: true}, changes: 1 << 31}
		m.try(s).archives[a].items = s.archives[a].items.with(m.id(forged))
		m.done(s, "a thief puts a snapshot in archive %[1]d, under the revoked keys", a, 0)
	}
}

// archiveFaults spare one of two archives, and so too an archive that a restore relies on alone.
func (m *logWorld) archiveFaults(s *logState, a int) {
	reliedOn := slices.ContainsFunc(s.restores[:], func(r restore) bool { return r.uses == 1<<a })
	if s.used.faults == m.faults || s.archives[1-a].faulty || reliedOn || s.archives[a].items == "" {
		return
	}
	fault := func(stale bool) *logArchive {
		t := m.try(s)
		t.used.faults++
		t.archives[a].faulty = true
		t.archives[a].stale = stale || s.archives[a].stale
		return &t.archives[a]
	}
	fault(true).contents = contents{}
	m.done(s, "archive %[1]d is emptied", a, 0)
	if s.archives[a].copied {
		archive := fault(true)
		archive.contents = contents{items: archive.copy}
		archive.copy = ""
		archive.copied = false
		m.done(s, "archive %[1]d is put back", a, 0)
	} else if !s.archives[1-a].copied {
		archive := &m.try(s).archives[a]
		archive.copy = archive.items
		archive.copied = true
		m.done(s, "archive %[1]d is copied", a, 0)
	}
	for _, id := range s.archives[a].items {
		it := m.item(id)
		overtaken := slices.ContainsFunc(m.list(s.archives[a].items).Objects, func(o archivelog.Object) bool {
			return o.Last && o.Era == it.Era && o.Beat.Number > it.Beat.Number
		})
		fault(it.claim || it.Last && !overtaken || m.copies > 0).remove(id)
		m.done(s, "archive %[1]d loses an object of beat %[2]d", a, int(it.Beat.Number))
		if !it.claim {
			fault(false).damaged = s.archives[a].damaged.with(id)
			m.done(s, "archive %[1]d damages an object of beat %[2]d", a, int(it.Beat.Number))
		}
	}
}

// Restores.

func (m *logWorld) restoreSteps(s *logState) {
	for n := range int(s.used.restores) {
		for a := range m.archives {
			format := m.restoreStep(m.try(s), n, a)
			m.done(s, format, n, a)
		}
	}
	for uses := uint8(1); uses < 1<<m.archives && s.used.restores < m.restores && s.confirmed != 0; uses++ {
		if !s.archives[0].faulty && uses&1 != 0 || !s.archives[1].faulty && uses&2 != 0 {
			m.beginRestore(m.try(s), uses)
			m.done(s, "restore %[1]d begins, from the archives %02[2]b", int(s.used.restores), int(uses))
		}
	}
}

func (m *logWorld) beginRestore(s *logState, uses uint8) {
	mode := archivelog.Force
	if m.rehearsals {
		mode = archivelog.Rehearse
	}
	n := s.used.restores
	s.used.restores++
	s.restores[n] = restore{Recovery: archivelog.NewRecovery(mode, uint64(n+1)), uses: uses, toList: uses}
}

// restoreStep takes a restore's next step, if it has one with that archive.
func (m *logWorld) restoreStep(s *logState, n, a int) (format string) {
	r := &s.restores[n]
	switch {
	case r.toRead != "" && a == 0:
		m.read(s, r)
		// A get changes nothing, so a whole search takes a plan's gets together.
		for r.toRead != "" && m.walks == 0 {
			m.read(s, r)
		}
		return "restore %[1]d reads"
	case r.toClaim>>a&1 == 1:
		m.require(!m.rehearsals, rehearsalWrites)
		r.toClaim &^= 1 << a
		s.archives[a].items = s.archives[a].items.with(r.claim)
		return "restore %[1]d claims archive %[2]d"
	case r.toRead == "" && r.toClaim == 0 && r.toList>>a&1 == 1:
		r.toList &^= 1 << a
		r.listed[a] = s.archives[a].items
		if r.toList == 0 {
			m.advance(s, r)
		}
	}
	return "restore %[1]d lists archive %[2]d"
}

func (s *logState) contents(uses uint8) (all [mostArchives]contents) {
	for a := range all {
		if uses>>a&1 == 1 {
			all[a] = s.archives[a].contents
		}
	}
	return all
}

func (m *logWorld) advance(s *logState, r *restore) {
	finished, err := m.plan(r)
	if finished {
		s.found(cluster{r.History(), r.spool, s.used.revocations, m.rehearsals})
	}
	if finished || err != nil {
		m.end(s, r, err)
	}
}

func (m *logWorld) read(s *logState, r *restore) {
	if _, err := m.apply(r, s.contents(r.uses)); err != nil {
		m.end(s, r, err)
	}
}

func (m *logWorld) end(s *logState, r *restore, err error) {
	m.judgeRefusal(s, r.uses, err)
	*r = restore{uses: r.uses}
}

// plan gives a recovery the listings, and takes its next step down.
func (m *logWorld) plan(r *restore) (finished bool, err error) {
	var listings []archivelog.Listing
	for a, set := range r.listed {
		if r.uses>>a&1 == 1 {
			listings = append(listings, m.list(set))
		}
	}
	next, err := r.Next(m.list(r.unreadable).Objects, listings...)
	for _, o := range next.Read {
		r.toRead += itemSet(m.find(r.listed[0]+r.listed[1], o))
	}
	if next.Claim != (archivelog.Era{}) {
		r.claim = m.claimOf(next.Claim)
		r.toClaim = r.uses
	}
	r.listed = [mostArchives]itemSet{}
	r.toList = r.uses
	return err == nil && next.Done(), err
}

// apply reads the plan's next part, and returns it unless no archive could give it.
func (m *logWorld) apply(r *restore, from [mostArchives]contents) (*item, error) {
	id := []rune(r.toRead)[0]
	r.toRead = r.toRead.without(id)
	if !slices.ContainsFunc(from[:], func(c contents) bool { return c.items.has(id) && !c.damaged.has(id) }) {
		r.unreadable = r.unreadable.with(id)
		r.toRead = ""
		return nil, nil
	}
	it := m.item(id)
	if it.Snapshot() && it.Part == 0 {
		r.spool = 0
	}
	r.spool |= it.changes
	return it, r.Apply(it.Object, it.history)
}
