package desk

import (
	"crypto/rand"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestAColleagueMakesARowUnreadForWhoeverItConcerns(t *testing.T) {
	virtual.Test(t, testAColleagueMakesARowUnreadForWhoeverItConcerns)
}

func testAColleagueMakesARowUnreadForWhoeverItConcerns(t *testing.T) {
	o := open(t)
	names := []string{"ada", "bob", "cyd"}
	ada := o.withToken("ada")
	bob := o.withToken("bob")
	cyd := o.withToken("cyd")
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	api := "/api/conversations/" + s.ID.String()
	note := map[string]any{"id": "first", "text": "a note", "note": true}
	another := func(isNote bool) map[string]any {
		return map[string]any{"id": rand.Text(), "text": "more", "note": isNote}
	}
	for _, step := range []struct {
		what   string
		by     *client
		body   map[string]any
		unread string
	}{
		{"a note with no assignee", ada, note, "bob cyd"},
		{"its repeat", ada, note, ""},
		{"a reply", ada, another(false), ""},
		{"an assignment", ada, map[string]any{"assignee": "bob"}, "bob"},
		{"its repeat", ada, map[string]any{"assignee": "bob"}, ""},
		{"a note while there is an assignee, who may have left", cyd, another(true), "ada bob"},
		{"the assignee's own", bob, another(true), "ada cyd"},
	} {
		editors := []*client{ada, bob, cyd}
		for _, editor := range editors {
			editor.want(204, "PATCH", api, map[string]any{"read": true})
		}
		if step.body["id"] == nil {
			step.by.want(204, "PATCH", api, step.body)
		} else {
			step.by.want(200, "POST", api+"/messages", step.body)
		}
		var unread []string
		for i, editor := range editors {
			if strings.Contains(editor.want(200, "GET", api, nil), `"unread":1`) {
				unread = append(unread, names[i])
			}
		}
		if got := strings.Join(unread, " "); got != step.unread {
			t.Errorf("after %s it is unread for %q, and not %q", step.what, got, step.unread)
		}
	}
}
