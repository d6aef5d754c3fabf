package conversation

// A source's choice of team lifts a restriction, so that the team gets its tip. The notes from before stay with those who had them.

import (
	"encoding/json"
	"math"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
)

// LiftedKey is the record of the restriction that a choice of team has lifted.
const LiftedKey = IDTable + "lifted"

// Earlier says who may have the notes before a position. The zero value keeps back none.
type Earlier struct {
	End     int
	Editors []string
}

// DecodeEarlier takes a damaged record to admit nobody.
func DecodeEarlier(stored []byte) (e Earlier) {
	if len(stored) > 0 && json.Unmarshal(stored, &e) != nil {
		return Earlier{End: math.MaxInt}
	}
	return e
}

// Keeps reports that an entry of which [Head.MayBeEarlier] holds is not for an editor.
func (e Earlier) Keeps(position int, editor string) bool {
	return position < e.End && !slices.Contains(e.Editors, editor)
}

// MayBeEarlier reports that an entry is a note among all editors, in a team's conversation.
func (h *Head) MayBeEarlier(e lanternpost.Entry) bool {
	chosen := len(h.Teams) > 0 && slices.Max(h.Teams) != readers.AllEditors
	return chosen && e.Kind == lanternpost.Note && e.Format == lanternpost.SealedBody && format.Team(e.Text) == readers.AllEditors
}

func (s *Step) keepEarlierNotes() {
	if s.Count[lanternpost.Note] > 0 {
		s.tx.Put(LiftedKey, marshal(Earlier{s.Entries, s.Editors}))
	}
}

// releaseEarlierNotes follows an audience entry for a team. An editor who has the notes gives them by that, as in any change of readers.
func (s *Step) releaseEarlierNotes(team uint16) {
	if team != readers.AllEditors && slices.Contains(DecodeEarlier(s.tx.Get(LiftedKey)).Editors, s.asker.Editor) {
		s.tx.Delete(LiftedKey)
	}
}
