package conversation

// A restore takes all records back together, to a state that they really had. So both ends need only be told of it.

import (
	"encoding/json"
	"time"

	"example.org/wick/lanternpost/tipline"
)

// Salvaged is the name that wick-convert keeps a conversation to, if it cannot tell who may see it.
// An administrator can take it, like any other, and the audit log says so.
const Salvaged = "salvaged"

// AmendedKey is a shared entry with the time of the backup that a restore last went back to, if the log showed it all that was taken away since.
// Without it a stale restore takes the safe side, as every release does that does not know it.
const AmendedKey = "conversation-amended"

// AmendedTime reads that entry's value. It is zero if there is none.
func AmendedTime(value []byte) (backup time.Time) {
	json.Unmarshal(value, &backup) // what cannot be read is no proof
	return backup
}

// enterEra is the first step after a restore.
func (s *Step) enterEra() {
	earlier := s.Era
	s.Era = s.world.Era
	s.dirty = true
	if s.Stage == Claiming { // its source was never welcomed, and may since have gone on, and made a choice
		s.abort(reasonLost)
	}
	if s.Stage != Live {
		return
	}
	stale := s.world.Stale.After(s.Restored) && !s.beganAfter(s.world.Stale)
	for _, key := range s.tx.Keys(DocumentTable) {
		d, err := DecodeDocument(s.tx.Get(key))
		if err != nil || d.Parts == nil || d.Document.Verdict != tipline.Unfinished {
			continue
		}
		if !stale && d.Parts.Era == earlier { // no part is removed before the log says so
			d.Parts.Era = s.Era
		}
		if d.Document.Paused {
			s.rewind(&d)
		}
		s.saveDocument(&d)
	}
	s.noteRestore(s.world)
	s.notify(s.restoredFrame())
}

// noteRestore says that whatever followed the conversation's present end may be lost.
func (h *Head) noteRestore(w World) {
	at := w.Restored
	if at.IsZero() {
		at = DayOf(w.Now())
	}
	h.Restored = at.UTC().Truncate(time.Millisecond)
	h.RestoredAt = h.Entries
}

// ReadHead is [DecodeHead], for whoever shows a head without taking a step. A conversation that has no session takes
// none until it is wanted, so its head is given the word of a restore that its first step will save.
func ReadHead(stored []byte, w World) (Head, error) {
	h, err := DecodeHead(stored)
	if err == nil && h.Stage == Live && h.Era != w.Era {
		h.noteRestore(w)
	}
	return h, err
}
