package migrate

// A backup from before level 5 has no ratchet, and yet must open later decisions: see conversation/decision.go. Every backup
// of a cell has its salt, so the cell's ratchet follows from that. The spool then gets another salt, so that it can forget.

import (
	"encoding/json"
	"errors"
	"time"

	"example.org/wick/internal/service/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

func writeRatchet(w *rewrite.Rewrite) error {
	salt := w.Entry(conversation.SaltKey)
	ratchets := conversation.RatchetsFrom(salt)
	if salt == nil { // as at level 1
		ratchets = conversation.NewRatchets(conversation.PeriodOf(w.Now) - 1)
	}
	value, _ := json.Marshal(ratchets) // it always encodes
	w.PutEntry(conversation.RatchetsKey, value)
	return nil
}

// replaceSalt gives the cell the salt that follows from its ratchet.
func replaceSalt(w *rewrite.Rewrite) ([]byte, error) {
	var ratchets conversation.Ratchets
	err := json.Unmarshal(w.Entry(conversation.RatchetsKey), &ratchets)
	for _, only := range ratchets {
		w.PutEntry(conversation.SaltKey, only.Salt())
		return only.Salt(), nil
	}
	return nil, errors.Join(errors.New("the cell's ratchet cannot be read"), err)
}

// oweDecision has a withheld history bind the codename's earlier conversations too, which no earlier level did.
func (s *session) oweDecision() {
	h := &s.head
	if !h.NoHistory || !s.hasArchive || !h.Leads(h.Lookup) {
		return
	}
	d := conversation.Decision{Lookup: h.Lookup, Option: format.NoHistory, Time: h.Opened}
	if h.Opened.Equal(conversation.DayOf(h.Opened)) { // it has lost its time of day, which a backup may have of the earlier one
		d.Time = h.Opened.Add(24*time.Hour - 1)
	}
	s.owe(h.Key.MemoKey(conversation.ActChoose(format.NoHistory)).MemoName(), d.Chore())
}
