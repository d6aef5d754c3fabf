package conversation

// A source drops its copy of a document at the receipt. So every way to tell it a document's fate goes through
// [Step.toldFate], which gives no receipt while any of the document's parts has yet to reach the archives.

import (
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

func (s *Step) owesMove(d *Document) bool {
	return d.Parts != nil && Chore(s.tx.Get(ChoreTable+d.Parts.Name)) == ChoreMove
}

// awaitsReceipt reports that a document came whole as its session ended, and is not archived yet.
func (s *Step) awaitsReceipt(d *Document) bool {
	return d.Document.Verdict == tipline.Verified && s.owesMove(d)
}

// toldFate gives a document that awaits its receipt as unfinished, with every byte saved.
func (s *Step) toldFate(d *Document) format.Fate {
	if s.awaitsReceipt(d) {
		return format.Fate{Offset: d.Document.Size}
	}
	return d.fate()
}

func (s *Step) state(d *Document) format.State { return stateOf(d.id(), s.toldFate(d)) }

// tellState tells the source of a change to a document. Whoever has only the codename of a withheld history learns nothing.
func (s *Step) tellState(d *Document) {
	if !s.Withheld || d.Position >= s.Replay || includes(s.asked(), d.id()) {
		s.notify(s.state(d))
	}
}

// tellReceipt follows the move of the parts that have a name.
func (s *Step) tellReceipt(name string) {
	if s.Stage != Live || s.over() {
		return
	}
	for _, key := range s.tx.Keys(DocumentTable) {
		d, err := DecodeDocument(s.tx.Get(key))
		if err == nil && d.Parts != nil && d.Parts.Name == name && d.Document.Verdict == tipline.Verified {
			s.tellState(&d)
		}
	}
}

// nextLoad returns how many of an upload's bytes can go to the archive now, and whether that makes a load. The last load
// gives the receipt, so it waits for the parts that an earlier session has left in the spool.
func (s *Step) nextLoad(u Upload) (size int64, ok bool) {
	size = u.movable(held(s.tx, u.Stream), s.status.SpoolFull)
	if size < u.Left {
		return size, u.Archived && size > 0
	}
	d, err := s.document(u.Position)
	return size, u.Archived && (err != nil || !s.owesMove(&d)) // the mover reports a record that is lost
}
