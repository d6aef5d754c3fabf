// Package archivelog has the rules and the format of the log that a cell keeps in its archives. It has no clock,
// goroutine or I/O: the caller puts, gets, lists and deletes, and is told what follows.
//
// Once a second the leader commits a *beat*. A *snapshot* is the whole spool as of a beat, and a *segment* is what
// changed between two beats. A restore replays a snapshot and segments, and begins a new *era* with a *claim*.
//
// It promises that a recovery gives a state which the cell really had, with every beat that was confirmed, or else an
// error; and that all confirmed beats are of one history. An archive needs no conditional write. It must store an
// object whole or not at all, and list in the order of names, showing all that was stored before the listing began.
//
//	history.go   beats, and which of them a spool has
//	listing.go   what an archive holds, and how that joins into a chain
//	writer.go    what a leader stores, confirms and prunes
//	recovery.go  what a restore reads, claims and refuses
//	names.go     the keys, and objects' names
//	parts.go     objects' contents
//
// model/log_test.go searches these rules under faults, and journal/archive-log.md has their reasons.
package archivelog

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"example.org/wick/internal/base/wire"
)

var (
	// ErrSuperseded means that a restore has taken the cell over. Whoever gets it must stop serving.
	ErrSuperseded = errors.New("a later restore has claimed this cell's archive")
	// ErrBehind means that the archive has a beat which a spool lacks. If the spool was read through a majority after
	// the archive was listed, its disks have gone back or been copied, and must not serve.
	ErrBehind = errors.New("the archive has writes that this spool lacks")
)

// An Era is the life of one cluster. The zero Era is that of a cell's founding, and has no claim.
type Era struct {
	Number uint64
	Draw   uint64 // the time and a random number, to order two restores that take the same number
}

func (e Era) compare(f Era) int {
	return cmp.Or(cmp.Compare(e.Number, f.Number), cmp.Compare(e.Draw, f.Draw))
}

// A Beat names a commit, and so all that came before it. A number alone would not, since a spool that has gone
// back gives the same numbers to other commits.
type Beat struct {
	Number uint64 // from 1 in each era
	Run    uint64 // drawn at random by the leader that committed it, and kept only in its memory
}

// A History says which beats a spool has. It is the record that each beat replaces, and is no part of the logged data.
type History struct {
	Era  Era
	Last uint64 // the latest beat's number
	runs string // the first beat of each run, oldest first; a string, so that a History is a plain value
}

const beatSize = 16

func (h History) firstOfRun(i int) Beat {
	b := []byte(h.runs[i*beatSize:][:beatSize])
	return Beat{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
}

// beat returns the beat with a number, or the zero Beat if that is yet to come or has been forgotten.
func (h History) beat(number uint64) Beat {
	for i := len(h.runs)/beatSize - 1; i >= 0 && number <= h.Last; i-- {
		if first := h.firstOfRun(i); first.Number <= number {
			return Beat{number, first.Run}
		}
	}
	return Beat{}
}

func (h History) has(b Beat) bool { return h.beat(b.Number) == b }

// Extends reports whether h has the last beat of another history.
func (h History) Extends(g History) bool {
	return h.Era == g.Era && g != History{} && h.has(g.beat(g.Last))
}

// lacks is not the opposite of has: neither holds of a beat that has been forgotten.
func (h History) lacks(b Beat) bool {
	return b.Number > h.Last || !h.has(b) && h.beat(b.Number) != Beat{}
}

// Next returns the record of a run's next beat, which must be committed only if the spool still has h.
// It forgets the runs that no archive needs, so it must be given the writer of every archive.
func (h History) Next(run uint64, writers ...Writer) History {
	h.Last++
	if !h.has(Beat{h.Last, run}) {
		h.runs += string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.Last), run))
	}
	needed := least(writers, func(w Writer) uint64 { return w.Base().Beat.Number })
	for len(h.runs) > beatSize && h.firstOfRun(1).Number <= needed {
		h.runs = h.runs[beatSize:]
	}
	return h
}

// Check fails if a listing shows that the spool with this history is not the cell's latest.
// It can never show the opposite, since a cell commits before it archives.
func (h History) Check(l Listing) error {
	if l.latestClaim().compare(h.Era) > 0 {
		return ErrSuperseded
	}
	for _, o := range newest(l.ends(), h.Era) {
		if h.lacks(o.Beat) {
			return fmt.Errorf("%w: %v", ErrBehind, o)
		}
	}
	return nil
}

// Append appends the history as it is saved.
func (h History) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, h.Era.Draw)
	return wire.AppendBlob(wire.AppendUints(b, h.Era.Number, h.Last), []byte(h.runs))
}

// ReadHistory takes what [History.Append] wrote.
func ReadHistory(r *wire.Reader) (h History) {
	var draw [8]byte
	r.Fill(draw[:])
	h.Era = Era{Number: r.Uint(), Draw: binary.BigEndian.Uint64(draw[:])}
	h.Last = r.Uint()
	h.runs = string(r.Blob())
	r.Require(len(h.runs)%beatSize == 0)
	return h
}

// MarshalText implements [encoding.TextMarshaler].
func (h History) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h.Append(nil)), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *History) UnmarshalText(text []byte) error {
	saved, err := hex.AppendDecode(nil, text)
	r := wire.NewReader(saved)
	*h = ReadHistory(r)
	return errors.Join(err, r.Err())
}
