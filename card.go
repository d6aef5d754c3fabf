package wick

import (
	"slices"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
)

// MaxCard is the most bytes that a [Card] can have.
const MaxCard = charter.MaxCard

// MaxRevocations is the most that [api.Status.Revocations] can be.
const MaxRevocations = charter.MaxRevocations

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

// Card is for [api.Tx.Card].
func (cs charters) Card() Card {
	card := Card{Serial: cs.charter.CardSerial, Text: cs.charter.Card, Delegate: cs.charter.Delegate, Began: cs.began}
	if cs.delegated != nil {
		card.Delegated = cs.delegated.Card
		card.DelegatedSerial = cs.delegated.Serial
	}
	return card
}

// Charter is for [api.Tx.Charter].
func (cs charters) Charter() Charter {
	list := Charter{Serial: cs.charter.Serial}
	for number, standing := range cs.charter.Cells {
		switch standing {
		case charter.Serving:
			list.Serving = append(list.Serving, Cell(number))
		case charter.Retired:
			list.Retired = append(list.Retired, Cell(number))
		}
	}
	return list
}

// Retired is for [api.Tx.Retired].
func (s *source) Retired(cell Cell) bool {
	if s.view == nil {
		return false
	}
	seen := s.view.Cell(s.address, uint8(cell))
	return seen.Admission == directory.Retired || len(seen.Working) == 0 && slices.Contains(s.Charter().Retired, cell)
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
