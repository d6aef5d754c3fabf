package screens

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/invisible"
)

// TagMark follows the name in the ID of a later holder of that name. It is in no name.
const TagMark = "~"

// NameOf returns the name of an editor's ID.
func NameOf(id string) string {
	name, _, _ := strings.Cut(id, TagMark)
	return name
}

// NamesOf is [NameOf] for several.
func NamesOf(ids []string) []string {
	names := []string{}
	for _, id := range ids {
		names = append(names, NameOf(id))
	}
	return names
}

// Editors returns those who have not been removed, by name. A desk cannot put one editor's name on another's ID.
func (r Roster) Editors() (all []Person) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if p := r[name]; !p.Removed && p.Name == NameOf(p.ID) {
			all = append(all, p)
		}
	}
	return all
}

// Credit returns the name to show for whoever did something. It never passes one holder of a name off as another.
func (r Roster) Credit(id string) string {
	if _, known := r[NameOf(id)]; known && !r.Has(id) {
		return NameOf(id) + " (removed)"
	}
	return NameOf(id)
}

// PlainName is a name as it is from any keyboard, and however it is pasted.
func PlainName(typed string) string {
	return strings.ToLower(strings.TrimSpace(norm.NFKC.String(unmarked(typed))))
}

// unmarked also drops the byte-order mark of a file, which a text may keep.
func unmarked(typed string) string { return strings.TrimPrefix(invisible.Remove(typed), "\ufeff") }

// Has reports whether an ID is that of an editor who has not been removed.
func (r Roster) Has(id string) bool {
	p, known := r[NameOf(id)]
	return known && !p.Removed && p.ID == id
}

// TeamsOf returns the teams of an editor's key.
func (r Roster) TeamsOf(id string) []uint16 {
	if !r.Has(id) {
		return nil
	}
	return r[NameOf(id)].Teams
}

// Admits reports whether an editor has not been removed, and may see a conversation.
func (r Roster) Admits(s filing.Summary, id string) bool {
	return r.Has(id) && s.OpenTo(id, r.TeamsOf(id))
}

// Filing leaves out an assignee who has been removed, or has left the team.
func (r Roster) Filing(f filing.Filing) filing.Filing {
	if !r.Has(f.Assignee) || !f.OpenTo(f.Assignee, r.TeamsOf(f.Assignee)) {
		f.Assignee = ""
	}
	return f
}

// Summary leaves out the editors who have been removed, or have left the team. It is for a conversation that some other editor may see.
func (r Roster) Summary(s filing.Summary) filing.Summary {
	if !r.Admits(s, s.Assignee) {
		s.Assignee = ""
	}
	if remaining := slices.DeleteFunc(slices.Clone(s.Editors), func(id string) bool { return !r.Admits(s, id) }); len(remaining) > 0 {
		s.Editors = remaining
	}
	return s
}
