package screens

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

var errMoreMatch = Problem{http.StatusConflict, "Nothing was done, because more conversations match than the page had counted. Look at the list again."}

// A selection is the conversations that a form has chosen.
type selection struct {
	Picks []Pick
	// Partial says that more may match, and Spared counts those that match and are left out.
	Partial bool
	Spared  map[Miss]int
}

// selected returns the conversations that were ticked, or all that match.
func (s *Screens) selected(v *visit, q Query) (chosen selection, err error) {
	form := v.r.PostForm
	if form.Has("all") {
		return s.allThatMatch(v, q)
	}
	chosen = selection{make([]Pick, min(len(form["id"]), MaxBulk)), form.Has("partial"), missesIn(form)}
	for i := range chosen.Picks {
		chosen.Picks[i], err = parsePick(form["id"][i])
		if err != nil {
			return selection{}, err
		}
	}
	return chosen, nil
}

// allThatMatch returns all that matched when the page was drawn, but for its rows that have no tick.
func (s *Screens) allThatMatch(v *visit, q Query) (chosen selection, err error) {
	form := v.r.PostForm
	q.After = form.Get("drawn")
	q.Spare = form.Get("do") == "spam" || form.Get("do") == "delete"
	all, err := s.listAll(v, q)
	if err != nil {
		return chosen, err
	}
	chosen.Spared, err = s.spared(v, q, all)
	if err != nil {
		return chosen, err
	}
	listed := len(all.Rows)
	all.Rows = withoutUnshown(form, all.Rows)
	if unshown := listed - len(all.Rows); unshown > 0 {
		chosen.Spared[sparedUnshown] = unshown
	}
	matching := len(all.Rows) + chosen.Spared[sparedWorkedOn] + chosen.Spared[sparedByName]
	if counted, err := strconv.Atoi(form.Get("counted")); err == nil && matching > counted {
		return chosen, errMoreMatch
	}
	drawn, _ := ParseCursor(q.After) // List has refused one that is not sound
	for _, r := range all.Rows {
		if unticked(form, r.ID.String()) {
			chosen.Spared[sparedUnticked]++
			continue
		}
		p := PickOf(r.Summary)
		if field := tickOf(form, r.ID.String()); field != "" {
			p, err = parsePick(field)
			if err != nil {
				return chosen, err
			}
			chosen.Picks = append(chosen.Picks, p)
			continue
		}
		if form.Get("do") == "read" && p.Version.Changed > drawn.Active { // any other act is refused by its version
			chosen.Spared[sparedUnshown]++
			continue
		}
		p.Version.Changed = min(p.Version.Changed, drawn.Active) // the page showed no later one
		chosen.Picks = append(chosen.Picks, p)
	}
	chosen.Partial = !all.Whole() || all.Next != "" || len(chosen.Picks) > 0 && s.mayMatchAbove(v, q, drawn)
	return chosen, nil
}

func (s *Screens) listAll(v *visit, q Query) (Page, error) {
	all, err := s.store.List(v.ctx, ListRequest{Query: q, Limit: MaxBulk})
	if err == nil && len(all.Silent) > 0 {
		err = all.Silent // or the editor would believe that all had been done
	}
	return all, err
}

// spared counts the conversations that a query's Spare has kept out of its list.
func (s *Screens) spared(v *visit, q Query, listed Page) (map[Miss]int, error) {
	counts := map[Miss]int{}
	if !q.Spare {
		return counts, nil
	}
	taken := map[tipline.ID]bool{}
	for _, r := range listed.Rows {
		taken[r.ID] = true
	}
	q.Spare = false
	all, err := s.listAll(v, q)
	for _, r := range all.Rows {
		switch {
		case taken[r.ID]:
		case r.Filing().WorkedOn():
			counts[sparedWorkedOn]++
		case q.Search != "" && listed.Whole() && listed.Next == "":
			counts[sparedByName]++
		}
	}
	return counts, err
}

// withoutUnshown takes out the rows that belong on a form's page, and were not there. Lists are a moment behind, so
// a tip may be dated before a page that lacks it. Only a first page can tell, since any other has rows above it.
func withoutUnshown(form url.Values, rows []Row) []Row {
	if !form.Has("shown") || !form.Has("drawn") || form.Get("after") != "" {
		return rows
	}
	shown := strings.Fields(form.Get("shown"))
	isUnshown := func(r Row) bool { return !slices.Contains(shown, r.ID.String()) }
	end := len(rows) // of the page
	mayGoOn := len(shown) >= PageSize || form.Get("q") != ""
	for mayGoOn && end > 0 && isUnshown(rows[end-1]) {
		end--
	}
	return append(slices.DeleteFunc(slices.Clone(rows[:end]), isUnshown), rows[end:]...)
}

// unticked reports that a conversation's row was on the page, with no tick.
func unticked(form url.Values, id string) bool {
	return strings.Contains(form.Get("shown"), id) && tickOf(form, id) == ""
}

// tickOf returns a conversation's pick as its row on the page had it, if that was ticked.
func tickOf(form url.Values, id string) string {
	for _, field := range form["id"] {
		if strings.HasPrefix(field, id) {
			return field
		}
	}
	return ""
}

// mayMatchAbove reports that a query may have a row that is newer than a place. A row moves there when its source writes.
func (s *Screens) mayMatchAbove(v *visit, q Query, place filing.Place) bool {
	q.After = ""
	top, err := s.store.List(v.ctx, ListRequest{Query: q, Limit: 1})
	return err != nil || !top.Whole() || len(top.Rows) == 0 || top.Rows[0].Active.After(time.Unix(0, place.Active))
}
