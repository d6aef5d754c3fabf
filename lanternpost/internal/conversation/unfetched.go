package conversation

// An offer of a file is a reply, so with no history its key is erased once a device has saved it: see wraps.go.
// No other device can then fetch the file, and only an editor can offer it again.

import (
	"encoding/json"
	"slices"

	"example.org/wick/lanternpost/tipline"
)

const (
	// unfetchedKey has the positions of the files that editors have been told of.
	unfetchedKey = IDTable + "unfetched"

	// NoteUnfetched is for editors, whose programs know it by its words.
	NoteUnfetched = "The source has returned, on a device that may lack a file which was offered here and never fetched. " +
		"Their codename brings back no history, so that file is not offered again. If it still matters, send it again."
)

// noteUnfetched tells editors, once for each file, that a return has left its offer behind.
func (s *Step) noteUnfetched() {
	if !s.NoHistory || s.Out.Saved == 0 {
		return
	}
	var told []int
	json.Unmarshal(s.tx.Get(unfetchedKey), &told) // mostly there are none
	before := len(told)
	ask := s.asked()
	for _, key := range s.tx.Keys(DocumentTable) {
		d, err := DecodeDocument(s.tx.Get(key))
		waits := err == nil && d.Kind == tipline.FromEditor && d.Parts != nil && !d.Document.Fetched
		if waits && d.Seq < s.Out.Saved && !includes(ask, d.id()) && !slices.Contains(told, d.Position) {
			told = append(told, d.Position)
		}
	}
	if len(told) > before {
		s.tx.Put(unfetchedKey, marshal(told))
		s.note(NoteUnfetched)
	}
}
