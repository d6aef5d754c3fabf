package conversation

// A newsroom that has begun to seal can encrypt what it had stored. This is the one time that entries change:
//
//  1. Steps rewrite the records that are in the spool, a few at a time.
//  2. The segments are rewritten, and put in the archive under another name. If one cannot be read, it goes no further.
//  3. A step lists those, and replaces the conversation's key. That erases the old segments wherever copies may linger.
//
// Until the last step the head says that there are plain entries, so after a crash it all begins again.

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// One step rewrites so many records, or about so many bytes.
const (
	recordsPerStoring = 64
	bytesPerStoring   = 1 << 20
)

// ErrCrowded means that a page has so many messages that it would not fit a record once they were encrypted.
var ErrCrowded = errors.New("it has hundreds of messages that were sent at once, and is restricted to many editors: restrict it to fewer")

// A Sealer returns the body, of [format.Stored], that takes the place of a plain entry's.
type Sealer func(format.Entry) ([]byte, error)

// A Storing is how far [Step.SealRecords] has got.
type Storing struct {
	// After is the key of the last record that is done, or empty.
	After string
	// Waiting says that a reply stays plain until its source has saved it, or a document's name until it has arrived.
	Waiting bool `json:",omitempty"`
}

// StoredKey returns the key that takes this one's place. So the name of the new segments is known before any is put.
func (k Key) StoredKey() Key { return k.derive(forStored) }

// plain reports that a run has somebody's words in the clear. Lanternpost's own notes are nobody's.
func (r *Run) plain() bool {
	return r.Format == format.Plain && !(r.Kind == tipline.Note && r.ID == "" && r.Author == ownAuthor)
}

// seal encrypts a page's runs, but for the replies from a number on. It reports whether it has left one.
func (p *Page) seal(sealer Sealer, unsaved int) (waiting bool, err error) {
	for i := range p.Runs {
		switch r := &p.Runs[i]; {
		case !r.plain() || r.hasRecord():
		case r.Kind == tipline.FromEditor && r.Seq >= unsaved:
			waiting = true
		default:
			err = cmp.Or(err, r.seal(sealer))
		}
	}
	return waiting, err
}

func (r *Run) seal(sealer Sealer) (err error) {
	if r.Entry == 0 || r.Kind != tipline.FromSource { // its ID is a hash of its text
		r.Entry = format.NewEntryID()
	}
	e := format.Entry{Kind: frameKinds[r.Kind], Refers: r.Refers}
	for i, text := range r.Texts {
		e.ID = r.Entry + format.EntryID(i)
		e.Body = text
		r.Texts[i], err = sealer(e)
		if err != nil {
			return err
		}
		e.Refers = 0
	}
	r.Format = format.Stored
	return nil
}

// SealRecords encrypts the next of the records in the spool. After is empty once all are done.
func (s *Step) SealRecords(from Storing, sealer Sealer) (Storing, error) {
	if s.Stage != Live {
		return Storing{}, ErrAbsent
	}
	s.Recent = s.blankMarks(s.Recent)
	s.dirty = true
	next := Storing{Waiting: from.Waiting}
	written := 0
	for i, key := range s.keysToSeal(from.After) {
		stored, waiting, err := s.sealRecord(key, sealer)
		switch {
		case err != nil:
			return next, err
		case len(stored) > wick.MaxRecord:
			return next, ErrCrowded
		case key == OpenKey:
			*s.open, _ = DecodePage(stored) // it has just been encoded
		case stored != nil:
			s.tx.Put(key, stored)
		}
		next.Waiting = next.Waiting || waiting
		written += len(stored)
		if written >= bytesPerStoring || i+1 == recordsPerStoring {
			next.After = key
			break
		}
	}
	return next, nil
}

func (s *Step) keysToSeal(after string) (keys []string) {
	for _, table := range []string{DocumentTable, IDTable, LogTable} { // in the order of their keys
		switch room := recordsPerStoring - len(keys); {
		case room == 0:
		case strings.HasPrefix(after, table):
			keys = append(keys, s.tx.KeysAfter(table, after, room)...)
		case after < table:
			keys = append(keys, s.tx.KeysAfter(table, "", room)...)
		}
	}
	return keys
}

// sealRecord returns a record as it is to be, or nil if it stays as it is.
func (s *Step) sealRecord(key string, sealer Sealer) (stored []byte, waiting bool, err error) {
	switch {
	case isMarksKey(key):
		return s.blankMarks(s.tx.Get(key)), false, nil
	case strings.HasPrefix(key, IDTable):
		return nil, false, nil
	case strings.HasPrefix(key, DocumentTable):
		return sealName(s.tx.Get(key), sealer, s.firstWaiting())
	case key == OpenKey:
		stored = s.openPage().Encode()
	default:
		stored = s.tx.Get(key)
	}
	p, err := DecodePage(stored)
	if err == nil {
		waiting, err = p.seal(sealer, s.firstWaiting())
	}
	return p.Encode(), waiting, err
}

// isMarksKey reports whether [marksKey] could have made a key.
func isMarksKey(key string) bool {
	number, inTable := strings.CutPrefix(key, IDTable)
	return inTable && strings.Trim(number, "0123456789abcdef") == ""
}

// firstWaiting returns the number of the first reply that may still be sent.
func (h *Head) firstWaiting() int {
	if h.Apart {
		return h.Count[tipline.FromEditor]
	}
	return h.Out.Saved
}

func sealName(record []byte, sealer Sealer, unsaved int) (stored []byte, waiting bool, err error) {
	d, err := DecodeDocument(record)
	switch {
	case err != nil || d.Header.Format != format.Plain || d.Document.Deleted:
		return nil, false, err
	case d.Document.Verdict == tipline.Unfinished && !d.Document.Paused: // whoever is moving its bytes has a copy of the record
		return nil, true, nil
	case d.Kind == tipline.FromEditor && d.Seq >= unsaved:
		return nil, true, nil
	}
	d.Header.Entry = d.id()
	d.Text, err = sealer(d.frame(d.Time, d.fate()))
	d.Header.Format = format.Stored
	d.Document.Name = ""
	return d.Encode(), false, err
}

// blankMarks returns marks against which no guess at a plain text can be tested.
func (h *Head) blankMarks(marks []byte) (blank []byte) {
	for ; len(marks) >= markSize; marks = marks[markSize:] {
		m := readMark(marks)
		if m.position < h.PlainEnd {
			m.entry = checksumFlag
		}
		blank = m.append(blank)
	}
	return blank
}

// A Refolding is a conversation's segments, as they are being rewritten.
type Refolding struct {
	// Key, Folded, Editors and PlainEnd are the head's, and must still be so at the end.
	Key              Key
	Folded, PlainEnd int
	Editors          []string
	Waiting          bool // as in a Storing

	Seal     Key
	Segments []Segment
}

// Refold begins a refolding, once [Step.SealRecords] is done. plainEnd is as it was before that began.
func (h *Head) Refold(plainEnd int, done Storing) *Refolding {
	return &Refolding{Key: h.Key, Folded: h.Folded(), PlainEnd: plainEnd, Editors: h.Editors, Waiting: done.Waiting, Seal: Key(format.NewDocumentKey())}
}

// Add encrypts the page of the next segment, and returns what is to go to the archive in its place.
func (f *Refolding) Add(p Page, sealer Sealer) (gathered []Gathering, err error) {
	if _, err := p.seal(sealer, f.Folded); err != nil { // no reply that is folded waits
		return nil, err
	}
	for len(p.Runs) > 0 { // it has grown, and may take several
		piece := Page{From: p.From}
		for size := 0; size < segmentSize && len(p.Runs) > 0; p.Runs = p.Runs[1:] {
			piece.Runs = append(piece.Runs, p.Runs[0])
			size += p.Runs[0].size()
			p.From += len(p.Runs[0].Texts)
		}
		g := gathering(f.Key.StoredKey(), f.Seal, len(f.Segments), piece)
		f.Segments = append(f.Segments, g.Segment)
		gathered = append(gathered, g)
	}
	return gathered, nil
}

// ListRefolded ends a refolding whose segments the archive has.
func (s *Step) ListRefolded(f Refolding) error {
	if s.Stage != Live {
		return ErrAbsent
	}
	if s.Key != f.Key || s.Folded() != f.Folded || !slices.Equal(s.Editors, f.Editors) {
		return ErrNotNow
	}
	if s.hasGathered() {
		s.Owe(Errand{s.Key.Name(), Sweep(wick.SessionID{})})
	}
	s.Seals = []Seal{{Revocations: s.status.Revocations, Key: f.Seal}}
	s.Key = s.Key.StoredKey()
	s.Segments = f.Segments
	s.Preview = nil
	s.Converted = true
	if !f.Waiting && s.PlainEnd == f.PlainEnd && !s.chatHasCopies() {
		s.PlainEnd = 0
	}
	s.dirty = true
	return nil
}

// chatHasCopies reports that the session may hold entries as they were before their records were sealed: a history,
// or replies to a conversation that is set apart. The spool keeps those until the source saves them, or the session is gone.
func (s *Step) chatHasCopies() bool {
	_, held := s.tx.Stream(s.Chat)
	return held && (s.Owed || s.Apart && len(s.Out.Flight) > 0)
}
