package screens

import (
	"maps"
	"math"
	"net/http"
	"strconv"
	"strings"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/search"
)

// doneWords has each act as the inbox and the audit log say that it was done.
var doneWords = map[string]string{
	"read":     "marked as read",
	"unread":   "marked as unread",
	"spam":     "marked as spam",
	"unspam":   "marked as not spam",
	"back":     "brought back",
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

// SetsAside reports that deleting the pick only sets it aside.
func (p Pick) SetsAside() bool { return p.Spare && p.Arrived > 0 }

// CountAside returns how many of some picks a deletion only sets aside.
func CountAside(picks []Pick) (count int) {
	for _, p := range picks {
		if p.SetsAside() {
			count++
		}
	}
	return count
}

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
	if form.Has("all") && form.Get("do") == "delete" && q.View.Key == ViewAside {
		return BadInput("These are set aside already, and “All that match” deletes no tip. Go back, and tick only the rows that are to go for good.")
	}
	chosen, err := s.selected(v, q)
	if err != nil {
		return err
	}
	if len(chosen.Picks) == 0 && chosen.Partial {
		return Problem{http.StatusServiceUnavailable, "Nothing was done. " + partialWords + ". Try again."}
	}
	if len(chosen.Picks) == 0 {
		return BadInput("Nothing was selected. Go back, and tick some conversations. “All that match” spares those that editors are working on.")
	}
	name := form.Get("do")
	argument := form.Get("argument")
	if name == "delete" {
		return s.deleteForm(v, q, chosen)
	}
	if name == "reply" {
		return s.bulkReplyPage(v, q, chosen)
	}
	if name == "spam" {
		argument = "" // the field is the label's
	}
	if name == "assign" {
		argument = v.editor.ID
	}
	return s.act(v, q, Act{name, argument}, chosen)
}

// act returns the editor to a page of the inbox, which says what came of it.
func (s *Screens) act(v *visit, q Query, a Act, chosen selection) error {
	t, err := s.store.Bulk(v.ctx, Bulk{a, chosen.Picks})
	if err != nil {
		return err
	}
	maps.Copy(chosen.Spared, t.Missed)
	t.Missed = chosen.Spared
	said := t.fields(a.Do)
	if chosen.Partial {
		said.Set("partial", "1")
	}
	return v.redirect(q.address(said))
}

// deleteForm asks an administrator to confirm, and then deletes those of the picks that have not changed.
func (s *Screens) deleteForm(v *visit, q Query, chosen selection) error {
	form := v.r.PostForm
	if !v.editor.Admin {
		return ErrNotAdmin
	}
	for i := range chosen.Picks {
		chosen.Picks[i].Spare = form.Has("spare") || form.Has("all")
	}
	if form.Has("sure") {
		return s.act(v, q, Act{Do: "delete"}, chosen)
	}
	back := q.URL(q.After)
	if form.Has("opened") {
		back = "/c/" + chosen.Picks[0].ID.String()
	}
	return s.render(v, "delete", page{Title: "Delete", Data: struct {
		Query
		selection
		All            bool
		Aside          int
		Back, Nickname string
	}{q, chosen, form.Has("all"), CountAside(chosen.Picks), back, s.nickname(v, chosen.Picks)}})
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
