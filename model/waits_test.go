package model

// Whether each wait ends. From every state of a search the faults stop, a minority of the desks may be gone for good,
// and the rest must be able to commit a new entry. Every leader has stepped down by then, as one that commits nothing does.

const waitsForEver = "the cell waits for ever"

// A waitsJudge is a search that also judges the calm after each state.
type waitsJudge struct {
	listRules
	owed  func(m *listRules, s *listState) bool // whether the desks that are not gone must serve
	ended map[uint64]bool
}

func (m listRules) exploreWaits(owed func(*listRules, *listState) bool) verdict {
	m.judgesWaits = true
	return explore(&waitsJudge{m, owed, map[uint64]bool{}})
}

func (j *waitsJudge) steps(s *listState, to func(*listState, step, string)) {
	for gone := range deskSet(1 << j.desks) {
		if 2*gone.size() >= j.desks {
			continue
		}
		calm := j.calmAfter(s, gone)
		if j.owed(&j.listRules, &calm) && !j.ends(&calm) {
			to(s, step{"the faults end, and the desks %05[1]b are gone", int(gone), 0}, waitsForEver)
			return
		}
	}
	j.listRules.steps(s, to)
}

// calmAfter also drops what the calm does not read, so that it is judged once.
func (j *waitsJudge) calmAfter(s *listState, gone deskSet) listState {
	t := *s
	t.draws = 0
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
func (j *waitsJudge) ends(first *listState) bool {
	key := j.hash(first)
	if ended, known := j.ended[key]; known {
		return ended
	}
	m := j.listRules
	m.calm = true
	m.entries = first.entries + 1
	m.draws = uint8(m.desks)
	seen := map[uint64]bool{}
	served := false
	for waiting := []listState{*first}; len(waiting) > 0 && !served; {
		at := waiting[len(waiting)-1]
		waiting = waiting[:len(waiting)-1]
		m.steps(&at, func(s *listState, _ step, _ string) {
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

func (s *listState) desksThat(are func(*listDesk) bool) (desks deskSet) {
	for n := range s.desks {
		if are(&s.desks[n]) {
			desks |= 1 << n
		}
	}
	return desks
}

func (s *listState) goneDesks() deskSet {
	return s.desksThat(func(d *listDesk) bool { return d.gone })
}

// soundDesks are those at hand that have a log.
func (s *listState) soundDesks() deskSet {
	return s.desksThat(func(d *listDesk) bool { return !d.gone && !d.empty() })
}

func (s *listState) runningDesks() deskSet {
	return s.soundDesks() & s.desksThat(func(d *listDesk) bool { return !d.stopped })
}

// listsOneGone reports whether any log at hand may list a desk that is gone.
func (s *listState) listsOneGone() bool {
	var unsettled raftLog
	for n := range s.desks {
		if s.soundDesks().has(n) {
			unsettled |= s.desks[n].unsettled()
		}
	}
	return s.desksThat(func(d *listDesk) bool { return d.gone && d.listed&unsettled != 0 }) != 0
}

// These say when a cell must serve.

func aSoundMajority(m *listRules, s *listState) bool { return 2*s.soundDesks().size() > m.desks }

func allAreBack(m *listRules, s *listState) bool { return aSoundMajority(m, s) && s.goneDesks() == 0 }

// aMajorityRuns is all that plain Raft needs.
func aMajorityRuns(m *listRules, s *listState) bool { return 2*s.runningDesks().size() > m.desks }

func aMajorityRunsWithAllListed(m *listRules, s *listState) bool {
	return aMajorityRuns(m, s) && !s.listsOneGone()
}

func aVoucherRunsWithAllListed(m *listRules, s *listState) bool {
	for n := range m.desks {
		if s.runningDesks().has(n) && m.complete(s, n) {
			return aSoundMajority(m, s) && !s.listsOneGone()
		}
	}
	return false
}

// theListsPromise is all that the list offers with no operator.
func theListsPromise(m *listRules, s *listState) bool {
	return allAreBack(m, s) || aMajorityRunsWithAllListed(m, s) || aVoucherRunsWithAllListed(m, s)
}
