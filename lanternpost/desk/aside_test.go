package desk

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

var floodSeeds = flag.Int("flood-seeds", 4, "how many stories of floods to tell")

// A floodStory is a newsroom that is cleared of floods, and the tips that must outlast that.
type floodStory struct {
	*campus
	ada  *client
	dice *rand.Rand
	tips map[*rig.Source]string
	// order has every source that has written, whether or not its tip must last.
	order   []*rig.Source
	restore func()
}

func (s *floodStory) anyView() string { return screens.Views[s.dice.IntN(len(screens.Views))].Key }

func (s *floodStory) anyTip() *rig.Source {
	s.order = slices.DeleteFunc(s.order, func(source *rig.Source) bool { return s.tips[source] == "" })
	if len(s.order) == 0 {
		s.write()
	}
	return s.order[s.dice.IntN(len(s.order))]
}

func (s *floodStory) write() {
	source := s.Begin()
	text := fmt.Sprintf("cheap watches %d", 100_000+s.dice.IntN(900_000))
	s.tip(source, text)
	s.tips[source] = text
	s.order = append(s.order, source)
	s.ada.await("/", text, true)
}

func (s *floodStory) purge() {
	window := Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}
	s.ada.want(200, "POST", "/api/purge", Purge{Window: window, Unread: s.dice.IntN(3) > 0})
}

// actOnAll may be refused, as when nothing matches.
func (s *floodStory) actOnAll(do string) func() {
	return func() {
		for _, view := range []string{s.anyView(), []string{screens.ViewInbox, screens.ViewSpam}[s.dice.IntN(2)]} {
			s.ada.do("POST", "/bulk", url.Values{"do": {do}, "all": {"on"}, "view": {view}, "sure": {"1"}})
		}
	}
}

func (s *floodStory) deleteOneThatIsShown() {
	source := s.anyTip()
	asking := s.ada.want(200, "POST", "/bulk", s.ada.ticked("/c/"+source.ID.String(), source.ID, "delete"))
	s.ada.confirm(asking, "1 conversation: deleted")
	delete(s.tips, source)
}

func (s *floodStory) comeBack() {
	source := s.anyTip()
	again := s.Open(lanternpost.Config{Secret: source.Config.Secret, Return: true})
	must.Succeed(s.t, again.WaitReady(s.t.Context()))
	s.ada.await("/?view=aside", source.ID.String(), false)
}

// backUpOrRestore excuses the tips that came after the backup.
func (s *floodStory) backUpOrRestore() {
	if s.restore != nil {
		s.restore()
		s.restore = nil
		return
	}
	held := slices.Clone(s.order)
	restore := s.endLog(0)
	s.restore = func() {
		restore()
		for source := range s.tips {
			if !slices.Contains(held, source) {
				delete(s.tips, source)
			}
		}
	}
}

func (s *floodStory) check(after string) {
	for source, text := range s.tips {
		if status, page := s.ada.do("GET", "/api/conversations/"+source.ID.String(), nil); !strings.Contains(page, text) {
			s.t.Fatalf("after %s, a tip that no editor has deleted gives %d: %s", after, status, page)
		}
		testnet.Eventually(s.t, "a search finds the tip after "+after, func() bool {
			return slices.ContainsFunc(screens.Views, func(view screens.View) bool {
				_, found := s.ada.do("GET", "/api/conversations?"+url.Values{"view": {view.Key}, "q": {text}}.Encode(), nil)
				return strings.Contains(found, source.ID.String())
			})
		})
	}
}

// The calendar's own seeded test has the other way in which a tip may go: by its age.
func TestATipIsDestroyedOnlyByAnEditorWhoWasShownIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*floodSeeds) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			folder := newsroom.Folder(t.TempDir())
			c := openCellsOn(t, 1, 1, folder)
			s := &floodStory{campus: c, ada: c.program("ada", true), dice: rand.New(rand.NewPCG(seed, 0)), tips: map[*rig.Source]string{}}
			c.backUpArchive(folder)
			steps := []struct {
				name string
				do   func()
			}{
				{"a tip", s.write}, {"a tip", s.write}, {"a purge", s.purge}, {"a purge", s.purge},
				{"deleting all", s.actOnAll("delete")}, {"calling all spam", s.actOnAll("spam")},
				{"marking all as read", s.actOnAll("read")}, {"calling none spam", s.actOnAll("unspam")},
				{"a deletion", s.deleteOneThatIsShown}, {"a return", s.comeBack}, {"a backup or a restore", s.backUpOrRestore},
			}
			s.write()
			for range 24 {
				step := steps[s.dice.IntN(len(steps))]
				step.do()
				s.check(step.name)
			}
		})
	}
}

// spoolOf returns the bytes of a conversation's records, by table.
func (c *campus) spoolOf(s *rig.Source) map[string]int {
	sizes := map[string]int{}
	for r, err := range c.Rooms[0].Node().Records(c.t.Context(), s.Box(), "") {
		must.Succeed(c.t, err)
		table, _, _ := strings.Cut(r.Key, "/")
		sizes[table] += len(r.Value)
	}
	return sizes
}

func TestSettingAsideFreesTheSeatAndTheSpool(t *testing.T) {
	virtual.Test(t, testSettingAsideFreesTheSeatAndTheSpool)
}

func testSettingAsideFreesTheSeatAndTheSpool(t *testing.T) {
	cfg := newsroom.Config{Archive: newsroom.Folder(t.TempDir())}
	cfg.Intake.Admit = 3
	c := openCellsWith(t, 1, 1, cfg)
	ctx := t.Context()
	ada := c.program("ada", true)
	real := c.Begin()
	must.Get(real.Upload(ctx, "", "ledger.csv", strings.NewReader("the ledger")))(t)
	must.Succeed(t, real.WaitSent(ctx))
	page, api := c.tip(real, "the harbour contract")
	flood := []*rig.Source{c.Begin(), c.Begin()}
	for _, s := range flood {
		s.Say(strings.Repeat("cheap watches ", 1000))
		c.tip(s, "cheap watches")
	}
	testnet.Eventually(t, "every seat is taken", c.Rooms[0].Node().AtCapacity)

	purge := Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}
	ada.want(200, "POST", "/api/purge", purge, `"conversations":3,"aside":3`)
	purged := time.Now()
	for _, s := range flood {
		testnet.Eventually(t, "its entries leave the spool", func() bool { return c.spoolOf(s)["log"] == 0 })
		if left := c.spoolOf(s); left["head"] > 512 || len(left) > 1 {
			t.Errorf("the spool still has %v", left)
		}
	}
	c.tip(c.Begin(), "a newcomer")
	if waited := time.Since(purged); waited > 30*time.Second {
		t.Errorf("the room was free only after %v", waited)
	}
	ada.await("/", "Inbox <span>1</span>", true)
	ada.want(200, "POST", "/api/survey", purge.Window, `"unread":1,"kept":0`)
	ada.want(200, "GET", "/?q=harbour", nil, "Something in Set aside has those words", "view=aside")
	ada.want(200, "GET", "/?view=aside&q=harbour", nil, page)
	ada.want(200, "GET", api, nil, `"aside":true`)
	ada.want(200, "GET", api+"/documents/0", nil, "the ledger")

	again := c.Open(lanternpost.Config{Secret: real.Config.Secret, Return: true})
	must.Succeed(t, again.WaitReady(ctx))
	ada.await("/?view=unread", page, true)
	if history := must.Get(again.History(ctx))(t); len(history) != 2 {
		t.Errorf("the source is given %+v", history)
	}
}

func TestAFloodOfSmallDocumentsLeavesRoomForARealOne(t *testing.T) {
	virtual.Test(t, testAFloodOfSmallDocumentsLeavesRoomForARealOne)
}

func testAFloodOfSmallDocumentsLeavesRoomForARealOne(t *testing.T) {
	c := openCellsWith(t, 1, 1, newsroom.Config{Archive: newsroom.Folder(t.TempDir()), Intake: intake.Config{SpoolMiB: 8}})
	ada := c.program("ada", true)
	// send returns how many of 20 more documents get a receipt, one after the other.
	send := func(s *rig.Source) (n int) {
		for ; n < 20; n++ {
			must.Get(s.Upload(t.Context(), "", "page", strings.NewReader(fmt.Sprint(n))))(t)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if s.WaitSent(ctx) != nil {
				break
			}
		}
		return n
	}
	if n := send(c.Begin()); n != 20 {
		t.Errorf("an empty spool takes %d documents", n)
	}
	for i := range 18 { // as the records of a flood's first conversations would
		must.Succeed(t, c.Rooms[0].Node().Swap(t.Context(), intake.Entry{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 120<<10)}))
	}
	time.Sleep(5 * time.Second)
	flood := c.Begin()
	if n := send(flood); n != 16 {
		t.Errorf("a spool that is a quarter full takes %d of a stranger's documents", n)
	}
	ada.want(200, "POST", "/api/purge", Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}, `"aside":2`)
	testnet.Eventually(t, "its entries leave the spool", func() bool { return c.spoolOf(flood)["log"] == 0 })
	if left := c.spoolOf(flood); left["document"] > 7<<10 {
		t.Errorf("the spool still has %v", left)
	}
	ada.want(200, "GET", "/api/conversations/"+flood.ID.String()+"/documents/15", nil, "15")

	source := c.Begin()
	if n := send(source); n != 16 {
		t.Errorf("after the flood a source sends %d documents", n)
	}
	ada.want(200, "POST", "/api/conversations/"+source.ID.String()+"/messages", map[string]any{"id": "1", "text": "Go on"})
	if n := send(source); n != 20 || source.WaitSent(t.Context()) != nil {
		t.Errorf("once it is answered it sends %d more", n)
	}
	ada.await("/", "37 documents", true)
}

func TestAnEditorBringsBackWhatWasSetAside(t *testing.T) {
	virtual.Test(t, testAnEditorBringsBackWhatWasSetAside)
}

func testAnEditorBringsBackWhatWasSetAside(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	purge := Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}
	for name, takeUp := range map[string]func(page, api string){
		"the button": func(page, _ string) { ada.want(200, "POST", page+"/file", url.Values{"do": {"back"}}) },
		"a script":   func(_, api string) { ada.want(204, "PATCH", ada.asSeen(api), map[string]any{"spam": false}) },
		"a label":    func(_, api string) { ada.want(204, "PATCH", ada.asSeen(api), map[string]any{"label": "port"}) },
		"a reply": func(_, api string) {
			ada.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "Go on"})
		},
	} {
		page, api := c.tip(c.Begin(), name)
		ada.await("/", page, true)
		asking := ada.want(200, "POST", "/bulk", url.Values{"do": {"delete"}, "all": {"on"}, "q": {name}}, "<h1>Set aside")
		ada.confirm(asking, "1 conversation: set aside.")
		ada.await("/?view=aside", page, true)
		ada.want(400, "POST", "/bulk", url.Values{"do": {"delete"}, "all": {"on"}, "view": {"aside"}, "sure": {"1"}}, "set aside already")
		takeUp(page, api)
		ada.await("/", page, true)
		ada.want(200, "POST", "/api/purge", purge, `"conversations":0`)
	}
	if log := ada.want(200, "GET", "/api/audit", nil, `"set aside"`, `"brought back"`); strings.Contains(log, `"deleted"`) {
		t.Errorf("the audit log tells of a deletion: %s", log)
	}
}

func TestAllThatMatchSaysWhatItSparedAndWhy(t *testing.T) {
	virtual.Test(t, testAllThatMatchSaysWhatItSparedAndWhy)
}

func testAllThatMatchSaysWhatItSparedAndWhy(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	_, answered := c.tip(c.Begin(), "watches are smuggled")
	ada.want(200, "POST", answered+"/messages", map[string]any{"id": "1", "text": "Go on"})
	_, labelled := c.tip(c.Begin(), "the harbour")
	ada.want(204, "PATCH", ada.asSeen(labelled), map[string]any{"label": "watches"})
	unticked := c.Begin()
	c.tip(unticked, "watches were the bribe")
	flood, _ := c.tip(c.Begin(), "cheap watches")
	ada.await("/", flood, true)

	form := url.Values{"do": {"delete"}, "all": {"on"}, "q": {"watches"}, "shown": {unticked.ID.String()}}
	ada.confirm(ada.want(200, "POST", "/bulk", form), "1 conversation: set aside.", "1 conversation: spared, for having no tick",
		"1 conversation: spared, because an editor has written", "1 conversation: spared, because only a label", ">Spared<")
	ada.await("/", "Inbox <span>3</span>", true)
}
