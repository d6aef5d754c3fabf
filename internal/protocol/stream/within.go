package stream

import "slices"

// Within reports whether the frames name no stream but one, and carry none of its bytes beyond size.
func (f *Frames) Within(id ID, size uint64) bool {
	otherData := slices.ContainsFunc(f.data, func(d data) bool { return d.id != id || d.to > size })
	otherReport := slices.ContainsFunc(f.reports, func(p report) bool { return p.id != id })
	return !otherData && !otherReport
}
