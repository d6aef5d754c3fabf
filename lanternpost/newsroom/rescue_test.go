package newsroom

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// In each case the salvage undoes the deletion of the first session's records, and the later loses its copy of the document.
func TestAnOnlyCopyIsKeptWhateverHasBecomeOfTheSessionThatCopiedIt(t *testing.T) {
	for _, name := range []string{"void", "untidy", "untidy and voiding", "frozen", "headless", "headless in line", "headless and void"} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			first := r.tip(lanternpost.Secret{}, minStored)
			id := first.secret.ID()
			old, later := r.returnedFrom(first, true)
			must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
			void := strings.HasSuffix(name, "void")
			if void {
				must.Get(callChoose.ask(r.ctx, r.Newsroom, later, format.Void))(t)
				testnet.Eventually(t, "it is void", func() bool { return len(must.Get(r.line(r.ctx, id))(t).sessions) == 0 })
			}
			h := must.Get(r.savedHead(r.ctx, later))(t)
			switch name {
			case "untidy", "untidy and voiding":
				h.Tidy = first.session
				h.Voiding = name != "untidy"
				void = h.Voiding
				r.unwatched = true // so that it tidies first
			case "frozen":
				h.Stage = frozen
				r.putInLine(id)
			case "headless in line":
				r.putInLine(id, first.session, later)
			}
			if strings.HasPrefix(name, "headless") {
				delete(old, ledger.Head)
			}
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{first.session: old, later: {documentKey(0): nil, ledger.Head: encode(h.fields)}})
			if r.unwatched {
				must.Succeed(t, r.settle(r.ctx, later))
				go r.Watch(r.ctx)
			}
			r.awaitChecks()
			kept := must.Get(r.savedHead(r.ctx, first.session))(t)
			if kept.Stage != live || kept.ID == id || kept.Admits("bob") || kept.Void != void {
				t.Fatalf("the only copy is at stage %d: %+v", kept.Stage, kept.Summary)
			}
			testnet.Eventually(t, "it is listed apart", func() bool { return r.catalogue.Card(kept.ID) != nil })
			r.download(kept.ID)
			if held := must.Get(r.Holds(r.ctx, id))(t); held == (void || name == "frozen") {
				t.Errorf("the codename has a conversation: %v", held)
			}
		})
	}
}

// A segment says only where it ends, so one that is folded after a loss hides the gap before it.
func TestAnOnlyCopyIsKeptThoughTheLaterSessionHasFoldedPastItsLoss(t *testing.T) {
	for name, lost := range map[string]bool{"nothing is lost": false, "the first page is lost": true} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			first := r.tip(lanternpost.Secret{}, 0)
			old, later := r.returnedFrom(first, true)
			if lost {
				r.salvage(map[wick.SessionID]records{later: {old.pages()[0]: nil}})
				r.awaitChecks()
			}
			testnet.Eventually(t, "it is folded", func() bool {
				must.Get(r.fold(r.ctx, later))(t)
				h := must.Get(r.savedHead(r.ctx, later))(t)
				return h.folded() >= 6
			})
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{first.session: old})
			r.awaitChecks()
			if h := must.Get(r.savedHead(r.ctx, first.session))(t); h.holding() != lost {
				t.Errorf("the first session is at stage %d", h.Stage)
			}
		})
	}
}

// pages returns the keys of the log, in order.
func (all records) pages() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(key string) bool { return !strings.HasPrefix(key, ledger.Log) })
}

// scrapHasOnlyCopy brings back the first session's full pages, and takes the second of those from the later session.
// That may have folded all that it has left.
func (r *salvagedRoom) scrapHasOnlyCopy(folded bool) {
	t := r.t
	first := r.tip(lanternpost.Secret{}, 0)
	old, later := r.returnedFrom(first, true)
	pages := old.pages()
	lost := records{pages[1]: nil}
	if folded {
		r.salvage(map[wick.SessionID]records{later: lost})
		r.awaitChecks()
		must.Get(r.fold(r.ctx, later))(t)
	}
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{first.session: {pages[0]: old[pages[0]], pages[1]: old[pages[1]]}, later: lost})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, first.session))(t); h.Stage != live || !h.Apart || h.Admits("bob") {
		t.Errorf("the only copy is at stage %d: %+v", h.Stage, h.Summary)
	}
}

func TestAScrapIsShownIfTheSessionThatCopiedItHasLostSomeOfIt(t *testing.T) {
	startSalvagedRoom(t).scrapHasOnlyCopy(false)
}

func TestAScrapIsShownThoughTheSessionThatCopiedItHasFoldedItsStart(t *testing.T) {
	startSalvagedRoom(t).scrapHasOnlyCopy(true)
}

// The stranger was returned to, has folded the scrap's positions, and has deleted a document where the scrap has one.
func TestAScrapIsNotHiddenBehindAnotherSourcesConversation(t *testing.T) {
	for _, table := range []string{documentTable, ledger.Log} {
		t.Run(table, func(t *testing.T) {
			r := startSalvagedRoom(t)
			stranger := r.open(lanternpost.Secret{1}, false)
			must.Get(stranger.Upload(r.ctx, "", "other", strings.NewReader("other")))(t)
			id := lanternpost.Secret{1}.ID()
			must.Succeed(t, stranger.WaitSent(r.ctx))
			testnet.Eventually(t, "it is first", func() bool { return must.Get(r.Look(r.ctx, id))(t).Entries == 1 })
			for range 4 {
				must.Get(stranger.Send(r.ctx, "", []byte("other")))(t)
			}
			must.Succeed(t, stranger.WaitSent(r.ctx))
			testnet.Eventually(t, "it is filed", func() bool { return must.Get(r.Look(r.ctx, id))(t).Entries == 5 })
			_, later := r.returnedFrom(&tip{Conversation: stranger, secret: lanternpost.Secret{1}, session: stranger.Session().ID()}, false)
			must.Succeed(t, r.DeleteDocument(r.ctx, id, 0))
			testnet.Eventually(t, "it is folded", func() bool {
				must.Get(r.fold(r.ctx, later))(t)
				h := must.Get(r.savedHead(r.ctx, later))(t)
				return h.folded() >= 6
			})

			c := r.tip(lanternpost.Secret{}, 0)
			c.Close()
			lost := records{itsState: nil}
			for _, other := range append(tables, ledger.Head) {
				for record, err := range r.node.Records(r.ctx, c.session, other) {
					must.Succeed(t, err)
					if other != table || record.Key == openKey {
						lost[record.Key] = nil
					}
				}
			}
			r.putInLine(c.secret.ID())
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{c.session: lost})
			r.awaitChecks()
			if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage != live || h.Admits("bob") {
				t.Errorf("the only copy is at stage %d: %+v", h.Stage, h.Summary)
			}
		})
	}
}

// leaveDuringTheChecks takes their first step by hand, in which a copy goes live. The later session then leaves the codename.
func (r *salvagedRoom) leaveDuringTheChecks(rescue func(*Newsroom, context.Context, Ref, wick.SessionID) error, leave func(id lanternpost.ID, later wick.SessionID)) {
	t := r.t
	first := r.tip(lanternpost.Secret{}, minStored)
	id := first.secret.ID()
	old, later := r.returnedFrom(first, true)
	r.damage = r.loseLog
	r.unwatched = true
	r.salvage(map[wick.SessionID]records{first.session: old, later: {documentKey(0): nil}})
	must.Succeed(t, rescue(r.Newsroom, r.ctx, Ref{id, first.session}, later))
	leave(id, later)
	testnet.Eventually(t, "it has left the codename", func() bool { return must.Get(r.savedHead(r.ctx, later))(t).ID != id })
	go r.Watch(r.ctx)
	r.awaitChecks()
	if kept := must.Get(r.savedHead(r.ctx, first.session))(t); kept.Stage != live || kept.ID == id {
		t.Errorf("the only copy is at stage %d, and has the codename: %v", kept.Stage, kept.ID == id)
	}
}

func TestARescuedCopyGivesUpACodenameThatIsVoidedDuringTheChecks(t *testing.T) {
	r := startSalvagedRoom(t)
	r.leaveDuringTheChecks((*Newsroom).purgeCopied, r.voidLater)
}

func TestACopyWhoseRescueIsCutShortGivesUpAVoidedCodename(t *testing.T) {
	r := startSalvagedRoom(t)
	r.leaveDuringTheChecks(r.onlyThaw, r.voidLater)
}

func TestARescuedCopyGivesUpACodenameWhoseConversationIsDeletedDuringTheChecks(t *testing.T) {
	r := startSalvagedRoom(t)
	r.leaveDuringTheChecks((*Newsroom).purgeCopied, r.deleteLater)
}

func TestACopyWhoseRescueIsCutShortGivesUpADeletedConversationsCodename(t *testing.T) {
	if known.Bug(t, 698) {
		return
	}
	r := startSalvagedRoom(t)
	r.leaveDuringTheChecks(r.onlyThaw, r.deleteLater)
}

// onlyThaw is a rescue whose desk stops after its first call.
func (r *salvagedRoom) onlyThaw(n *Newsroom, ctx context.Context, first Ref, _ wick.SessionID) error {
	h := must.Get(n.savedHead(ctx, first.Session))(r.t)
	return callThaw.tell(ctx, n, first.Session, thawing{Queued: h.Queued})
}

func (r *salvagedRoom) voidLater(_ lanternpost.ID, later wick.SessionID) {
	must.Get(callChoose.ask(r.ctx, r.Newsroom, later, format.Void))(r.t)
}

func (r *salvagedRoom) deleteLater(id lanternpost.ID, later wick.SessionID) {
	r.heldBefore.Store(0) // as it is once the cell has looked for others
	must.Succeed(r.t, callDelete.to(r.ctx, r.Newsroom, about(r.ctx, id, deletion{}))(later))
	must.Succeed(r.t, r.settle(r.ctx, later))
}

// It is listed from then on, so an editor may delete it before the checks have divided any parts.
func TestACopyIsSetApartWithNoneOfTheLaterSessionsParts(t *testing.T) {
	r := startSalvagedRoom(t)
	first := r.tip(lanternpost.Secret{}, minStored)
	id := first.secret.ID()
	old, later := r.returnedFrom(first, true)
	r.damage = r.loseLog
	r.unwatched = true
	r.salvage(map[wick.SessionID]records{first.session: old, later: {old.pages()[0]: nil}})
	must.Succeed(t, r.purgeCopied(r.ctx, Ref{id, first.session}, later))
	kept := must.Get(r.savedHead(r.ctx, first.session))(t)
	owner := must.Get(r.savedHead(r.ctx, later))(t)
	shares := shareAny(must.Get(r.namesOfParts(r.ctx, first.session, &kept))(t), must.Get(r.namesOfParts(r.ctx, later, &owner))(t))
	if kept.Stage != live || kept.ID == id || shares {
		t.Errorf("the copy is at stage %d, shares parts: %v, and has the codename: %v", kept.Stage, shares, kept.ID == id)
	}
}

// Each is to be held against the latest, and one that has been set apart would be taken for that.
func TestTheEarliestOfSeveralCopiesIsCheckedFirst(t *testing.T) {
	c := newCatalogue()
	for returns := range 4 {
		c.note(wick.SessionID{byte(9 - returns)}, &head{Stage: frozen, Summary: Summary{Returns: returns}})
	}
	var order []int32
	for _, card := range c.overtaken() {
		order = append(order, card.returns)
	}
	if !slices.Equal(order, []int32{0, 1, 2}) {
		t.Errorf("they are checked in the order %v", order)
	}
}

// salvageThree brings back two earlier sessions. The last has lost a document, which both have. Bob was let in after the first.
// If the last has yet to tidy, it rescues the second before any checks, which are then left for the caller to begin.
func (r *salvagedRoom) salvageThree(untidy bool) (first, second, last wick.SessionID) {
	t := r.t
	c := r.tip(lanternpost.Secret{}, minStored)
	id := c.secret.ID()
	first = c.session
	must.Get(r.fold(r.ctx, first))(t)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	oldest, second := r.returnedFrom(c, true)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada", "bob"}}))
	c.session = second
	old, last := r.returnedFrom(c, true)
	h := must.Get(r.savedHead(r.ctx, last))(t)
	if untidy {
		h.Tidy = second
		r.unwatched = true
	}
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{first: oldest, second: old, last: {documentKey(0): nil, ledger.Head: encode(h.fields)}})
	if untidy {
		must.Succeed(t, r.settle(r.ctx, last))
	}
	return first, second, last
}

func TestTheFirstOfThreeSessionsHoldsNoLaterOneToItsRestriction(t *testing.T) {
	for name, untidy := range map[string]bool{"tidy": false, "untidy": true} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			_, second, last := r.salvageThree(untidy)
			if untidy {
				go r.Watch(r.ctx)
			}
			r.awaitChecks()
			for which, session := range map[string]wick.SessionID{"second": second, "last": last} {
				h := must.Get(r.savedHead(r.ctx, session))(t)
				if !h.Admits("bob") || h.Admits("cy") || h.Apart != (session == second) {
					t.Errorf("the %s is for %v, and is apart: %v", which, h.Editors, h.Apart)
				}
			}
			r.download(apartID(second))
		})
	}
}

// The second has been set apart already, and looks like one that has voided the codename.
func TestTheFirstOfThreeSessionsIsNeverListedWithTheLastOnesParts(t *testing.T) {
	r := startSalvagedRoom(t)
	first, second, last := r.salvageThree(true)
	for _, session := range []wick.SessionID{first, second, last} {
		h := must.Get(r.savedHead(r.ctx, session))(t)
		r.catalogue.note(session, &h)
	}
	must.Succeed(t, r.dismiss(r.ctx, Ref{lanternpost.Secret{}.ID(), first}))
	kept := must.Get(r.savedHead(r.ctx, first))(t)
	owner := must.Get(r.savedHead(r.ctx, last))(t)
	if shareAny(must.Get(r.namesOfParts(r.ctx, first, &kept))(t), must.Get(r.namesOfParts(r.ctx, last, &owner))(t)) {
		t.Errorf("it shares parts at stage %d, and is apart: %v", kept.Stage, kept.Apart)
	}
}

// Neither counts a return, and both are apart, so their IDs say which owns the document.
func TestAHeadMadeAfreshIsHeldToTheRestrictionOfAFirstSessionThatIsSetApart(t *testing.T) {
	r := startSalvagedRoom(t)
	var first, later wick.SessionID
	var old records
	var secret lanternpost.Secret
	for bytes.Compare(first[:], later[:]) >= 0 {
		secret[0]++
		c := r.tip(secret, minStored)
		first = c.session
		must.Succeed(t, r.Change(r.ctx, secret.ID(), Change{Editors: &[]string{"ada"}}))
		old, later = r.returnedFrom(c, true)
	}
	r.damage = r.loseLog
	r.putInLine(secret.ID())
	r.salvage(map[wick.SessionID]records{first: old, later: {ledger.Head: nil, openKey: nil, editorsKey: nil}})
	r.awaitChecks()
	for which, session := range map[string]wick.SessionID{"first": first, "later": later} {
		if h := must.Get(r.savedHead(r.ctx, session))(t); h.Stage != live || h.Admits("bob") {
			t.Errorf("at stage %d, the %s is kept to %q", h.Stage, which, h.Editors)
		}
	}
}

// Both began on one day, whose times are forgotten, and the new one has more returns.
func TestACopyOfAVoidedConversationIsNotHeldAgainstANewOneUnderItsCodename(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, minStored)
	id := c.secret.ID()
	must.Get(r.Send(r.ctx, id, Message{Text: []byte("only in this conversation"), Note: true}))(t)
	old, voided := r.returnedFrom(c, true)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	r.voidLater(id, voided)
	testnet.Eventually(t, "it is void", func() bool { return len(must.Get(r.line(r.ctx, id))(t).sessions) == 0 })
	anew := r.tip(c.secret, 0)
	for range 2 {
		_, anew.session = r.returnedFrom(anew, false)
	}
	harm := map[wick.SessionID]records{c.session: old}
	for _, session := range []wick.SessionID{voided, anew.session} {
		h := must.Get(r.savedHead(r.ctx, session))(t)
		h.Opened = DayOf(h.Opened)
		harm[session] = records{ledger.Head: encode(h.fields)}
	}
	r.damage = r.loseLog
	r.salvage(harm)
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage == live {
		t.Errorf("a copy that has nothing of its own is listed: %+v", h.Summary)
	}
}

// The later session is over, so only the check of its place makes its head again.
func TestAnOnlyCopyIsKeptThoughItIsInLineBeforeASessionThatHasLostItsHead(t *testing.T) {
	r := startSalvagedRoom(t)
	first := r.tip(lanternpost.Secret{}, minStored)
	id := first.secret.ID()
	old, later := r.returnedFrom(first, true)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	r.putInLine(id, first.session, later)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{first.session: old, later: {documentKey(0): nil, ledger.Head: nil, itsState: nil}})
	r.awaitChecks()
	kept := must.Get(r.savedHead(r.ctx, first.session))(t)
	if kept.Stage != live || kept.ID == id || kept.Admits("bob") {
		t.Fatalf("the only copy is at stage %d: %+v", kept.Stage, kept.Summary)
	}
	testnet.Eventually(t, "it is listed apart", func() bool { return r.catalogue.Card(kept.ID) != nil })
	r.download(kept.ID)
}

// The later session loses its head, its spare and the only document, so nothing shows the two to be one conversation.
func TestACopyThatSharesNoPartsIsHeldToTheLaterSessionsRestriction(t *testing.T) {
	if known.Bug(t, 649) {
		return
	}
	r := startSalvagedRoom(t)
	first := r.tip(lanternpost.Secret{}, minStored)
	old, later := r.returnedFrom(first, true)
	must.Succeed(t, r.Change(r.ctx, first.secret.ID(), Change{Editors: &[]string{"ada"}}))
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{first.session: old, later: {ledger.Head: nil, openKey: nil, documentKey(0): nil}})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, first.session))(t); h.Stage == live && h.Admits("bob") {
		t.Errorf("the copy is kept to %q", h.Editors)
	}
}

func TestAnOpenSessionThatLosesEveryRecordOfItsRestrictionIsNotShownToAll(t *testing.T) {
	if known.Bug(t, 649) {
		return
	}
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, r.Change(r.ctx, c.secret.ID(), Change{Editors: &[]string{"ada"}}))
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.session: {ledger.Head: nil, openKey: nil, editorsKey: nil}})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage == live && h.Admits("bob") {
		t.Errorf("it is kept to %q", h.Editors)
	}
}
