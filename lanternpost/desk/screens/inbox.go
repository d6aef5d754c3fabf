package screens

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

func parseQuery(form url.Values) (Query, error) {
	q := Query{Label: form.Get("label"), Search: strings.TrimSpace(form.Get("q")), After: form.Get("after")}
	i := slices.IndexFunc(Views, func(v View) bool { return v.Key == form.Get("view") })
	if i < 0 {
		return q, BadInput("There is no such view. Leave it out, or use unread, mine, unassigned, documents, spam, silent or aside.")
	}
	q.View = Views[i]
	if len(q.Search) > MaxSearch {
		return q, BadInput("That is too long to search for. Choose a few of the words.")
	}
	return q, nil
}

// URL returns the address of the query's page that starts after a cursor.
func (q Query) URL(after string) string {
	q.After = after
	return q.address(url.Values{})
}

// address returns that of the query's own page, with some more fields.
func (q Query) address(form url.Values) string {
	for key, value := range map[string]string{"view": q.View.Key, "label": q.Label, "q": q.Search, "after": q.After} {
		if value != "" {
			form.Set(key, value)
		}
	}
	return strings.TrimSuffix("/?"+form.Encode(), "?")
}

type inboxPage struct {
	Query
	Page
	Views []View
	// BulkReplies are those that need their editor.
	BulkReplies []BulkReply
	report
}

// DrawnAt is the cursor that "all that match" starts after.
func (p inboxPage) DrawnAt() string { return CursorOf(filing.Place{Active: p.Drawn.UnixNano()}) }

// Matches returns how many conversations "all that match" takes in, or zero if no count says that.
func (p inboxPage) Matches() int {
	count := p.Counts[p.View.Key]
	if p.Label != "" {
		count = p.Labels[p.Label]
	}
	if p.Search != "" || p.Label != "" && p.View.Key != "" || count > MaxBulk {
		return 0
	}
	return count
}

// Skipped words the gaps, but for the one that a bar of progress shows.
func (p inboxPage) Skipped(program bool) []string {
	p.Incomplete = p.Incomplete && p.Progress.Total == 0
	return p.Sentences(program)
}

// Unfinished reports that a search ran out of time before it had filled its page.
func (p inboxPage) Unfinished() bool { return p.Search != "" && p.Next != "" && len(p.Rows) < PageSize }

func (s *Screens) inboxPage(v *visit) error {
	q, err := parseQuery(v.r.Form)
	if err != nil {
		return err
	}
	p := inboxPage{Query: q, Views: Views, report: reportOf(v.r.Form)}
	p.Page, err = s.store.List(v.ctx, ListRequest{Query: q, Limit: PageSize, Counted: true, Inbox: true})
	if err != nil {
		return err
	}
	if s.cfg.Private != nil {
		p.BulkReplies = slices.DeleteFunc(s.cfg.Private.BulkReplies(), func(b BulkReply) bool { return !b.NeedsEditor() })
	}
	return s.render(v, "inbox", page{Title: q.View.Title, Data: p})
}

// matches counts what "all that match" takes in, where only a list can say. desk.js asks once a row is ticked.
func (s *Screens) matches(v *visit) error {
	q, err := parseQuery(v.r.Form)
	if err != nil {
		return err
	}
	all, err := s.listAll(v, q)
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]any{"count": len(all.Rows), "more": all.Next != "" || !all.Whole()})
}

func (s *Screens) acknowledge(v *visit) error {
	if err := s.cfg.Private.Acknowledge(v.r.PostForm["news"]); err != nil {
		return err
	}
	return v.redirect("/")
}

// nextUnread leads to the first unread conversation below a place in the inbox, or failing that above it. So one that stays unread holds nobody up.
func (s *Screens) nextUnread(v *visit) error {
	from := v.r.Form.Get("after")
	place, err := ParseCursor(from)
	if err != nil {
		return err
	}
	unread := Query{View: View{Key: ViewUnread}}
	for _, unread.After = range slices.Compact([]string{from, ""}) {
		found, err := s.store.List(v.ctx, ListRequest{Query: unread, Limit: 2})
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(found.Rows, func(r Row) bool { return r.ID != place.ID }); i >= 0 {
			return v.redirect(found.Rows[i].Link() + "#text")
		}
	}
	return v.redirect(unread.URL(""))
}

func nextAfter(cursor string) string { return "/next?after=" + url.QueryEscape(cursor) }

// news is what desk.js needs for the tab's title and the browser's notice: how many conversations
// are unread, and when a source last added to one of them, in milliseconds.
func (s *Screens) news(v *visit) error {
	const enough = 10 // to look past a few that other editors have just answered
	unread, err := s.store.List(v.ctx, ListRequest{Query: Query{View: View{Key: ViewUnread}}, Limit: enough, Counted: true})
	if err != nil {
		return err
	}
	if unread.Counts[ViewUnread] == 0 && !unread.Whole() {
		return ErrNoNews
	}
	var latest int64
	for _, r := range unread.Rows {
		if r.Last != tipline.FromEditor {
			latest = max(latest, r.Active.UnixMilli())
		}
	}
	return v.json(http.StatusOK, map[string]any{"unread": unread.Counts[ViewUnread], "latest": latest})
}
