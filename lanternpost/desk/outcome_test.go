package desk

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
)

// outcomes returns those of the lines that a filter takes, oldest first.
func (c *client) outcomes(filter string) string {
	c.t.Helper()
	var all []string
	for after := ""; ; {
		var log struct {
			Events []event
			Next   string
		}
		must.Succeed(c.t, json.Unmarshal([]byte(c.want(200, "GET", "/api/audit?"+filter+"&after="+after, nil)), &log))
		for _, e := range log.Events {
			all = append(all, e.Outcome)
		}
		after = log.Next
		if after == "" {
			slices.Reverse(all)
			return strings.Join(all, " ")
		}
	}
}

func (c *client) wantOutcomes(filter, want string) {
	c.t.Helper()
	var got string
	defer func() {
		if got != want {
			c.t.Logf("%s: the outcomes are %q, want %q", filter, got, want)
		}
	}()
	testnet.Eventually(c.t, "the outcomes", func() bool { // a download ends before its outcome is saved
		got = c.outcomes(filter)
		return got == want
	})
}

func TestEveryLineOfTheAuditLogHasItsOutcome(t *testing.T) {
	virtual.Test(t, testEveryLineOfTheAuditLogHasItsOutcome)
}

func testEveryLineOfTheAuditLogHasItsOutcome(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	s := c.BeginIn(1)
	page, api := c.tip(s, "a tip")
	upload(t, s, "ledger.csv", "1,2")
	ada.await("/", "1 document", true)
	row := ada.ticked("/", s.ID, "delete")
	old := "?version=" + ada.find(api, `"version":"([^"]+)"`)
	do := func(who *client, status int, method, path string, body any) {
		t.Helper()
		c.pass(time.Second)
		who.want(status, method, path, body)
	}

	do(bo, 200, "GET", api+"/documents/1", nil)
	do(bo, 200, "POST", api+"/batch", batch("a:one"))
	do(bo, 409, "POST", api+"/batch", batch("a:two"))
	do(bo, 409, "POST", api+"/batch", batch("b:two", "a:three"))
	c.tip(s, "wait")
	do(ada, 200, "POST", "/bulk", url.Values{"do": {"delete"}, "sure": {"1"}, "id": row["id"]})
	do(ada, 204, "PATCH", api, map[string]any{"editors": []string{"ada"}})
	do(ada, 409, "PATCH", api+old, map[string]any{"editors": []string{"ada", "bo"}})
	do(bo, 404, "GET", api+"/documents/1", nil)
	do(bo, 404, "GET", api+"/export", nil)
	do(bo, 404, "POST", api+"/batch", batch("c:four"))
	ada.wantOutcomes("action=downloaded", "done failed")
	ada.wantOutcomes("action=wrote", "done failed partly failed")
	ada.wantOutcomes("action=deleted", "failed")
	ada.wantOutcomes("action=restricted", "done failed")
	ada.wantOutcomes("editor=bo&action=export&conversation="+s.ID.String(), "failed")
	ada.want(200, "GET", "/audit?outcome=failed&editor=ada", nil, "Not done</span>", "An editor has changed this conversation")
	ada.lack("/audit?outcome=failed", "Done</span>")

	doubleClick := func(path string, form url.Values) string {
		c.pass(time.Second)
		var clicks sync.WaitGroup
		for range 2 {
			click := *ada
			clicks.Go(func() { click.do("POST", path, form) })
		}
		clicks.Wait()
		return strings.Join(slices.Sorted(strings.FieldsSeq(ada.outcomes("action=deleted"))), " ")
	}
	if got := doubleClick(page+"/documents/1/delete", url.Values{"version": {ada.find(api, `"version":"([^"]+)"`)}}); got != "done failed failed" {
		t.Errorf("after a double click on a document: %s", got)
	}
	ada.await("/", "1 document", false)
	ada.await("/", "With documents <span>0</span>", true)
	ada.want(200, "GET", api, nil, `"documents":0`)
	if got := doubleClick("/bulk", url.Values{"do": {"delete"}, "sure": {"1"}, "id": {screens.PickOf(must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t).Summary).String()}}); got != "done done failed failed failed" {
		t.Errorf("after a double click on the conversation: %s", got)
	}

	// Lines that lose their time keep their outcomes.
	before := ada.outcomes("outcome=failed")
	testnet.Eventually(t, "the lines are redacted", func() bool {
		for _, d := range c.all {
			must.Succeed(t, d.sweep(t.Context()))
		}
		return !strings.Contains(ada.want(200, "GET", "/api/audit", nil), "withheld")
	})
	ada.want(200, "GET", "/audit", nil, "are in no order")
	ada.wantOutcomes("outcome=failed", before)
	ada.wantOutcomes("outcome=unknown", "")
}

func TestAnActionOnSeveralConversationsSaysWhatCameOfEach(t *testing.T) {
	virtual.Test(t, testAnActionOnSeveralConversationsSaysWhatCameOfEach)
}

func testAnActionOnSeveralConversationsSaysWhatCameOfEach(t *testing.T) {
	o := open(t)
	ada := o.program("ada", true)
	form := url.Values{"do": {"label"}, "argument": {"port"}}
	for range 3 {
		s := o.Begin()
		o.tip(s, "a tip")
		form.Add("id", s.ID.String())
	}
	for i := range 12 {
		ada.want(204, "PATCH", "/api/conversations/"+form.Get("id"), map[string]any{"label": fmt.Sprint(i)})
	}
	ada.want(200, "POST", "/bulk", form, "2 conversations: labelled", "1 conversation: no room for another label")
	ada.want(200, "GET", "/audit?outcome=partly", nil, "(<bdi>port</bdi>): 2 conversations")
	ada.want(200, "GET", "/api/audit?outcome=partly", nil, `"missed":1,"not_done":["`+form.Get("id"))
}

func TestALineAndItsOutcomeAreOneEventOnWhateverPage(t *testing.T) {
	virtual.Test(t, testALineAndItsOutcomeAreOneEventOnWhateverPage)
}

func testALineAndItsOutcomeAreOneEventOnWhateverPage(t *testing.T) {
	o := open(t)
	d := o.desks[0]
	ada := o.program("ada", true)
	var want []string
	for i := range auditPageSize {
		o.pass(time.Second)
		line := d.auditLine(event{Action: "tested"})
		must.Succeed(t, d.saveLine(t.Context(), line))
		if i == auditPageSize-1 { // its desk has died, which puts the end of a page between two others
			want = append(want, screens.OutcomeUnknown)
			break
		}
		d.saveOutcome(t.Context(), result{Outcome: screens.OutcomeDone}, line)
		want = append(want, screens.OutcomeDone)
	}
	ada.wantOutcomes("action=tested", strings.Join(want, " "))

	// A message was saved after its desk had given up.
	line := d.auditLine(event{Action: actionReply, result: result{Outcome: screens.OutcomeDone}})
	d.saveOutcome(t.Context(), result{Outcome: screens.OutcomeUnknown}, line)
	ada.wantOutcomes("action=wrote", screens.OutcomeUnknown)
	must.Succeed(t, d.node.Swap(t.Context(), intake.Entry{Key: line.Key, Value: line.Value}))
	ada.wantOutcomes("action=wrote", screens.OutcomeDone)
}

func TestAFileThatCannotBeHadIsRefusedInWords(t *testing.T) {
	virtual.Test(t, testAFileThatCannotBeHadIsRefusedInWords)
}

func testAFileThatCannotBeHadIsRefusedInWords(t *testing.T) {
	folder := newFailingFolder(t)
	c := openCellsOn(t, 1, 1, folder)
	c.Seal()
	c.openDesk(0)
	c.at(0)
	testnet.Eventually(t, "the desk has the masthead", c.all[0].seals)
	ada := c.program("ada", true)
	s := c.Begin()
	upload(t, s, "ledger.csv", strings.Repeat("a line\n", 10_000))
	page := "/c/" + s.ID.String()
	ada.lack(page, " download>")
	folder.Down.Store(true)
	ada.await(page+"/documents/0", "documents are kept is down", true) // once the last part has left the spool
	ada.want(503, "GET", page+"/export", nil, "documents are kept is down", "Back to the conversation")
	ada.wantOutcomes("action=exported", "failed")
	c.stranger().want(200, "GET", page+"/documents/0", nil, `name="next" value="`+page+`"`)
}

func TestEveryFailedSignInIsCounted(t *testing.T) {
	virtual.Test(t, testEveryFailedSignInIsCounted)
}

func testEveryFailedSignInIsCounted(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	o.urls[1] = o.urls[0]
	for range 4 {
		o.stranger().login(401, "ada", "the wrong passphrase", "wrong")
	}
	ada.want(200, "GET", "/audit?editor=ada", nil, "failed to sign in (<bdi>3 more times")
}
