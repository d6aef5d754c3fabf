package session

import (
	"math/rand/v2"
	"time"

	"example.org/wick/internal/supply"
	"example.org/wick/sphinx"
)

const (
	// ProbeEvery bounds the time between a quiet source's probes.
	ProbeEvery = 45 * time.Second
	// knockEvery is how many probes go by between a quiet source's knocks.
	knockEvery = 5
	// restartSpread is the time over which quiet sources look in on a service that has restarted.
	restartSpread = 30 * time.Second
)

// A vigil is how a source with nothing to say looks after a service that cannot call for help.
// Its probes refill an intake that has run dry. Its knocks find out that the session is forgotten.
type vigil struct {
	probeAt time.Time
	probes  int // since the last knock

	// A service whose nodes have all restarted may have been restored from a backup, with no blocks.
	nodes    map[sphinx.NodeID]sphinx.Ref // the service's, as each was last listed
	listed   []sphinx.Ref                 // in the last view
	lookInAt time.Time                    // zero unless lookIns wait
	lookIns  int                          // probes that are to go at the talking rate
	knocks   int                          // that are to follow them, since a backup may have earlier keys and be unable to read a probe
}

// sent notes any packet of the session's, which does a probe's job.
func (v *vigil) sent(now time.Time, random *rand.Rand) {
	v.probeAt = now.Add(ProbeEvery/3 + time.Duration(random.Int64N(int64(ProbeEvery*2/3))))
}

// probed notes a probe.
func (v *vigil) probed(now time.Time) {
	v.probes++
	if v.lookingIn(now) {
		v.lookIns--
	}
	if v.lookIns == 0 {
		v.lookInAt = time.Time{}
	}
}

func (v *vigil) lookingIn(now time.Time) bool { return v.lookIns > 0 && !now.Before(v.lookInAt) }

func (v *vigil) probeDue(now time.Time) bool { return v.lookingIn(now) || !now.Before(v.probeAt) }

// heard notes a snapshot, which shows that the service has the session and says what stock it has.
func (v *vigil) heard() {
	v.probes = 0
	v.lookIns = 0
	v.knocks = 0
	v.lookInAt = time.Time{}
}

// follow takes the service's nodes in a new view. It reports whether any has gone, and whether all
// that there are have restarted.
func (v *vigil) follow(net supply.Network, listed []sphinx.Ref) (lost, restarted bool) {
	for _, ref := range v.listed {
		lost = lost || !net.Accepts(ref)
	}
	restarted = len(v.nodes) > 0 && len(listed) > 0
	for _, ref := range v.nodes {
		restarted = restarted && !net.Accepts(ref)
	}
	if v.nodes == nil || restarted {
		v.nodes = map[sphinx.NodeID]sphinx.Ref{}
	}
	for _, ref := range listed {
		v.nodes[ref.Node] = ref
	}
	v.listed = listed
	return lost, restarted
}

// SetService takes the service's nodes in the view that SetNetwork was last given.
func (s *Source) SetService(now time.Time, nodes []sphinx.Ref) {
	returned := len(s.vigil.listed) == 0 && len(nodes) > 0
	lost, restarted := s.vigil.follow(s.net, nodes)
	if lost {
		s.supplier.Resend()
	}
	if returned || restarted {
		s.Streams.Restart()
		s.errandAt = time.Time{}
		// An opening must not take the outage for a jam.
		s.askedAt = time.Time{}
		s.jam.until = now
	}
	if restarted {
		s.vigil.lookInAt = now.Add(time.Duration(s.pacer.rand.Int64N(int64(restartSpread))))
		s.vigil.lookIns = sure(s.net.Loss(), missUrgent)
		s.vigil.knocks = s.copies()
	}
}
