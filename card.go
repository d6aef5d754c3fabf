package wick

import (
	"slices"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/protocol/driver"
)

// MaxCard is the most bytes that a [Card] can have.
const MaxCard = charter.MaxCard

// MaxRevocations is the most that [Status.Revocations] can be.
const MaxRevocations = charter.MaxRevocations

// A Card is what a service tells every source. Its root key signs it, so whoever seizes its servers
// cannot change it. It comes with the network's directory, so all sources see the same one, and
// nobody learns who reads it.
type Card struct {
	// Serial is greater on a later card. It is zero if the service has none.
	Serial uint64
	// Text means nothing to Wick.
	Text []byte
}

// Card returns the latest card that the source has seen. The folder keeps it, so it is there offline
// too, and never goes back to an earlier one. At the intake it is empty: ask the node.
func (s *Session) Card() (card Card) {
	if source, ok := s.driver().End().(*source); ok {
		s.locked(func(*driver.Tx) {
			card = Card{Serial: source.charter.CardSerial, Text: slices.Clone(source.charter.Card)}
		})
	}
	return card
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
func (tx *Tx) Charter() (list Charter) {
	source, ok := tx.Session().driver().End().(*source)
	if !ok {
		return list
	}
	latest := source.charter
	list.Serial = latest.Serial
	for number, standing := range latest.Cells {
		switch standing {
		case charter.Serving:
			list.Serving = append(list.Serving, Cell(number))
		case charter.Retired:
			list.Retired = append(list.Retired, Cell(number))
		}
	}
	return list
}

// savedCharter reads the folder's charter. If there is none, the next view brings it.
func savedCharter(signed []byte, address Address) *charter.Charter {
	c, err := directory.ParseCharter(signed)
	if err != nil {
		return &charter.Charter{Address: address}
	}
	return c
}

// noteCharter keeps the latest charter that a source has seen, so that no view can take it back.
func (s *source) noteCharter(c *charter.Charter) {
	if charter.Compare(c, s.charter) <= 0 {
		return
	}
	s.charter = c
	s.lessons.put(charterKey, []byte(c.Signed))
}
