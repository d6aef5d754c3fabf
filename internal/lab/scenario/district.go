package scenario

import "math"

// A scenario with several cells is too large for one process to draw, play or judge. So it is cut into
// districts, as many as there are cells. District d of n has every n'th session and every n'th rank,
// from d on, and the traffic that falls to those. A Poisson stream that is split by chance is
// several independent Poisson streams, so no district needs to know what another has drawn.
//
// Districts are the lab's own, and have nothing to do with where a session opens: the sources of each
// spread over all the cells.

// DistrictCount is the number of cells, unless there are fewer sessions.
func (s *Scenario) DistrictCount() int { return max(1, min(s.Network.Cells(), s.Sessions.Count)) }

// Districts cuts the whole scenario up. With one cell there is one district, which is all of it.
func (s *Scenario) Districts() []*Scenario {
	districts := make([]*Scenario, s.DistrictCount())
	for i := range districts {
		district := *s
		district.District = District{Index: i, Others: len(districts) - 1}
		districts[i] = &district
	}
	return districts
}

// A District says which of a scenario's sessions are meant. Its zero value means all of them.
type District struct {
	Index  int
	Others int // how many more districts there are
}

// Stride is the step from one of a district's sessions to its next, and so the number of districts.
func (d District) Stride() int { return d.Others + 1 }

// Part is how many of so many sessions fall to the district.
func (d District) Part(sessions int) int { return Part(sessions, d.Index, d.Stride()) }

// Number gives the number, in the whole scenario, of the district's i'th session or rank.
func (d District) Number(i int) int { return d.Index + i*d.Stride() }

// place is the inverse of Number.
func (d District) place(number int) int { return number / d.Stride() }

// weight is that of the district's i'th rank.
func (d District) weight(i int, zipf float64) float64 {
	return math.Pow(float64(d.Number(i)+1), -zipf)
}

// share is the district's share of a stream that is spread over so many ranks.
func (d District) share(ranks int, zipf float64) float64 {
	if d.Others == 0 {
		return 1
	}
	var own, all float64
	for rank := range ranks {
		weight := District{}.weight(rank, zipf)
		all += weight
		if rank%d.Stride() == d.Index {
			own += weight
		}
	}
	return own / all
}

// Part is what falls to one of so many takers, counted from zero, when total things are dealt out in turn.
func Part(total, taker, takers int) int { return (total + takers - 1 - taker) / takers }
