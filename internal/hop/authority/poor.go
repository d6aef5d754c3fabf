package authority

import (
	"math"
	"slices"

	"example.org/wick/internal/network/directory"
)

// A node is poor if its probes fit one that passes poorShare of what its tier's middle node does far better than they
// fit a tolerable one. The evidence is a cumulative sum of log-likelihood ratios.
const (
	poorShare   = 0.35
	rateSamples = 60
	// A poor node's next generation is on probation until it has worked off so much evidence.
	poorProbation = 5
)

// weighPoor takes the fate of a probe of the survey, or of one that was aimed at a node.
func (d *detector) weighPoor(p *probe) {
	for _, r := range p.nodes {
		if !p.sample && p.target != r || p.excused || r.newcomer && r.poor == 0 {
			continue
		}
		r.samples = min(r.samples+1, rateSamples)
		r.rate += (share(p.state == returned) - r.rate) / r.samples
		var rates []float64
		for _, other := range d.working[r.Tier] {
			rates = append(rates, other.rate)
		}
		if len(rates) < 3 || r.samples < rateSamples/2 {
			continue
		}
		slices.Sort(rates)
		middle := min(rates[(len(rates)-1)/2], maxSurvival)
		evidence := math.Log((1 - poorShare*middle) / (1 - tolerable*middle))
		if p.state == returned {
			evidence = math.Log(poorShare / tolerable)
		}
		most := float64(certainty + 3)
		if r.status != directory.Working {
			most = poorProbation
		}
		r.poor = min(max(r.poor+evidence, 0), most)
	}
}

// canSpare reports whether two thirds of a node's tier would still work without it and the others that are charged.
func (j *judge) canSpare(s *subject) bool {
	all := 0
	left := 0
	for _, other := range j.subjects {
		if other.Tier == s.Tier {
			all++
			if other != s && other.seen.Status == directory.Working && other.charge == 0 {
				left++
			}
		}
	}
	return 3*left >= 2*all
}
