package filing

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"example.org/wick/lanternpost/tipline"
)

// Names is a list of editors or of labels, in a form that can be compared.
type Names string

func namesOf(list []string) (names Names) {
	for _, name := range list {
		names += Names(strings.ReplaceAll(name, "\x00", "") + "\x00")
	}
	return names
}

// All yields the names.
func (names Names) All() iter.Seq[string] {
	return strings.FieldsFuncSeq(string(names), func(r rune) bool { return r == 0 })
}

// Has reports whether a name is among them.
func (names Names) Has(name string) bool {
	return strings.HasPrefix(string(names), name+"\x00") || strings.Contains(string(names), "\x00"+name+"\x00")
}

// A Filing is all that decides which lists a conversation is in. Most conversations share theirs with many others.
type Filing struct {
	Assignee        string
	Labels, Editors Names
	Teams           Teams
	// Readers have read all that has arrived.
	Readers Names
	// The source has sent something; it has sent a document; the history has any entry at all.
	Arrived, Documents, Begun bool
	// Written says that it has a reply or an editor's note.
	Written              bool
	Spam, Aside, TakenUp bool
}

// Admits reports whether an editor may see the conversation.
func (f Filing) Admits(editor string) bool { return f.Editors == "" || f.Editors.Has(editor) }

// WorkedOn reports that an editor has written in a conversation, or has assigned or restricted one that
// is not spam. To read or label one is not enough: editors do that to a flood.
func (f Filing) WorkedOn() bool {
	return f.Written || !f.Spam && (f.Assignee != "" || f.Editors != "")
}

// Kept reports that no purge may take a conversation: editors have taken it up, or it has something for a team,
// whose members alone could tell it from a flood. They give it up by marking it as spam.
func (f Filing) Kept() bool { return !f.Spam && (f.TakenUp || f.Arrived && f.forATeam()) }

// forATeam reports that a team's number is not zero, which is all editors'.
func (f Filing) forATeam() bool { return strings.Trim(string(f.Teams), "\x00") != "" }

// Filing returns how the conversation is filed.
func (s *Summary) Filing() Filing {
	var readers []string
	for editor := range s.Read {
		if s.Unread(editor) <= 0 {
			readers = append(readers, editor)
		}
	}
	slices.Sort(readers)
	return Filing{
		Assignee: s.Assignee, Labels: namesOf(s.Labels), Editors: namesOf(s.Editors), Readers: namesOf(readers), Teams: teamsOf(s.Teams),
		Arrived: s.Arrived > 0, Documents: s.Count[tipline.Upload] > 0, Begun: s.Entries > s.Unshown,
		Written: s.written(), Spam: s.Spam, Aside: s.Aside, TakenUp: s.TakenUp(),
	}
}

// A Place is a position in the catalogue, where the latest comes first. A page starts
// after one, and so stays where it is while new conversations arrive above it.
type Place struct {
	Active int64 // in nanoseconds
	ID     tipline.ID
}

// Place returns the conversation's place.
func (s *Summary) Place() Place { return Place{s.Active.UnixNano(), s.ID} }

// Compare is negative if p comes first.
func (p Place) Compare(q Place) int {
	if p.Active != q.Active {
		return cmp.Compare(q.Active, p.Active)
	}
	return bytes.Compare(p.ID[:], q.ID[:])
}
