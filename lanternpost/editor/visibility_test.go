package editor

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// glance returns what one list shows, with no waiting.
func (l *laptop) glance(search string) string {
	page := must.Get(l.program.List(l.context(), screens.ListRequest{Query: screens.Query{Search: search}, Limit: 10, Counted: true, Inbox: true}))(l.t)
	var previews []string
	for _, row := range page.Rows {
		previews = append(previews, string(row.Preview))
	}
	return fmt.Sprintf("%q of %d %v", previews, page.Counts[screens.ViewInbox], page.Labels)
}

func (l *laptop) glances(search, want string) {
	l.t.Helper()
	if got := l.glance(search); got != want {
		l.t.Errorf("%s, looking for %q, sees %s, want %s", l.editor, search, got, want)
	}
}

func TestWhatIsClosedOrDeletedLeavesTheListsBeforeTheIndex(t *testing.T) {
	for _, restart := range []bool{false, true} {
		virtual.Run(t, fmt.Sprint("after a start: ", restart), func(t *testing.T) {
			w, mara := sealed(t)
			omar := mara.hire("omar", true)
			closed := w.tip(0, "closed tip")
			deleted := w.tip(0, "deleted tip")
			shredded := w.tip(0, "hello")
			must.Get(shredded.Upload(t.Context(), "", "payroll.txt", strings.NewReader("the figures")))(t)
			w.say(shredded)
			w.tip(0, "open tip")
			mara.call(204, "PATCH", path(closed), object{"label": "merger"})
			omar.lists("", "closed tip", "deleted tip", "open tip", "payroll.txt")
			omar.lists("label=merger", "closed tip")

			omar.desks.failing.Store(true)
			if restart {
				omar.stop()
			}
			mara.restrict(closed, "mara")
			mara.call(204, "DELETE", path(deleted)+"?version="+mara.version(deleted), nil)
			mara.call(204, "DELETE", path(shredded)+"/documents/1?version="+mara.version(shredded), nil)
			if restart {
				omar.start()
			}
			omar.glances("", `["open tip"] of 2 map[]`)
			omar.glances("tip", `["open tip"] of 2 map[]`)
			omar.glances("payroll", `[] of 2 map[]`)
			if page := string(omar.call(200, "GET", "/api/conversations", nil)); !strings.Contains(page, `"incomplete":true`) || strings.Contains(page, closed.ID.String()) {
				t.Errorf("the API gives %s", page)
			}

			omar.desks.failing.Store(false)
			omar.lists("", "", "open tip")
			mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
			omar.until(`[] of 0 map[]`, func() string { return omar.glance("") })
		})
	}
}

func TestAllThatMatchReachesEveryCellOrNone(t *testing.T) {
	virtual.Test(t, testAllThatMatchReachesEveryCellOrNone)
}

func testAllThatMatchReachesEveryCellOrNone(t *testing.T) {
	w := unsealedOn(t, func(t testing.TB, cfg newsroom.Config) *rig.Rig { return rig.StartCells(t, 2, 1, cfg) })
	mara := w.laptop("mara")
	w.name(mara)
	mara.join().awaitReady()
	var answered *rig.Source
	for cell := range wick.Cell(2) {
		for _, text := range []string{"a true tip", "buy pills", "pills to buy", "buy pills now"} {
			answered = w.BeginIn(cell)
			w.say(answered, fmt.Sprint(text, " ", cell))
		}
	}
	mara.reply(answered, "which?")
	const flood = "q=%22buy+pills%22"
	mara.lists(flood, "buy pills 0", "buy pills 1", "buy pills now 0", "which?")
	drawn := regexp.MustCompile(`name="drawn" value="(.*?)"`).FindStringSubmatch(mara.browse("/?" + flood))[1]
	form := url.Values{"q": {`"buy pills"`}, "do": {"spam"}, "all": {"on"}, "drawn": {drawn}}
	w.say(w.BeginIn(1), "buy pills, unseen")

	w.Stop(1)
	mara.glances("true", `["a true tip 0"] of 4 map[]`)
	if _, page := mara.submit("POST", "/bulk", form); !strings.Contains(page, "ell 1") {
		t.Errorf("with a cell down, the page is %s", page)
	}
	mara.desks.deaf.Store(true) // so each list meets the census that the restart begins
	w.Restart(1)
	go desk.New(w.Rooms[1], deskConfig).Run(t.Context())
	w.until(`["a true tip 1" "a true tip 0"] of 9 map[]`, func() string { return mara.glance("true") })
	mara.desks.deaf.Store(false)
	mara.lists(flood, "buy pills 0", "buy pills 1", "buy pills now 0", "buy pills, unseen", "which?")
	location, _ := mara.submit("POST", "/bulk", form)
	if page := mara.browse(location); !strings.Contains(page, "3 conversations") {
		t.Errorf("%s says %s", location, page)
	}
	mara.glances(`"buy pills"`, `["buy pills, unseen" "which?"] of 6 map[]`)
	mara.lists("view=spam", "buy pills 0", "buy pills 1", "buy pills now 0")
}
