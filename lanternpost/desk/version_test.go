package desk

import (
	"context"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/search"
)

// withToken returns an administrator who uses both the pages and the API.
func (o *office) withToken(name string) *client {
	c := o.editor(name, true)
	o.pass(time.Minute)
	c.login(200, name, passphrase, o.code())
	return c
}

// find returns what the first group of a pattern matches in a page.
func (c *client) find(path, pattern string) string {
	c.t.Helper()
	found := regexp.MustCompile(pattern).FindStringSubmatch(c.want(200, "GET", path, nil))
	if found == nil {
		c.t.Fatalf("%s has no %s", path, pattern)
	}
	return found[1]
}

// blur leaves a conversation only its days.
func (o *office) blur(id lanternpost.ID) {
	ctx := o.t.Context()
	testnet.Eventually(o.t, "it keeps only its days", func() bool {
		must.Succeed(o.t, o.Rooms[0].Blur(ctx, time.Now().AddDate(0, 0, 3)))
		v := must.Get(o.Rooms[0].Look(ctx, id))(o.t)
		return v.Opened.Equal(newsroom.DayOf(v.Opened)) && v.Changed.Equal(newsroom.DayOf(v.Changed))
	})
}

func TestNoActReachesAnotherConversationUnderTheSameCodename(t *testing.T) {
	virtual.Test(t, testNoActReachesAnotherConversationUnderTheSameCodename)
}

func testNoActReachesAnotherConversationUnderTheSameCodename(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	ada := o.withToken("ada")
	begin := func(text string) lanternpost.ID {
		s := o.Open(lanternpost.Config{Secret: lanternpost.Secret{1}})
		s.Say(text)
		must.Get(s.Upload(ctx, "", "memo", strings.NewReader(text)))(t)
		must.Succeed(t, s.WaitSent(ctx))
		o.blur(s.ID) // so that no time tells the two apart
		ada.await("/api/conversations", s.ID.String(), true)
		return s.ID
	}
	id := begin("the old tip")
	page := "/c/" + id.String()
	api := "/api/conversations/" + id.String()
	row := ada.ticked("/", id, "")
	old := ada.find("/api/conversations", `"version":"([^"]+)"`)
	for _, form := range strings.Split(ada.want(200, "GET", page, nil), `method="post" action="/c/`)[1:] {
		if fields, _, _ := strings.Cut(form, "</form>"); !strings.Contains(fields, `name="version" value="`+old) {
			t.Errorf("a form names no version: %s", fields)
		}
	}
	ada.want(204, "DELETE", api+"?version="+old, nil)
	anew := begin("the new tip")

	ada.want(400, "DELETE", api+"?version=old", nil)
	ada.want(404, "DELETE", api, nil)
	ada.want(404, "DELETE", api+"?version="+old, nil)
	ada.want(404, "DELETE", api+"/documents/1?version="+old, nil)
	ada.want(404, "PATCH", api+"?version="+old, map[string]any{"editors": []string{"ada"}})
	ada.want(404, "POST", api+"/messages?version="+old, map[string]any{"id": "1", "text": "Thanks"})
	ada.want(404, "GET", page+"/documents/1?version="+old, nil)
	ada.want(404, "GET", page+"/export?version="+old, nil)
	for _, to := range []string{"send", "note", "file", "restrict", "documents/1/delete"} {
		ada.want(404, "POST", page+"/"+to, url.Values{"version": {old}, "id": {"1"}, "text": {"Thanks"}, "note": {"A crank"}, "do": {"spam"}})
	}
	for _, do := range []string{"read", "spam", "assign", "label", "delete"} {
		ada.do("POST", "/bulk", url.Values{"id": row["id"], "do": {do}, "argument": {"old"}, "sure": {"1"}})
	}
	if v := must.Get(o.Rooms[0].Look(ctx, anew))(t); v.TakenUp() || v.Spam {
		t.Errorf("the new one is %+v", v.Summary)
	}
	ada.want(200, "GET", "/api/conversations/"+anew.String()+"/documents/1", nil, "the new tip")
}

// desk.js renews each part of a page that is marked as live, and nothing else.
func TestALivePageNeverGivesOldChoicesANewVersion(t *testing.T) {
	virtual.Test(t, testALivePageNeverGivesOldChoicesANewVersion)
}

func testALivePageNeverGivesOldChoicesANewVersion(t *testing.T) {
	o := open(t)
	o.editor("bob", false)
	ada := o.editor("ada", true)
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	page := ada.want(200, "GET", "/c/"+s.ID.String(), nil, "<select", "/restrict", `value="spam"`)
	choices := regexp.MustCompile(`<select|type="checkbox"|value="spam"`)
	for _, form := range regexp.MustCompile(`(?s)(<form[^>]*>)(.*?)</form>`).FindAllStringSubmatch(page, -1) {
		tag := form[1]
		fields := form[2]
		if choices.MatchString(fields) && (strings.Contains(fields, "data-live") || !strings.Contains(tag, "data-live")) {
			t.Errorf("%s is not live as a whole", tag)
		}
	}
}

// To the desk that serves it, a request that was given up is one that was written earlier, and comes last.
func TestAChangeThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	virtual.Test(t, testAChangeThatWasGivenUpUndoesNoLaterOne)
}

func testAChangeThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	o := open(t)
	o.editor("bob", false)
	ada := o.withToken("ada")
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	api := "/api/conversations/" + s.ID.String()
	asShown := func() string { return api + "?version=" + ada.find(api, `"version":"([^"]+)"`) }
	type change = map[string]any
	ada.want(204, "PATCH", asShown(), change{"editors": []string{"ada"}})
	for _, c := range []struct{ givenUp, later change }{
		{change{"editors": []string{"ada", "bob"}}, change{"editors": []string{"ada"}}}, // which it is already
		{change{"spam": true}, change{"spam": false}},
		{change{"label": "red"}, change{"unlabel": "red"}},
		{change{"assignee": ""}, change{"assignee": "ada", "label": "mine"}},
		{change{"read": true}, change{"read": false}},
	} {
		path := asShown()
		ada.want(204, "PATCH", path, c.later)
		ada.want(409, "PATCH", path, c.givenUp)
		ada.want(409, "DELETE", path, nil)
		ada.want(204, "PATCH", path, c.later) // a repeat is safe
	}

	all := url.Values{"do": {"spam"}, "all": {"on"}, "drawn": {screens.CursorOf(newsroom.Place{Active: o.Rooms[0].Node().Now().UnixNano()})}}
	ada.want(204, "PATCH", asShown(), change{"editors": []string{}, "assignee": "", "spam": false})
	ada.await("/?view=unassigned", "a tip", true)
	ada.want(200, "POST", "/bulk", all, "1 conversation: kept")
}

func TestWritingReadingAndReturningLeaveAVersionGood(t *testing.T) {
	virtual.Test(t, testWritingReadingAndReturningLeaveAVersionGood)
}

func testWritingReadingAndReturningLeaveAVersionGood(t *testing.T) {
	o := open(t)
	ada := o.withToken("ada")
	s := o.Open(lanternpost.Config{Secret: lanternpost.Secret{1}})
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	api := "/api/conversations/" + s.ID.String()
	version := ada.find(api, `"version":"([^"]+)"`)
	o.editor("bob", false).want(200, "POST", "/c/"+s.ID.String()+"/send", url.Values{"version": {version}, "id": {"1"}, "text": {"Thanks"}})
	back := o.Open(lanternpost.Config{Secret: lanternpost.Secret{1}, Return: true})
	must.Succeed(t, back.WaitReady(t.Context()))
	o.blur(s.ID)
	ada.want(204, "PATCH", api+"?version="+version, map[string]any{"label": "port"})
	o.blur(s.ID)
}

func TestAScriptThatNamesNoVersionIsServedThoughOthersGetInFirst(t *testing.T) {
	virtual.Test(t, testAScriptThatNamesNoVersionIsServedThoughOthersGetInFirst)
}

func testAScriptThatNamesNoVersionIsServedThoughOthersGetInFirst(t *testing.T) {
	o := open(t)
	ada := o.withToken("ada")
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	api := "/api/conversations/" + s.ID.String()
	room := o.Rooms[0]
	tries := 0
	must.Succeed(t, room.AsItStands(t.Context(), s.ID, func(ctx context.Context) error {
		tries++
		if tries == 1 {
			ada.want(204, "PATCH", api, map[string]any{"label": "red"})
		}
		return room.Change(ctx, s.ID, newsroom.Change{Label: "blue"})
	}))
	ada.want(200, "GET", api, nil, "red", "blue")
	ada.want(204, "DELETE", ada.asSeen(api), nil)
}

func TestAnUnreadConversationOpensThoughAScriptChangesItWithoutPause(t *testing.T) {
	virtual.Test(t, testAnUnreadConversationOpensThoughAScriptChangesItWithoutPause)
}

func testAnUnreadConversationOpensThoughAScriptChangesItWithoutPause(t *testing.T) {
	const most = 200
	o := open(t)
	ada := o.editor("ada", false)
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	var changes atomic.Int32
	var script sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer script.Wait()
	defer stop()
	for range 4 {
		script.Go(func() {
			for ctx.Err() == nil && changes.Load() < most {
				o.Rooms[0].Change(ctx, s.ID, newsroom.Change{Label: "busy"})
				changes.Add(1)
			}
		})
	}
	testnet.Eventually(t, "the script has begun", func() bool { return changes.Load() > 0 })
	ada.want(200, "GET", "/c/"+s.ID.String(), nil, "a tip")
	if changes.Load() >= most {
		t.Error("it opened only once the script had stopped")
	}
}

func TestAChangeThatNamedNoVersionAndWasGivenUpUndoesNoLaterOne(t *testing.T) {
	virtual.Test(t, testAChangeThatNamedNoVersionAndWasGivenUpUndoesNoLaterOne)
}

func testAChangeThatNamedNoVersionAndWasGivenUpUndoesNoLaterOne(t *testing.T) {
	o := open(t)
	ada := o.withToken("ada")
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	api := "/api/conversations/" + s.ID.String()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	o.Rooms[0].AsItStands(ctx, s.ID, func(ctx context.Context) error {
		giveUp()
		ada.want(204, "PATCH", api, map[string]any{"spam": false})
		return o.Rooms[0].Change(context.WithoutCancel(ctx), s.ID, newsroom.Change{Spam: new(true)}) // it was already on its way
	})
	ada.want(200, "GET", api, nil, `"spam":false`)
}

func TestEditorsKeepAConversationWhoseSourceVoidsItsCodename(t *testing.T) {
	virtual.Test(t, testEditorsKeepAConversationWhoseSourceVoidsItsCodename)
}

func testEditorsKeepAConversationWhoseSourceVoidsItsCodename(t *testing.T) {
	o := open(t)
	ada := o.withToken("ada")
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	page := "/c/" + s.ID.String()
	api := "/api/conversations/" + s.ID.String()
	version := ada.find(api, `"version":"([^"]+)"`)
	must.Succeed(t, s.Void(t.Context()))
	shown := ada.want(200, "POST", page+"/send", url.Values{"version": {version}, "id": {"1"}, "text": {"A draft"}}, search.Nickname(s.ID), "has voided", "Not seen")
	if strings.Contains(shown, "returns") {
		t.Error("the reply is said to wait for a return")
	}
	ada.want(200, "GET", api, nil, `"void":true`, `"delivery":"failed","unseen":true`)
}
