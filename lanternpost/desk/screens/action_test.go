package screens

import (
	"context"
	"net/http"
	"strings"
	"testing"
)

// A partList is a store whose list has only some of what matches.
type partList struct {
	shelf
	page Page
}

func (s *partList) List(context.Context, ListRequest) (Page, error) { return s.page, nil }
func (*partList) Bulk(context.Context, Bulk) (Tally, error)         { return Tally{Done: 1}, nil }

func TestAllThatMatchSaysThatItsListWasIncomplete(t *testing.T) {
	for _, page := range []Page{{}, {Gaps: Gaps{Incomplete: true}}, {Gaps: Gaps{Closed: 1}}, {Gaps: Gaps{Lost: 1}}, {Next: "more"}} {
		partial := page.Incomplete || page.Closed+page.Lost > 0 || page.Next != ""
		store := &partList{page: page}
		s := New(store, Options{})
		if got := ask(s, "POST", "/bulk", "all=on&do=spam").Code; (got == http.StatusServiceUnavailable) != partial {
			t.Errorf("%+v: with no rows, the status is %d", page, got)
		}
		store.page.Rows = []Row{{}}
		next := ask(s, "POST", "/bulk", "all=on&do=spam").Header().Get("Location")
		if strings.Contains(ask(s, "GET", next, "").Body.String(), "more may match") != partial {
			t.Errorf("%+v: it leads to %s", page, next)
		}
		if strings.Contains(ask(s, "POST", "/bulk", "all=on&do=delete").Body.String(), `name="partial"`) != partial {
			t.Errorf("%+v: the page that asks does not pass that on", page)
		}
	}
}
