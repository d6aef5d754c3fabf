package newsroom

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

func TestEditorsAreToldOfASalvageThatLeavesNoTraceOfAConversation(t *testing.T) {
	virtual.Test(t, testEditorsAreToldOfASalvageThatLeavesNoTraceOfAConversation)
}

func testEditorsAreToldOfASalvageThatLeavesNoTraceOfAConversation(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.ID()))(t).Over })
	r.damage = func(dir string) { r.garble(dir, "d(r/[a-z]+/"+c.box.String()+"|e/"+conversation.PointerPrefix+")") }
	r.salvage(nil)
	var cards []*Card
	testnet.Eventually(t, "the inbox has something", func() bool {
		all, _ := r.catalogue.Cards(Top)
		cards = slices.Collect(all)
		return len(cards) > 0
	})
	r.awaitChecks()
	id := cards[0].ID
	history := must.Get(r.History(r.ctx, id))(t)
	if initials(history) != "ln" || !bytes.Contains(history[1].Text, []byte("was salvaged on 20")) {
		t.Fatalf("editors see %+v", history)
	}
	if v := must.Get(r.Look(r.ctx, id))(t); v.Unread("ada") != 1 {
		t.Error("it is not unread")
	}
	must.Succeed(t, r.Delete(r.ctx, id))
	r.tip(lanternpost.Secret{1}, 0)

	r.damage = nil
	r.salvage(nil)
	r.awaitChecks()
	if must.Get(r.savedHead(r.ctx, cards[0].Box))(t).Stage != conversation.Absent {
		t.Error("a later restore tells of it again")
	}
}

func TestTheNoteOfASalvageIsInItsOwnCell(t *testing.T) {
	for _, cell := range []wick.Cell{0, 1, 200} {
		if got := boxFor("a name", cell).Cell(); got != cell {
			t.Errorf("that of cell %d is in %d", cell, got)
		}
	}
}

func TestASpareLosesItsTimeOfDayWithTheHead(t *testing.T) {
	virtual.Test(t, testASpareLosesItsTimeOfDayWithTheHead)
}

func testASpareLosesItsTimeOfDayWithTheHead(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, r.Change(r.ctx, c.ID(), Change{Editors: &[]string{"ada"}}))
	must.Succeed(t, callBlur.tell(r.ctx, r.Newsroom, c.box, DayOf(r.now()).Add(2*day)))
	spare := must.Get(conversation.DecodeHead(must.Get(conversation.DecodePage(r.saved(c.box)[conversation.OpenKey]))(t).Spare))(t)
	for _, kept := range []time.Time{spare.Opened, spare.Active, spare.Changed} {
		if !kept.Equal(DayOf(kept)) {
			t.Errorf("the spare still has %v", kept)
		}
	}
}

// saved returns all of a box's records.
func (r *salvagedRoom) saved(box wick.SessionID) records {
	all := records{}
	for record, err := range r.node.Records(r.ctx, box, "") {
		must.Succeed(r.t, err)
		all[record.Key] = record.Value
	}
	return all
}

func (r *salvagedRoom) end(c *tip) {
	must.Succeed(r.t, c.End(r.ctx))
	testnet.Eventually(r.t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.ID()))(r.t).Over })
}

func (c *tip) session() []byte { return new(c.Session().ID())[:] }

const editorsKey = conversation.IDTable + "editors"

// Each conversation was open to all, and then kept from Bob. Some of its records are lost, or as they were before that.
func TestASalvageShowsNoRestrictedConversationToOthers(t *testing.T) {
	virtual.Test(t, testASalvageShowsNoRestrictedConversationToOthers)
}

func testASalvageShowsNoRestrictedConversationToOthers(t *testing.T) {
	r := startSalvagedRoom(t)
	r.damage = r.loseLog
	const head = conversation.HeadKey
	const open = conversation.OpenKey
	cases := []struct {
		lost, behind []string
		ended, state bool // it has ended; its session's state is lost
	}{
		{lost: []string{head}}, {lost: []string{head, open}}, {lost: []string{head, open, editorsKey}},
		{lost: []string{head, open, editorsKey}, ended: true}, {lost: []string{head, open, editorsKey}, state: true},
		{behind: []string{head}}, {behind: []string{head}, ended: true}, {behind: []string{head, open}},
		{behind: []string{head}, lost: []string{editorsKey}}, {behind: []string{open}, lost: []string{head, editorsKey}},
	}
	harm := map[wick.SessionID]records{}
	tips := make([]*tip, len(cases))
	var all sync.WaitGroup
	for i := range cases {
		all.Go(func() { tips[i] = r.tip(lanternpost.Secret{byte(i)}, 0) })
	}
	all.Wait()
	for i, c := range cases {
		if c.ended {
			r.end(tips[i])
		}
		before := r.saved(tips[i].box)
		must.Succeed(t, r.Change(r.ctx, tips[i].ID(), Change{Editors: &[]string{"ada"}}))
		left := records{}
		for _, key := range c.lost {
			left[key] = nil
		}
		for _, key := range c.behind {
			left[key] = before[key]
		}
		if c.state {
			left[itsState] = tips[i].session()
		}
		harm[tips[i].box] = left
	}
	r.salvage(harm)
	r.awaitChecks()
	for i, c := range tips {
		if h := must.Get(r.savedHead(r.ctx, c.box))(t); h.Stage != conversation.Live || h.Admits("bob") || !h.Admits(conversation.Salvaged) {
			t.Errorf("case %d is at stage %d, and kept to %q", i, h.Stage, h.Editors)
		}
		r.download(c.ID())
	}
}

// No editor has opened it, and the checks have yet to reach it.
func TestAHeadThatASalvageMayHaveLeftBehindIsNotReadUntilItIsChecked(t *testing.T) {
	virtual.Test(t, testAHeadThatASalvageMayHaveLeftBehindIsNotReadUntilItIsChecked)
}

func testAHeadThatASalvageMayHaveLeftBehindIsNotReadUntilItIsChecked(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	r.end(c)
	before := r.saved(c.box)
	must.Succeed(t, r.Change(r.ctx, c.ID(), Change{Editors: &[]string{"ada"}}))
	r.damage = r.loseLog
	r.unwatched = true
	r.salvage(map[wick.SessionID]records{c.box: {conversation.HeadKey: before[conversation.HeadKey], itsState: c.session()}})
	if s := must.Get(r.Summary(r.ctx, &Card{Place: Place{ID: c.ID()}, Box: c.box}))(t); s != nil && s.Admits("bob") {
		t.Errorf("a list would show %q", s.Preview)
	}
}

// Nothing else has such a conversation take a step, and an editor has no reason to open it.
func TestATipIsListedThoughItsSessionIsGoneAndItsHeadBehind(t *testing.T) {
	virtual.Test(t, testATipIsListedThoughItsSessionIsGoneAndItsHeadBehind)
}

func testATipIsListedThoughItsSessionIsGoneAndItsHeadBehind(t *testing.T) {
	r := startSalvagedRoom(t)
	c := &tip{Conversation: r.open(lanternpost.Secret{}, false)}
	c.box = boxOf(c.Conversation)
	empty := r.saved(c.box)[conversation.HeadKey]
	must.Get(c.Send(r.ctx, "", []byte("a tip")))(t)
	r.end(c)
	r.salvage(map[wick.SessionID]records{c.box: {conversation.HeadKey: empty, itsState: c.session()}})
	testnet.Eventually(t, "the inbox has the tip", func() bool {
		card := r.catalogue.Card(c.ID())
		return card != nil && card.Filing().Arrived
	})
}

func TestAConversationThatLosesItsHeadAndItsPointerIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		lost records
		harm harm
	}{
		"by its spare": {records{conversation.HeadKey: nil}, harm{editors: "d1234n", returned: "d1234"}},
		"by its pages": {records{conversation.HeadKey: nil, conversation.OpenKey: nil}, harm{editors: "d12ln"}},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			source := r.tip(lanternpost.Secret{}, 0)
			r.end(source)
			r.point(source.secret.ID(), wick.SessionID{})
			c.lost[itsState] = source.session()
			r.salvage(map[wick.SessionID]records{source.box: c.lost})
			c.harm.ended = true
			c.harm.records = map[string]int{}
			r.goOn(c.harm, source)
		})
	}
}

// The node has started, and has yet to check the cell.
func TestALostPointerIsNotTakenForAnUnusedCodename(t *testing.T) {
	virtual.Test(t, testALostPointerIsNotTakenForAnUnusedCodename)
}

func testALostPointerIsNotTakenForAnUnusedCodename(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	c.Close()
	r.point(c.secret.ID(), wick.SessionID{})
	r.unwatched = true
	r.salvage(nil)
	sources := []*lanternpost.Conversation{r.dial(c.secret, true), r.dial(c.secret, false)}
	briefly, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	for i, source := range sources {
		if err := source.WaitReady(briefly); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("source %d is told %v", i, err)
		}
	}
	sources[0].Close()
	go r.Watch(r.ctx)
	must.Succeed(t, sources[1].WaitReady(r.ctx))
	if got := initials(must.Get(sources[1].History(r.ctx))(t)); got != "d1234" {
		t.Errorf("the codename leads to %q", got)
	}
}

// Its restriction was deleted with it, and only the deletion of some other records is undone.
func TestScrapsOfADeletedConversationAreNotShownToThoseItWasKeptFrom(t *testing.T) {
	virtual.Test(t, testScrapsOfADeletedConversationAreNotShownToThoseItWasKeptFrom)
}

func testScrapsOfADeletedConversationAreNotShownToThoseItWasKeptFrom(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	id := c.ID()
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	old := r.saved(c.box)
	maps.DeleteFunc(old, func(key string, _ []byte) bool {
		return key == conversation.HeadKey || key == conversation.OpenKey || key == editorsKey
	})
	must.Succeed(t, r.Delete(r.ctx, id))
	r.point(c.secret.ID(), c.box)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.box: old})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, c.box))(t); h.Stage != conversation.Live || h.Admits("bob") || !h.Admits(conversation.Salvaged) {
		t.Errorf("at stage %d, it is kept to %q", h.Stage, h.Editors)
	}
	if _, err := r.Find(r.ctx, c.secret.ID()); err != ErrNotFound {
		t.Errorf("its codename gives %v", err)
	}
}

func TestADeletedConversationThatIsBackLeavesTheCodenameToANewOne(t *testing.T) {
	for _, name := range []string{"that is whole", "that has lost its head", "that has lost its pointer"} {
		virtual.Run(t, name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			deleted := r.tip(lanternpost.Secret{}, 0)
			must.Succeed(t, r.Change(r.ctx, deleted.ID(), Change{Editors: &[]string{"bob"}}))
			harm := map[wick.SessionID]records{deleted.box: r.saved(deleted.box)}
			must.Succeed(t, r.Expire(r.ctx, deleted.ID(), r.now().Add(day))) // which leaves no memo
			anew := r.tip(deleted.secret, 0)
			must.Succeed(t, r.Change(r.ctx, anew.ID(), Change{Editors: &[]string{"ada"}}))
			if name == "that has lost its head" {
				harm[anew.box] = records{conversation.HeadKey: nil}
			} else if name == "that has lost its pointer" {
				r.point(anew.secret.ID(), deleted.box)
			}
			r.damage = r.loseLog
			r.salvage(harm)
			r.awaitChecks()
			if id := must.Get(r.Find(r.ctx, anew.secret.ID()))(t); id != anew.ID() || must.Get(r.Look(r.ctx, id))(t).Admits("bob") {
				t.Error("the codename leads to the deleted one, or that one's editor sees the new one")
			}
			if v := must.Get(r.Look(r.ctx, deleted.ID()))(t); !v.Apart {
				t.Errorf("the deleted one is %+v", v.Summary)
			}
			must.Succeed(t, r.Delete(r.ctx, deleted.ID()))
			r.download(anew.ID())
		})
	}
}

func TestASalvageThatUndoesAVoidingHeedsItsMemo(t *testing.T) {
	virtual.Test(t, testASalvageThatUndoesAVoidingHeedsItsMemo)
}

func testASalvageThatUndoesAVoidingHeedsItsMemo(t *testing.T) {
	r := startSalvagedRoom(t)
	must.Succeed(t, r.Archive().Claim(r.ctx))
	c := r.tip(lanternpost.Secret{}, 0)
	r.awaitChecks()
	before := r.saved(c.box)
	must.Succeed(t, c.Void(r.ctx))
	r.awaitChores(r.ctx, c.box, time.Minute)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.box: before})
	if err := r.dial(c.secret, true).WaitReady(r.ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

// The head is from before the return, and so names a session that is gone.
func TestAHeadFromBeforeAReturnTakesNothingOfTheLaterSessionForItsOwn(t *testing.T) {
	virtual.Test(t, testAHeadFromBeforeAReturnTakesNothingOfTheLaterSessionForItsOwn)
}

func testAHeadFromBeforeAReturnTakesNothingOfTheLaterSessionForItsOwn(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	before := r.saved(c.box)
	c.Close()
	back := r.open(c.secret, true)
	must.Get(back.Send(r.ctx, "", []byte("5")))(t)
	must.Succeed(t, back.WaitSent(r.ctx))
	r.salvage(map[wick.SessionID]records{c.box: before})
	testnet.Eventually(t, "its source is told", func() bool { return back.Session().Err() != nil })
	if _, got := r.shown(c.box); got != "d1234ln" {
		t.Errorf("editors see %q", got)
	}
}
