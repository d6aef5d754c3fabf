package authority

import (
	"time"

	"example.org/wick/internal/hop/limits"
)

// When the network is overloaded, heartbeats come late. To evict the late nodes makes it worse: an
// eviction kills the blocks that pass through the node, and wakes every source to replace them. And
// to publish the loss of an overload has every sender add copies. Either keeps an overload going long
// after its cause. So an authority that sees many nodes come late, and yet come, holds still.

const (
	// A heartbeat is late after lateAfter. After outageAfter it tells of an outage, and not of load.
	lateAfter   = 2 * limits.HeartbeatEvery
	outageAfter = 20 * time.Second
	// The network is strained while one in strainShare of its nodes, and at least leastStrained, have
	// been late within strainMemory.
	strainShare   = 10
	leastStrained = 4
	strainMemory  = 30 * time.Second
	// These are the extra times that a node is then given, if it is quiet and if its link has broken.
	strainPatience     = 10 * time.Second
	strainLinkPatience = 3 * time.Second
)

// noteLateness takes a heartbeat, before it is recorded.
func (j *judge) noteLateness(now time.Time, s *subject) {
	gap := now.Sub(s.heard)
	ownFault := now.Before(j.calmUntil)
	if gap > lateAfter && gap < outageAfter && !s.hungUp && !ownFault {
		s.late = now
	}
}

func (j *judge) strained(now time.Time) bool {
	late := 0
	for _, s := range j.subjects {
		if now.Sub(s.late) < strainMemory {
			late++
		}
	}
	return late >= max(len(j.subjects)/strainShare, leastStrained)
}

// A grace is the extra time that nodes get before they are given up.
type grace struct{ quiet, hungUp time.Duration }

// grace returns what the state of the whole network calls for.
func (j *judge) grace(strained bool) grace {
	switch {
	case strained:
		return grace{strainPatience, strainLinkPatience}
	case j.heard.Sub(j.crowded) < deafAfter: // they do not all wake at once
		return grace{quiet: crowdPatience}
	}
	return grace{}
}
