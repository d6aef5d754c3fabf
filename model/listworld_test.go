package model

// The in-sync set with no absence notes, which the servers do not follow yet. journal/the-list-without-notes.md has the rules.
// The desks, Raft and the faults are those of notesworld_test.go.

// lists are the changes of the set. A leader may take any desk for absent, since it cannot tell one that is only late.
func (m *notesRules) lists(s *notesState, n int, propose func(deskSet) *notesState) {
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

// lacksListed reports whether a start has not heard some desk that the best log may list. An empty disk's answer counts.
func (m *notesRules) lacksListed(s *notesState, heard deskSet, best int) bool {
	for n := range m.desks {
		answers := heard.has(n) && !(s.desks[n].empty() && m.bug == "an empty disk is no answer")
		if !answers && s.covered(n)&s.desks[best].unsettled() != 0 {
			return m.bug != "a listed desk need not answer"
		}
	}
	return false
}

// draw gives a start a block of terms at random, above the terms that it has seen. Nothing orders two starts,
// so each leaves room below it for those that follow, unless the search is for rising blocks.
func (m *notesRules) draw(s *notesState, n int, term uint8) {
	s.claims++
	block := term/termsABlock + 1
	if !m.risingBlocks && !m.calm {
		block += m.claims - s.claims
	}
	for s.blocks>>block&1 == 1 {
		block++
	}
	s.blocks |= 1 << block
	s.desks[n].claim = block
}

// hearsAnEmptyDisk reports whether a start by all needs a block too. That disk's terms are unknown, and it may only be unmounted.
func (m *notesRules) hearsAnEmptyDisk(s *notesState) bool {
	return s.soundDesks().size() < m.desks && m.bug != "a start by all never draws a block"
}
