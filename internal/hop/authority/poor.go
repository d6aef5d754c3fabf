package authority

// This file finds the nodes that pass far fewer packets than the rest of their tier, and yet are not silent.
//
// A node under suspicion gets a trial. Probes go in pairs, at one time and on one path, but for the node itself
// and a control from its tier. So a change in the whole network counts for nothing. The paths are those on
// which the node has lately passed probes. So neighbours that drop only its packets drop out of its trial.

import (
	"math"
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// A trial tells a node that passes poorShare of what its controls do from a tolerable one.
	poorShare = 0.35
	// It begins with a run of losses that an average node has once in e^trialAt runs, and that is at least leastRun long.
	trialAt  = 3
	leastRun = 9
	// Its evidence is a log-likelihood ratio, and it ends at acquitAt.
	acquitAt = -3
	// A tolerable node reaches convictAt in one trial of thousands, and an average one all but never.
	convictAt = 9

	// trialRate is the pairs a second for a working node. At that rate no stall shorter than an outage convicts.
	trialRate = 12.0
	// retrialRate is the same on probation.
	retrialRate = 3.0
	// maxRoutes paths are remembered for each node.
	maxRoutes = 16
)

// A trial is the evidence that one node is poor. It outlasts the node's generations.
type trial struct {
	open     bool
	evidence float64
	poor     bool // from its conviction until the trial ends
	routes   [][tiers]*record
}

// hypotheses returns the share of a control's probes that would return through r if it were poor, and if it were tolerable.
func (r *record) hypotheses() (poor, fair float64) {
	if r.Tier == directory.GatewayTier { // a probe crosses it twice
		return poorShare * poorShare, tolerable * tolerable
	}
	return poorShare, tolerable
}

// noteRoute takes a probe that has returned through the node.
func (t *trial) noteRoute(p *probe) {
	t.routes = append(t.routes[max(0, len(t.routes)-maxRoutes+1):], p.nodes)
}

// suspect opens a node's trial after an unlikely run of losses. A false suspicion costs only probes.
func (d *detector) suspect(r *record) {
	run := float64(len(r.losses))
	unlikely := run >= leastRun && run*-math.Log1p(-min(d.loss.recent, maxSurvival)) > trialAt
	r.trial.open = r.trial.open || unlikely
}

// try sends the pairs that are due. The search for silent nodes has first call on the budget.
func (d *detector) try(now time.Time, r *record, elapsed float64) {
	rate := trialRate
	if r.status != directory.Working {
		rate = retrialRate
	}
	silent := now.Sub(r.passed) > outage+directory.Layers*d.hold
	if !r.trial.open || silent || !r.status.Listed() || d.rand.Float64() >= rate*elapsed || d.budget < maxRate/8 {
		return
	}
	usable := func(n *record) bool { return n.status == directory.Working && n.budget >= maxGatewayRate/8 }
	controls := slices.DeleteFunc(slices.Clone(d.working[r.Tier]), func(n *record) bool { return n.trial.open || len(n.losses) >= suspectAt })
	if len(controls) == 0 { // or no trial would ever end
		controls = d.working[r.Tier]
	}
	if len(controls) == 0 || len(r.trial.routes) == 0 {
		return
	}
	for range mixnet.MaxDraws {
		route := r.trial.routes[d.rand.IntN(len(r.trial.routes))]
		other := route
		other[r.Tier] = controls[d.rand.IntN(len(controls))]
		spread := d.view.Spreads([directory.Layers]sphinx.NodeID{other[0].ID, other[1].ID, other[2].ID})
		if !spread || slices.ContainsFunc(other[:], func(n *record) bool { return !usable(n) }) {
			continue
		}
		d.send(now, route, r)
		d.send(now, other, r)
		return
	}
}

// weighTrial takes a probe of a pair that has returned. All that counts is which of the two it was.
func (d *detector) weighTrial(p *probe) {
	r := p.tries
	t := &r.trial
	silent := p.reaches[r.Tier].Sub(r.passed) > outage // which is another charge
	if !t.open || silent || d.loss.strained {
		return
	}
	poor, fair := r.hypotheses()
	t.evidence += math.Log((1 + fair) / (1 + poor))
	if p.nodes[r.Tier] == r {
		t.evidence += math.Log(poor / fair)
	}
	t.evidence = min(t.evidence, convictAt)
	t.poor = t.poor || t.evidence == convictAt
	if t.evidence < acquitAt {
		*t = trial{routes: t.routes}
	}
}

// canSpare reports whether two thirds of a node's tier work without it, and without those that are about to leave.
// So whoever could have sound nodes found poor would raise its own share of a tier only by half.
func (j *judge) canSpare(s *subject) bool {
	all := 0
	left := 0
	for _, other := range j.subjects {
		if other.Tier != s.Tier {
			continue
		}
		all++
		if other != s && other.alive && !other.serving && other.charge == 0 {
			left++
		}
	}
	return 3*left >= 2*all
}

// keptOut reports whether a node is poor, and its tier can do without it.
func (j *judge) keptOut(s *subject) bool { return s.record.trial.poor && j.canSpare(s) }
