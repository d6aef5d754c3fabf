package desk

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// seal turns sealing on, in a newsroom of one node.
func (c *campus) seal(converted bool, teams map[uint16][]string) *rig.Office {
	keys := c.SealMessages(converted)
	c.openDesk(0)
	c.at(0)
	keys.Publish(teams)
	return keys
}

func (c *client) context() context.Context {
	return screens.WithCaller(c.t.Context(), screens.Caller{Token: c.token})
}

func sealedBody(m newsroom.Message) map[string]any {
	return map[string]any{"id": m.ID, "entry": fmt.Sprintf("%016x", uint64(m.Entry)), "sealed": m.Text}
}

// The editors' program calls the store with no screen before it, so a call that is added later must be guarded too.
func TestEveryCallChecksWhoMakesIt(t *testing.T) {
	virtual.Test(t, testEveryCallChecksWhoMakesIt)
}

func testEveryCallChecksWhoMakesIt(t *testing.T) {
	c := openCells(t, 1, 1)
	bo := c.program("bo", false)
	open := []string{"SignIn", "Invited", "Join", "Masthead"}
	forAdmins := []string{"People", "Invite", "ChangeAccount", "HandOver", "Audit", "Survey", "Purge", "Delete", "DeleteDocument"}
	call := func(ctx context.Context, method reflect.Value) any {
		arguments := []reflect.Value{reflect.ValueOf(ctx)}
		for i := 1; i < method.Type().NumIn(); i++ {
			arguments = append(arguments, reflect.Zero(method.Type().In(i)))
		}
		results := method.Call(arguments)
		return results[len(results)-1].Interface()
	}
	for seam, guarded := range map[reflect.Type]any{reflect.TypeFor[screens.Store](): c.all[0], reflect.TypeFor[filing.Vault](): vault{c.all[0]}} {
		for m := range seam.Methods() {
			method := reflect.ValueOf(guarded).MethodByName(m.Name)
			if !slices.Contains(open, m.Name) && call(t.Context(), method) != screens.ErrSignedOut {
				t.Errorf("a stranger may call %s", m.Name)
			}
			if slices.Contains(forAdmins, m.Name) && call(bo.context(), method) != screens.ErrNotAdmin {
				t.Errorf("any editor may call %s", m.Name)
			}
		}
	}
	s := c.Begin()
	if _, err := c.all[0].Bulk(bo.context(), screens.Bulk{Act: deletion, Picks: []screens.Pick{{ID: s.ID}}}); err != screens.ErrNotAdmin {
		t.Errorf("an editor deletes in bulk: %v", err)
	}
	if _, err := (vault{c.all[0]}).Logs(bo.context(), []filing.From{{ID: s.ID}}); err != errUnsealed {
		t.Errorf("an editor reads plain texts with no line in the audit log: %v", err)
	}
	for _, limit := range []int{-1, screens.MaxBulk + 1} {
		if _, err := c.all[0].List(bo.context(), screens.ListRequest{Limit: limit}); err != errTooMuch {
			t.Errorf("a page of %d: %v", limit, err)
		}
	}
}

func TestASealedDeskFilesBytesAndRefusesTexts(t *testing.T) {
	virtual.Test(t, testASealedDeskFilesBytesAndRefusesTexts)
}

func testASealedDeskFilesBytesAndRefusesTexts(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	ada.want(200, "GET", "/", nil, "Messages are not sealed")
	keys := c.seal(false, map[uint16][]string{0: {"ada", "bo"}})
	s := c.Begin()
	page, api := c.tip(s, "the harbour contract")

	reply := keys.Editor("ada").Seal(s.ID, lanternpost.FromEditor, []byte("Which one?"))
	for range 2 {
		ada.want(200, "POST", api+"/messages", sealedBody(reply), `"position":1`)
	}
	const pastWrap = 90 // editors are not given the source's
	ada.want(200, "GET", api, nil, base64.StdEncoding.EncodeToString(reply.Text[pastWrap:]), sealedBody(reply)["entry"].(string))
	ada.lack(api, `"text"`, `"seal"`)
	ada.await(api+"?from=1", `"delivery":"saved"`, true)

	ada.want(400, "POST", api+"/messages", map[string]any{"id": "1", "entry": "12", "sealed": reply.Text})
	ada.want(400, "POST", api+"/messages", sealedBody(newsroom.Message{ID: "1", Entry: reply.Entry, Text: []byte("x")}), "not a sealed entry")
	for _, plain := range []bool{false, true} {
		ada.want(409, "POST", api+"/messages", map[string]any{"id": "1", "text": "When?", "plain": plain}, "lanternpost-editor")
	}
	ada.want(409, "GET", "/api/conversations?q=harbour", nil, "lanternpost-editor")
	ada.want(409, "PATCH", api, map[string]any{"editors": []string{"ada"}}, "lanternpost-editor")
	ada.want(409, "GET", api+"/export", nil, "lanternpost-editor")
	ada.want(204, "PATCH", api, map[string]any{"label": "port"})
	ada.want(200, "GET", page, nil, "Sealed. Read it in", "the servers cannot read")
	ada.lack(page, "<textarea", "restricting", "�")
	ada.lack("/", `type="search"`, "Messages are not sealed")

	restriction := keys.Editor("ada").Seal(s.ID, lanternpost.Audience, nil)
	restriction.Editors = &[]string{"ada"}
	submit := func(who *client, messages ...newsroom.Message) error {
		_, err := c.all[0].Submit(who.context(), screens.Submission{Target: screens.Target{ID: s.ID}, Messages: messages})
		return err
	}
	if submit(ada, reply, restriction) == nil || submit(bo, restriction) == nil {
		t.Error("a restriction is taken behind a reply, or from one whom it leaves out")
	}
	must.Succeed(t, submit(ada, restriction))
	bo.want(404, "GET", api, nil)
	ada.want(200, "GET", "/api/audit", nil, `"action":"restricted","detail":"ada"`)
	ada.lack("/api/audit", "harbour")
	ada.want(200, "GET", api, nil, `"unread":1`) // its page could not show it
}

func TestADeskListsATeamsConversationToItsMembersAlone(t *testing.T) {
	virtual.Test(t, testADeskListsATeamsConversationToItsMembersAlone)
}

func testADeskListsATeamsConversationToItsMembersAlone(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	c.seal(false, map[uint16][]string{0: {"ada", "bo"}, 1: {"bo"}})
	s := c.Begin()
	testnet.Eventually(t, "the source has the teams", func() bool { return s.ChooseTeam(t.Context(), 1) == nil })
	page, _ := c.tip(s, "for Bo")
	bo.await("/", "Inbox <span>1</span>", true)
	bo.want(200, "GET", page, nil, "the team that its source chose")
	ada.want(404, "GET", page, nil)
	ada.want(200, "GET", "/", nil, "Inbox <span>0</span>")
	ada.lack("/", s.ID.String())
	ada.lack("/api/audit", s.ID.String())
}

func TestSealingWhatIsStoredLeavesTheDeskNoWords(t *testing.T) {
	virtual.Test(t, testSealingWhatIsStoredLeavesTheDeskNoWords)
}

func testSealingWhatIsStoredLeavesTheDeskNoWords(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ctx := t.Context()
	ada := c.program("ada", true)
	s := c.Begin()
	_, api := c.tip(s, "the harbour contract")
	ada.await("/?q=harbour", s.ID.String(), true)
	must.Succeed(t, c.all[0].updateSketches(ctx, func(*newsroom.Card) bool { return true }))
	if !must.Get(c.all[0].foldAudit(ctx, c.now().Add(time.Second), len(must.Get(c.all[0].entries(ctx, auditPrefix, "", unlimited))(t))))(t) {
		t.Fatal("nothing was folded")
	}
	ada.want(200, "GET", "/?q=contract", nil)
	ada.want(200, "GET", "/api/audit", nil, "harbour", "contract")
	sketched := func() bool {
		return len(bytes.Trim(must.Get(os.ReadFile(filepath.Join(c.Rooms[0].Dir(), sketchFile)))(t), "\x00")) > 0
	}
	operator := func() Operator { return Operator{URL: c.urls[0], Key: Key{1}, Client: http.DefaultClient} }
	if _, err := operator().SealStored(ctx); err == nil || !sketched() {
		t.Fatalf("before sealing is on: %v, and there are sketches: %t", err, sketched())
	}

	c.seal(true, map[uint16][]string{0: {"ada"}})
	ada.want(403, "POST", "/api/seal-stored", nil)
	c.stranger().want(401, "POST", "/api/seal-stored", nil)
	for range 2 {
		must.Get(operator().SealStored(ctx))(t)
	}
	ada.lack("/api/audit", "harbour", "contract")
	ada.want(200, "GET", "/api/audit", nil, "searched", "sealed what was stored")
	ada.lack(api, "harbour")
	testnet.Eventually(t, "the sketches are overwritten", func() bool { return !sketched() })
}
