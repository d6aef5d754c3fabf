package model

// The in-sync set, which lets a majority of desks start while the rest are out of reach. journal/the-list-without-notes.md has the rules.
//
// Raft is modelled with its terms, stale leaders and changes of members, as etcd has them. Any step may be put off for
// ever, which covers cuts, pauses and deaths. An old disk is a real earlier copy, with its
// term and so its vote. An empty disk answers a start, and never runs: it comes back under a new ID, and so as another desk.
//
// One step each: an election, an append and its answer, an admission and its catching up, and the survey of a start.
// Who must answer a start by all is left to guard.pml.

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

// A listDesk holds all that concerns one desk, and names no other, so that a state's hash can ignore their order.
// A leader goes by the entry that it made when it was elected.
type listDesk struct {
	raftDisk
	leads   uint8 // that entry, plus one
	stopped bool
	bar     logEnd
	votes   raftLog // the entries as of which it is a voter
	listed  raftLog // and those as of which the in-sync set has it

	acked      [mostEntries + 1]raftLog // what each leader believes that it has
	excused    [mostEntries + 1]bool    // whether each leader goes on without it
	sawStopped raftLog                  // the leaders that were elected while it was stopped

	copy   raftDisk
	copied bool
	old    bool // its disk has gone back, and no leader has admitted it since
	gone   bool // for good; only in the calm of waits_test.go
}

type listState struct {
	desks [mostDesks]listDesk
	listCommon
}

type listCommon struct {
	terms                   [mostEntries + 1]uint8 // of each entry
	blocks                  uint16                 // those that were drawn: their random part keeps any from being used twice
	entries, draws, crashes uint8
	copies, changes, flips  uint8
	emptied                 uint8

	confirmed    raftLog
	startedByFew bool
}

// listRules are a search's bounds, and the bug that is planted.
type listRules struct {
	desks, voters     int // the others are learners
	entries, draws    uint8
	oldDisks, crashes uint8
	emptyDisks        uint8
	changes, flips    uint8   // of members, and of the in-sync set
	listed            deskSet // at the founding
	risingBlocks      bool    // a later start draws a higher block
	calm              bool    // there is no fault, and no proposal
	judgesWaits       bool    // so forget nothing that a later start reads
	proceeds          bool    // an operator gives his word whenever it is true
	wantServing       bool
	bug               string
	opening           []string // the first steps, where a whole search would take too long
	next              listState
	emit              func(*listState, step, string)
}

func (m *listRules) start() (s listState) {
	for n := range m.desks {
		d := &s.desks[n]
		d.raftDisk = raftDisk{log: 1, commit: 1, term: 1}
		if n < m.voters {
			d.votes = 1
		}
		if m.listed.has(n) {
			d.listed = d.votes
		}
	}
	s.desks[0].leads = 1
	s.terms[0] = 1
	s.confirmed = 1
	for _, want := range m.opening {
		before := s
		m.steps(&before, func(next *listState, how step, _ string) {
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

func (m *listRules) hash(s *listState) uint64 {
	sum := maphash.Comparable(hashSeed, s.listCommon)
	for n := range m.desks {
		sum += maphash.Comparable(hashSeed, s.desks[n])
	}
	return sum
}

func (s *listState) end(n int) logEnd {
	log := s.desks[n].log
	if log == 0 {
		return logEnd{}
	}
	return logEnd{s.terms[log.last()], uint8(bits.OnesCount8(uint8(log)))}
}

func (s *listState) votersAt(e int) (voters deskSet) {
	for n := range s.desks {
		voters |= deskSet(s.desks[n].votes>>e&1) << n
	}
	return voters
}

// voters are as etcd counts them: a change of members holds once it is committed.
func (s *listState) voters(n int) deskSet { return s.votersAt(s.desks[n].commit.last()) }

// unsettled are the entries that may be the cell's latest, for all that a desk knows.
func (d *listDesk) unsettled() raftLog { return d.log&^d.commit | 1<<d.commit.last() }

// covered are the entries as of which nothing commits without a desk.
func (s *listState) covered(n int) raftLog { return s.desks[n].votes & s.desks[n].listed }

// try returns a copy of the state, for a step to change and then pass to done.
func (m *listRules) try(s *listState) *listState {
	m.next = *s
	return &m.next
}

func (m *listRules) done(format string, a, b int) {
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
func (m *listRules) forget(s *listState) {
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
			*d = listDesk{raftDisk: d.raftDisk, leads: d.leads, stopped: d.stopped, old: d.old, votes: d.votes, listed: d.listed, acked: d.acked, excused: d.excused, sawStopped: d.sawStopped}
			s.copies = 0
			s.draws = 0
			s.crashes = 0
			s.emptied = 0
		}
	}
}

func (m *listRules) steps(s *listState, to func(*listState, step, string)) {
	m.emit = to
	m.faults(s)
	for n := range m.desks {
		if s.desks[n].empty() || s.desks[n].gone {
			continue
		}
		if s.desks[n].stopped {
			m.starts(s, n)
			continue
		}
		m.elections(s, n)
		if s.desks[n].leads != 0 {
			m.proposals(s, n)
			m.replication(s, n)
			m.excusing(s, n)
			m.proceeding(s, n)
		}
	}
}

func (m *listRules) faults(s *listState) {
	if s.entries == m.entries || m.calm {
		return
	}
	for n := range m.desks {
		if s.desks[n].copied {
			t := m.try(s)
			t.stop(n)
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
}

// survives reports whether some disk has all that is confirmed. No rule could keep a write whose every copy is gone.
func (s *listState) survives() bool {
	return slices.ContainsFunc(s.desks[:], func(d listDesk) bool { return d.log.has(s.confirmed) })
}

func (d *listDesk) empty() bool { return d.log == 0 }

func (s *listState) stop(n int) {
	s.stepDown(n)
	s.desks[n].stopped = true
	s.desks[n].bar = logEnd{}
}

// Raft.

func (s *listState) stepDown(n int) {
	if s.desks[n].leads == 0 {
		return
	}
	leader := s.desks[n].leads - 1
	s.desks[n].leads = 0
	for f := range s.desks {
		d := &s.desks[f]
		d.acked[leader] = 0
		d.excused[leader] = false
		d.sawStopped &^= 1 << leader
	}
}

func (s *listState) raiseTerm(n int, term uint8) {
	if term > s.desks[n].term {
		s.desks[n].term = term
		s.stepDown(n)
	}
}

// write appends an entry that changes neither the members nor the in-sync set, and returns its bit.
func (s *listState) write(n int) raftLog {
	d := &s.desks[n]
	previous := d.log.last()
	s.entries++
	s.terms[s.entries] = d.term
	for f := range s.desks {
		s.desks[f].votes |= s.desks[f].votes >> previous & 1 << s.entries
		s.desks[f].listed |= s.desks[f].listed >> previous & 1 << s.entries
	}
	d.log |= 1 << s.entries
	d.acked[d.leads-1] = d.log
	return 1 << s.entries
}

func (m *listRules) elections(s *listState, n int) {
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

func (s *listState) settled(n int) bool { return s.terms[s.desks[n].commit.last()] == s.desks[n].term }

func (m *listRules) proposals(s *listState, n int) {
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

// sets are the changes of the in-sync set. A leader may take any desk for absent, since it cannot tell one that is only late.
func (m *listRules) sets(s *listState, n int) {
	propose := func(desks deskSet) {
		t := m.try(s)
		t.flips++
		entry := t.write(n)
		for f := range m.desks {
			t.desks[f].listed &^= entry
			if desks.has(f) {
				t.desks[f].listed |= entry
			}
		}
	}
	voters := s.voters(n)
	propose(0)
	m.done("desk %[1]d appends entry %[2]d, which empties the set", n, int(s.entries+1))
	for listed := voters; listed != 0; listed = (listed - 1) & voters {
		if listed.has(n) && listed.size() == voters.size()/2+1 {
			propose(listed)
			m.done("desk %[1]d lists the desks %05[2]b", n, int(listed))
		}
	}
}

func (m *listRules) replication(s *listState, n int) {
	d := &s.desks[n]
	leader := d.leads - 1
	for f := range m.desks {
		follower := &s.desks[f]
		if follower.stopped && !follower.empty() && !follower.gone && follower.sawStopped>>leader&1 == 1 && s.settled(n) {
			t := m.try(s)
			admitted := &t.desks[f]
			admitted.raftDisk = d.raftDisk
			admitted.acked[leader] = d.log
			admitted.excused[leader] = admitted.excused[leader] && m.bug == "the word outlasts a desk's return"
			admitted.old = false
			admitted.stopped = false
			admitted.sawStopped = 0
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
func (s *listState) append(n, f int, sent raftLog) {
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
