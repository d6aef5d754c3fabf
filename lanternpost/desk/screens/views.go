package screens

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/search"
)

// A View is a way to look at the inbox.
type View struct{ Key, Title, Empty string }

// The views' keys, as they are in an address.
const (
	ViewInbox      = ""
	ViewUnread     = "unread"
	ViewMine       = "mine"
	ViewUnassigned = "unassigned"
	ViewDocuments  = "documents"
	ViewSpam       = "spam"
	ViewSilent     = "silent"
	ViewAside      = "aside"
)

// Views are all that there are.
var Views = []View{
	{ViewInbox, "Inbox", "The inbox is empty. New conversations appear here by themselves."},
	{ViewUnread, "Unread", "Everything has been read."},
	{ViewMine, "Mine", "Nothing is assigned to you."},
	{ViewUnassigned, "Unassigned", "Every conversation has an editor."},
	{ViewDocuments, "With documents", "Nothing in the inbox has a document."},
	{ViewSpam, "Spam", "Nothing is marked as spam."},
	{ViewSilent, "Nothing sent", "There is no conversation here in which nothing was sent."},
	{ViewAside, "Set aside", "Nothing has been set aside."},
}

// A Query picks a page of conversations.
type Query struct {
	View   View
	Label  string
	Search string
	After  string
	// Spare leaves out those that editors are working on.
	Spare bool `json:",omitempty"`
}

// Parsed returns the query's search.
func (q Query) Parsed() search.Search {
	s := search.Parse(q.Search)
	if q.Spare {
		s.Narrow()
	}
	return s
}

// Shows reports whether an editor's query takes in the conversations of a filing, whatever their words.
func (q Query) Shows(editor string, f filing.Filing) bool {
	if q.Label != "" && q.View.Key == ViewInbox {
		f.Begun = true // a label lists even a conversation in which nothing was sent
	}
	return q.View.Has(editor, f) && (q.Label == "" || hasLabel(f, q.Label)) && !(q.Spare && f.WorkedOn())
}

// Elsewhere returns the views outside the inbox in which a search finds something, for its first page.
func (q Query) Elsewhere(finds func(Query) bool) (views []View) {
	if q.Search == "" || q.After != "" {
		return nil
	}
	for _, v := range Views {
		outside := v.Key == ViewSpam || v.Key == ViewAside
		if outside && v.Key != q.View.Key && finds(Query{View: v, Search: q.Search}) {
			views = append(views, v)
		}
	}
	return views
}

// Has is the one test of what an editor's lists and counts include.
func (v View) Has(editor string, f filing.Filing) bool {
	switch {
	case !f.Admits(editor):
		return false
	case f.Aside:
		return v.Key == ViewAside
	case f.Spam:
		return v.Key == ViewSpam
	case !f.Begun: // there is nothing to read, and sessions are cheap
		return v.Key == ViewSilent || v.Key == ViewMine && f.Assignee == editor
	}
	switch v.Key {
	case ViewUnread:
		return f.Arrived && !f.Readers.Has(editor)
	case ViewMine:
		return f.Assignee == editor
	case ViewUnassigned:
		return f.Assignee == ""
	case ViewDocuments:
		return f.Documents
	}
	return v.Key == ViewInbox
}

// CursorOf returns the cursor of the page that starts after a place.
func CursorOf(p filing.Place) string { return fmt.Sprintf("%d.%s", p.Active, p.ID) }

// ParseCursor reads one. The empty cursor is before every conversation.
func ParseCursor(cursor string) (p filing.Place, err error) {
	if cursor == "" {
		return filing.Place{Active: math.MaxInt64}, nil
	}
	active, id, _ := strings.Cut(cursor, ".")
	p.Active, err = strconv.ParseInt(active, 10, 64)
	if err != nil || p.ID.UnmarshalText([]byte(id)) != nil {
		return p, BadInput("That page's address is cut short. Start again from the first page.")
	}
	return p, nil
}

// Counts returns how many conversations an editor has in each view, and under each label, given how many have each filing.
func Counts(editor string, r Roster, tally iter.Seq2[filing.Filing, int]) (byView, byLabel map[string]int) {
	byView = map[string]int{}
	labels := LabelCounts{}
	for f, count := range tally {
		f = r.Filing(f)
		for _, view := range Views {
			if view.Has(editor, f) {
				byView[view.Key] += count
			}
		}
		if f.Admits(editor) && !f.Spam && !f.Aside {
			labels.Add(count, slices.Collect(f.Labels.All())...)
		}
	}
	return byView, labels.BySpelling()
}
