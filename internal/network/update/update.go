// Package update owns the encoding of the directory on links. docs/directory.md gives it.
//
// It believes nothing: what it decodes counts only once package directory has verified it. So a mistake
// here can do only what the sender could have done, which is to withhold news or to break the link.
package update

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/sphinx"
)

// ErrMalformed means that the sender has broken the format.
var ErrMalformed = errors.New("directory: malformed update")

// These begin a replacement and a notice, where an opinion begins with its seat.
const (
	replacementMark = 0xfe
	noticeMark      = 0xff
)

// An opinion is written as its differences from a base.
const (
	fromNothing  = iota
	fromOwnLast  // its authority's last opinion on this link
	fromPrevious // the one before it in this update: authorities mostly agree
)

// Encode returns the update that brings b to a receiver that has been sent an earlier Bulletin, or the zero one.
// It leaves out the notices for which there is no room.
func Encode(b, sent directory.Bulletin) (update []byte) {
	for _, r := range b.Replacements[len(sent.Replacements):] {
		update = append(r.AppendChange(append(update, replacementMark)), byte(len(r.Approvals)))
		for _, a := range r.Approvals {
			update = appendApproval(update, &a)
		}
	}
	var previous *directory.Opinion
	for seat, o := range b.Opinions {
		if o == nil || o.Same(sent.Opinions[seat]) {
			continue
		}
		var ways [][]byte
		for from, base := range []*directory.Opinion{fromNothing: {}, fromOwnLast: sent.Opinions[seat], fromPrevious: previous} {
			if base != nil {
				ways = append(ways, encode(o, byte(from), base))
			}
		}
		update = append(update, slices.MinFunc(ways, func(a, b []byte) int { return len(a) - len(b) })...)
		previous = o
	}
	for _, n := range b.Notices {
		if slices.Contains(sent.Notices, n) {
			continue
		}
		descriptor := n.Marshal()
		longer := binary.BigEndian.AppendUint16(append(update, noticeMark), uint16(len(descriptor)))
		longer = binary.BigEndian.AppendUint16(append(longer, descriptor...), uint16(len(n.Approvals())))
		for _, a := range n.Approvals() {
			longer = appendApproval(longer, a)
		}
		if len(longer) > limits.Update {
			break
		}
		update = longer
	}
	return update
}

func appendApproval(b []byte, a *directory.Approval) []byte {
	return append(append(b, a.By[:]...), a.Signature[:]...)
}

func encode(o *directory.Opinion, from byte, base *directory.Opinion) []byte {
	b := []byte{byte(o.Seat), o.Survey.Byte()}
	b = binary.BigEndian.AppendUint64(b, uint64(o.Signed))
	b = binary.BigEndian.AppendUint64(b, uint64(o.Epoch))
	b = binary.BigEndian.AppendUint16(b, uint16(len(o.Earlier)))
	for _, h := range o.Earlier {
		b = append(b, h[:]...)
	}
	b = append(b, o.Later[:]...)
	b = append(b, o.Signature[:]...)
	b = append(b, from)

	var changes []byte
	var count uint16
	old := byID(base.Entries)
	for _, e := range o.Entries {
		was, known := old[e.ID]
		delete(old, e.ID)
		var parts byte
		if !known || e.Node != was.Node {
			parts |= directory.HasNode
		}
		if e.Generation != was.Generation || e.Status != was.Status || e.Strikes != was.Strikes {
			parts |= directory.HasAssessment
		}
		if e.Status.Listed() && e.Key != was.Key {
			parts |= directory.HasKey
		}
		if e.Report != was.Report {
			parts |= directory.HasReport
		}
		if parts != 0 {
			changes = e.Append(changes, parts)
			count++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(old)) {
		changes = (&directory.Entry{Node: directory.Node{ID: id}}).Append(changes, 0) // no parts mean that it is removed
		count++
	}
	b = append(binary.BigEndian.AppendUint16(b, count), changes...)
	return o.Charters.Append(b, base.Charters)
}

func byID(entries []directory.Entry) map[sphinx.NodeID]directory.Entry {
	m := make(map[sphinx.NodeID]directory.Entry, len(entries))
	for _, e := range entries {
		m[e.ID] = e
	}
	return m
}
