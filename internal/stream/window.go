package stream

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// The window code: an interactive stream is laid out in rows of width bytes, and every packet is a
// random combination of the rows of all its unacknowledged bytes. Each column is its own system of
// equations, since a window starts and ends in mid-row.

var field reedsolomon.LowLevel

func coefficient(index int, row uint64) byte {
	return byte(1 + rand.NewPCG(uint64(index), row).Uint64()%255)
}

// combine adds to sum the bytes p, which start at offset from.
func combine(sum, p []byte, from uint64, index int) {
	width := uint64(len(sum))
	for len(p) > 0 {
		column := from % width
		n := min(uint64(len(p)), width-column)
		field.GalMulSliceXor(coefficient(index, from/width), p[:n], sum[column:column+n])
		p, from = p[n:], from+n
	}
}

// window returns one combination of all that has been cut and not acknowledged.
func (s *sender) window(id ID, width int) data {
	last := &s.pieces[0]
	for i := range s.pieces {
		if s.pieces[i].to-s.log.start <= uint64(maxNeed*width) {
			last = &s.pieces[i]
		}
	}
	s.combinations++
	s.sent = max(s.sent, last.to)
	d := data{id, shape{span{s.log.start, last.to}, 1, last.sum}, symbol{s.combinations % symbols, s.log.slice(s.log.start, last.to)}}
	if d.length() > width {
		sum := make([]byte, width)
		combine(sum, d.bytes, d.from, d.index)
		d.need, d.bytes = 0, sum
	}
	return d
}

// takeCombination stores an equation, and delivers the longest run that can now be solved for.
func (r *receiver) takeCombination(d *data) (bool, error) {
	if r.stopped || d.to <= r.log.end() || d.to > r.log.start+InteractiveWindow {
		return false, nil
	}
	r.equations = append(r.equations[max(0, len(r.equations)-4*maxNeed):], data{d.id, d.shape, symbol{d.index, bytes.Clone(d.bytes)}})
	slices.SortFunc(r.equations, func(a, b data) int { return int(b.to) - int(a.to) })
	for i, e := range r.equations {
		if fresh := r.solve(r.equations[i:]); fresh != nil {
			if extend(r.sum, fresh) != e.sum {
				return true, ErrLostState
			}
			r.deliver(fresh, e.sum)
			return true, r.advance()
		}
	}
	return true, nil
}

func (r *receiver) deliver(fresh []byte, sum uint32) {
	r.log.append(fresh)
	r.history = append(r.history[max(0, len(r.history)-InteractiveWindow):], fresh...)
	r.sum = sum
	r.equations = slices.DeleteFunc(r.equations, func(e data) bool { return e.to <= r.log.end() })
}

// solve returns the bytes from those received to the end of the first equation, or nil.
func (r *receiver) solve(equations []data) []byte {
	width, to := uint64(len(equations[0].bytes)), equations[0].to
	known := r.log.end() - uint64(len(r.history))
	cuts := []uint64{0, width, known % width, r.log.end() % width}
	for _, e := range equations {
		cuts = append(cuts, e.from%width, e.to%width)
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	low := slices.MinFunc(equations, func(a, b data) int { return int(a.from) - int(b.from) }).from
	fresh := make([]byte, to-r.log.end())
	for c := range len(cuts) - 1 {
		size := cuts[c+1] - cuts[c]
		var unknown []uint64 // offsets
		for at := min(low, r.log.end())/width*width + cuts[c]; at < to; at += width {
			if at >= r.log.end() || at >= low && at < known {
				unknown = append(unknown, at)
			}
		}
		var rows [][]byte // coefficients, then bytes
		for _, e := range equations {
			row := append(make([]byte, len(unknown)), e.bytes[cuts[c]:cuts[c+1]]...)
			for at := e.from/width*width + cuts[c]; at < e.to; at += width {
				if i := slices.Index(unknown, at); at >= e.from && i >= 0 {
					row[i] = coefficient(e.index, at/width)
				} else if at >= e.from {
					field.GalMulSliceXor(coefficient(e.index, at/width), r.history[at-known:][:size], row[len(unknown):])
				}
			}
			rows = append(rows, row)
		}
		for i := range unknown {
			pivot := slices.IndexFunc(rows[min(i, len(rows)):], func(row []byte) bool { return row[i] != 0 })
			if pivot < 0 {
				return nil
			}
			rows[i], rows[i+pivot] = rows[i+pivot], rows[i]
			field.GalMulSlice(reedsolomon.Inv(rows[i][i]), rows[i], rows[i])
			for j := range rows {
				if j != i {
					field.GalMulSliceXor(rows[j][i], rows[i], rows[j])
				}
			}
		}
		for i, at := range unknown {
			if at >= r.log.end() {
				copy(fresh[at-r.log.end():], rows[i][len(unknown):])
			}
		}
	}
	return fresh
}
