package authority

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
)

// The nodes of a site that was cut off come back over a second or two. Each opinion meanwhile would be
// verified by every node, and each edition would wake every source. So nodes that left together return together.

// noteDeparture takes a node's status in a new View.
func (s *subject) noteDeparture(now time.Time, status directory.Status) {
	if status.Listed() {
		s.left = time.Time{}
	} else if s.seen.Status == directory.Working && s.Tier != directory.IntakeTier {
		s.left = now
	}
}

// hurryReturns lets no node wait whose tier has lost half of its nodes.
func (j *judge) hurryReturns() {
	var surplus [directory.IntakeTier + 1]int // of working nodes over the rest
	for _, s := range j.subjects {
		if s.seen.Status == directory.Working {
			surplus[s.Tier]++
		} else {
			surplus[s.Tier]--
		}
	}
	for _, s := range j.subjects {
		if surplus[s.Tier] <= 0 {
			s.left = time.Time{}
		}
	}
}

// hasServed reports whether a node's probation is over. Relays that fell silent together finish theirs over some
// seconds, so one stays on a little for others of its layer that have begun to pass probes, if the layer can spare them.
func (j *judge) hasServed(s *subject) bool {
	if !s.record.behaved(s.term()) {
		return false
	}
	layer := 0
	lacksCompanion := false
	for _, other := range j.subjects {
		if other.Tier == s.Tier {
			layer++
			recovering := other.serving && other.strikes == s.strikes && other.record.passes > 0
			lacksCompanion = lacksCompanion || recovering && !other.record.behaved(other.term())
		}
	}
	spared := s.Tier < directory.GatewayTier && 2*len(j.detector.working[s.Tier]) > layer
	return !spared || !lacksCompanion || s.record.behaved(s.term()+limits.FirstProbation)
}

// holdReturns puts back the last assessment of each node that returns while a companion is still away.
func (j *judge) holdReturns(now time.Time, entries []directory.Entry) {
	var returning []int
	var away []*subject
	for i, s := range j.subjects {
		switch {
		case s.left.IsZero() || s.assessed.Status.Listed():
		case entries[i].Status == directory.Working:
			returning = append(returning, i)
		default:
			away = append(away, s)
		}
	}
	lacksCompanion := func(i int) bool {
		return slices.ContainsFunc(away, func(s *subject) bool { return s.left.Sub(j.subjects[i].left).Abs() < limits.PauseAfter })
	}
	j.firstReturn = cmp.Or(j.firstReturn, now)
	if now.Sub(j.firstReturn) >= limits.CompanionsWithin || !slices.ContainsFunc(returning, lacksCompanion) {
		j.firstReturn = time.Time{}
		returning = nil
	}
	for _, i := range returning {
		entries[i].Status = j.subjects[i].assessed.Status
		entries[i].Generation = j.subjects[i].assessed.Generation
	}
	for i, s := range j.subjects {
		s.assessed = entries[i]
	}
}
