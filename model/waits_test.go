package model

// Whether each wait ends. From every state of a search the faults stop, a minority of the desks may be gone for good,
// and the rest must be able to commit a new entry. Every leader has stepped down by then, as one that commits nothing does.

const waitsForEver = "the cell waits for ever"

// A waitsJudge is a search that also judges the calm after each state.
type waitsJudge struct {
	notesRules
	owed  func(m *notesRules, s *notesState) bool // whether the desks that are not gone must serve
	ended map[uint64]bool
}

func (m notesRules) exploreWaits(owed func(*notesRules, *notesState) bool) verdict {
	m.judgesWaits = true
	return explore(&waitsJudge{m, owed, map[uint64]bool{}})
}

func (j *waitsJudge) steps(s *notesState, to func(*notesState, step, string)) {
	for gone := range deskSet(1 << j.desks) {
		if 2*gone.size() >= j.desks {
			continue
		}
		calm := j.calmAfter(s, gone)
		if j.owed(&j.notesRules, &calm) && !j.ends(&calm) {
			to(s, step{"the faults end, and the desks %05[1]b are gone", int(gone), 0}, waitsForEver)
			return
		}
	}
	j.notesRules.steps(s, to)
}

// calmAfter also drops what the calm does not read, so that it is judged once.
func (j *waitsJudge) calmAfter(s *notesState, gone deskSet) notesState {
	t := *s
	t.claims = 0
	t.crashes = 0
	t.copies = 0
	t.flips = 0
	t.emptied = 0
	for n := range j.desks {
		d := &t.desks[n]
		t.stepDown(n)
		d.copy = raftDisk{}
		d.copied = false
		d.gone = gone.has(n)
		if d.gone || d.bar != (logEnd{}) { // one that cannot catch up goes back to its guard
			t.stop(n)
		}
	}
	return t
}

// ends reports whether some run with no fault commits the entry of one more election.
func (j *waitsJudge) ends(first *notesState) bool {
	key := j.hash(first)
	if ended, known := j.ended[key]; known {
		return ended
	}
	m := j.notesRules
	m.calm = true
	m.entries = first.entries + 1
	m.claims = uint8(m.desks)
	seen := map[uint64]bool{}
	served := false
	for waiting := []notesState{*first}; len(waiting) > 0 && !served; {
		at := waiting[len(waiting)-1]
		waiting = waiting[:len(waiting)-1]
		m.steps(&at, func(s *notesState, _ step, _ string) {
			served = served || s.confirmed.last() == int(m.entries)
			if h := m.hash(s); !seen[h] {
				seen[h] = true
				waiting = append(waiting, *s)
			}
		})
	}
	j.ended[key] = served
	return served
}

func (s *notesState) desksThat(are func(*notesDesk) bool) (desks deskSet) {
	for n := range s.desks {
		if are(&s.desks[n]) {
			desks |= 1 << n
		}
	}
	return desks
}

func (s *notesState) goneDesks() deskSet {
	return s.desksThat(func(d *notesDesk) bool { return d.gone })
}

// soundDesks are those at hand that have a log.
func (s *notesState) soundDesks() deskSet {
	return s.desksThat(func(d *notesDesk) bool { return !d.gone && !d.empty() })
}

func (s *notesState) runningDesks() deskSet {
	return s.soundDesks() & s.desksThat(func(d *notesDesk) bool { return !d.stopped })
}

// listsOneGone reports whether any log at hand may list a desk that is gone.
func (s *notesState) listsOneGone() bool {
	var unsettled raftLog
	for n := range s.desks {
		if s.soundDesks().has(n) {
			unsettled |= s.desks[n].unsettled()
		}
	}
	return s.desksThat(func(d *notesDesk) bool { return d.gone && d.listed&unsettled != 0 }) != 0
}

// These say when a cell must serve.

func aSoundMajority(m *notesRules, s *notesState) bool { return 2*s.soundDesks().size() > m.desks }

func allAreBack(m *notesRules, s *notesState) bool { return aSoundMajority(m, s) && s.goneDesks() == 0 }

// aMajorityRuns is all that plain Raft needs.
func aMajorityRuns(m *notesRules, s *notesState) bool { return 2*s.runningDesks().size() > m.desks }

func aMajorityRunsWithAllListed(m *notesRules, s *notesState) bool {
	return aMajorityRuns(m, s) && !s.listsOneGone()
}

func aVoucherRunsWithAllListed(m *notesRules, s *notesState) bool {
	for n := range m.desks {
		if s.runningDesks().has(n) && m.complete(s, n, 0) {
			return aSoundMajority(m, s) && !s.listsOneGone()
		}
	}
	return false
}

// theListsPromise is all that the list without notes offers with no operator.
func theListsPromise(m *notesRules, s *notesState) bool {
	return allAreBack(m, s) || aMajorityRunsWithAllListed(m, s) || aVoucherRunsWithAllListed(m, s)
}
