package model

// Absence notes, which let a majority of desks start while the rest are out of reach. journal/absence-notes.md has the rules.
//
// Raft is modelled with its terms, stale leaders and changes of members, as etcd has them. Any step may be put off for
// ever, which covers cuts, pauses, deaths and an archive that is down. An old disk is a real earlier copy, with its
// term and so its vote. An empty disk answers a start, and never runs: it comes back under a new ID, and so as another desk.
//
// The log says which desks are in sync, and names the book that has their notes and claims. A book goes by the entry that opened it.
//
// One step each: an election, an append and its answer, an admission and its catching up, a note and the listing after it,
// a claim and the listing after it, and the survey of a start. Who must answer a start by all is left to guard.pml.

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

const (
	mostDesks   = 5
	mostEntries = 7  // after the founding, which is entry 0
	termsABlock = 16 // more than a story can use
)

// The promises.
const (
	confirmedLost = "a confirmed write is lost, though a disk had it"
	witnessedLost = "a write that the head or a watermark showed is lost"
	// This one must be broken, or the rules would be safe by never serving.
	neverServes = "a write is confirmed after a start without all the desks"
)

// A raftLog is a set of entries. They are numbered as they are made, so a log has them in that order.
type raftLog uint8

func (l raftLog) has(m raftLog) bool { return l&m == m }
func (l raftLog) last() int          { return bits.Len8(uint8(l)) - 1 }
func (l raftLog) upTo(e int) raftLog { return l & raftLog(1<<(e+1)-1) }

// A deskSet has a bit for each desk.
type deskSet uint8

func (s deskSet) has(n int) bool { return s>>n&1 == 1 }
func (s deskSet) size() int      { return bits.OnesCount8(uint8(s)) }

func (s deskSet) majorityOf(voters deskSet) bool { return 2*(s&voters).size() > voters.size() }

type raftDisk struct {
	log, commit raftLog
	term        uint8
}

type logEnd struct{ term, length uint8 }

func (p logEnd) before(q logEnd) bool {
	return p.term < q.term || p.term == q.term && p.length < q.length
}

// A notesDesk holds all that concerns one desk, and names no other, so that a state's hash can ignore their order.
// A leader goes by the entry that it made when it was elected.
type notesDesk struct {
	raftDisk
	leads   uint8 // that entry, plus one
	stopped bool
	bar     logEnd
	claim   uint8   // the block that it has claimed while stopped
	claimIn uint8   // and the book
	votes   raftLog // the entries as of which it is a voter
	listed  raftLog // and those as of which the in-sync set has it

	acked      [mostEntries + 1]raftLog // what each leader believes that it has
	excused    [mostEntries + 1]raftLog // the books in which each leader has noted it
	sawStopped raftLog                  // the leaders that were elected while it was stopped

	noted, notedInCopy raftLog // the books with a note against it, in the archive and in a copy of that
	copy               raftDisk
	copied             bool
	old                bool // its disk has gone back, and no leader has admitted it since
	gone               bool // for good; only in the calm of waits_test.go
}

type notesState struct {
	desks [mostDesks]notesDesk
	notesCommon
}

type notesCommon struct {
	terms, books             [mostEntries + 1]uint8 // as of each entry
	claim, claimInCopy       [mostEntries + 1]uint8 // the highest in each book
	blocks                   uint16                 // those that were claimed: their random part keeps any from being used twice
	archiveStage             uint8                  // 1 once copied, and 2 once put back
	entries, claims, crashes uint8
	copies, changes, flips   uint8
	emptied                  uint8

	confirmed    raftLog
	witness      raftLog // what the head or a watermark showed before any disk went back
	wentBack     bool
	startedByFew bool
}

// notesRules are a search's bounds, and the bug that is planted.
type notesRules struct {
	desks, voters     int // the others are learners
	entries, claims   uint8
	oldDisks, crashes uint8
	emptyDisks        uint8
	changes, flips    uint8 // of members, and of the in-sync set
	unlisted          bool  // the set is empty at the founding
	noNotes           bool  // the rules are those of listworld_test.go
	risingBlocks      bool  // with those, a later start draws a higher block
	calm              bool  // there is no fault, and no proposal
	judgesWaits       bool  // so forget nothing that a later start reads
	archiveGoesBack   bool
	proceeds          bool // an operator gives his word whenever it is true
	witnesses         bool // promise only what they showed
	looseClaims       bool // a claim is a step of its own, which a running desk may take too
	wantServing       bool
	bug               string
	opening           []string // the first steps, where a whole search would take too long
	next              notesState
	emit              func(*notesState, step, string)
}

func (m *notesRules) start() (s notesState) {
	for n := range m.desks {
		d := &s.desks[n]
		d.raftDisk = raftDisk{log: 1, commit: 1, term: 1}
		if n < m.voters {
			d.votes = 1
		}
		if !m.unlisted {
			d.listed = d.votes
		}
	}
	s.desks[0].leads = 1
	s.terms[0] = 1
	s.confirmed = 1
	for _, want := range m.opening {
		before := s
		m.steps(&before, func(next *notesState, how step, _ string) {
			if how.String() == want {
				s = *next
			}
		})
		if s == before {
			panic("no such step: " + want)
		}
	}
	return s
}

func (m *notesRules) hash(s *notesState) uint64 {
	sum := maphash.Comparable(hashSeed, s.notesCommon)
	for n := range m.desks {
		sum += maphash.Comparable(hashSeed, s.desks[n])
	}
	return sum
}

func (s *notesState) end(n int) logEnd {
	log := s.desks[n].log
	if log == 0 {
		return logEnd{}
	}
	return logEnd{s.terms[log.last()], uint8(bits.OnesCount8(uint8(log)))}
}

func (s *notesState) votersAt(e int) (voters deskSet) {
	for n := range s.desks {
		voters |= deskSet(s.desks[n].votes>>e&1) << n
	}
	return voters
}

// voters are as etcd counts them: a change of members holds once it is committed.
func (s *notesState) voters(n int) deskSet { return s.votersAt(s.desks[n].commit.last()) }

// unsettled are the entries that may be the cell's latest, for all that a desk knows.
func (d *notesDesk) unsettled() raftLog { return d.log&^d.commit | 1<<d.commit.last() }

// covered are the entries as of which nothing commits without a desk, unless a note says so.
func (s *notesState) covered(n int) raftLog { return s.desks[n].votes & s.desks[n].listed }

// booksOf returns those that some entries name.
func (s *notesState) booksOf(entries raftLog) (books raftLog) {
	for ; entries != 0; entries &= entries - 1 {
		books |= 1 << s.books[(entries&-entries).last()]
	}
	return books
}

func (s *notesState) book(n int) uint8 { return s.books[s.desks[n].log.last()] }

// try returns a copy of the state, for a step to change and then pass to done.
func (m *notesRules) try(s *notesState) *notesState {
	m.next = *s
	return &m.next
}

func (m *notesRules) done(format string, a, b int) {
	s := &m.next
	broken := ""
	for n := range m.desks {
		if s.desks[n].leads != 0 && broken == "" {
			broken = m.commit(s, n)
		}
	}
	m.forget(s)
	m.emit(s, step{format, a, b}, broken)
}

// forget drops what no later step reads, so that states which differ only in that are one.
func (m *notesRules) forget(s *notesState) {
	for n := range m.desks {
		d := &s.desks[n]
		if d.leads == 0 && !d.empty() && m.changes == 0 && m.flips == 0 {
			d.commit = 1
		}
		for f := range m.desks {
			if d.leads != 0 {
				s.desks[f].acked[d.leads-1] &^= d.commit | d.log.upTo(int(d.leads)-2)
			}
		}
		// A start does harm only through a later election, which makes an entry.
		if s.entries == m.entries && !m.judgesWaits {
			*d = notesDesk{raftDisk: d.raftDisk, leads: d.leads, stopped: d.stopped, old: d.old, votes: d.votes, listed: d.listed, acked: d.acked, excused: d.excused, sawStopped: d.sawStopped}
			s.copies = 0
			s.claims = 0
			s.crashes = 0
			s.emptied = 0
		}
	}
}

func (m *notesRules) steps(s *notesState, to func(*notesState, step, string)) {
	m.emit = to
	m.faults(s)
	for n := range m.desks {
		if s.desks[n].empty() || s.desks[n].gone {
			continue
		}
		m.claiming(s, n)
		if s.desks[n].stopped {
			m.starts(s, n)
			continue
		}
		m.elections(s, n)
		if s.desks[n].leads != 0 {
			m.proposals(s, n)
			m.replication(s, n)
			m.noting(s, n)
			m.excusing(s, n)
			m.proceeding(s, n)
		}
	}
	if m.witnesses && !s.wentBack {
		m.try(s).witness = s.confirmed
		m.done("the head or a watermark shows all that is confirmed", 0, 0)
	}
}

func (m *notesRules) faults(s *notesState) {
	if s.entries == m.entries || m.calm {
		return
	}
	for n := range m.desks {
		if s.desks[n].copied {
			t := m.try(s)
			t.stop(n)
			t.wentBack = m.witnesses
			d := &t.desks[n]
			d.raftDisk = d.copy
			d.copy = raftDisk{}
			d.copied = false
			d.old = m.proceeds
			if t.survives() {
				m.done("desk %[1]d stops, and its disk is put back", n, 0)
			}
		} else if s.copies < m.oldDisks {
			t := m.try(s)
			t.copies++
			t.desks[n].copy = s.desks[n].raftDisk
			t.desks[n].copied = true
			m.done("desk %[1]d's disk is copied", n, 0)
		}
		if s.emptied < m.emptyDisks {
			t := m.try(s)
			t.emptied++
			t.stop(n)
			t.desks[n].raftDisk = raftDisk{}
			t.desks[n].old = false
			if m.bug == "an empty disk runs under its old ID" {
				t.desks[n].raftDisk = raftDisk{log: 1, commit: 1, term: 1}
			}
			if t.survives() {
				m.done("desk %[1]d stops, and its disk is emptied", n, 0)
			}
		}
		if s.crashes < m.crashes && !s.desks[n].stopped {
			t := m.try(s)
			t.crashes++
			t.stop(n)
			m.done("desk %[1]d crashes", n, 0)
		}
	}
	if m.archiveGoesBack && s.archiveStage < 2 {
		t := m.try(s)
		t.archiveStage++
		t.claim = [][mostEntries + 1]uint8{s.claim, s.claimInCopy}[s.archiveStage]
		t.claimInCopy = t.claim
		for n := range m.desks {
			d := &t.desks[n]
			d.noted = []raftLog{d.noted, d.notedInCopy}[s.archiveStage]
			d.notedInCopy = d.noted
		}
		m.done([]string{"the archive is copied", "the archive is put back"}[s.archiveStage], 0, 0)
	}
}

// survives reports whether some disk has all that is confirmed. No rule could keep a write whose every copy is gone.
func (s *notesState) survives() bool {
	return slices.ContainsFunc(s.desks[:], func(d notesDesk) bool { return d.log.has(s.confirmed) })
}

func (d *notesDesk) empty() bool { return d.log == 0 }

func (s *notesState) stop(n int) {
	s.stepDown(n)
	s.desks[n].stopped = true
	s.desks[n].bar = logEnd{}
	s.desks[n].dropClaim()
}

func (d *notesDesk) dropClaim() {
	d.claim = 0
	d.claimIn = 0
}

// Raft.

func (s *notesState) stepDown(n int) {
	if s.desks[n].leads == 0 {
		return
	}
	leader := s.desks[n].leads - 1
	s.desks[n].leads = 0
	for f := range s.desks {
		d := &s.desks[f]
		d.acked[leader] = 0
		d.excused[leader] = 0
		d.sawStopped &^= 1 << leader
	}
}

func (s *notesState) raiseTerm(n int, term uint8) {
	if term > s.desks[n].term {
		s.desks[n].term = term
		s.stepDown(n)
	}
}

// write appends an entry that changes neither the members nor the in-sync set, and returns its bit.
func (s *notesState) write(n int) raftLog {
	d := &s.desks[n]
	previous := d.log.last()
	s.entries++
	s.terms[s.entries] = d.term
	s.books[s.entries] = s.books[previous]
	for f := range s.desks {
		s.desks[f].votes |= s.desks[f].votes >> previous & 1 << s.entries
		s.desks[f].listed |= s.desks[f].listed >> previous & 1 << s.entries
	}
	d.log |= 1 << s.entries
	d.acked[d.leads-1] = d.log
	return 1 << s.entries
}

func (m *notesRules) elections(s *notesState, n int) {
	voters := s.voters(n)
	if s.entries == m.entries || !voters.has(n) {
		return
	}
	var willing deskSet
	for v := range m.desks {
		if d := &s.desks[v]; voters.has(v) && !d.stopped && !s.end(n).before(s.end(v)) && !s.end(n).before(d.bar) {
			willing |= 1 << v
		}
	}
	for by := willing; by != 0; by = (by - 1) & willing {
		if !by.has(n) || by.size() != voters.size()/2+1 {
			continue
		}
		t := m.try(s)
		var term uint8
		for v := range m.desks {
			if by.has(v) {
				term = max(term, s.desks[v].term+1)
			}
		}
		for v := range m.desks {
			d := &t.desks[v]
			if by.has(v) {
				t.raiseTerm(v, term)
			}
			if d.stopped {
				d.sawStopped |= 2 << s.entries
			}
		}
		t.desks[n].leads = s.entries + 2
		t.write(n)
		m.done("desk %[1]d is elected in term %[2]d", n, int(term))
	}
}

func (s *notesState) settled(n int) bool { return s.terms[s.desks[n].commit.last()] == s.desks[n].term }

func (m *notesRules) proposals(s *notesState, n int) {
	if s.entries == m.entries || m.calm {
		return
	}
	m.try(s).write(n)
	m.done("desk %[1]d appends entry %[2]d", n, int(s.entries+1))
	if s.flips < m.flips {
		m.sets(s, n)
	}
	voters := s.voters(n)
	if s.changes == m.changes || !s.settled(n) || voters != s.votersAt(s.desks[n].log.last()) {
		return
	}
	for f := range m.desks {
		// A desk that was removed comes back only under a new ID, and so as another desk.
		if f == n || !voters.has(f) && s.desks[f].votes&s.desks[n].log != 0 {
			continue
		}
		t := m.try(s)
		t.changes++
		entry := t.write(n)
		t.desks[f].votes ^= entry
		if voters.has(f) {
			m.done("desk %[1]d proposes to remove desk %[2]d", n, f)
		} else {
			m.done("desk %[1]d proposes to promote desk %[2]d", n, f)
		}
	}
}

// sets are the changes of the in-sync set. One that lists every voter in the same book stands for a proposal that came late.
func (m *notesRules) sets(s *notesState, n int) {
	propose := func(desks deskSet) *notesState {
		t := m.try(s)
		t.flips++
		entry := t.write(n)
		for f := range m.desks {
			t.desks[f].listed &^= entry
			if desks.has(f) {
				t.desks[f].listed |= entry
			}
		}
		return t
	}
	voters := s.voters(n)
	if m.noNotes {
		m.lists(s, n, propose)
		return
	}
	t := propose(voters)
	t.books[t.entries] = t.entries
	t.claim[t.entries] = s.desks[n].term / termsABlock
	m.done("desk %[1]d appends entry %[2]d, which lists the voters in a new book", n, int(t.entries))
	propose(voters)
	m.done("desk %[1]d appends entry %[2]d, which lists the voters in the same book", n, int(s.entries+1))
	propose(0)
	m.done("desk %[1]d appends entry %[2]d, which empties the set", n, int(s.entries+1))
	for f := range m.desks {
		if f != n && voters.has(f) {
			propose(voters &^ (1 << f))
			m.done("desk %[1]d lists every voter but desk %[2]d", n, f)
		}
	}
}

func (m *notesRules) replication(s *notesState, n int) {
	d := &s.desks[n]
	leader := d.leads - 1
	for f := range m.desks {
		follower := &s.desks[f]
		if follower.stopped && !follower.empty() && !follower.gone && follower.sawStopped>>leader&1 == 1 && s.settled(n) {
			t := m.try(s)
			admitted := &t.desks[f]
			admitted.raftDisk = d.raftDisk
			admitted.acked[leader] = d.log
			admitted.excused[leader] &= admitted.noted | m.wordOutlastsAReturn()
			admitted.old = false
			admitted.stopped = false
			admitted.sawStopped = 0
			admitted.dropClaim()
			m.done("desk %[1]d admits desk %[2]d, which catches up", n, f)
		}
		if f == n || follower.stopped || follower.term > d.term {
			continue
		}
		for e := range int(s.entries) + 1 {
			if d.log>>e&1 == 1 {
				m.try(s).append(n, f, d.log.upTo(e))
				m.done("desk %[1]d acknowledges up to entry %[2]d", f, e)
			}
		}
	}
}

// append follows etcd: entries of one term and index pass for the same, and so does all that is committed.
func (s *notesState) append(n, f int, sent raftLog) {
	d := &s.desks[f]
	d.term = s.desks[n].term
	s.stepDown(f)
	var kept raftLog
	held := d.log
	for rest := sent; rest != 0; rest &= rest - 1 {
		theirs := rest & -rest
		ours := held & -held
		if ours == 0 || !d.commit.has(ours) && s.terms[ours.last()] != s.terms[theirs.last()] {
			held = 0
			ours = theirs
		}
		held &^= ours
		kept |= ours
		if s.desks[n].commit.has(theirs) {
			d.commit |= ours
		}
	}
	d.log = kept | held
	d.acked[s.desks[n].leads-1] |= sent
	if !s.end(f).before(d.bar) {
		d.bar = logEnd{}
	}
}

// The rules.

// commit has a leader commit all that it may, at once: to do so later could only do less harm.
func (m *notesRules) commit(s *notesState, n int) (broken string) {
	d := &s.desks[n]
	leader := d.leads - 1
	var awaited deskSet
	for f := range m.desks {
		if m.awaitedIn(s, n, f) != 0 {
			awaited |= 1 << f
		}
	}
	voters := s.voters(n)
	for e := d.log.last(); e > d.commit.last(); e-- {
		var holders deskSet
		for f := range m.desks {
			holders |= deskSet(s.desks[f].acked[leader]>>e&1) << f
		}
		if s.terms[e] != d.term || !holders.majorityOf(voters) || awaited&^holders != 0 {
			continue
		}
		d.commit = d.log.upTo(e)
		switch {
		case s.confirmed.has(d.commit):
		case !d.commit.has(s.witness):
			return witnessedLost
		case !d.commit.has(s.confirmed) && !m.witnesses:
			return confirmedLost
		case m.wantServing && s.startedByFew && d.term >= termsABlock:
			return neverServes
		default:
			s.confirmed = d.commit
		}
		return m.commit(s, n) // by the members and the set as they now are
	}
	return ""
}

// awaitedIn returns the books by which a leader must wait for a desk: those that cover it as of any unsettled entry, and have no note.
func (m *notesRules) awaitedIn(s *notesState, n, f int) (books raftLog) {
	d := &s.desks[n]
	asOf := d.unsettled()
	switch m.bug {
	case "a majority commits with no note":
		return 0
	case "a leader goes by its last entry":
		asOf = 1 << d.log.last()
	case "a leader goes by its last commit":
		asOf = 1 << d.commit.last()
	}
	excused := s.desks[f].excused[d.leads-1]
	if m.bug == "a note serves the next book" && excused != 0 {
		return 0
	}
	return s.booksOf(s.covered(f)&asOf) &^ excused
}

// noting leaves out a note that its writer finds fenced, since that can only hold up starts.
func (m *notesRules) noting(s *notesState, n int) {
	if m.noNotes {
		return
	}
	d := &s.desks[n]
	for f := range m.desks {
		for books := m.awaitedIn(s, n, f); f != n && books != 0; books &= books - 1 {
			book := books & -books
			if s.claim[book.last()] != d.term/termsABlock && m.bug != "a leader lists no claims" {
				continue
			}
			absent := &m.try(s).desks[f]
			absent.noted |= book
			absent.excused[d.leads-1] |= book
			m.done("desk %[1]d notes that its term goes on without desk %[2]d", n, f)
		}
	}
}

// proceeding has a leader go on without a desk, with no note, on the word that it is off and that no other disk has gone back.
func (m *notesRules) proceeding(s *notesState, n int) {
	for f := range m.desks {
		books := m.awaitedIn(s, n, f)
		others := deskSet(1<<m.desks-1) &^ (1 << f)
		if f != n && books != 0 && m.wordHolds(s, others) {
			m.try(s).desks[f].excused[s.desks[n].leads-1] |= books
			m.done("the operator has desk %[1]d proceed without desk %[2]d", n, f)
		}
	}
}

// excusing has a leader go on, for its term, without a desk that has been stopped since before the election, and asks to be admitted.
func (m *notesRules) excusing(s *notesState, n int) {
	leader := s.desks[n].leads - 1
	for f := range m.desks {
		d := &s.desks[f]
		asks := d.stopped && !d.gone && d.sawStopped>>leader&1 == 1
		switch m.bug {
		case "an applicant is waited for":
			asks = false
		case "a silent desk is excused":
			asks = true
		case "an applicant is excused with no election":
			asks = d.stopped
		}
		if books := m.awaitedIn(s, n, f); f != n && books != 0 && asks {
			m.try(s).desks[f].excused[leader] |= books
			m.done("desk %[1]d goes on without desk %[2]d", n, f)
		}
	}
}

// wordHolds reports whether an operator can say that none of some disks has gone back, and that the other desks are off.
func (m *notesRules) wordHolds(s *notesState, present deskSet) bool {
	for n := range m.desks {
		d := &s.desks[n]
		wentBack := present.has(n) && d.old && m.bug != "the word passes over an old disk"
		runs := !present.has(n) && !d.stopped && m.bug != "the word passes over a running desk"
		if wentBack || runs {
			return false
		}
	}
	return m.proceeds
}

// wordOutlastsAReturn returns the books in which a desk that has come back is still excused with no note.
func (m *notesRules) wordOutlastsAReturn() (books raftLog) {
	if m.bug == "the word outlasts a desk's return" {
		return ^books
	}
	return 0
}

// claiming is the first step of a start. A running desk claims too, to get past the claim of a start that came to nothing.
func (m *notesRules) claiming(s *notesState, n int) {
	if !m.looseClaims || s.claims == m.claims || s.entries == m.entries {
		return
	}
	t := m.try(s)
	block := m.claim(t, n, s.book(n))
	if !s.desks[n].stopped {
		t.raiseTerm(n, block*termsABlock)
		t.desks[n].dropClaim()
	}
	m.done("desk %[1]d claims block %[2]d", n, int(block))
}

func (m *notesRules) claim(s *notesState, n int, book uint8) (block uint8) {
	s.claims++
	block = max(s.claim[book], s.desks[n].term/termsABlock) + 1
	for s.blocks>>block&1 == 1 {
		block++
	}
	if m.bug == "two claims share a block" {
		block = 1
	}
	s.blocks |= 1 << block
	s.claim[book] = block
	s.desks[n].claim = block
	s.desks[n].claimIn = book
	return block
}

// complete reports whether a desk's disk, if it is sound, has all that was committed, as far as one book can tell.
func (m *notesRules) complete(s *notesState, n int, book uint8) bool {
	d := &s.desks[n]
	if d.empty() {
		return false
	}
	asOf := d.unsettled()
	unnoted := d.noted>>book&1 == 0
	switch m.bug {
	case "a start reads no notes":
		unnoted = true
	case "a desk goes by its last entry":
		asOf = 1 << d.log.last()
	case "a desk goes by its last commit":
		asOf = 1 << d.commit.last()
	}
	inBook := s.booksOf(asOf) == 1<<book || m.bug == "a desk is judged by another's book"
	return unnoted && inBook && s.covered(n).has(asOf)
}

// mayStart is the rule of a start without all the desks: a majority, on the word of a complete desk that runs, or of an operator.
func (m *notesRules) mayStart(s *notesState, heard deskSet, best int) bool {
	var sound, complete, vouchers deskSet
	for n := range m.desks {
		d := &s.desks[n]
		if !heard.has(n) || d.empty() {
			continue
		}
		sound |= 1 << n
		if !m.complete(s, n, s.book(best)) {
			continue
		}
		complete |= 1 << n
		if !d.stopped && (d.bar == logEnd{} || m.bug == "a desk vouches before it has caught up") {
			vouchers |= 1 << n
		}
	}
	voters := s.voters(best)
	if m.bug == "desks that have all restarted vouch for themselves" && complete.majorityOf(voters) {
		vouchers = complete
	}
	if m.noNotes && m.lacksListed(s, heard, best) {
		vouchers = 0
	}
	return sound.majorityOf(voters) && (vouchers != 0 || m.wordHolds(s, heard))
}

func (m *notesRules) starts(s *notesState, n int) {
	everyone := deskSet(1<<m.desks - 1)
	mayClaim := s.desks[n].claim != 0 || !m.looseClaims && s.claims < m.claims
	for heard := everyone; s.entries < m.entries && heard != 0 && (heard == everyone || mayClaim); heard-- {
		if !heard.has(n) || heard&s.goneDesks() != 0 {
			continue
		}
		best := n
		var term uint8
		for f := range m.desks {
			if heard.has(f) && s.end(best).before(s.end(f)) {
				best = f
			}
			if heard.has(f) {
				term = max(term, s.desks[f].term)
			}
		}
		if !s.desks[best].log.has(s.witness) && m.bug != "a start asks no witness" {
			continue
		}
		claimed := !m.looseClaims || s.desks[n].claimIn == s.book(best)
		if heard != everyone && !(claimed && m.mayStart(s, heard, best)) {
			continue
		}
		jumps := heard != everyone || m.noNotes && m.hearsAnEmptyDisk(s)
		if jumps && !mayClaim {
			continue
		}
		t := m.try(s)
		var jump uint8
		if jumps {
			t.startedByFew = m.wantServing && heard != everyone
			if m.noNotes {
				m.draw(t, n, term)
			} else if !m.looseClaims {
				m.claim(t, n, s.book(best))
			}
			if m.bug != "a start does not jump" {
				jump = t.desks[n].claim * termsABlock
			}
		}
		for f := range m.desks {
			switch {
			case !jumps:
				t.stepDown(f) // or it would admit the desk
			case heard.has(f) && !s.desks[f].stopped && m.bug != "a running desk answers without jumping":
				t.raiseTerm(f, jump)
			}
		}
		t.begin(n, max(term, jump))
		if s.end(n).before(s.end(best)) && m.bug != "a start sets no bar" {
			t.desks[n].bar = s.end(best)
		}
		m.done("desk %[1]d starts, having heard the desks %05[2]b", n, int(heard))
	}
}

func (s *notesState) begin(n int, term uint8) {
	d := &s.desks[n]
	d.term = term
	d.stopped = false
	d.sawStopped = 0
	d.dropClaim()
}
