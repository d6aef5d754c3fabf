package supply

import (
	"slices"
	"sort"

	"example.org/wick/internal/base/wire"
)

// A Set is a set of block numbers, kept as sorted runs that neither touch nor overlap.
type Set []run

// A run is the numbers in [from, to).
type run struct{ from, to Number }

// Has reports whether n is in the set.
func (s Set) Has(n Number) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].to > n })
	return i < len(s) && s[i].from <= n
}

// end returns the number after the set's greatest, or zero.
func (s Set) end() Number {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].to
}

// Add puts in the numbers in [from, to).
func (s *Set) Add(from, to Number) {
	if from >= to {
		return
	}
	// Merge it with every run that it touches or overlaps.
	runs := *s
	i := sort.Search(len(runs), func(i int) bool { return runs[i].to >= from })
	j := i
	for ; j < len(runs) && runs[j].from <= to; j++ {
		from = min(from, runs[j].from)
		to = max(to, runs[j].to)
	}
	*s = slices.Replace(runs, i, j, run{from, to})
}

// remove takes out the numbers in [from, to).
func (s *Set) remove(from, to Number) {
	var rest Set
	for _, r := range *s {
		rest.Add(r.from, min(r.to, from))
		rest.Add(max(r.from, to), r.to)
	}
	*s = rest
}

// coarsen fills the lowest gaps until at most limit runs are left.
func (s *Set) coarsen(limit int) {
	if extra := len(*s) - limit; extra > 0 {
		s.Add((*s)[0].from, (*s)[extra].to)
	}
}

func (s Set) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(len(s)))
	var end Number
	for _, r := range s {
		b = wire.AppendUints(b, uint64(r.from-end), uint64(r.to-r.from))
		end = r.to
	}
	return b
}

func (s *Set) parse(r *wire.Reader, maxRuns int) {
	var end uint64
	for range r.Int(maxRuns) {
		from := end + uint64(r.Uint32())
		end = from + uint64(r.Uint32())
		r.Require(end < 1<<32)
		if r.Err() == nil {
			s.Add(Number(from), Number(end))
		}
	}
}
