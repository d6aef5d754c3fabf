package conversation

// Package migrate changes conversations with no session at hand. It needs these.

import (
	"crypto/sha256"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// Mask returns the Day and the Hour of the run at a position.
func (h *Head) Mask(position int, t time.Time) (days int, hour int64) { return h.mask(position, t) }

// NamingKey returns the key for a conversation that had none before level 5. Every copy of a spool that is converted
// gives it the same one, so that a backup finds what later releases left under it. It is no secret, and seals nothing.
func NamingKey(box wick.SessionID) Key {
	return sha256.Sum256(append([]byte("lanternpost 1 naming key "), box[:]...))
}

// Judge returns the verdict on a document whose bytes have all been sealed.
func (d *Document) Judge() tipline.Verdict { return d.verdict() }

// Reopen returns a step on a head, for the methods below and for editors' requests. It applies no rule by itself.
func Reopen(tx Tx, w World, h Head) *Step {
	return &Step{Head: h, tx: tx, world: w, status: tx.Status()}
}

// Save ends such a step.
func (s *Step) Save() {
	s.saveMovedSpans()
	s.saveOpenPage()
	s.tx.Put(HeadKey, s.Encode())
}

// Note adds one of Lanternpost's own.
func (s *Step) Note(text string) { s.note(text) }

// Choose makes a source's choice.
func (s *Step) Choose(option format.Option) { s.choose(format.Choice{Option: option}) }

// Restrict sets who may see the conversation.
func (s *Step) Restrict(editors []string) {
	s.restrict(editors)
	s.outdate()
}

// Recount has the head count one more entry of a run.
func (s *Step) Recount(r *Run, text []byte) { s.count(r, text, s.world.Now()) }

// NoteSent remembers that a source's message is filed.
func (s *Step) NoteSent(id format.EntryID) {
	if !s.hasSent(id) {
		s.noteSent(id)
	}
}

// Index lists a document under its ID, unless it is listed.
func (s *Step) Index(d *Document) {
	if _, found := s.findDocument(d.Header.Entry); !found && !d.Header.Entry.Legacy() && d.Header.Entry != 0 {
		s.index(d)
	}
}

// EntryID returns the ID by which its source knows a document.
func (d *Document) EntryID() format.EntryID { return d.id() }

// SentSpans returns the IDs of the source's messages.
func (s *Step) SentSpans() []format.Span { return slices.Concat(s.movedSpans(), s.Sent) }
