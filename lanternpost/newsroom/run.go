package newsroom

import (
	"encoding/json"
	"errors"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// A record costs the spool some 260 bytes besides its text, and a message can be as short as four
// bytes on the wire. So a source's messages that arrive together are filed together, as a run: one
// record, under the first one's position. What a source costs then follows the packets that it
// sends, however many messages it packs into each.
const (
	// A run never crosses a multiple of maxRun, so whoever wants one of its later positions knows
	// how far back to look.
	maxRun = ledger.Span
	// maxRunBytes keeps a run no larger than one long message.
	maxRunBytes = format.MaxText
	// recordCost is about what the spool keeps for a record, besides its text.
	recordCost = 256
)

var errDamagedRun = errors.New("a record of the conversation's messages is damaged")

// A run is a record of the log, of which only a source's message ever has More.
type run struct {
	lanternpost.Entry
	// More is the messages that follow, as the frames that they came in.
	More []byte `json:",omitempty"`
}

// takes reports whether the next message can join the run.
func (r *run) takes(position int, text []byte) bool {
	return position%maxRun != 0 && len(r.Text)+len(r.More)+len(text) <= maxRunBytes
}

// decodeEntries returns the entries in one record of the log. There is at least one.
func decodeEntries(stored []byte) ([]lanternpost.Entry, error) {
	var r run
	if err := json.Unmarshal(stored, &r); err != nil {
		return nil, err
	}
	entries := []lanternpost.Entry{r.Entry}
	for rest := r.More; len(rest) > 0; {
		frame, size, _ := format.Decode(rest)
		text, ok := frame.(format.Text)
		if !ok {
			return nil, errDamagedRun
		}
		next := entries[len(entries)-1]
		next.Position++
		next.Seq++
		next.Text = text
		entries = append(entries, next)
		rest = rest[size:]
	}
	return entries, nil
}

// entriesAt returns the entries of the record that starts at a position.
func (s *step) entriesAt(position int) ([]lanternpost.Entry, error) {
	return decodeEntries(s.tx.Get(ledger.Key(position)))
}

// fileMessages adds a source's messages to the log, in as few records as will hold them.
func (s *step) fileMessages(texts []format.Text) {
	for len(texts) > 0 {
		r := run{Entry: s.countMessage(texts[0])}
		texts = texts[1:]
		for len(texts) > 0 && r.takes(s.Entries, texts[0]) {
			s.countMessage(texts[0])
			r.More = append(r.More, format.Encode(texts[0])...)
			texts = texts[1:]
		}
		s.Filed += int64(recordCost + len(r.Text) + len(r.More))
		ledger.Put(s.tx, ledger.Key(r.Position), r)
	}
}

// countMessage gives a source's message its place in the history, and has it reported.
func (s *step) countMessage(text []byte) lanternpost.Entry {
	e := lanternpost.Entry{Kind: lanternpost.FromSource, Text: text}
	s.count(&e)
	s.report(e)
	return e
}
