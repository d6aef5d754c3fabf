package report

import (
	"cmp"
	"slices"
)

// A readersChange is what one process found when it counted its readers.
type readersChange struct {
	At          moment
	Open, Ended int // how many more there are
}

func (l *ledger) measureReaders(j *Judgement) {
	for _, s := range l.samples {
		if s.Readers != 0 || s.ReadersEnded != 0 {
			j.Readers = append(j.Readers, readersChange{s.t, s.Readers, s.ReadersEnded})
		}
	}
}

func (j *Judgement) reportReaders(r *Report) {
	slices.SortFunc(j.Readers, func(a, b readersChange) int { return cmp.Compare(a.At, b.At) })
	open := 0
	for _, change := range j.Readers {
		open += change.Open
		if change.At <= 0 {
			r.Readers.AtStart = open
		}
		r.Readers.Peak = max(r.Readers.Peak, open)
		r.Readers.Ended += change.Ended
	}
}
