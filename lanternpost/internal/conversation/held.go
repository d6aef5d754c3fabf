package conversation

// Up to the spool's level 6, a source's choice of team lifted a restriction, and the desk held the earlier notes for
// the editors who had them. Nothing makes such a hold now. A stored one lasts until the readers are set again.

import (
	"encoding/json"
	"math"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
)

// HoldKey is the record of a conversation's [Hold].
const HoldKey = IDTable + "lifted"

// A Hold says who may have the notes before a position. The zero value keeps back none.
type Hold struct {
	End     int
	Editors []string
}

// DecodeHold takes a damaged record to admit nobody.
func DecodeHold(stored []byte) (h Hold) {
	if len(stored) > 0 && json.Unmarshal(stored, &h) != nil {
		return Hold{End: math.MaxInt}
	}
	return h
}

// Keeps reports that an entry of which [Head.MayBeHeld] holds is not for an editor.
func (h Hold) Keeps(position int, editor string) bool {
	return position < h.End && !slices.Contains(h.Editors, editor)
}

// MayBeHeld reports that an entry is a note under all editors' key, in a team's conversation.
// A note to named editors needs no hold, and must reach the safe.
func (h *Head) MayBeHeld(e lanternpost.Entry) bool {
	chosen := len(h.Teams) > 0 && slices.Max(h.Teams) != readers.AllEditors
	sealedNote := e.Kind == lanternpost.Note && e.Format == lanternpost.SealedBody
	return chosen && sealedNote && format.Team(e.Text) == readers.AllEditors && format.Recipients(e.Text) == 1
}

// releaseNotes follows a change of readers. That ends a hold if one of its editors has made it, or if none has a key any more.
func (s *Step) releaseNotes() {
	hold := DecodeHold(s.tx.Get(HoldKey))
	if hold.End == 0 {
		return
	}
	keys := s.world.Keys
	allLeft := keys != nil && keys.Staffed(readers.AllEditors) && len(keys.Identities(hold.Editors)) == 0
	if allLeft || slices.Contains(hold.Editors, s.asker.Editor) {
		s.tx.Delete(HoldKey)
	}
}
