package main

import (
	"math"
	"slices"
)

// alerted reports whether a colleague's note or assignment since a reading must have left something unread for e's editor,
// and whether it may have added one to the count. It adds none while something is unread anyway.
func (c *court) alerted(f *file, read, e *Event) (surely, maybe bool) {
	for _, s := range f.events {
		if s.Kind != "editor" || s.Who == e.Who || s.T0 >= e.T || !s.good() && !s.open() {
			continue
		}
		span := &Event{T0: s.T0, T: until(s)}
		isNote := s.Op == "write" && slices.ContainsFunc(s.Toks, namesANote)
		if !isNote && (s.Op != "assignee" || s.Arg != e.Who) {
			continue
		}
		if isNote && f.offers[s.Toks[0]] != nil {
			span.T0 = f.offers[s.Toks[0]].T0 // an earlier try may have filed it
		}
		must := true // a note concerns everyone
		may := true
		if !isNote {
			must, may = f.reassigns(s, span, e.Who)
		}
		byEarlierRelease := c.faulted("upgrade", span.T0, math.Inf(1))
		surely = surely || must && s.good() && span.T0 > until(read) && s.T < e.T0 && !byEarlierRelease
		hadNews := slices.ContainsFunc(e.Thread.Entries, func(entry Entry) bool {
			return (entry.Kind == "source" || entry.Kind == "document") && f.cameAfter(entry, read) && f.cameBefore(entry, s)
		})
		// A partOfAPage may have left an earlier mark in place.
		maybe = maybe || may && !hadNews && (until(s) >= read.T0 || read.Arg == partOfAPage)
	}
	return surely, maybe
}

func namesANote(token string) bool {
	kind, _ := kindOf(token)
	return kind == 'n'
}

// reassigns reports whether an assignment to an editor, made within a span, is a change.
func (f *file) reassigns(act, span *Event, editor string) (surely, maybe bool) {
	var assignees []string
	for _, set := range f.possible(span, func(s *Event) bool { return s.Op == "assignee" && s != act }) {
		assignees = append(assignees, "")
		if set != nil {
			assignees[len(assignees)-1] = set.Arg
		}
	}
	if f.began("editors", span.T) { // a restriction can leave it unassigned
		assignees = append(assignees, "")
	}
	surely = true
	for _, assignee := range assignees {
		does := assignee != editor
		surely = surely && does
		maybe = maybe || does
	}
	return surely, maybe
}
