package desk

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/search"
)

func TestInvisibleMarksAreShownAsSuch(t *testing.T) {
	virtual.Test(t, testInvisibleMarksAreShownAsSuch)
}

func testInvisibleMarksAreShownAsSuch(t *testing.T) {
	o := open(t)
	ada := o.program("ada", false)
	s := o.Begin()
	const persian = "کتاب\u200cها"
	o.tip(s, persian)
	upload(t, s, "memo\ufe01\u3164.txt", "a memo")
	page, api := o.tip(s, "post\u200b\u200c\u200bponed\u2009now")
	ada.want(200, "GET", page, nil, persian, "memo__.txt", `post<mark class="unseen">3 invisible marks</mark>poned <mark`, "came with 4 invisible marks")
	ada.lack(page, "\u200b", "\u2009")
	ada.await("/?q=postponed", "<bdi>postponed now", true)
	ada.want(200, "GET", api, nil, "post\u200b\u200c\u200bponed", `"invisible":4`)
}

func TestChangesToDifferentThingsBothHold(t *testing.T) {
	virtual.Test(t, testChangesToDifferentThingsBothHold)
}

func testChangesToDifferentThingsBothHold(t *testing.T) {
	o := open(t)
	ada := o.program("ada", true)
	bo := o.editor("bo", false)
	page, api := o.tip(o.Begin(), "a tip")
	shown := ada.find(api, `"version":"([^"]+)"`)
	file := func(do, argument string) url.Values {
		return url.Values{"version": {shown}, "do": {do}, "argument": {argument}, "was": {""}}
	}
	bo.want(200, "POST", page+"/file", file("unread", ""))
	ada.want(200, "POST", page+"/file", file("assign", "ada"))
	bo.want(200, "POST", page+"/file", file("label", "red"))
	ada.want(200, "POST", page+"/file", file("label", "blue"))
	ada.want(200, "POST", page+"/restrict", url.Values{"version": {shown}, "was": {""}, "editor": {"bo"}})
	bo.want(409, "POST", page+"/file", file("assign", "bo"), "now assigned to ada", "blue, red", "Back to the conversation")
	bo.want(409, "POST", page+"/file", file("spam", ""))
	bo.want(409, "POST", page+"/restrict", url.Values{"version": {shown}, "was": {""}}, "visible to ada, bo")

	bo.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // he has given up
	bo.want(307, "POST", page+"/file", file("unlabel", "red"))
	ada.want(200, "GET", api, nil, `"labels":["blue","red"],"assignee":"ada","editors":["ada","bo"],"spam":false`)
}

func TestLabelsAndNicknamesAreFoundHoweverTheyAreTyped(t *testing.T) {
	virtual.Test(t, testLabelsAndNicknamesAreFoundHoweverTheyAreTyped)
}

func testLabelsAndNicknamesAreFoundHoweverTheyAreTyped(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	first := c.BeginIn(0)
	_, one := c.tip(first, "the harbour")
	silent := c.BeginIn(1)
	two := "/api/conversations/" + silent.ID.String()
	for _, label := range []string{"Urgént", "URGE\u0301NT"} {
		ada.want(204, "PATCH", one, map[string]any{"label": label})
	}
	ada.want(200, "GET", one, nil, `"labels":["Urgént"]`)
	ada.want(204, "PATCH", two, map[string]any{"label": "urgént", "assignee": "ada"})
	ada.await("/", "Urgént <span>2</span>", true)
	ada.want(200, "GET", "/?label=urg%C3%A9nt", nil, first.ID.String(), silent.ID.String())
	ada.want(200, "GET", "/?view=mine", nil, silent.ID.String())
	ada.want(400, "PATCH", one, map[string]any{"label": strings.Repeat("я", 33)}, "32 of Russian")
	ada.want(400, "POST", one+"/messages", map[string]any{"id": "1", "text": " \n\u00a0\u200b"}, "empty")

	for _, typed := range []string{"urgent", strings.Fields(search.Nickname(first.ID))[1], strings.Fields(search.Nickname(first.ID))[0] + " harbour", first.ID.String()[:4]} {
		ada.want(200, "GET", "/?q="+url.QueryEscape(typed), nil, `href="/c/`+first.ID.String())
		ada.want(400, "POST", "/bulk", url.Values{"do": {"spam"}, "all": {"on"}, "q": {typed}}, "Nothing was selected")
	}
	ada.lack("/?q=%22"+strings.Fields(search.Nickname(first.ID))[1]+"%22", `href="/c/`)
	ada.want(204, "PATCH", ada.asSeen(one), map[string]any{"unlabel": "urgént", "spam": true})
	ada.want(200, "GET", one, nil, `"labels":[]`)
	ada.await("/?q=harbour", "Something in Spam", true)
	ada.lack("/?q=airport", "Something in Spam")
	ada.want(200, "POST", "/bulk", url.Values{"do": {"delete"}, "id": {first.ID.String()}, "opened": {"1"}}, first.ID.String()+`">Keep`)
}
