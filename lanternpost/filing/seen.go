package filing

import (
	"fmt"
	"slices"
	"strings"
)

// Seen names all that an editor was shown of a conversation: how it was filed, and what it held. Pages and
// scripts call its String the version. The zero value names nothing, and is no conversation's.
type Seen struct {
	Version
	// Entries and Arrived are as in the [Summary], or [Uncounted].
	Entries, Arrived int `json:",omitempty"`
	// Restore differs after a restore, when the same counts may stand for other entries.
	Restore int64 `json:",omitempty"`
	// Active differs once a document has come whole, which adds no entry.
	Active int64 `json:",omitempty"`
}

// Uncounted stands for a count that a request does not give. No conversation has it.
const Uncounted = -1

// AllSeen is what an editor has seen who is shown the conversation as it is.
func (s *Summary) AllSeen() Seen {
	seen := Seen{Version: s.Version(), Entries: s.Entries, Arrived: s.Arrived, Active: max(s.Active.UnixMicro(), 0)}
	if !s.Restored.IsZero() {
		seen.Restore = s.Restored.UnixNano() + int64(s.RestoredAt)
	}
	return seen
}

// IsZero reports that it names nothing.
func (s Seen) IsZero() bool { return s.Mark == 0 }

// IsAfter reports that the conversation has been filed, added to or restored since it was seen as it was earlier.
func (s Seen) IsAfter(earlier Seen) bool {
	addedTo := earlier.Entries != Uncounted && (s.Entries > earlier.Entries || s.Restore != earlier.Restore)
	return !s.IsZero() && (s.Changed > earlier.Changed || addedTo)
}

const heldFormat = "%x-%x-%x-%x"

func (s Seen) String() string {
	if s.Entries == Uncounted {
		return s.Version.String()
	}
	return s.Version.String() + "_" + fmt.Sprintf(heldFormat, s.Entries, s.Arrived, s.Restore, s.Active)
}

// ParseSeen reads what String gave. A bare [Version] says nothing of the entries.
func ParseSeen(text string) (s Seen, err error) {
	version, held, counted := strings.Cut(text, "_")
	s.Version, err = ParseVersion(version)
	if err == nil && !counted {
		return Seen{Version: s.Version, Entries: Uncounted, Arrived: Uncounted}, nil
	}
	fmt.Sscanf(held, heldFormat, &s.Entries, &s.Arrived, &s.Restore, &s.Active) // what it cannot read then differs
	if err != nil || s.String() != text || min(s.Entries, s.Arrived) < 0 {
		return Seen{}, fmt.Errorf("%q is no version of a conversation", text)
	}
	return s, nil
}

// Widens reports whether a conversation that is restricted to some editors would admit anyone else with another list.
// An empty list is no restriction.
func Widens(from, to []string) bool {
	isNew := func(editor string) bool { return !slices.Contains(from, editor) }
	return len(from) > 0 && (len(to) == 0 || slices.ContainsFunc(to, isNew))
}

// NeedsAllSeen reports whether a change would give a conversation up as spam, or show it to more than its
// present editors. Like a deletion, that is made only if nothing has come since its maker looked.
func (c Change) NeedsAllSeen(editors []string) bool {
	return c.Spam != nil && *c.Spam && !c.Unseen || c.Editors != nil && Widens(editors, *c.Editors)
}

// TakesOff reports whether a change lifts a restriction, or asks that a label, an assignee or a mark be gone, even one that is not there.
func (c Change) TakesOff(s *Summary) bool {
	opens := c.Editors != nil && len(*c.Editors) == 0 && s.Restricted() && c.Signed == nil // an editors' program goes by the signed entries
	return c.replaces(s) || opens || c.Unlabel != "" || c.Spam != nil && !*c.Spam || c.Assignee != nil && *c.Assignee == "" || c.Read != nil && *c.Read == 0
}

func (c Change) replaces(s *Summary) bool {
	return slices.Contains(s.Labels, c.Unlabel) || c.Spam != nil && !*c.Spam && s.Spam || c.Assignee != nil && s.Assignee != "" && *c.Assignee != s.Assignee
}

// MayUndo reports whether an editor's change would go against one that has been made. Only a version can say which of the two was asked for first.
func (c Change) MayUndo(s *Summary, editor string) bool {
	adds := c.Label != "" && !slices.Contains(s.Labels, c.Label) || c.Spam != nil && *c.Spam && !s.Spam ||
		c.Assignee != nil && *c.Assignee != s.Assignee || c.Read != nil && *c.Read != 0 && s.Unread(editor) > 0
	otherEditors := c.Editors != nil && (Widens(s.Editors, *c.Editors) || Widens(*c.Editors, s.Editors))
	return c.replaces(s) || adds && s.Refiled || otherEditors && (s.Restricted() || s.Refiled)
}
