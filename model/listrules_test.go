package model

// The rules of the in-sync set, on the desks and faults of listworld_test.go.

// commit has a leader commit all that it may, at once: to do so later could only do less harm.
func (m *listRules) commit(s *listState, n int) (broken string) {
	d := &s.desks[n]
	leader := d.leads - 1
	var awaited deskSet
	for f := range m.desks {
		if m.awaits(s, n, f) {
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
		case !d.commit.has(s.confirmed):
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

// awaits reports whether a leader must wait for a desk, which is listed as of some unsettled entry.
func (m *listRules) awaits(s *listState, n, f int) bool {
	d := &s.desks[n]
	asOf := d.unsettled()
	switch m.bug {
	case "a majority commits without a listed desk":
		return false
	case "a leader goes by its last entry":
		asOf = 1 << d.log.last()
	case "a leader goes by its last commit":
		asOf = 1 << d.commit.last()
	}
	return s.covered(f)&asOf != 0 && !s.desks[f].excused[d.leads-1]
}

// proceeding has a leader go on without a desk, on the word that it is off and that no other disk has gone back.
func (m *listRules) proceeding(s *listState, n int) {
	for f := range m.desks {
		others := deskSet(1<<m.desks-1) &^ (1 << f)
		if f != n && m.awaits(s, n, f) && m.wordHolds(s, others) {
			m.try(s).desks[f].excused[s.desks[n].leads-1] = true
			m.done("the operator has desk %[1]d proceed without desk %[2]d", n, f)
		}
	}
}

// excusing has a leader go on, for its term, without a desk that has been stopped since before the election, and asks to be admitted.
func (m *listRules) excusing(s *listState, n int) {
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
		if f != n && m.awaits(s, n, f) && asks {
			m.try(s).desks[f].excused[leader] = true
			m.done("desk %[1]d goes on without desk %[2]d", n, f)
		}
	}
}

// wordHolds reports whether an operator can say that none of some disks has gone back, and that the other desks are off.
func (m *listRules) wordHolds(s *listState, present deskSet) bool {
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

// complete reports whether a desk's disk, if it is sound, has all that was committed.
func (m *listRules) complete(s *listState, n int) bool {
	d := &s.desks[n]
	if d.empty() {
		return false
	}
	asOf := d.unsettled()
	switch m.bug {
	case "a desk goes by its last entry":
		asOf = 1 << d.log.last()
	case "a desk goes by its last commit":
		asOf = 1 << d.commit.last()
	}
	return s.covered(n).has(asOf)
}

// mayStart is the rule of a start without all the desks: a majority, on the word of a complete desk that runs, or of an operator.
func (m *listRules) mayStart(s *listState, heard deskSet, best int) bool {
	var sound, complete, vouchers deskSet
	for n := range m.desks {
		d := &s.desks[n]
		if !heard.has(n) || d.empty() {
			continue
		}
		sound |= 1 << n
		if !m.complete(s, n) {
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
	if m.lacksListed(s, heard, best) {
		vouchers = 0
	}
	return sound.majorityOf(voters) && (vouchers != 0 || m.wordHolds(s, heard))
}

func (m *listRules) starts(s *listState, n int) {
	everyone := deskSet(1<<m.desks - 1)
	mayDraw := s.draws < m.draws
	for heard := everyone; s.entries < m.entries && heard != 0 && (heard == everyone || mayDraw); heard-- {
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
		if heard != everyone && !m.mayStart(s, heard, best) {
			continue
		}
		jumps := heard != everyone || m.hearsAnEmptyDisk(s)
		if jumps && !mayDraw {
			continue
		}
		t := m.try(s)
		var jump uint8
		if jumps {
			t.startedByFew = m.wantServing && heard != everyone
			block := m.draw(t, term)
			if m.bug != "a start does not jump" {
				jump = block * termsABlock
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

func (s *listState) begin(n int, term uint8) {
	d := &s.desks[n]
	d.term = term
	d.stopped = false
	d.sawStopped = 0
}

// lacksListed reports whether a start has not heard some desk that the best log may list. An empty disk's answer counts.
func (m *listRules) lacksListed(s *listState, heard deskSet, best int) bool {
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
func (m *listRules) draw(s *listState, term uint8) uint8 {
	s.draws++
	block := term/termsABlock + 1
	if !m.risingBlocks && !m.calm {
		block += m.draws - s.draws
	}
	for s.blocks>>block&1 == 1 {
		block++
	}
	s.blocks |= 1 << block
	return block
}

// hearsAnEmptyDisk reports whether a start by all needs a block too. That disk's terms are unknown, and it may only be unmounted.
func (m *listRules) hearsAnEmptyDisk(s *listState) bool {
	return s.soundDesks().size() < m.desks && m.bug != "a start by all never draws a block"
}
