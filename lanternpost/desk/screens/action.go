package screens

import (
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/search"
)

// doneWords has each act as the inbox and the audit log say that it was done.
var doneWords = map[string]string{
	"read":     "marked as read",
	"unread":   "marked as unread",
	"spam":     "marked as spam",
	"unspam":   "marked as not spam",
	"assign":   "assigned",
	"label":    "labelled",
	"unlabel":  "unlabelled",
	"delete":   "deleted",
	"reassign": "handed over",
}

// Done says that the act was done.
func (a Act) Done() string { return doneWords[a.Do] }

// PickOf picks a conversation as a row shows it.
func PickOf(s filing.Summary) Pick { return Pick{ID: s.ID, Seen: s.AllSeen()} }

// String returns the pick as it is in a form.
func (p Pick) String() string {
	if p.Seen.IsZero() {
		return p.ID.String()
	}
	arrived := strconv.Itoa(p.Arrived)
	if p.Arrived == filing.Uncounted {
		arrived = "spam" // as a desk that awaits its upgrade shows such a row
	}
	return p.ID.String() + "." + arrived + "." + p.Seen.String()
}

func parsePick(field string) (p Pick, err error) {
	id, rest, _ := strings.Cut(field, ".")
	arrived, seen, _ := strings.Cut(rest, ".")
	p.Seen, _ = filing.ParseSeen(seen) // if it is not one, the field differs
	if n, err := strconv.Atoi(arrived); err == nil && n >= 0 && p.Arrived == filing.Uncounted {
		p.Arrived = n
	}
	if p.ID.UnmarshalText([]byte(id)) != nil || p.String() != field {
		return p, ErrNoPage
	}
	return p, nil
}

func (s *Screens) bulkForm(v *visit) error {
	form := v.r.PostForm
	q, err := parseQuery(form)
	if err != nil {
		return err
	}
	picks, partial, err := s.selected(v, q)
	if err != nil {
		return err
	}
	if len(picks) == 0 && partial {
		return Problem{http.StatusServiceUnavailable, "Nothing was done. " + partialWords + ". Try again."}
	}
	if len(picks) == 0 {
		return BadInput("Nothing was selected. Go back, and tick some conversations. “All that match” spares those that editors are working on.")
	}
	name := form.Get("do")
	argument := form.Get("argument")
	if name == "delete" {
		return s.deleteForm(v, q, picks, partial)
	}
	if name == "assign" {
		argument = v.editor.ID
	}
	return s.act(v, q, Bulk{Act{name, argument}, picks}, partial)
}

// act returns the editor to a page of the inbox, which says what came of it.
func (s *Screens) act(v *visit, q Query, b Bulk, partial bool) error {
	t, err := s.store.Bulk(v.ctx, b)
	if err != nil {
		return err
	}
	said := t.fields(b.Do)
	if partial {
		said.Set("partial", "1")
	}
	return v.redirect(q.address(said))
}

// deleteForm asks an administrator to confirm, and then deletes those of the picks that have not changed.
func (s *Screens) deleteForm(v *visit, q Query, picks []Pick, partial bool) error {
	form := v.r.PostForm
	if !v.editor.Admin {
		return ErrNotAdmin
	}
	if !form.Has("sure") {
		back := q.URL(q.After)
		if form.Has("opened") {
			back = "/c/" + picks[0].ID.String()
		}
		return s.render(v, "delete", page{Title: "Delete", Data: struct {
			Query
			Picks          []Pick
			All, Partial   bool
			Back, Nickname string
		}{q, picks, form.Has("all"), partial, back, s.nickname(v, picks)}})
	}
	for i := range picks {
		picks[i].Spare = form.Has("spare") || form.Has("all")
	}
	return s.act(v, q, Bulk{Act{Do: "delete"}, picks}, partial)
}

// nickname returns that of the only pick. In the editors' program it does not follow from the ID.
func (s *Screens) nickname(v *visit, picks []Pick) string {
	if !s.cfg.Program || len(picks) > 1 {
		return search.Nickname(picks[0].ID)
	}
	c, err := s.store.Look(v.ctx, Looking{Target: Target{ID: picks[0].ID}, From: math.MaxInt32})
	if err != nil {
		return "this conversation"
	}
	return c.Nickname()
}

// selected returns the conversations that were ticked, or all that matched when the page was drawn, but for its unticked rows.
// They are partial if more may match.
func (s *Screens) selected(v *visit, q Query) (picks []Pick, partial bool, err error) {
	form := v.r.PostForm
	if form.Has("all") {
		q.After = form.Get("drawn")
		q.Spare = form.Get("do") == "spam" || form.Get("do") == "delete"
		all, err := s.store.List(v.ctx, ListRequest{Query: q, Limit: MaxBulk})
		if err == nil && len(all.Silent) > 0 {
			err = all.Silent // or the editor would believe that all had been done
		}
		drawn, _ := ParseCursor(q.After) // List has refused one that is not sound
		for _, r := range all.Rows {
			if unticked(form, r.ID.String()) {
				continue
			}
			p := PickOf(r.Summary)
			p.Version.Changed = min(p.Version.Changed, drawn.Active) // the page showed no later one
			picks = append(picks, p)
		}
		return picks, !all.Whole() || all.Next != "" || len(picks) > 0 && s.mayMatchAbove(v, q, drawn), err
	}
	picks = make([]Pick, min(len(form["id"]), MaxBulk))
	for i := range picks {
		picks[i], err = parsePick(form["id"][i])
		if err != nil {
			return nil, false, err
		}
	}
	return picks, form.Has("partial"), nil
}

// unticked reports that a conversation's row was on the page, with no tick.
func unticked(form url.Values, id string) bool {
	isIts := func(pick string) bool { return strings.HasPrefix(pick, id) }
	return strings.Contains(form.Get("shown"), id) && !slices.ContainsFunc(form["id"], isIts)
}

// mayMatchAbove reports that a query may have a row that is newer than a place. A row moves there when its source writes.
func (s *Screens) mayMatchAbove(v *visit, q Query, place filing.Place) bool {
	q.After = ""
	top, err := s.store.List(v.ctx, ListRequest{Query: q, Limit: 1})
	return err != nil || !top.Whole() || len(top.Rows) == 0 || top.Rows[0].Active.After(time.Unix(0, place.Active))
}

// inTurn has a request wait for any identical one, such as a double click makes. The later then finds its work done, and says so.
func (s *Screens) inTurn(fn func(*visit) error) func(*visit) error {
	return func(v *visit) error {
		request := [...]string{v.editor.ID, v.r.URL.String(), v.r.PostForm.Encode()}
		over := make(chan struct{})
		defer close(over)
		for {
			earlier, waiting := s.turns.LoadOrStore(request, over)
			if !waiting {
				defer s.turns.Delete(request)
				return fn(v)
			}
			select {
			case <-earlier.(chan struct{}):
			case <-v.ctx.Done():
				return v.ctx.Err()
			}
		}
	}
}
