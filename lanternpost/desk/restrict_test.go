package desk

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/search"
)

// lack fails if a page has any of some texts.
func (c *client) lack(path string, secrets ...string) {
	c.t.Helper()
	page := c.want(200, "GET", path, nil)
	for _, secret := range secrets {
		if strings.Contains(page, secret) {
			c.t.Errorf("%s shows %q:\n%s", path, secret, page)
		}
	}
}

func TestARestrictedConversationDoesNotExistForOthers(t *testing.T) {
	virtual.Test(t, testARestrictedConversationDoesNotExistForOthers)
}

func testARestrictedConversationDoesNotExistForOthers(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	cy := c.program("cy", true)
	s := c.BeginIn(1)
	other := c.BeginIn(1)
	other.Say("nothing much")
	s.Say("the minister's harbour")
	must.Succeed(t, s.WaitSent(t.Context()))
	page := "/c/" + s.ID.String()
	api := "/api/conversations/" + s.ID.String()
	ada.want(200, "GET", page, nil, "harbour")

	bo.want(400, "PATCH", api, map[string]any{"editors": []string{"cy"}}, "yourself")
	bo.want(400, "PATCH", api, map[string]any{"editors": []string{"bo", "nobody"}}, "no editor")
	bo.want(204, "PATCH", api, map[string]any{"assignee": "ada"})
	bo.want(204, "PATCH", api, map[string]any{"editors": []string{"bo", "cy"}, "label": "cabinet"})
	bo.want(400, "PATCH", api, map[string]any{"assignee": "ada"}, "restricted")
	bo.want(200, "GET", api, nil, `"assignee":"","editors":["bo","cy"]`)

	secrets := []string{s.ID.String(), search.Nickname(s.ID), "cabinet", "minister"}
	for node := range 2 {
		c.at(node)
		// Each answer is the one for a conversation that never was.
		for _, r := range []struct {
			method, path string
			body         any
		}{
			{"GET", page, nil},
			{"GET", page + "/documents/0", nil},
			{"GET", page + "/export", nil},
			{"DELETE", api + "/documents/0", nil},
			{"POST", page + "/answering", nil},
			{"POST", page + "/restrict", url.Values{"open": {"1"}}},
			{"POST", page + "/file", url.Values{"do": {"spam"}}},
			{"GET", api + "?from=9", nil},
			{"POST", api + "/messages", map[string]string{"id": "1", "text": "hello"}},
			{"POST", api + "/batch", batch("2:hello")},
			{"PATCH", api, map[string]any{"editors": []string{"ada"}}},
			{"PATCH", api, map[string]any{"read": true}},
			{"DELETE", api, nil},
		} {
			never := strings.Replace(r.path, s.ID.String(), lanternpost.ID{1}.String(), 1)
			if ada.want(404, r.method, r.path, r.body) != ada.want(404, r.method, never, r.body) {
				t.Errorf("%s %s tells that it exists", r.method, r.path)
			}
		}
		bo.await("/?label=cabinet", "minister", true)
		bo.await("/?q=minister", s.ID.String(), true)
		bo.await("/", "Inbox <span>2</span>", true)
		ada.want(200, "GET", "/", nil, "Inbox <span>1</span>", "Unassigned <span>1</span>")
		for _, path := range []string{"/", "/?view=unassigned", "/?q=harbour", "/api/conversations?label=cabinet", "/api/conversations?q=" + s.ID.String(), "/c/" + other.ID.String()} {
			ada.lack(path, secrets...)
		}
	}
	ada.want(200, "POST", "/bulk", url.Values{"do": {"delete"}, "sure": {"1"}, "id": {cy.ticked(page, s.ID, "").Get("id"), ada.ticked("/c/"+other.ID.String(), other.ID, "").Get("id")}})
	bo.want(204, "PATCH", api, map[string]any{"spam": true})
	bo.await("/?view=spam", "minister", true)
	window := Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}
	if survey := ada.want(200, "POST", "/api/survey", window); strings.Contains(survey, `"spam":1`) {
		t.Errorf("the survey counts it: %s", survey)
	}
	ada.want(200, "POST", "/api/purge", Purge{Window: window, Unread: true}, `"conversations":0`)

	// The restriction goes with the conversation when its source returns.
	back := c.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	must.Succeed(t, back.WaitReady(t.Context()))
	bo.await(api, `"returns":1`, true)
	ada.want(404, "GET", api, nil)

	cy.want(200, "POST", page+"/restrict", url.Values{"open": {"1"}, "version": {cy.find(page, `name="version" value="([^"]+)"`)}}, "Visible to all editors")
	ada.want(200, "GET", api, nil, "minister")
}

func TestTheAuditLogKeepsARestrictedConversationsSecrets(t *testing.T) {
	virtual.Test(t, testTheAuditLogKeepsARestrictedConversationsSecrets)
}

func testTheAuditLogKeepsARestrictedConversationsSecrets(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	cy := c.program("cy", true)
	s := c.BeginIn(1)
	s.Say("the minister's harbour")
	api := "/api/conversations/" + s.ID.String()
	cy.want(204, "PATCH", api, map[string]any{"label": "early"})
	cy.want(200, "GET", "/api/conversations?q=early+mistake", nil)
	cy.want(204, "PATCH", api, map[string]any{"editors": []string{"cy"}, "label": "cabinet"})
	cy.await("/?label=cabinet", "minister", true)
	cy.await("/?q=minister", s.ID.String(), true)
	cy.want(200, "GET", "/api/conversations?q=airport", nil)
	cy.want(200, "GET", "/?view=spam&q="+url.QueryEscape(search.Nickname(s.ID)), nil)

	cy.await("/audit", "cabinet", true)
	cy.want(200, "GET", "/audit", nil, search.Nickname(s.ID), "cabinet", "searched (<bdi>minister")
	ada.want(200, "GET", "/audit", nil, "(words withheld)", "labelled", "1 conversation deleted, or not yours to see")
	for _, path := range []string{"/audit", "/api/audit"} {
		ada.lack(path, s.ID.String(), search.Nickname(s.ID), "early", "cabinet", "airport", "words_for")
	}
	c.Stop(1)
	ada.lack("/api/audit", s.ID.String(), "early")
	c.restart(1)
	cy.await(api, "minister", true)
	cy.want(204, "DELETE", cy.asSeen(api), nil)
	cy.await("/", s.ID.String(), false)
	ada.lack("/api/audit?action=labelled", "early")
	ada.lack("/api/audit", s.ID.String(), "cabinet", "airport", search.Nickname(s.ID))
	cy.want(200, "GET", "/api/conversations?q=railway", nil)
	ada.want(200, "GET", "/audit", nil, "searched (<bdi>railway") // she has no secret any more
}

func TestOnlyAnAdministratorDeletes(t *testing.T) {
	virtual.Test(t, testOnlyAnAdministratorDeletes)
}

func testOnlyAnAdministratorDeletes(t *testing.T) {
	o := open(t)
	bo := o.program("bo", false)
	s := o.Begin()
	s.Say("a tip")
	bo.await("/", "a tip", true)
	bo.want(403, "DELETE", "/api/conversations/"+s.ID.String(), nil, "administrators")
	bo.want(403, "POST", "/bulk", url.Values{"do": {"delete"}, "id": {s.ID.String()}})
	bo.want(403, "POST", "/bulk", url.Values{"do": {"delete"}, "all": {"on"}, "sure": {"1"}})
	bo.lack("/", "Delete")
	bo.lack("/c/"+s.ID.String(), "Delete")
}

func TestUnreadIsEachEditorsOwnAndAnsweringIsShared(t *testing.T) {
	virtual.Test(t, testUnreadIsEachEditorsOwnAndAnsweringIsShared)
}

func testUnreadIsEachEditorsOwnAndAnsweringIsShared(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	s := c.BeginIn(1)
	say := func(s *rig.Source) {
		s.Say("a tip")
		must.Succeed(t, s.WaitSent(t.Context()))
	}
	page := "/c/" + s.ID.String()
	api := "/api/conversations/" + s.ID.String()
	say(s)
	ada.await("/news", `"unread":1`, true)
	ada.want(200, "GET", page, nil)
	ada.await("/news", `"latest":0,"unread":0`, true)
	bo.want(200, "GET", "/?view=unread", nil, "Unread <span>1</span>", s.ID.String())
	say(s)
	ada.want(200, "GET", api, nil, `"unread":1`)
	bo.want(200, "GET", api, nil, `"unread":2`)

	ada.want(204, "POST", page+"/answering", nil)
	ada.lack(api, "answering")
	c.at(1)
	bo.want(200, "GET", api, nil, `"answering":["ada"]`)
	ada.want(200, "POST", api+"/messages", map[string]string{"id": "1", "text": "Thank you."})
	bo.lack(api, "answering")
}
