package desk

import (
	"bytes"
	"fmt"
	"html"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

// asBrowser sends what tells a browser's requests from a script's.
type asBrowser struct{}

func (asBrowser) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("Sec-Fetch-Dest", "document")
	return http.DefaultTransport.RoundTrip(r)
}

var receiptImage = regexp.MustCompile(`<img src="([^"]+/shown[^"]+)"`)

// Ada's marks as read are each made of what some page showed, and are served at any later time, twice, or never.
func TestNothingIsMarkedAsReadBeforeItWasShown(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		bo := c.program("bo", false)
		ada.http.Transport = asBrowser{}
		for seed := range uint64(4) {
			dice := rand.New(rand.NewPCG(seed, 0))
			s := c.Begin()
			page, api := c.tip(s, "a tip")
			news := 1    // how much there has been for Ada
			covered := 0 // the most of that which a served mark had shown
			var marks []func()
			mark := func(method, address string, body any) {
				shown := news
				marks = append(marks, func() {
					ada.do(method, address, body)
					covered = max(covered, shown)
				})
			}
			for step := range 40 {
				switch dice.IntN(8) {
				case 0:
					c.tip(s, "more")
					news++
				case 1:
					bo.want(200, "POST", api+"/messages", map[string]any{"id": fmt.Sprint(step), "text": "a note", "note": true})
					news++
				case 2:
					bo.want(204, "PATCH", bo.asSeen(api), map[string]any{"assignee": "bo"})
					bo.want(204, "PATCH", bo.asSeen(api), map[string]any{"assignee": "ada"})
					news++
				case 3:
					mark("PATCH", ada.asSeen(api), map[string]any{"read": true})
				case 4:
					if image := receiptImage.FindStringSubmatch(ada.want(200, "GET", page, nil)); image != nil {
						mark("GET", html.UnescapeString(image[1]), nil)
					}
				default:
					if len(marks) > 0 {
						marks[len(marks)-1-dice.IntN(min(len(marks), 3))]()
					}
				}
				if read := strings.Contains(ada.want(200, "GET", api, nil), `"unread":0`); read != (covered == news) {
					t.Fatalf("seed %d, step %d: read is %t, though Ada's marks cover %d of %d", seed, step, read, covered, news)
				}
			}
		}
	})
}

// Ada labels all that match from pages of any age, while tips come and a colleague moves others in and out of the inbox.
func TestAllThatMatchReachesNothingThatItsPageLacked(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		bo := c.program("bo", false)
		dice := rand.New(rand.NewPCG(1, 0))
		var tips, pages []string
		reached := 0
		for step := range 50 {
			switch roll := dice.IntN(4); {
			case roll == 0 || len(tips) == 0:
				_, api := c.tip(c.Begin(), "a tip")
				tips = append(tips, api)
			case roll == 1:
				bo.want(204, "PATCH", bo.asSeen(tips[dice.IntN(len(tips))]), map[string]any{"spam": dice.IntN(2) == 0})
			case roll == 2 || len(pages) == 0:
				pages = append(pages, ada.want(200, "GET", "/", nil))
			default:
				page := pages[len(pages)-1-dice.IntN(min(len(pages), 3))]
				label := fmt.Sprint("flood-", step)
				form := url.Values{"all": {"on"}, "do": {"label"}, "argument": {label}}
				for _, field := range reachFields.FindAllStringSubmatch(page, -1) {
					form.Add(field[1], field[2])
				}
				ada.do("POST", "/bulk", form)
				for _, api := range tips {
					if !strings.Contains(ada.want(200, "GET", api, nil), label+`"`) {
						continue
					}
					reached++
					if !strings.Contains(page, path.Base(api)) {
						t.Fatalf("step %d reaches %s, which its page did not have", step, api)
					}
				}
			}
		}
		if reached == 0 {
			t.Error("no label has reached anything")
		}
	})
}

var reachFields = regexp.MustCompile(`name="(drawn|counted|shown|id)" value="([^"]*)"`)

func TestAllThatMatchTakesNoMoreThanItsPageCounted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		c.tip(c.Begin(), "pills")
		c.tip(c.Begin(), "watches")
		ada.await("/", "Inbox <span>2</span>", true)
		form := url.Values{"all": {"on"}, "drawn": {screens.CursorOf(newsroom.Place{Active: c.Rooms[0].Node().Now().UnixNano()})}, "do": {"spam"}, "counted": {"1"}}
		ada.want(409, "POST", "/bulk", form, "more conversations match")
		form.Set("counted", "2")
		ada.want(200, "POST", "/bulk", form, "2 conversations: marked")

		c.tip(c.Begin(), "the watches are real")
		ada.await("/?q=watches", "are real", true)
		ada.want(200, "GET", "/?q=watches", nil, "Something in Spam has those words")
	})
}

func TestAPurgeSparesWhatAScriptHasReadOrDownloaded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
		ada := c.program("ada", true)
		for _, route := range []string{"", "/documents/1", "untouched"} {
			s := c.Begin()
			_, api := c.tip(s, "a tip")
			upload(t, s, "minutes", "the minutes")
			if route != "untouched" {
				ada.want(200, "GET", api+route, nil)
			}
		}
		ada.await("/", "Unread <span>3</span>", true)
		ada.want(200, "POST", "/api/purge", Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}, `"conversations":1`)
	})
}

func TestDeletingAnEditorsFileLeavesTheSourcesDocumentCounted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
		ada := c.program("ada", true)
		s := c.Begin()
		_, api := c.tip(s, "a tip")
		upload(t, s, "minutes", "the minutes")
		must.Succeed(t, s.WaitSent(t.Context()))
		ada.want(200, "POST", api+"/files?id=1&name=terms.txt", "the terms", `"position":2`)
		ada.want(204, "DELETE", strings.Replace(ada.asSeen(api), "?", "/documents/2?", 1), nil)
		ada.want(200, "GET", api, nil, `"documents":1`)
		ada.want(204, "DELETE", strings.Replace(ada.asSeen(api), "?", "/documents/1?", 1), nil)
		ada.want(200, "GET", api, nil, `"documents":0`)
	})
}

func TestARestrictionWithNoVersionUndoesNoLaterOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		c.program("bo", false)
		_, api := c.tip(c.Begin(), "a tip")
		alone := map[string]any{"editors": []string{"ada"}}
		ada.want(204, "PATCH", api, alone)
		ada.want(204, "PATCH", api, alone)
		for _, wider := range [][]string{{"ada", "bo"}, {}} {
			ada.want(204, "PATCH", ada.asSeen(api), map[string]any{"editors": wider})
			ada.want(428, "PATCH", api, alone)
		}
	})
}

func TestTheAuditLogAndAnExportSayWhatCameOfAnAct(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		s := c.Begin()
		_, api := c.tip(s, "a tip")
		must.Succeed(t, s.Close())
		ada.want(204, "PATCH", ada.asSeen(api), map[string]any{"assignee": ""})
		for range 2 {
			ada.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "thanks"})
		}
		if log := ada.want(200, "GET", "/api/audit", nil, "to nobody"); strings.Count(log, actionReply) != 2 || strings.Count(log, repeatWords) != 1 {
			t.Errorf("the log is %s", log)
		}
		var export bytes.Buffer
		must.Succeed(t, c.all[0].pack(t.Context(), &export, must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t), "ada"))
		if !strings.Contains(export.String(), "ada (not known to have reached the source") {
			t.Errorf("the export is %q", export.String())
		}
	})
}

// markAllRead marks all that match as read, from a page that was drawn before something happens. Its rows are ticked, or stand for those of a later page.
func markAllRead(ada *client, ticked bool, meanwhile func()) {
	form := url.Values{"all": {"on"}, "do": {"read"}}
	for _, field := range reachFields.FindAllStringSubmatch(ada.want(200, "GET", "/", nil), -1) {
		if ticked || field[1] == "drawn" || field[1] == "counted" {
			form.Add(field[1], field[2])
		}
	}
	meanwhile()
	time.Sleep(time.Second)
	ada.want(200, "POST", "/bulk", form)
}

func testAllThatMatchLeavesALaterNoteUnread(t *testing.T, ticked bool) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		bo := c.program("bo", false)
		_, api := c.tip(c.Begin(), "a tip")
		ada.await("/", "Inbox <span>1</span>", true)
		markAllRead(ada, ticked, func() {
			bo.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "a trap", "note": true})
		})
		if strings.Contains(ada.want(200, "GET", api, nil), `"unread":0`) {
			t.Error("the note is marked as read")
		}
	})
}

func TestAllThatMatchLeavesALaterNoteUnread(t *testing.T) {
	testAllThatMatchLeavesALaterNoteUnread(t, true)
}

func TestAllThatMatchLeavesALaterNoteUnreadBeyondItsPage(t *testing.T) {
	if known.Bug(t, "3462", "the note is marked as read") {
		return
	}
	testAllThatMatchLeavesALaterNoteUnread(t, false)
}

func TestAllThatMatchLeavesUnreadWhatHasLeftSpamSince(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		bo := c.program("bo", false)
		_, tip := c.tip(c.Begin(), "a tip")
		_, flood := c.tip(c.Begin(), "pills")
		_, more := c.tip(c.Begin(), "watches")
		bo.want(204, "PATCH", bo.asSeen(tip), map[string]any{"spam": true})
		ada.await("/", "Inbox <span>2</span>", true)
		markAllRead(ada, false, func() {
			time.Sleep(130 * time.Second) // each editor's sign-in has put the desks a minute ahead of the cell
			bo.want(204, "PATCH", bo.asSeen(tip), map[string]any{"spam": false})
			bo.want(204, "PATCH", bo.asSeen(flood), map[string]any{"spam": true})
		})
		ada.want(200, "GET", tip, nil, `"unread":1`)
		ada.want(200, "GET", more, nil, `"unread":0`)
	})
}
