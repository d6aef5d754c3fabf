package wick

import (
	"slices"
	"time"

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
	return card.clone()
}

func (c Card) clone() Card {
	c.Text = slices.Clone(c.Text)
	c.Delegated = slices.Clone(c.Delegated)
	return c
}

// Card is [Session.Card], but its bytes are shared, and must not be changed. A [Handler] is called whenever it changes.
func (tx *Tx) Card() Card {
	if source, ok := tx.Session().driver().End().(*source); ok {
		return source.card()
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

// Retired reports that the view has a cell as gone for good: it has said so itself, or the root has and it does not work.
func (tx *Tx) Retired(cell Cell) bool {
	source, ok := tx.Session().driver().End().(*source)
	if !ok || source.view == nil {
		return false
	}
	seen := source.view.Cell(source.address, uint8(cell))
	return seen.Admission == directory.Retired || len(seen.Working) == 0 && slices.Contains(tx.Charter().Retired, cell)
}

// charters are the latest that a source has seen, so that no view can take them back.
type charters struct {
	charter   *charter.Charter
	delegated *charter.Charter // nil if there is none
	began     time.Time        // as in a Card
}

// savedCharters reads a folder's. If it has none, the next view brings them.
func savedCharters(saved func(key string) []byte, address Address) charters {
	c, err := directory.ParseCharter(saved(charterKey))
	if err != nil {
		return charters{charter: &charter.Charter{Address: address}}
	}
	delegated, _ := directory.ParseCharter(saved(delegatedKey)) // there may be none
	return charters{charter: c, delegated: c.LatestDelegated(delegated)}
}

// with returns the charters, brought up to a view.
func (cs charters) with(v *directory.View) charters {
	published := v.Charters()[cs.charter.Address]
	if published == nil {
		return cs
	}
	if charter.Compare(published, cs.charter) > 0 {
		cs.charter = published
	}
	cs.delegated = cs.charter.LatestDelegated(cs.delegated, v.Charters()[cs.charter.Delegate])
	cs.began = v.Began()
	return cs
}

func (cs charters) card() Card {
	card := Card{Serial: cs.charter.CardSerial, Text: cs.charter.Card, Delegate: cs.charter.Delegate, Began: cs.began}
	if cs.delegated != nil {
		card.Delegated = cs.delegated.Card
		card.DelegatedSerial = cs.delegated.Serial
	}
	return card
}

// noteCharters takes a view's charters, and saves those that are news.
func (s *source) noteCharters(v *directory.View) {
	was := s.charters
	s.charters = was.with(v)
	if s.charters != was {
		s.cards++
	}
	if s.charter != was.charter {
		s.lessons.put(charterKey, []byte(s.charter.Signed))
	}
	if s.delegated != was.delegated && s.delegated != nil {
		s.lessons.put(delegatedKey, []byte(s.delegated.Signed))
	}
}
