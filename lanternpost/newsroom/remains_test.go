package newsroom

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

// awaitChecks returns once all is done that follows a restore.
func (r *salvagedRoom) awaitChecks() {
	testnet.Eventually(r.t, "the checks are done", func() bool {
		return string(must.Get(r.node.Get(r.ctx, checkedKey))(r.t).Value) == strconv.FormatUint(r.node.Era(), 16)
	})
}

func (r *salvagedRoom) download(id lanternpost.ID) {
	_, content, err := r.Document(r.ctx, id, 0)
	must.Succeed(r.t, err)
	must.Get(io.Copy(io.Discard, content))(r.t)
}

// garble turns a byte in the value of every record of a database whose key matches.
func (r *salvagedRoom) garble(dir, keys string) {
	path := filepath.Join(dir, "member", "snap", "db")
	text := must.Get(os.ReadFile(path))(r.t)
	for _, at := range regexp.MustCompile(keys).FindAllIndex(text, -1) {
		keyEnd := at[0] + int(text[at[0]-1])
		if text[keyEnd] == 0x10 { // or it is a deletion, and has no value
			text[keyEnd+20] ^= 0xff
		}
	}
	must.Succeed(r.t, os.WriteFile(path, text, 0o600))
}

func TestEditorsAreToldOfASalvageThatLeavesNoTraceOfAConversation(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.secret.ID()))(t).Over })
	r.damage = func(dir string) { r.garble(dir, "d(r/[a-z]+/"+c.session.String()+"|e/"+linePrefix+")") }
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
	if must.Get(r.savedHead(r.ctx, cards[0].Session))(t).Stage != absent {
		t.Error("a later restore tells of it again")
	}
}

func TestTheNoteOfASalvageIsInItsOwnCell(t *testing.T) {
	for _, cell := range []wick.Cell{0, 1, 200} {
		if got := sessionFor("a name", cell).Cell(); got != cell {
			t.Errorf("that of cell %d is in %d", cell, got)
		}
	}
}

func TestScrapsOfAnEarlierSessionAreNoSecondConversation(t *testing.T) {
	for name, kept := range map[string]string{"documents": documentTable, "pages": ledger.Log, "folded pages": ledger.Log, "a deleted document": documentTable + ledger.Log} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, 0)
			old, later := r.returnedFrom(c, false)
			maps.DeleteFunc(old, func(key string, _ []byte) bool { return key == openKey || !strings.Contains(kept, key[:4]) })
			switch name {
			case "folded pages":
				testnet.Eventually(t, "it is folded", func() bool {
					must.Get(r.fold(r.ctx, later))(t)
					return len(must.Get(r.savedHead(r.ctx, later))(t).Segments) > 0
				})
			case "a deleted document":
				must.Succeed(t, r.DeleteDocument(r.ctx, c.secret.ID(), 0))
			}
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{c.session: old})
			r.awaitChecks()
			if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage != absent {
				t.Errorf("it has become a conversation of %d entries", h.Entries)
			}
		})
	}
}

func TestAFrozenSessionWhoseSuccessorASalvageLosesCanBeReadAndReturnedTo(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	old, later := r.returnedFrom(c, true)
	r.putInLine(c.secret.ID(), c.session, later)
	r.salvage(map[wick.SessionID]records{c.session: old, later: nil})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage != live {
		t.Fatal("it can be neither opened nor deleted")
	}
	r.goOn(harm{ended: true, records: map[string]int{}, editors: "d1234ln", returned: "d1234"}, c)
}

func TestAFrozenSessionThatASalvageBringsBackFromBeforeADeletionCanBeDeleted(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	old, _ := r.returnedFrom(c, true)
	must.Succeed(t, r.Delete(r.ctx, c.secret.ID()))
	r.salvage(map[wick.SessionID]records{c.session: old})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage != live {
		t.Fatal("it can be neither opened nor deleted")
	}
	id, got := r.shown(c.session)
	if got != "d1234ln" || must.Get(r.Holds(r.ctx, c.secret.ID()))(t) {
		t.Errorf("editors see %q, or its codename leads to it", got)
	}
	must.Succeed(t, r.Delete(r.ctx, id))
}

// The job found no successor, and was paused. A return has since begun to copy the session.
func TestALateThawLeavesASessionFrozen(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	r.awaitChecks()
	var seen *head
	testnet.Eventually(t, "it is frozen", func() bool {
		var err error
		seen, err = callFreeze.ask(r.ctx, r.Newsroom, c.session, c.secret.ID())
		return err == nil
	})
	must.Get(callFreeze.ask(r.ctx, r.Newsroom, c.session, c.secret.ID()))(t)
	if err := callThaw.tell(r.ctx, r.Newsroom, c.session, thawing{Queued: seen.Queued}); err != errMoved {
		t.Errorf("the thaw gives %v", err)
	}
}

// The first session is back as it was before the return, and in its line. The later one has voided the codename.
func TestDeletingACopyThatASalvageHasListedHarmsNothingOfTheConversation(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, minStored)
	testnet.Eventually(t, "it is folded", func() bool {
		must.Get(r.fold(r.ctx, c.session))(t)
		return len(must.Get(r.savedHead(r.ctx, c.session))(t).Segments) > 0
	})
	old, _ := r.returnedFrom(c, false)
	back := r.open(c.secret, true)
	must.Succeed(t, back.Void(r.ctx))
	voided := apartID(back.Session().ID())
	testnet.Eventually(t, "it is void", func() bool {
		return r.catalogue.Card(voided) != nil && len(must.Get(r.line(r.ctx, c.secret.ID()))(t).sessions) == 0
	})
	back.Close()
	r.putInLine(c.secret.ID(), c.session)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.session: old})
	r.awaitChecks()
	testnet.Eventually(t, "the codename leads nowhere", func() bool { return !must.Get(r.Holds(r.ctx, c.secret.ID()))(t) })
	testnet.Eventually(t, "the copy is listed apart", func() bool { return r.catalogue.Card(apartID(c.session)) != nil })
	id, _ := r.shown(c.session)
	must.Succeed(t, r.Delete(r.ctx, id))
	r.download(voided)
	if got := initials(must.Get(r.History(r.ctx, voided))(t)); got != "d12345n" {
		t.Errorf("editors see %q", got)
	}
}

// The first session is back as it was before the return, under the same ID as the later one.
func TestAnEarlierSessionThatIsBackAsLiveHasNeitherTheCodenameNorTheParts(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, minStored)
	id := c.secret.ID()
	old, _ := r.returnedFrom(c, false)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.session: old})
	r.awaitChecks()
	h := must.Get(r.savedHead(r.ctx, c.session))(t)
	if h.ID == id {
		t.Fatal("it is hidden only until the later one is voided or deleted")
	}
	if h.Admits("bob") {
		t.Error("it shows what the later one has restricted")
	}
	r.shown(c.session)
	must.Succeed(t, r.Delete(r.ctx, h.ID))
	r.download(id)
	if got := initials(must.Get(r.History(r.ctx, id))(t)); got != "d12345" {
		t.Errorf("editors see %q", got)
	}
}

// Its restriction was deleted with it, and only the deletion of its other records is undone.
func TestScrapsOfADeletedConversationAreNotShownToThoseItWasKeptFrom(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	id := c.secret.ID()
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	old := records{}
	for _, table := range []string{documentTable, ledger.Log} {
		for record, err := range r.node.Records(r.ctx, c.session, table) {
			must.Succeed(t, err)
			old[record.Key] = record.Value
		}
	}
	delete(old, openKey)
	must.Succeed(t, r.Delete(r.ctx, id))
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.session: old})
	r.awaitChecks()
	h := must.Get(r.savedHead(r.ctx, c.session))(t)
	if h.Stage != live || h.Admits("bob") || !h.Admits("salvaged") {
		t.Errorf("at stage %d, it is kept to %q", h.Stage, h.Editors)
	}
}

// The later session's head is made afresh, and so has no key to what is folded.
func TestAFrozenSessionOutlivesASuccessorThatHasLostItsHead(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, minStored)
	testnet.Eventually(t, "it is folded", func() bool {
		must.Get(r.fold(r.ctx, c.session))(t)
		return len(must.Get(r.savedHead(r.ctx, c.session))(t).Segments) > 0
	})
	old, later := r.returnedFrom(c, true)
	for range 2 { // so that it has a full page, beyond the first session's last
		must.Get(r.Send(r.ctx, c.secret.ID(), Message{Text: bytes.Repeat([]byte("."), pageSize), Note: true}))(t)
	}
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.session: old, later: {ledger.Head: nil, openKey: nil}})
	r.awaitChecks()
	if must.Get(r.savedHead(r.ctx, c.session))(t).Stage != live {
		t.Fatal("the only key to its history is gone")
	}
	if _, got := r.shown(c.session); !strings.HasPrefix(got, "d1234") {
		t.Errorf("editors see %q", got)
	}
}

// A head that is made afresh counts no returns, though its session is the later, and has the later restriction.
func TestASalvageShowsNeitherCopyToAnEditorWhomTheLaterShutsOut(t *testing.T) {
	for name, before := range map[string][]string{"open before": {}, "his before": {"bob"}} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, minStored)
			id := c.secret.ID()
			must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &before}))
			old, later := r.returnedFrom(c, true)
			must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{c.session: old, later: {ledger.Head: nil, openKey: nil}})
			r.awaitChecks()
			for which, session := range map[string]wick.SessionID{"earlier": c.session, "later": later} {
				if h := must.Get(r.savedHead(r.ctx, session))(t); h.Stage != live || h.Admits("bob") {
					t.Errorf("at stage %d, the %s is kept to %q", h.Stage, which, h.Editors)
				}
			}
			if h := must.Get(r.savedHead(r.ctx, later))(t); !h.Admits("ada") && !h.Admits(scrapsEditor) {
				t.Errorf("the later is kept to %q", h.Editors)
			}
		})
	}
}

// The two have one ID, and the one that is back has more returns.
func TestASalvageGivesANewConversationToNoEditorOfADeletedOne(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	id := c.secret.ID()
	_, deleted := r.returnedFrom(c, false)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"bob"}}))
	old := records{ledger.Head: must.Get(r.node.Record(r.ctx, deleted, ledger.Head))(t)}
	must.Succeed(t, r.Delete(r.ctx, id))
	testnet.Eventually(t, "it is purged", func() bool { return must.Get(r.savedHead(r.ctx, deleted))(t).Stage == absent })
	anew := r.tip(c.secret, 0)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{deleted: old})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, anew.session))(t); h.Stage != live || h.Admits("bob") {
		t.Errorf("at stage %d, it is kept to %q", h.Stage, h.Editors)
	}
}

// A deletion takes the place first and the documents next, so those two lie side by side on the disk.
func TestADeletedConversationWhosePlaceComesBackIsNotShownToThoseItWasKeptFrom(t *testing.T) {
	for name, left := range map[string]records{"its state is there": {}, "its state is gone": {itsState: nil}} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, 0)
			id := c.secret.ID()
			must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
			left[documentKey(0)] = must.Get(r.node.Record(r.ctx, c.session, documentKey(0)))(t)
			c.Close()
			must.Succeed(t, r.Delete(r.ctx, id))
			testnet.Eventually(t, "it is purged", func() bool { return must.Get(r.savedHead(r.ctx, c.session))(t).Stage == absent })
			r.putInLine(id, c.session)
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{c.session: left})
			r.awaitChecks()
			if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage != live || h.Admits("bob") || !h.Admits(scrapsEditor) {
				t.Errorf("at stage %d, it is kept to %q", h.Stage, h.Editors)
			}
		})
	}
}

func TestADeletedConversationThatIsBackLeavesTheCodenameToANewOne(t *testing.T) {
	for name, returned := range map[string]bool{"as many returns": false, "more returns": true} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, 0)
			id := c.secret.ID()
			deleted := c.session
			if returned {
				_, deleted = r.returnedFrom(c, false)
			}
			old := records{ledger.Head: must.Get(r.node.Record(r.ctx, deleted, ledger.Head))(t)}
			must.Succeed(t, r.Delete(r.ctx, id))
			testnet.Eventually(t, "it is purged", func() bool { return must.Get(r.savedHead(r.ctx, deleted))(t).Stage == absent })
			anew := r.tip(c.secret, 0)
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{deleted: old})
			r.awaitChecks()
			if h := must.Get(r.savedHead(r.ctx, deleted))(t); h.Stage != live || h.ID == id {
				t.Errorf("the deleted one is at stage %d, under %s", h.Stage, h.ID)
			}
			if card := r.catalogue.Card(id); card == nil || card.Session != anew.session {
				t.Errorf("the codename's card is %+v", card)
			}
			if l := must.Get(r.line(r.ctx, id))(t); !slices.Equal(l.sessions, []wick.SessionID{anew.session}) {
				t.Errorf("its line is %v", l.sessions)
			}
		})
	}
}

// Every node makes the checks. One may find a name shared, and read the heads only after another has set the earlier apart.
func TestALateCheckHoldsNoConversationToTheRestrictionOfItsEarlierCopy(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	id := c.secret.ID()
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"bob"}}))
	old, later := r.returnedFrom(c, false)
	must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada", "bob"}}))
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.session: old})
	r.awaitChecks()
	owner, others, err := r.ownerAmong(r.ctx, []wick.SessionID{c.session, later})
	must.Succeed(t, err)
	name := nameOfParts(old[documentKey(0)])
	must.Succeed(t, r.narrowOwner(r.ctx, name, owner, others))
	if h := must.Get(r.savedHead(r.ctx, later))(t); !h.Admits("ada") {
		t.Errorf("it is kept to %q", h.Editors)
	}
}

func TestADeletedConversationThatIsBackLeavesTheCodenameToANewOneThatHasLostItsHead(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	id := c.secret.ID()
	_, deleted := r.returnedFrom(c, false)
	old := records{ledger.Head: must.Get(r.node.Record(r.ctx, deleted, ledger.Head))(t)}
	must.Succeed(t, r.Delete(r.ctx, id))
	testnet.Eventually(t, "it is purged", func() bool { return must.Get(r.savedHead(r.ctx, deleted))(t).Stage == absent })
	anew := r.tip(c.secret, 0)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{deleted: old, anew.session: {ledger.Head: nil}})
	r.awaitChecks()
	if card := r.catalogue.Card(id); card == nil || card.Session != anew.session {
		t.Errorf("the codename's card is %+v", card)
	}
}

// A return's copies, and its deletion of what it has copied, lie side by side on the disk. One bad place takes both.
func TestAFrozenSessionOutlivesASuccessorThatHasLostWhatItCopied(t *testing.T) {
	for name, c := range map[string]struct {
		lost records
		want stage
	}{
		"nothing":                 {records{}, absent},
		"a document":              {records{documentKey(0): nil}, live},
		"messages":                {records{openKey: nil}, live},
		"a document and its head": {records{documentKey(0): nil, ledger.Head: nil}, live},
	} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			first := r.tip(lanternpost.Secret{}, minStored)
			id := first.secret.ID()
			old, later := r.returnedFrom(first, true)
			must.Succeed(t, r.Change(r.ctx, id, Change{Editors: &[]string{"ada"}}))
			r.damage = r.loseLog
			r.salvage(map[wick.SessionID]records{first.session: old, later: c.lost})
			r.awaitChecks()
			h := must.Get(r.savedHead(r.ctx, first.session))(t)
			if h.Stage != c.want {
				t.Fatalf("it is at stage %d", h.Stage)
			}
			if c.want == absent {
				return
			}
			if h.ID == id || h.Admits("bob") || r.catalogue.Card(id).Session != later {
				t.Errorf("it has the codename, or shows what the later has restricted: it is kept to %q", h.Editors)
			}
			testnet.Eventually(t, "it is listed apart", func() bool { return r.catalogue.Card(h.ID) != nil })
			if _, got := r.shown(first.session); !strings.HasPrefix(got, "d1234") {
				t.Errorf("editors see %q", got)
			}
			if strings.HasPrefix(name, "a document") {
				r.download(h.ID)
			} else {
				r.download(id)
			}
		})
	}
}

// The new one's head has only the day, so the deleted one passes for its successor.
func TestAFrozenSessionIsNotPurgedForAnotherConversationsReturns(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	_, deleted := r.returnedFrom(c, false)
	old := records{ledger.Head: must.Get(r.node.Record(r.ctx, deleted, ledger.Head))(t)}
	must.Succeed(t, r.Delete(r.ctx, c.secret.ID()))
	testnet.Eventually(t, "it is purged", func() bool { return must.Get(r.savedHead(r.ctx, deleted))(t).Stage == absent })
	anew := r.tip(c.secret, 0)
	held, later := r.returnedFrom(anew, true)
	h := must.Get(decodeHead(held[ledger.Head]))(t)
	h.Opened = DayOf(h.Opened)
	held[ledger.Head] = encode(h.fields)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{deleted: old, anew.session: held, later: nil})
	r.awaitChecks()
	if h := must.Get(r.savedHead(r.ctx, anew.session))(t); h.Stage != live {
		t.Errorf("its only copy is at stage %d", h.Stage)
	}
}

func TestASpareLosesItsTimeOfDayWithTheHead(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, r.Change(r.ctx, c.secret.ID(), Change{Editors: &[]string{"ada"}}))
	must.Succeed(t, callBlur.tell(r.ctx, r.Newsroom, c.session, DayOf(r.now()).Add(2*day)))
	spare := must.Get(decodeHead(must.Get(r.savedPage(r.ctx, c.session, openKey))(t).Spare))(t)
	for _, kept := range []time.Time{spare.Opened, spare.Active, spare.Changed} {
		if !kept.Equal(DayOf(kept)) {
			t.Errorf("the spare still has %v", kept)
		}
	}
}

// The earlier release blurs a head, and leaves its spare as it is.
func TestASpareHasNoTimeOfDayUntilTheUpgradeIsFinished(t *testing.T) {
	h := head{Summary: Summary{Opened: time.Date(2026, 3, 4, 5, 6, 7, 0, time.UTC)}, Stage: live}
	if spare := must.Get(decodeHead(h.spare(versionLevel - 1)))(t); !spare.Opened.Equal(DayOf(h.Opened)) {
		t.Errorf("it has %v", spare.Opened)
	}
}
