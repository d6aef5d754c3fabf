package replica

// This file says which nodes are present, for an operator. A node that is heard may still be of no use to a majority.

import (
	"slices"
	"strings"
)

const (
	// slowestSync is the longest that a candidate waits for a vote, which must be synced.
	slowestSync = 2 * electionTicks * tickEvery
	// hungAfter is longer than any sync with which a leader can keep the lead.
	hungAfter = 4 * slowestSync
)

// linked reports whether calls pass both ways between this node and another.
func (s *Replica) linked(m member) bool {
	last, heard := s.signs.lastFrom(m.Address)
	return heard && !slices.Contains(last.Unheard, s.cfg.Address)
}

// isPresent reports whether another node is linked, and its disk works.
func (s *Replica) isPresent(m member) bool {
	last, _ := s.signs.lastFrom(m.Address)
	return s.linked(m) && !last.Sick
}

// divide returns the other voters that pass a test, and those that fail it.
func (s *Replica) divide(voters []member, test func(member) bool) (pass, fail []member) {
	for _, m := range voters {
		switch {
		case m.Address == s.cfg.Address:
		case test(m):
			pass = append(pass, m)
		default:
			fail = append(fail, m)
		}
	}
	return pass, fail
}

// awaitedMajority says what a node waits for that has no leader, or leads and commits nothing.
func (s *Replica) awaitedMajority() (waiting string) {
	waiting = "a majority of the nodes to run and reach each other"
	_, absent := s.divide(votersOf(s.members()), s.isPresent)
	var steps []string
	for _, m := range absent {
		switch {
		case s.linked(m):
			steps = append(steps, "mend the disk of "+m.Address+", which hangs or is slow")
		case s.hears(m):
			steps = append(steps, "let "+m.Address+" call this node")
		default:
			steps = append(steps, "start "+m.Address+", or let this node call it")
		}
	}
	if s.diskIsSick() {
		steps = append(steps, "mend this node's disk, which hangs or is slow")
	}
	if len(steps) == 0 {
		return waiting
	}
	return waiting + ": " + strings.Join(steps, "; ")
}

func (s *Replica) diskIsSick() bool { return s.timed.busyFor() >= slowestSync }
