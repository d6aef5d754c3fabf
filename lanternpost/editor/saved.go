package editor

// Saved replies are in the file of keys, and reach a desk only sealed, as any reply does.

import (
	"cmp"
	"slices"

	"example.org/wick/lanternpost/desk/screens"
)

// maxSavedReplies keeps them to a few lines under the box.
const maxSavedReplies = 30

var errManySaved = conflict("There is room for 30 saved replies. Delete one first.")

// SavedReplies implements [screens.Private].
func (p *Program) SavedReplies() []screens.SavedReply { return p.folder.secrets().SavedReplies }

// SaveReply implements [screens.Private].
func (p *Program) SaveReply(was string, reply screens.SavedReply) (err error) {
	unsaved := p.folder.update(func(s *secrets) {
		all := slices.Clone(s.SavedReplies)
		named := func(name string) int {
			return slices.IndexFunc(all, func(r screens.SavedReply) bool { return r.Name == name })
		}
		i := named(was)
		other := named(reply.Name)
		switch {
		case other >= 0 && all[other] == reply: // a repeat
		case other >= 0 && other != i:
			err = conflict("Another saved reply has that name. Choose another.")
		case i >= 0 && reply == screens.SavedReply{}:
			s.SavedReplies = slices.Delete(all, i, i+1)
		case i >= 0:
			all[i] = reply
			s.SavedReplies = all
		case reply == screens.SavedReply{}:
		case len(all) >= maxSavedReplies:
			err = errManySaved
		default:
			s.SavedReplies = append(all, reply)
		}
	})
	return cmp.Or(err, local(unsaved))
}
