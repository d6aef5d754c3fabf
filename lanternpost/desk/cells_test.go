package desk

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A campus is an office with a desk on every node of several cells. Its clients go to one desk at a time.
type campus struct {
	*office
	all       []*Desk
	addresses []string
	keep      time.Duration // for the next desk that is opened

	mu    sync.Mutex
	cut   bool       // no node reaches another's cluster address
	links []net.Conn // to those addresses
}

func (c *campus) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := netio.Dial(ctx, network, address)
	if err != nil || !strings.Contains(address, ":1500") {
		return conn, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = append(c.links, conn)
	if c.cut {
		conn.Close()
	}
	return conn, nil
}

func (c *campus) setCut(cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut = cut
	for _, conn := range c.links {
		conn.Close()
	}
}

func openCells(t *testing.T, cells, nodes int) *campus { return openCellsOn(t, cells, nodes, nil) }

func openCellsOn(t *testing.T, cells, nodes int, archive newsroom.Archive) *campus {
	return openCellsWith(t, cells, nodes, newsroom.Config{Archive: archive})
}

func openCellsWith(t *testing.T, cells, nodes int, cfg newsroom.Config) *campus {
	return startCells(t, cells, nodes, cfg)
}

// startCells is for a test that is parallel already.
func startCells(t *testing.T, cells, nodes int, cfg newsroom.Config) *campus {
	c := &campus{}
	cfg.Intake.DialContext = c.dial
	c.office = &office{Rig: rig.StartCells(t, cells, nodes, cfg), t: t}
	c.clock.Store(time.Now().UnixNano())
	c.all = make([]*Desk, len(c.Rooms))
	c.addresses = make([]string, len(c.Rooms))
	for node := range c.Rooms {
		c.openDesk(node)
	}
	c.at(0)
	return c
}

func (c *campus) openDesk(node int) {
	d := New(c.Rooms[node], Config{Key: Key{1}, Keep: c.keep, Log: slog.New(slog.DiscardHandler)})
	c.setClock(d)
	go d.Run(c.t.Context())
	server := virtual.NewServer(d)
	c.t.Cleanup(server.Close)
	c.all[node] = d
	c.addresses[node] = server.URL
}

func (c *campus) restart(node int) {
	c.Restart(node)
	c.openDesk(node)
}

// at sends all clients to one node's desk.
func (c *campus) at(node int) { c.urls = [2]string{c.addresses[node], c.addresses[node]} }

// program returns a new editor, signed in to both the pages and the API.
func (c *campus) program(name string, admin bool) *client {
	editor := c.editor(name, admin)
	c.pass(time.Minute)
	editor.login(200, name, passphrase, c.code())
	return editor
}

func (c *campus) order(cell wick.Cell, admission directory.Admission) error {
	_, err := intake.Method[directory.Admission, fanout.None](cells.MethodAdmit).Ask(c.t.Context(), c.Rooms[0].Node(), cell, admission)
	return err
}

func TestOneNewsroomFromEveryCell(t *testing.T) {
	virtual.Test(t, testOneNewsroomFromEveryCell)
}

func testOneNewsroomFromEveryCell(t *testing.T) {
	c := openCells(t, 3, 1)
	ada := c.program("ada", true)
	var sources []*rig.Source
	for cell := range wick.Cell(3) {
		s := c.BeginIn(cell)
		s.Say("a tip about the harbour")
		sources = append(sources, s)
	}
	for node := range 3 {
		c.at(node)
		for _, s := range sources {
			ada.await("/?q=harbour", s.ID.String(), true)
			ada.want(200, "POST", "/api/conversations/"+s.ID.String()+"/messages", map[string]string{"id": fmt.Sprint(node), "text": "thanks"})
		}
		ada.want(200, "GET", "/", nil, "Inbox <span>3</span>")
		ada.login(401, "ada", passphrase, c.code()) // it was used in cell 0
		ada.token = ""
		c.pass(time.Minute)
		ada.login(200, "ada", passphrase, c.code())
	}
	if log := ada.want(200, "GET", "/api/audit", nil); strings.Count(log, "wrote to the source") != 9 || strings.Contains(log, "silent") {
		t.Errorf("the audit log is %s", log)
	}
	window := Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}
	ada.want(204, "PATCH", "/api/conversations/"+sources[0].ID.String(), map[string]bool{"spam": true})
	ada.await("/?view=spam", "thanks", true)
	ada.want(200, "POST", "/api/survey", window, `"spam":1,"unread":0,"kept":2`)
	ada.want(200, "POST", "/api/purge", Purge{Window: window}, `"conversations":1`)

	c.Stop(1)
	c.at(0)
	c.pass(time.Minute)
	ada.login(200, "ada", passphrase, c.code())
	ada.want(200, "GET", "/", nil, "No answer from cell 1.", sources[2].ID.String())
	ada.want(200, "GET", "/?q=harbour", nil, "No answer from cell 1.", sources[2].ID.String())
	ada.want(200, "GET", "/audit", nil, "No answer from cell 1.", "wrote to the source")
	ada.want(200, "GET", "/api/conversations", nil, `"silent":[1]`)
	ada.want(503, "POST", "/bulk", url.Values{"all": {"on"}, "do": {"read"}}, "cell 1")
	ada.want(503, "POST", "/api/purge", Purge{Window: window}, "cell 1")
	ada.want(204, "DELETE", ada.asSeen("/api/conversations/"+sources[2].ID.String()), nil)

	c.restart(1)
	ada.await("/", sources[1].ID.String(), true)
	c.at(1)
	ada.want(204, "POST", "/api/logout", nil) // a login that was made while this cell was down
	c.at(2)
	ada.want(401, "GET", "/api/conversations", nil)
}

func TestARemovalReachesACellThatWasDown(t *testing.T) {
	virtual.Test(t, testARemovalReachesACellThatWasDown)
}

func testARemovalReachesACellThatWasDown(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	c.at(1)
	bo.want(200, "GET", "/api/conversations", nil)

	// Cell 0 carries on alone, even across a restart.
	c.Stop(1)
	c.at(0)
	ada.want(202, "POST", "/people", url.Values{"remove": {"bo"}}, "cell 1 did not answer")
	bo.want(401, "GET", "/api/conversations", nil)
	c.restart(0)
	c.at(0)
	c.pass(time.Minute)
	ada.login(200, "ada", passphrase, c.code())

	// Cell 1 hears of the removal before it lets anyone in.
	c.restart(1)
	c.at(1)
	bo.want(401, "GET", "/api/conversations", nil)
	c.pass(time.Minute)
	bo.login(401, "bo", passphrase, c.code())
	ada.want(200, "GET", "/api/audit", nil, "removed an account")
}

func TestCellsThatAreCutApartEachServeTheirEditors(t *testing.T) {
	virtual.Test(t, testCellsThatAreCutApartEachServeTheirEditors)
}

func testCellsThatAreCutApartEachServeTheirEditors(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	sources := []*rig.Source{c.BeginIn(0), c.BeginIn(1)}
	c.setCut(true)
	for cell, s := range sources {
		c.at(cell)
		ada.await("/healthz", fmt.Sprintf("cell %d did not answer", 1-cell), true)
		ada.want(200, "GET", "/readyz", nil)
		c.pass(time.Minute)
		ada.login(200, "ada", passphrase, c.code())
		ada.want(200, "POST", "/api/conversations/"+s.ID.String()+"/messages", map[string]string{"id": "1", "text": "hello"})
	}
	ada.want(202, "POST", "/people", url.Values{"remove": {"bo"}}, "cell 0 did not answer")
	bo.want(401, "GET", "/api/conversations", nil)

	c.setCut(false)
	c.at(0)
	bo.await("/api/conversations", "Bearer TOKEN", true)
	ada.await("/healthz", "ok\n", true)
}

func TestWhateverVoidsALoginNamesTheCellsThatDidNotHear(t *testing.T) {
	virtual.Test(t, testWhateverVoidsALoginNamesTheCellsThatDidNotHear)
}

func testWhateverVoidsALoginNamesTheCellsThatDidNotHear(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	c.setCut(true)
	ada.want(202, "POST", "/api/logout", nil, "cell 1 did not answer")
	ada.want(202, "POST", "/logout", url.Values{}, "cell 1 did not answer")
	c.pass(time.Minute)
	invitation := must.Get(Key{1}.Invite("bo", false, c.now()))(t)
	again := c.stranger()
	again.want(202, "POST", invitation, url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {c.code()}}, "cell 1 did not answer")
	again.want(200, "GET", "/", nil, "<h1>Inbox")

	c.setCut(false)
	c.at(1)
	ada.await("/api/conversations", "Bearer TOKEN", true)
	bo.await("/api/conversations", "Bearer TOKEN", true)
}

func TestABrowserIsSignedOutByADeskThatDoesNotKnowItsSignIn(t *testing.T) {
	virtual.Test(t, testABrowserIsSignedOutByADeskThatDoesNotKnowItsSignIn)
}

func testABrowserIsSignedOutByADeskThatDoesNotKnowItsSignIn(t *testing.T) {
	c := openCells(t, 2, 1)
	c.setCut(true)
	ada := c.editor("ada", true)
	c.at(1)
	ada.want(401, "POST", "/logout", url.Values{}, "You are signed out")
	if ada.header.Get("Clear-Site-Data") == "" {
		t.Error("its drafts are kept")
	}
	c.at(0)
	ada.want(200, "GET", "/", nil, "<h1>Sign in")
}

// The other cell has just taken each, and has yet to tell of it. A round may bring the news in time, so there are several tries.
func TestACodeOrAnInvitationThatTwoCellsAreGivenAtOnceWorksOnce(t *testing.T) {
	virtual.Test(t, testACodeOrAnInvitationThatTwoCellsAreGivenAtOnceWorksOnce)
}

func testACodeOrAnInvitationThatTwoCellsAreGivenAtOnceWorksOnce(t *testing.T) {
	c := openCells(t, 2, 1)
	c.editor("ada", true)
	other := c.all[1]
	for i := range 3 {
		c.pass(time.Minute)
		later := c.now().Add(time.Millisecond)
		ada, e, err := c.all[0].account(t.Context(), "ada")
		must.Succeed(t, err)
		ada.noteSignIn(later, c.now().Unix()/codePeriod, "elsewhere")
		must.Succeed(t, other.mergeEntry(t.Context(), e.Key, encoded(ada)))
		c.stranger().want(401, "POST", "/api/login", map[string]string{"name": "ada", "passphrase": passphrase, "code": c.code()})

		ada.Name = fmt.Sprint("bo", i)
		ada.Changed = later
		invitation := must.Get(Key{1}.Invite(ada.Name, false, c.now()))(t)
		must.Succeed(t, other.mergeEntry(t.Context(), other.accountKey(ada.Name), encoded(ada)))
		c.stranger().want(403, "POST", invitation, url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {c.code()}})
	}
}

func TestARemovalOutranksWhatTheOtherSideDidMeanwhile(t *testing.T) {
	virtual.Test(t, testARemovalOutranksWhatTheOtherSideDidMeanwhile)
}

func testARemovalOutranksWhatTheOtherSideDidMeanwhile(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	c.editor("bo", true)
	c.setCut(true)
	ada.want(202, "POST", "/people", url.Values{"remove": {"bo"}})
	c.at(1)
	c.pass(time.Minute)
	invitation := must.Get(Key{1}.Invite("bo", true, c.now()))(t) // he is still an administrator there
	bo := c.stranger()
	bo.do("POST", invitation, url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {c.code()}})
	bo.want(200, "GET", "/", nil, "<h1>Inbox")

	c.setCut(false)
	bo.await("/", "<h1>Sign in", true)
	c.editor("bo", false) // once the removal is known, the name can be given again
}

func TestEditorsWorkOnWhenACellLosesItsMajority(t *testing.T) {
	virtual.Test(t, testEditorsWorkOnWhenACellLosesItsMajority)
}

func testEditorsWorkOnWhenACellLosesItsMajority(t *testing.T) {
	c := openCells(t, 2, 3)
	ada := c.program("ada", true)
	s := c.BeginIn(1)
	s.Say("tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	path := "/api/conversations/" + s.ID.String() + "/messages"
	ada.want(200, "POST", path, map[string]string{"id": "1", "text": "one"})
	c.Stop(3)
	ada.want(200, "POST", path, map[string]string{"id": "2", "text": "two"})
	c.Stop(4)
	c.pass(time.Minute)
	ada.login(200, "ada", passphrase, c.code())
	ada.want(200, "GET", "/api/conversations", nil, `"silent":[1]`)
	var both sync.WaitGroup // with no leader, each waits for the other
	both.Go(func() { c.restart(3) })
	both.Go(func() { c.restart(4) })
	both.Wait()
	ada.want(200, "POST", path, map[string]string{"id": "3", "text": "three"}, `"position":3`)
}

func TestARetiredCellLeavesItsAuditLogAndAccounts(t *testing.T) {
	virtual.Test(t, testARetiredCellLeavesItsAuditLogAndAccounts)
}

func testARetiredCellLeavesItsAuditLogAndAccounts(t *testing.T) {
	c := openCells(t, 2, 1)
	c.at(1)
	ada := c.program("ada", true)
	s := c.BeginIn(1)
	ada.want(200, "POST", "/api/conversations/"+s.ID.String()+"/messages", map[string]string{"id": "1", "text": "hello"})
	must.Succeed(t, s.End(t.Context()))
	must.Succeed(t, c.order(1, directory.Closed))
	testnet.Eventually(t, "the cell knows that it is closed", c.all[1].closing)
	if c.order(1, directory.Retired) == nil {
		t.Fatal("a cell with a conversation was retired")
	}
	ada.want(204, "DELETE", ada.asSeen("/api/conversations/"+s.ID.String()), nil)
	ada.await("/api/audit", s.ID.String(), false)
	before := ada.want(200, "GET", "/api/audit", nil, "set up an account", "wrote to the source", "deleted")
	testnet.Eventually(t, "the cell retires", func() bool { return c.order(1, directory.Retired) == nil })
	testnet.Eventually(t, "both cells know it", func() bool { return c.all[1].retired() && !c.all[0].cells.Several() })
	ada.await("/", "has been retired", true)
	c.Stop(1)
	c.at(0)
	if after := ada.want(200, "GET", "/api/audit", nil); after != before {
		t.Errorf("the audit log was\n%s\nand is\n%s", before, after)
	}
}

// A search may stop anywhere in each cell, and paging must still meet every conversation once, in order.
func TestMergedPagesSkipNothing(t *testing.T) {
	var want []string
	held := make([][]newsroom.Summary, 3)
	for i := range 200 {
		s := newsroom.Summary{Active: time.Unix(int64(1000-i/2), 0)}
		s.ID[0] = byte(i)
		want = append(want, s.ID.String())
		held[i*i%7%3] = append(held[i*i%7%3], s)
	}
	var got []string
	cursor := ""
	for first := true; first || cursor != ""; first = false {
		after := must.Get(screens.ParseCursor(cursor))(t)
		var pages []listing
		for cell, all := range held {
			rows := slices.DeleteFunc(slices.Clone(all), func(s newsroom.Summary) bool { return s.Place().Compare(after) <= 0 })
			page := listing{Rows: rows}
			if stop := 2 + 4*cell; len(rows) > stop {
				page = listing{Rows: rows[:stop], Next: screens.CursorOf(rows[stop-1].Place())}
			}
			pages = append(pages, page)
		}
		merged := mergeListings(pages, 10)
		for _, s := range merged.Rows {
			got = append(got, s.ID.String())
		}
		cursor = merged.Next
	}
	if !slices.Equal(got, want) {
		t.Errorf("paging gave %d conversations of %d, or in another order", len(got), len(want))
	}
}

func TestCopiesOfAnAccountMergeInAnyOrder(t *testing.T) {
	then := time.Unix(1000, 0)
	var ranked [][]byte
	for _, a := range []account{
		{Changed: then, Step: 1},
		{Changed: then, Step: 2},
		{Changed: then, Removed: true},
		{Changed: then.Add(time.Second)},
		{Changed: then, Removed: true, Removals: 1},
		{Changed: then.Add(time.Second), Removals: 1},
	} {
		ranked = append(ranked, must.Get(json.Marshal(a))(t))
	}
	for i, a := range ranked {
		for j, b := range ranked {
			if got := mergeValues(accountPrefix, a, b); !slices.Equal(got, ranked[max(i, j)]) {
				t.Errorf("%s and %s merge to %s", a, b, got)
			}
		}
	}
}

// An operator who raises keep_days in one cell's folder has yet to do so in the next.
func TestNoCellDeletesWhatAnotherWouldKeep(t *testing.T) {
	virtual.Test(t, testNoCellDeletesWhatAnotherWouldKeep)
}

func testNoCellDeletesWhatAnotherWouldKeep(t *testing.T) {
	const day = 24 * time.Hour
	c := openCells(t, 2, 1)
	s := c.BeginIn(1)
	s.Say("a tip")
	for node, keep := range []time.Duration{90 * day, 30 * day} {
		c.keep = keep
		c.restart(node)
	}
	c.at(1)
	c.program("ada", true).await("/", "a tip", true)
	c.stranger().await("/healthz", "keep_days", true)
	d := c.all[1]
	c.pass(60 * day)
	must.Succeed(t, d.sweep(t.Context()))
	must.Get(c.Rooms[1].Look(t.Context(), s.ID))(t)
	c.pass(60 * day)
	testnet.Eventually(t, "its deletion", func() bool {
		d.sweep(t.Context())
		return d.catalogue.Card(s.ID) == nil
	})
}

// Editors were shown the later day. A node that restarts has forgotten why.
func TestANodeDeletesNothingUntilItKnowsWhatEveryCellWouldKeep(t *testing.T) {
	virtual.Test(t, testANodeDeletesNothingUntilItKnowsWhatEveryCellWouldKeep)
}

func testANodeDeletesNothingUntilItKnowsWhatEveryCellWouldKeep(t *testing.T) {
	const day = 24 * time.Hour
	c := openCells(t, 2, 1)
	s := c.BeginIn(1)
	s.Say("a tip")
	c.Stop(0)
	c.keep = 30 * day
	c.restart(1)
	d := c.all[1]
	testnet.Eventually(t, "its card, and the time", func() bool {
		_, sure := d.date()
		return sure && d.catalogue.Card(s.ID) != nil && d.node.Owns(d.catalogue.Card(s.ID).Box)
	})
	c.pass(60 * day)
	d.sweep(t.Context())
	must.Get(c.Rooms[1].Look(t.Context(), s.ID))(t)
	c.restart(0)
	testnet.Eventually(t, "its deletion", func() bool {
		d.sweep(t.Context())
		return d.catalogue.Card(s.ID) == nil
	})
}

func TestADownloadFromACellThatIsDownIsAnswered(t *testing.T) {
	virtual.Test(t, testADownloadFromACellThatIsDownIsAnswered)
}

func testADownloadFromACellThatIsDownIsAnswered(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	ada.http.Timeout = 5 * screens.Patience
	s := c.BeginIn(1)
	must.Get(s.Upload(t.Context(), "", "minutes", strings.NewReader("the minutes")))(t)
	must.Succeed(t, s.WaitSent(t.Context()))
	path := "/api/conversations/" + s.ID.String() + "/documents/0"
	c.at(0)
	ada.await(path, "the minutes", true)
	c.Stop(1)
	ada.want(503, "GET", path, nil, "cell 1")
}
