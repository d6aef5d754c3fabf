package desk

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
)

func (o *office) tip(s *rig.Source, text string) (page, api string) {
	s.Say(text)
	must.Succeed(o.t, s.WaitSent(o.t.Context()))
	return "/c/" + s.ID.String(), "/api/conversations/" + s.ID.String()
}

func (o *office) joining() url.Values {
	return url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {o.code()}}
}

func TestARemovedEditorStrandsNothingAndLeavesNothingToTheName(t *testing.T) {
	virtual.Test(t, testARemovedEditorStrandsNothingAndLeavesNothingToTheName)
}

func testARemovedEditorStrandsNothingAndLeavesNothingToTheName(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	cy := c.program("cy", false)
	secretPage, secret := c.tip(c.BeginIn(1), "the minister")
	_, shared := c.tip(c.BeginIn(1), "the harbour")
	assignedPage, assigned := c.tip(c.BeginIn(0), "the airport")
	bo.want(204, "PATCH", secret, map[string]any{"editors": []string{"bo"}})
	bo.want(204, "PATCH", shared, map[string]any{"editors": []string{"bo", "cy"}})
	bo.want(204, "PATCH", assigned, map[string]any{"assignee": "bo", "read": true})
	bo.want(200, "POST", assigned+"/messages", map[string]any{"id": "1", "text": "mine", "note": true})
	ada.lack("/", "No editor can see")
	ada.lack("/people", "no editor can see")

	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}}, "1 conversation of bo to")
	ada.want(200, "GET", "/", nil, "No editor can see 1 restricted conversation")
	cy.lack("/", "No editor can see")
	cy.want(200, "GET", shared, nil, `"editors":["cy"]`)
	ada.want(200, "GET", assigned, nil, `"assignee":""`)
	ada.want(200, "GET", "/?view=unassigned", nil, "airport", "Unassigned <span>1</span>")
	ada.lack("/", "assigned to")

	next := c.program("bo", false)
	next.want(404, "GET", secret, nil)
	next.want(404, "GET", shared, nil)
	next.want(200, "GET", "/", nil, "Inbox <span>1</span>", "Unread <span>1</span>", "Mine <span>0</span>")
	next.want(200, "GET", assignedPage, nil, "Note by bo (removed)")
	ada.want(400, "POST", assignedPage+"/file", url.Values{"do": {"assign"}, "argument": {"bo"}}, "no editor") // a page from before
	ada.want(409, "POST", "/people", url.Values{"remove": {"bo"}, "version": {"bo.0"}})
	next.want(412, "POST", assignedPage+"/send", url.Values{"as": {"bo"}, "id": {"1"}, "text": {"his draft"}})
	ada.want(204, "PATCH", ada.asSeen(assigned), map[string]any{"assignee": "bo"})
	next.want(200, "GET", assigned, nil, `"assignee":"bo"`, `"author":"bo"`)
	ada.want(200, "GET", "/audit", nil, "<td>bo (removed)", "<td>bo<")

	ada.want(200, "POST", "/people", url.Values{"stranded": {"bo,cy"}, "heir": {"ada"}}, "0 conversations: handed over")
	ada.want(200, "POST", "/people", url.Values{"stranded": {"bo"}, "heir": {"cy"}}, "1 conversation: handed over")
	cy.want(200, "GET", secretPage, nil, "the minister", "Only for cy")
	ada.want(404, "GET", secret, nil)
	ada.await("/", "No editor can see", false)

	c.program("bo", false).await("/?view=mine", "airport", true) // the same person, with a new phone
}

func TestAnEditorIsTheSamePersonAfterARevocation(t *testing.T) {
	virtual.Test(t, testAnEditorIsTheSamePersonAfterARevocation)
}

func testAnEditorIsTheSamePersonAfterARevocation(t *testing.T) {
	o := open(t)
	was := account{Name: "bo", Tag: "SECOND", Admin: true, Removals: 1, Changed: o.now(), Hash: []byte{1}}
	must.Succeed(t, o.desks[0].node.Swap(t.Context(), intake.Entry{Key: accountPrefix + "under the old key", Value: encoded(was)}))
	o.editor("ada", true).want(200, "GET", "/people", nil, "Suspended")
	bo := o.editor("bo", false)
	bo.want(200, "GET", "/", nil, `data-editor="bo~SECOND"`)
	bo.want(403, "GET", "/people", nil)
}

func TestAnInvitationKeepsARoleAndCanBeCancelled(t *testing.T) {
	virtual.Test(t, testAnInvitationKeepsARoleAndCanBeCancelled)
}

func testAnInvitationKeepsARoleAndCanBeCancelled(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.editor("ada", true)
	c.editor("bo", true)
	invite := func(name string) string {
		c.pass(time.Minute)
		_, link, _ := strings.Cut(ada.want(200, "POST", "/people", url.Values{"name": {name}}), "/join/")
		token, _, _ := strings.Cut(link, "<")
		return "/join/" + token
	}
	again := invite("bo")
	bo := c.stranger()
	bo.want(200, "POST", again, c.joining())
	bo.want(200, "GET", "/people", nil)
	ada.lack("/people", `name="cancel"`)

	ada.want(200, "POST", "/people", url.Values{"demote": {"bo"}})
	bo.want(200, "GET", "/people", nil, "<h1>Sign in")
	c.pass(time.Minute)
	bo.login(200, "bo", passphrase, c.code())
	bo.want(403, "GET", "/api/audit", nil)

	unused := invite("cy")
	c.at(1)
	c.stranger().want(200, "GET", unused, nil)
	ada.want(200, "POST", "/people", url.Values{"cancel": {ada.find("/people", `name="cancel" value="(cy[^"]+)"`)}})
	c.at(0)
	c.stranger().want(403, "POST", unused, c.joining(), "cancelled")
	ada.lack("/people", `name="cancel"`)
}

func TestWhoeverIsNoLongerAnAdministratorLeavesNoInvitationOpen(t *testing.T) {
	virtual.Test(t, testWhoeverIsNoLongerAnAdministratorLeavesNoInvitationOpen)
}

func testWhoeverIsNoLongerAnAdministratorLeavesNoInvitationOpen(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.editor("ada", true)
	for name, change := range map[string]string{"bo": "remove", "cy": "demote"} {
		c.at(0)
		leaver := c.editor(name, true)
		_, link, _ := strings.Cut(leaver.want(200, "POST", "/people", url.Values{"name": {"spare"}, "admin": {"on"}}), "/join/")
		token, _, _ := strings.Cut(link, "<")
		c.at(1)
		c.stranger().want(200, "GET", "/join/"+token, nil)
		ada.want(200, "POST", "/people", url.Values{change: {name}})
		c.at(0)
		c.stranger().want(403, "POST", "/join/"+token, c.joining(), "cancelled")
		ada.lack("/people", `name="cancel"`)
	}
}

// A change that was given up is on its way as a write that names a version, or as a form.
func TestNoEarlierChangeIsMadeOnceAnAccountIsSettled(t *testing.T) {
	virtual.Test(t, testNoEarlierChangeIsMadeOnceAnAccountIsSettled)
}

func testNoEarlierChangeIsMadeOnceAnAccountIsSettled(t *testing.T) {
	c := openCells(t, 2, 1)
	ctx := t.Context()
	ada := c.editor("ada", true)
	bo := c.program("bo", false)
	removal := url.Values{"remove": {"bo"}, "version": {ada.find("/people", `name="version" value="(bo[^"]+)"`)}}
	invitation := must.Get(Key{1}.Invite("bo", true, c.now()))(t)
	c.pass(time.Minute)
	join := c.joining()
	join.Set("version", c.stranger().find(invitation, `name="version" value="([^"]+)"`))
	var writes []intake.Entry
	for _, d := range c.all {
		_, e, err := d.account(ctx, "bo")
		must.Succeed(t, err)
		e.Value = encoded(account{Name: "bo", Removed: true, Removals: 1})
		writes = append(writes, e)
	}

	ada.want(200, "POST", "/people", url.Values{"settle": {"bo"}}, "is settled")
	for node, d := range c.all {
		c.at(node)
		if err := d.node.Swap(ctx, writes[node]); err != intake.ErrConflict {
			t.Errorf("the late write in cell %d: %v", node, err)
		}
		ada.want(409, "POST", "/people", removal)
		ada.want(409, "POST", "/people", url.Values{"promote": {"bo"}}) // a script's, with no version
		c.stranger().want(409, "POST", invitation, join)
		bo.want(200, "GET", "/api/conversations", nil)
	}
	c.Stop(0)
	ada.want(503, "POST", "/people", url.Values{"settle": {"bo"}}, "cell 0")
}
