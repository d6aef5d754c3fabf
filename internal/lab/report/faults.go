package report

import (
	"cmp"
	"slices"

	"example.org/wick/internal/lab/scenario"
)

// A span includes its start and not its end.
type span struct{ start, end moment }

func (s span) holds(t moment) bool  { return s.start <= t && t < s.end }
func (s span) overlaps(o span) bool { return s.start < o.end && o.start < s.end }

// A strike is a fault as it really happened.
type strike struct {
	span
	do    string
	nodes []string
	loss  float64
	undo  bool
}

// stops says whether a node under s does no useful work.
func (s *strike) stops() bool {
	return s.do != scenario.Replay && s.do != scenario.Slow && (s.do != scenario.Degrade || s.loss >= 1)
}

type faults struct {
	all    []strike            // in order of time; each ends when its last node is back
	byNode map[string][]strike // each ends when that node is back
}

// pair matches each fault with its undoing, node by node.
func pair(lines []strike) faults {
	slices.SortStableFunc(lines, func(a, b strike) int { return cmp.Compare(a.start, b.start) })
	f := faults{byNode: map[string][]strike{}}
	for _, line := range lines {
		if !line.undo && len(line.nodes) > 0 {
			f.all = append(f.all, line)
		}
		for _, node := range line.nodes {
			own := f.byNode[node]
			if !line.undo {
				f.byNode[node] = append(own, line)
			} else if i := slices.IndexFunc(own, func(s strike) bool { return s.end == never && s.do == line.do }); i >= 0 {
				own[i].end = line.start
			}
		}
	}
	for i := range f.all {
		whole := &f.all[i]
		whole.end = whole.start
		for _, node := range whole.nodes {
			for _, s := range f.byNode[node] {
				if s.start == whole.start {
					whole.end = max(whole.end, s.end)
				}
			}
		}
	}
	return f
}

// downUntil is the first time, from t on, at which a node works.
func (f *faults) downUntil(node string, t moment) moment {
	for _, s := range f.byNode[node] {
		if s.stops() && s.holds(t) {
			t = s.end
		}
	}
	return t
}

// restartedDuring goes by a kill's undoing, since a node may live on for a moment after the fault's line.
func (f *faults) restartedDuring(node string, during span) bool {
	return slices.ContainsFunc(f.byNode[node], func(s strike) bool { return scenario.Kills(s.do) && during.holds(s.end) })
}

// outages lists the times when fewer than need of the nodes worked.
func (f *faults) outages(nodes []string, need int) []span {
	var changes []moment
	for _, node := range nodes {
		for _, s := range f.byNode[node] {
			changes = append(changes, s.start, s.end)
		}
	}
	slices.Sort(changes)
	changes = slices.Compact(changes)

	var spans []span
	for i, t := range changes {
		working := 0
		for _, node := range nodes {
			if f.downUntil(node, t) == t {
				working++
			}
		}
		if working < need && t != never {
			spans = append(spans, span{t, changes[i+1]})
		}
	}
	return union(spans)
}

// union merges the spans that touch, and puts them in order.
func union(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	var merged []span
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.start <= merged[last].end {
			merged[last].end = max(merged[last].end, s.end)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// emptyLayers lists the times when some layer had no working relay.
func (l *ledger) emptyLayers() []span {
	var spans []span
	for _, layer := range []string{"relay:1", "relay:2", "relay:3"} {
		spans = append(spans, l.faults.outages(l.Scenario.Network.Nodes(layer), 1)...)
	}
	return union(spans)
}

// standstills lists the times when no reply could be expected to get through from the cell with
// these nodes: promise 5 needs a relay in each layer, a gateway, and a majority of the cell.
func (l *ledger) standstills(cell []string) []span {
	network := &l.Scenario.Network
	return union(slices.Concat(
		l.emptyLayers(),
		l.faults.outages(network.Nodes(scenario.Gateway), 1),
		l.faults.outages(cell, len(cell)/2+1),
	))
}
