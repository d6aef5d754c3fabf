package api

import (
	"slices"
	"time"

	"example.org/wick/internal/protocol/driver"
)

// A Card is what a service tells every source. Its root key signs it, so whoever seizes its servers
// cannot change it. It comes with the network's directory, so all sources see the same one, and
// nobody learns who reads it.
type Card struct {
	// Serial is greater on a later card. It is zero if the service has none.
	Serial uint64
	// Text means nothing to Wick.
	Text []byte

	// Delegate is an Ed25519 key that the root has named, or zero. Delegated is the latest text that it has signed, which travels
	// as the card does, and needs neither the root nor a restart. DelegatedSerial is zero if there is none.
	Delegate        [32]byte
	Delegated       []byte
	DelegatedSerial uint64
	// Began is when the epoch of the latest view began, on which all sources agree whatever their clocks say.
	// It is zero until this run has had a view with the service's charter, and so the rest may be out of date.
	Began time.Time
}

// Card returns the latest card that the source has seen. The folder keeps it, so it is there offline
// too, and never goes back to an earlier one. At the intake it is empty: ask the node.
func (s *Session) Card() (card Card) {
	s.locked(func(tx *driver.Tx) { card = (*Tx)(tx).Card() })
	return card.Clone()
}

// Clone returns a copy that shares no bytes.
func (c Card) Clone() Card {
	c.Text = slices.Clone(c.Text)
	c.Delegated = slices.Clone(c.Delegated)
	return c
}

// Card is [Session.Card], but its bytes are shared, and must not be changed. A [Handler] is called whenever it changes.
func (tx *Tx) Card() Card {
	if source, ok := tx.Session().driver().End().(sourceEnd); ok {
		return source.Card()
	}
	return Card{}
}

// A Charter is the list of a service's cells, as its root has signed it. Both lists are empty if it has signed none.
type Charter struct {
	// Serial is greater on a later charter. A node that has an earlier one may not know of every cell.
	Serial           uint64
	Serving, Retired []Cell
}

// Charter returns the latest charter that the source has seen. It is kept as [Session.Card] is.
func (s *Session) Charter() (list Charter) {
	s.locked(func(tx *driver.Tx) { list = (*Tx)(tx).Charter() })
	return list
}

// Charter is [Session.Charter].
func (tx *Tx) Charter() Charter {
	if source, ok := tx.Session().driver().End().(sourceEnd); ok {
		return source.Charter()
	}
	return Charter{}
}

// Retired reports that the view has a cell as gone for good: it has said so itself, or the root has and it does not work.
func (tx *Tx) Retired(cell Cell) bool {
	source, ok := tx.Session().driver().End().(sourceEnd)
	return ok && source.Retired(cell)
}

// Latest returns the later of two cards of one service, with the later of what its delegate has signed in either. It has c's Began.
func (c Card) Latest(other Card) Card {
	began := c.Began
	if other.Serial > c.Serial {
		c, other = other, c
	}
	if other.Delegate == c.Delegate && other.DelegatedSerial > c.DelegatedSerial {
		c.Delegated = other.Delegated
		c.DelegatedSerial = other.DelegatedSerial
	}
	c.Began = began
	return c
}
