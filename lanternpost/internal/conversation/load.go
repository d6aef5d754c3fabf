package conversation

// With an archive, a document's bytes go there straight from their stream. They are released, and so leave the
// spool, only after the archive has them.

import (
	"bytes"
	"slices"

	"example.org/wick/lanternpost/internal/format"
)

const (
	// maxLoad is what a mover carries at a time. Each trip costs two commits.
	maxLoad = 4 * format.PartSize
	// A part is cut short only for at least minCut bytes, and a document at most maxCuts times,
	// so that its record stays small.
	minCut  = 4 << 10
	maxCuts = 1024
)

// movable returns how many of the bytes that the upload holds can go to the archive now. As a rule
// those are whole parts. While the spool is full they are all, or the unfinished parts of sources
// that have left could keep it full for ever.
func (u Upload) movable(held int64, spoolFull bool) int64 {
	held = min(held, maxLoad)
	if held >= u.Left {
		return u.Left
	}
	saved := u.Size - u.Left
	beyondLastPart := (saved + held) % format.PartSize
	if held > beyondLastPart {
		return held - beyondLastPart
	}
	if spoolFull && held >= minCut && u.Cuts < maxCuts {
		return held
	}
	return 0
}

// A Load is an upload's next bytes, on their way out of the stream.
type Load struct {
	Upload   Upload
	Document Document
	Size     int
	Bytes    []byte
}

// Last reports that the load ends its document, so that [Step.Archived] will give the receipt.
func (l *Load) Last() bool { return int64(l.Size) == l.Upload.Left }

// Loads returns what can go to the archive now.
func (s *Step) Loads() (loads []*Load, err error) {
	total := int64(0)
	for _, u := range s.Uploads {
		size, ok := s.nextLoad(u)
		if !ok || total >= maxLoad {
			continue
		}
		l := &Load{Upload: u, Size: int(size), Bytes: bytes.Clone(s.tx.PeekFirst(u.Stream, int(size)))}
		l.Document, err = s.document(u.Position)
		if err != nil {
			return nil, err
		}
		loads = append(loads, l)
		total += size
	}
	return loads, nil
}

// Archived takes a load off its stream, unless the upload has changed since the load was read.
// It must have been sealed.
func (s *Step) Archived(l *Load) error {
	i := slices.Index(s.Uploads, l.Upload)
	if i < 0 || held(s.tx, l.Upload.Stream) < int64(l.Size) {
		return nil
	}
	return s.release(i, &l.Document, l.Size)
}

// A SealedLoad is one part of a load, and what that holds.
type SealedLoad struct {
	SealedPart
	Plain []byte
}

// Seal returns the load's parts, and brings its Document up to date.
func (l *Load) Seal() (parts []SealedLoad, err error) {
	d := &l.Document
	for rest := l.Bytes; len(rest) > 0; {
		size := d.ArchivedSize(d.Document.Saved)
		if size > len(rest) {
			size = len(rest)
			d.Parts.Cuts = append(d.Parts.Cuts, d.Document.Saved+int64(size))
		}
		part, err := d.Seal(rest[:size])
		if err != nil {
			return nil, err
		}
		parts = append(parts, SealedLoad{part, rest[:size]})
		rest = rest[size:]
	}
	return parts, nil
}
