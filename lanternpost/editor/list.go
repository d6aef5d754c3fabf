package editor

import (
	"context"
	"iter"
	"math"
	"strings"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
)

// searchTime is how long one page of a search takes up further conversations. The next page goes on from there.
const searchTime = 850 * time.Millisecond

var top = filing.Place{Active: math.MaxInt64}

func (p *Program) allRows() iter.Seq[*folder.Row] {
	return p.index.Rows(top, func(filing.Filing) bool { return true })
}

// A listing is one request's way through the index.
type listing struct {
	index    *folder.Index
	save     func() error
	visible  *visibility
	editor   string
	roster   screens.Roster
	deadline time.Time
}

// List takes its rows from the index. A desk is asked only how the newsroom stands, and is told that there was a search.
func (p *Program) List(ctx context.Context, req screens.ListRequest) (screens.Page, error) {
	q := req.Query
	visible, err := p.visibility(ctx)
	if err != nil {
		return screens.Page{}, err
	}
	fetched := p.backlog.await(ctx) && visible.allIn(p.index)
	deadline := time.Now().Add(searchTime)
	said, err := p.desks.List(ctx, screens.ListRequest{Inbox: req.Inbox, Searched: q.Search != ""}) // second, so that its counts are no older
	if err != nil {
		return screens.Page{}, err
	}
	k := p.keyring.Load()
	l := listing{index: p.index, save: p.save, visible: visible, editor: p.folder.secrets().Account, roster: k.withTeams(said.Roster), deadline: deadline}
	page := screens.Page{Stranded: said.Stranded, Restored: said.Restored, Drawn: said.Drawn, Reminders: said.Reminders, Warnings: append(p.faults(k), p.filesOnTheirWay()...), News: p.unacknowledged()}
	page.Silent = visible.silence(said.Silent)
	switch k.checkReader(p.me.Identity()) {
	case nil:
		_, page.Progress = p.backlog.standing()
	case errFormer:
		page.Incomplete = true
		return page, nil
	}
	unsearched := l.unsearched(q) // before and after, since rows change meanwhile
	rows, err := l.page(q, req.Limit, &page)
	noteUnsearched(&page.Gaps, append(unsearched, l.unsearched(q)...), rows)
	for _, row := range rows {
		page.Rows = append(page.Rows, screens.Row{Summary: l.roster.Summary(row.Summary), Fingerprint: row.Anchor, Team: k.teamName(row.Team), TeamNumber: row.Team, Closed: row.Closed})
	}
	if req.Counted {
		page.Counts = said.Counts
		page.Labels = said.Labels
	}
	if req.Inbox {
		page.Elsewhere = q.Elsewhere(func(other screens.Query) bool {
			found, _, _ := l.find(other, top, 1) // it is only a hint
			return len(found) > 0
		})
	}
	page.Incomplete = page.Incomplete || !fetched || said.Incomplete || visible.incomplete
	return page, local(err)
}

// page returns a query's rows, and sets the page's Next. A conversation that is added to moves to the top, where the later
// pages of a search do not look. So their cursors also have the place down to which the first found nothing, and the last looks there again.
func (l listing) page(q screens.Query, limit int, page *screens.Page) ([]*folder.Row, error) {
	cursor, above, continued := strings.Cut(q.After, "~")
	after, err := screens.ParseCursor(cursor)
	if err != nil {
		return nil, err
	}
	rows, next, err := l.find(q, after, limit)
	page.Next = next
	switch {
	case err != nil || q.Search == "" || !continued && cursor != "":
		return rows, err
	case !continued && len(rows) > 0:
		above = screens.CursorOf(rows[0].Place())
	case !continued:
		above = next
	}
	if next != "" {
		page.Next += "~" + above
	} else if continued {
		page.Incomplete = l.mayMatchAbove(q, above)
	}
	return rows, nil
}

// unsearched returns the rows in which a search passes over some entries.
func (l listing) unsearched(q screens.Query) (rows []*folder.Row) {
	if q.Search == "" {
		return nil
	}
	for row := range l.filed(q, top) {
		if (row.Closed || row.Lost != nil || row.Held < row.Entries) && l.visible.shows(row) {
			rows = append(rows, row)
		}
	}
	return rows
}

// noteUnsearched counts each conversation once, unless the search has found it all the same.
func noteUnsearched(gaps *screens.Gaps, unsearched, found []*folder.Row) {
	counted := map[lanternpost.ID]bool{}
	for _, row := range found {
		counted[row.ID] = true
	}
	for _, row := range unsearched {
		switch {
		case counted[row.ID]:
		case row.Closed:
			gaps.Closed++
		case row.Lost != nil:
			gaps.Lost++
		default:
			gaps.Incomplete = true
		}
		counted[row.ID] = true
	}
}

func (l listing) mayMatchAbove(q screens.Query, cursor string) bool {
	limit, err := screens.ParseCursor(cursor)
	if err != nil {
		return true
	}
	above := func(yield func(*folder.Row) bool) {
		for row := range l.shown(q, top) {
			if row.Place().Compare(limit) >= 0 || !yield(row) {
				return
			}
		}
	}
	found, stopped, err := l.index.Find(above, q.Parsed(), 0, time.Now().Add(searchTime))
	return len(found) > 0 || stopped != nil || err != nil
}

func (l listing) filed(q screens.Query, after filing.Place) iter.Seq[*folder.Row] {
	return l.index.Rows(after, func(f filing.Filing) bool { return q.Shows(l.editor, l.roster.Filing(f)) })
}

func (l listing) shown(q screens.Query, after filing.Place) iter.Seq[*folder.Row] {
	rows := l.filed(q, after)
	return func(yield func(*folder.Row) bool) {
		for row := range rows {
			if l.visible.shows(row) && !yield(row) {
				return
			}
		}
	}
}

// find returns up to a number of rows, and a cursor if there may be more.
func (l listing) find(q screens.Query, after filing.Place, limit int) (found []*folder.Row, next string, err error) {
	var stopped *folder.Row
	if q.Search == "" {
		for row := range l.shown(q, after) {
			found = append(found, row)
			if len(found) > limit {
				break
			}
		}
	} else if s := q.Parsed(); len(s.Terms) > 0 { // a search for "$$$" must not find everything, to be marked as spam
		rows := l.shown(q, after)
		if err := l.save(); err != nil { // so that the texts are no older than those rows
			return nil, "", err
		}
		found, stopped, err = l.index.Find(rows, s, limit, l.deadline)
	}
	if len(found) > limit && limit > 0 {
		stopped = found[limit-1]
	}
	if stopped != nil {
		next = screens.CursorOf(stopped.Place())
	}
	return found[:min(len(found), limit)], next, err
}
