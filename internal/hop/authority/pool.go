package authority

import (
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

// A pool is what the paths of probes are drawn from.
type pool struct {
	nodes   [tiers][]*record
	anyPath bool // the rule for sites does not apply
}

// surveyed returns the nodes that sources use, and those on probation where a tier has no other.
func (d *detector) surveyed() pool {
	p := pool{nodes: d.working}
	for tier, working := range d.working {
		if len(working) == 0 {
			p.nodes[tier] = d.probation[tier]
		}
	}
	return p
}

// controls returns the nodes that are best known to work. While no probe returns, nothing is
// known, and so no node or path is left out: any of them may be the only one that works.
func (d *detector) controls(now time.Time) pool {
	var p pool
	for tier := range tiers {
		nodes := d.proven(now, d.working[tier])
		if len(nodes) == 0 {
			nodes = d.proven(now, d.probation[tier])
		}
		if len(nodes) == 0 {
			nodes = slices.Concat(d.working[tier], d.probation[tier])
			p.anyPath = true
		}
		p.nodes[tier] = nodes
	}
	return p
}

// proven returns those of the nodes that were the last to pass probes, unless that was long ago.
func (d *detector) proven(now time.Time, nodes []*record) (proven []*record) {
	if len(nodes) == 0 {
		return nil
	}
	latest := slices.MaxFunc(nodes, func(a, b *record) int { return a.passed.Compare(b.passed) }).passed
	if now.Sub(latest) > outage+directory.Layers*d.hold {
		return nil
	}
	for _, r := range nodes {
		if latest.Sub(r.passed) < provenFor && (len(r.losses) < 2*suspectAt || r.passed.Equal(latest)) {
			proven = append(proven, r)
		}
	}
	return proven
}

// draw keeps to the sources' rule for paths if it can, or a relay could tell a probe by its neighbours.
func (d *detector) draw(from pool, target *record) (path [tiers]*record) {
	for range mixnet.MaxDraws {
		for tier, nodes := range from.nodes {
			path[tier] = nodes[d.rand.IntN(len(nodes))]
		}
		if target != nil {
			path[target.Tier] = target
		}
		if from.anyPath || d.view.Spreads([directory.Layers]sphinx.NodeID{path[0].ID, path[1].ID, path[2].ID}) {
			break
		}
	}
	return path
}
