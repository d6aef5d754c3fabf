package newsroom

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

// A salvagedRoom is a lone newsroom whose records a test sets to what a salvage may leave of them.
type salvagedRoom struct {
	loneRoom
	archive Folder
	// damage, if set, harms the stopped node's files, so that the salvage knows of a loss.
	damage func(dir string)
	// unwatched keeps the catalogue empty from the next start, and so puts off the checks.
	unwatched bool
}

// loseLog costs nothing, since the node has stopped in good order. But the salvage cannot know that.
func (r *salvagedRoom) loseLog(dir string) {
	must.Succeed(r.t, os.RemoveAll(filepath.Join(dir, "member", "wal")))
}

func startSalvagedRoom(t *testing.T) *salvagedRoom {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 3*testservice.Patience) // it starts three nodes in turn
	t.Cleanup(cancel)
	r := &salvagedRoom{loneRoom{t: t, ctx: ctx, service: testservice.New(t, testnet.Options{}, intake.Config{})}, Folder(t.TempDir()), nil, false}
	r.start()
	return r
}

func (r *salvagedRoom) start() {
	room := must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Archive: r.archive, Watched: true}))(r.t)
	r.t.Cleanup(func() { room.Close() })
	r.Newsroom = room
	if !r.unwatched {
		go room.Watch(r.ctx)
	}
}

// records are a session's, by key.
type records map[string][]byte

// itsState, among records, stands for the session's own state, which soon goes once it is over.
const itsState = "s/"

// salvage stops the newsroom, gives records other values or none, and has the spool salvaged and restored.
// A session whose records are nil loses all, its state too.
func (r *salvagedRoom) salvage(harm map[wick.SessionID]records) {
	t := r.t
	r.Close()
	cfg := r.service.Configs[0]
	cfg.Handle = func(*wick.Tx) error { return nil }
	node := must.Get(intake.Listen(r.ctx, cfg))(t)
	const set intake.SessionMethod[records, none] = "test.set"
	set.ServeAny(node, func(tx *wick.Tx, values records) (none, error) {
		for key, value := range values {
			tx.Delete(key)
			if value != nil {
				tx.Put(key, value)
			}
		}
		return none{}, nil
	})
	for session, values := range harm {
		must.Get(set.Ask(r.ctx, node, session, values))(t)
	}
	node.Close()
	spool := must.Get(spoolconfig.Of(cfg))(t)
	for session, values := range harm {
		if _, lost := values[itsState]; lost {
			r.loseKeys(spool, session, itsState)
		} else if values == nil {
			r.loseKeys(spool, session, "")
		}
	}
	if r.damage != nil {
		r.damage(spool.Dir)
	}
	var backup bytes.Buffer
	must.Succeed(t, replica.Salvage(r.ctx, spool, &backup, func(string) error { return nil }))
	must.Succeed(t, os.RemoveAll(spool.Dir))
	must.Succeed(t, replica.Restore(r.ctx, spool, &backup))
	r.start()
}

func (r *salvagedRoom) loseKeys(cfg replica.Config, session wick.SessionID, prefix string) {
	spool := must.Get(replica.Open(r.ctx, cfg))(r.t)
	defer spool.Close()
	entries, _, err := spool.Range(r.ctx, prefix, "", 0)
	must.Succeed(r.t, err)
	for _, e := range entries {
		if strings.Contains(e.Key, session.String()) {
			must.Succeed(r.t, spool.Swap(r.ctx, replica.Change{Key: e.Key, Delete: true}, e.Revision))
		}
	}
}

// A tip is a conversation, and its records as they were after each entry.
type tip struct {
	*lanternpost.Conversation
	secret  lanternpost.Secret
	session wick.SessionID
	after   []records
}

// tip has a source send a document of just over a size, two messages that fill a page each, and two short ones.
func (r *salvagedRoom) tip(secret lanternpost.Secret, size int) *tip {
	t := r.t
	c := &tip{Conversation: r.open(secret, false), secret: secret}
	c.session = c.Session().ID()
	must.Get(c.Upload(r.ctx, "", "minutes", strings.NewReader(strings.Repeat(".", 1+size))))(t)
	for n, padding := range []int{0, pageSize, pageSize, 0, 0} {
		if n > 0 {
			must.Get(c.Send(r.ctx, "", fmt.Append(nil, n, strings.Repeat(".", padding))))(t)
		}
		must.Succeed(t, c.WaitSent(r.ctx))
		testnet.Eventually(t, "it is filed", func() bool { return must.Get(r.Look(r.ctx, secret.ID()))(t).Entries == n+1 })
		now := records{}
		for _, key := range []string{ledger.Head, openKey} {
			now[key] = must.Get(r.node.Record(r.ctx, c.session, key))(t)
		}
		c.after = append(c.after, now)
	}
	return c
}

// shown waits until a session's conversation is in the inbox, and returns its ID and what editors see of it.
func (r *salvagedRoom) shown(session wick.SessionID) (id lanternpost.ID, entries string) {
	testnet.Eventually(r.t, "it is in the inbox", func() bool { return r.catalogue.has(session) })
	id = must.Get(r.savedHead(r.ctx, session))(r.t).ID
	return id, initials(must.Get(r.History(r.ctx, id))(r.t))
}

// A harm has the entry after which each record was last saved soundly, or gone.
type harm struct {
	records           map[string]int
	ended             bool
	size              int    // of its document
	editors, returned string // what they see, and what a return brings
}

const gone = -1

func (r *salvagedRoom) survives(harms map[string]harm) {
	t := r.t
	tips := map[string]*tip{}
	left := map[wick.SessionID]records{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for name, h := range harms {
		all.Go(func() {
			c := r.tip(lanternpost.Secret(sha256.Sum256([]byte(name))), h.size)
			if h.ended {
				must.Succeed(t, c.End(r.ctx))
				testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.secret.ID()))(t).Over })
			}
			mu.Lock()
			defer mu.Unlock()
			tips[name] = c
			left[c.session] = records{}
			for key, entry := range h.records {
				left[c.session][key] = nil
				if entry != gone {
					left[c.session][key] = c.after[entry][key]
				}
			}
		})
	}
	all.Wait()
	r.salvage(left)
	for name, c := range tips {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				own := *r
				own.t = t
				own.goOn(harms[name], c)
			})
		})
	}
	all.Wait()
}

// goOn uses a conversation after a salvage, in every way.
func (r *salvagedRoom) goOn(h harm, c *tip) {
	t := r.t
	id, got := r.shown(c.session)
	if got != h.editors {
		t.Errorf("editors see %q, and not %q", got, h.editors)
	}
	if !h.ended {
		_, err := c.Send(r.ctx, "", []byte("5"))
		err = errors.Join(err, c.WaitSent(r.ctx))
		if (err == nil) != (h.records == nil) {
			t.Errorf("the source writes, and is told %v", err)
		}
	}
	if h.records == nil {
		got += "5"
		testnet.Eventually(t, "it is filed", func() bool { return must.Get(r.Look(r.ctx, id))(t).Entries == len(got) })
	}
	_, content, err := r.Document(r.ctx, id, 0)
	must.Succeed(t, err)
	must.Get(io.Copy(io.Discard, content))(t)
	must.Succeed(t, r.DeleteDocument(r.ctx, id, 0))
	must.Get(r.Send(r.ctx, id, Message{Text: []byte("a note"), Note: true}))(t)
	for range 3 { // a segment ends at a gap
		must.Get(r.fold(r.ctx, c.session))(t)
	}
	if _, now := r.shown(c.session); now != got+"n" {
		t.Errorf("after a note and a fold, editors see %q", now)
	}
	if h.returned != "" {
		back := r.open(c.secret, true)
		if brought := initials(must.Get(back.History(r.ctx))(t)); brought != h.returned {
			t.Errorf("a return brings %q, and not %q", brought, h.returned)
		}
		must.Get(back.Send(r.ctx, "", []byte("6")))(t)
		testnet.Eventually(t, "editors see what it then writes", func() bool {
			history, _ := r.History(r.ctx, id)
			return initials(history) == got+"n6"
		})
	}
	must.Succeed(t, r.Delete(r.ctx, id))
}

func TestASalvageThatLosesAHeadHarmsNothingSound(t *testing.T) {
	startSalvagedRoom(t).survives(map[string]harm{
		"no harm":                 {editors: "d1234", returned: "d12345"},
		"the head":                {records: map[string]int{ledger.Head: gone}, size: minStored, editors: "d1234n", returned: "d1234"},
		"an ended one's":          {records: map[string]int{ledger.Head: gone}, ended: true, editors: "d1234n", returned: "d1234"},
		"its spare too":           {records: map[string]int{ledger.Head: gone, openKey: gone}, editors: "d12ln"},
		"an ended one's, and its": {records: map[string]int{ledger.Head: gone, openKey: gone}, ended: true, editors: "d12ln"},
		"and an early spare":      {records: map[string]int{ledger.Head: gone, openKey: 0}, editors: "d12ln", returned: "d12"},
	})
}

func TestASalvageThatLeavesARecordBehindSkipsNothingInSilence(t *testing.T) {
	startSalvagedRoom(t).survives(map[string]harm{
		"the head":          {records: map[string]int{ledger.Head: 3}, editors: "d1234n", returned: "d1234"},
		"the open page":     {records: map[string]int{openKey: 3}, editors: "d123ln", returned: "d123"},
		"behind a full one": {records: map[string]int{openKey: 1}, editors: "d12lln", returned: "d12"},
		"both":              {records: map[string]int{ledger.Head: 3, openKey: 3}, editors: "d123ln", returned: "d123"},
		"a page is gone":    {records: map[string]int{ledger.Key(2): gone}, editors: "dl234n", returned: "234"},
	})
}

func TestADocumentThatASalvageLosesWithItsEntryShowsAsLost(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Get(c.Upload(r.ctx, "", "accounts", strings.NewReader("secret")))(t)
	must.Succeed(t, c.WaitSent(r.ctx))
	left := c.after[4]
	left[documentKey(5)] = nil
	r.salvage(map[wick.SessionID]records{c.session: left})
	r.goOn(harm{records: map[string]int{}, editors: "d1234ln", returned: "d1234"}, c)
}

func TestASalvageOpensNoRestrictedConversation(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, r.Change(r.ctx, c.secret.ID(), Change{Editors: &[]string{"ada"}}))
	r.salvage(map[wick.SessionID]records{c.session: {ledger.Head: nil, openKey: nil}})
	id, _ := r.shown(c.session)
	r.awaitLines()
	if l := must.Get(r.line(r.ctx, c.secret.ID()))(t); len(l.sessions) > 0 {
		t.Error("its old place is left, which the next restore would take for a loss")
	}
	must.Get(r.Look(As(r.ctx, "ada"), id))(t)
	if _, err := r.Look(As(r.ctx, "bo"), id); !errors.Is(err, ErrNotFound) {
		t.Errorf("another editor is told %v", err)
	}
}

func TestAHeadWithATotalBelowZeroCanStillBeRead(t *testing.T) {
	h := head{Stage: live, Stored: -1}
	if got := must.Get(decodeHead(encode(h.fields)))(t); got.Stage != live || got.Stored != 0 {
		t.Errorf("the head is %+v", got)
	}
}

// Its place in its line is all that is left, as when a vault is lost.
func TestAConversationThatASalvageLosesWhollyShowsAsLost(t *testing.T) {
	for name, left := range map[string]records{"with its state": nil, "but for its state": {ledger.Head: nil, openKey: nil}} {
		t.Run(name, func(t *testing.T) { showsAsLost(t, left) })
	}
}

func showsAsLost(t *testing.T, left records) {
	r := startSalvagedRoom(t)
	id := lanternpost.Secret{}.ID()
	c := r.open(lanternpost.Secret{}, false)
	session := c.Session().ID()
	must.Get(c.Send(r.ctx, "", []byte("a tip")))(t)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, id))(t).Over })
	r.salvage(map[wick.SessionID]records{session: left})
	if _, err := r.Look(r.ctx, id); err != ErrNotFound {
		t.Errorf("an editor who has it open is told %v", err)
	}
	apart, got := r.shown(session)
	if v := must.Get(r.Look(r.ctx, apart))(t); got != "ln" || v.Unread("ada") != 1 {
		t.Errorf("editors see %q, of which %d are unread", got, v.Unread("ada"))
	}
	r.awaitLines()
	must.Succeed(t, r.Delete(r.ctx, apart))
	for e := range r.node.Entries(r.ctx, linePrefix, "") {
		t.Errorf("the line %s is left", e.Key)
	}
}

// Or one that a crash cuts short would be taken for a loss, after the next restore.
func TestADeletionLeavesNoPlaceWithoutAHead(t *testing.T) {
	r := startSalvagedRoom(t)
	id := lanternpost.Secret{}.ID()
	r.open(lanternpost.Secret{}, false)
	callPurge.serve(r.Newsroom, func(*step, string) (string, error) { return "", errors.New("the node has died") })
	if r.Delete(r.ctx, id) == nil {
		t.Fatal("the deletion has finished")
	}
	if l := must.Get(r.line(r.ctx, id))(t); len(l.sessions) > 0 {
		t.Error("its head is to go before its place")
	}
}

// returnedFrom has a source return and write once more, and gives the records that its first session had, frozen or not.
func (r *salvagedRoom) returnedFrom(c *tip, frozen bool) (old records, later wick.SessionID) {
	t := r.t
	if frozen {
		testnet.Eventually(t, "it is frozen", func() bool {
			_, err := callFreeze.ask(r.ctx, r.Newsroom, c.session, c.secret.ID())
			return err == nil
		})
	}
	old = records{}
	for _, table := range append(tables, ledger.Head) {
		for record, err := range r.node.Records(r.ctx, c.session, table) {
			must.Succeed(t, err)
			old[record.Key] = record.Value
		}
	}
	c.Close()
	back := r.open(c.secret, true)
	must.Get(back.Send(r.ctx, "", []byte("5")))(t)
	must.Succeed(t, back.WaitSent(r.ctx))
	testnet.Eventually(t, "the first session's records are gone", func() bool {
		h := must.Get(r.savedHead(r.ctx, back.Session().ID()))(t)
		return h.Entries == must.Get(decodeHead(old[ledger.Head]))(t).Entries+1 && !h.unsettled()
	})
	back.Close()
	return old, back.Session().ID()
}

// putInLine sets a conversation's line to what a salvage may bring back.
func (r *salvagedRoom) putInLine(id lanternpost.ID, sessions ...wick.SessionID) {
	l := must.Get(r.line(r.ctx, id))(r.t)
	l.sessions = sessions
	must.Succeed(r.t, r.setLine(r.ctx, l))
}

// A salvage may undo the deletion of what a return has copied. Both copies then name the same parts in the archive.
func TestWhatASalvageBringsBackOfAnEarlierSessionIsNoSecondConversation(t *testing.T) {
	for name, tables := range map[string]string{"documents": documentTable, "all but the head": documentTable + ledger.Log} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, 0)
			old, _ := r.returnedFrom(c, false)
			maps.DeleteFunc(old, func(key string, _ []byte) bool { return !strings.Contains(tables, key[:4]) })
			r.salvage(map[wick.SessionID]records{c.session: old})
			r.awaitLines()
			// That is part of deleting any document whose parts were once in that session's records.
			must.Succeed(t, callOwe.tell(r.ctx, r.Newsroom, c.session, errand{"another", sweep(c.session)}))
			if h := must.Get(r.savedHead(r.ctx, c.session))(t); h.Stage != absent {
				t.Errorf("it has become a conversation of %d entries", h.Entries)
			}
		})
	}
}

func TestAnEarlierSessionThatASalvageBringsBackDoesNotOutliveADeletion(t *testing.T) {
	for name, head := range map[string]bool{"frozen": true, "with no head": false} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, 0)
			id := c.secret.ID()
			old, later := r.returnedFrom(c, true)
			if !head {
				delete(old, ledger.Head)
			}
			r.putInLine(id, c.session, later)
			r.salvage(map[wick.SessionID]records{c.session: old})
			r.awaitLines()
			_, content, err := r.Document(r.ctx, id, 0)
			must.Succeed(t, err)
			must.Get(io.Copy(io.Discard, content))(t)
			must.Succeed(t, r.Delete(r.ctx, id))
			if must.Get(r.Holds(r.ctx, id))(t) {
				t.Error("its codename still leads to it")
			}
			for record := range r.node.Records(r.ctx, c.session, "") {
				t.Errorf("the record %s is left", record.Key)
			}
		})
	}
}

func TestAReturnGoesOnFromTheLatestSessionThoughASalvageHasLeftTheLineBehind(t *testing.T) {
	for name, back := range map[string]bool{"the earlier is gone": false, "it is back": true} {
		t.Run(name, func(t *testing.T) {
			r := startSalvagedRoom(t)
			c := r.tip(lanternpost.Secret{}, 0)
			old, _ := r.returnedFrom(c, false)
			if !back {
				clear(old)
			}
			r.putInLine(c.secret.ID(), c.session)
			r.salvage(map[wick.SessionID]records{c.session: old})
			if brought := initials(must.Get(r.open(c.secret, true).History(r.ctx))(t)); brought != "d12345" {
				t.Errorf("a return brings %q", brought)
			}
			if cards, _ := r.catalogue.Cards(Top); len(slices.Collect(cards)) != 1 {
				t.Error("the inbox has more than that conversation")
			}
		})
	}
}

func (r *salvagedRoom) awaitLines() {
	testnet.Eventually(r.t, "the lines are checked", func() bool { return !r.linesInDoubt.Load() })
}

// Nothing else has such a session take a step, and an editor has no reason to open it.
func TestATipIsListedThoughItsSessionIsOverAndItsHeadBehind(t *testing.T) {
	r := startSalvagedRoom(t)
	id := lanternpost.Secret{}.ID()
	c := r.open(lanternpost.Secret{}, false)
	session := c.Session().ID()
	r.awaitStage(session, live)
	empty := must.Get(r.node.Record(r.ctx, session, ledger.Head))(t)
	must.Get(c.Send(r.ctx, "", []byte("a tip")))(t)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, id))(t).Over })
	r.salvage(map[wick.SessionID]records{session: {ledger.Head: empty, itsState: nil}})
	testnet.Eventually(t, "the inbox has the tip", func() bool {
		card := r.catalogue.Card(id)
		return card != nil && card.Filing().Arrived
	})
}

func TestAConversationThatASalvageLeavesWithNoHeadAndNoLineIsFound(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.secret.ID()))(t).Over })
	r.putInLine(c.secret.ID())
	r.salvage(map[wick.SessionID]records{c.session: {ledger.Head: nil, itsState: nil}})
	r.goOn(harm{ended: true, records: map[string]int{}, editors: "d1234n", returned: "d1234"}, c)
}

// Its pages and its document's record do not say whose they are, and look like what a return has copied.
func TestAConversationThatLosesItsHeadItsSpareAndItsLineIsFound(t *testing.T) {
	r := startSalvagedRoom(t)
	r.damage = r.loseLog
	c := r.tip(lanternpost.Secret{}, 0)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.secret.ID()))(t).Over })
	r.Close() // so that no job makes the line again
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Archive: r.archive}))(t)
	r.putInLine(c.secret.ID())
	r.salvage(map[wick.SessionID]records{c.session: {ledger.Head: nil, openKey: nil, itsState: nil}})
	r.awaitChecks()
	if must.Get(r.savedHead(r.ctx, c.session))(t).Stage != live {
		t.Fatal("its sound messages and its document are in no conversation")
	}
	r.goOn(harm{ended: true, records: map[string]int{}, editors: "d12ln"}, c)
}

// voidedAndSalvaged has a source return and void its codename, and a salvage bring back its first session, frozen or with no head.
func voidedAndSalvaged(t *testing.T, frozen bool) (r *salvagedRoom, first wick.SessionID, voided lanternpost.ID) {
	r = startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, minStored)
	old, _ := r.returnedFrom(c, true)
	if !frozen {
		delete(old, ledger.Head)
	}
	back := r.open(c.secret, true)
	must.Succeed(t, back.Void(r.ctx))
	voided = apartID(back.Session().ID())
	testnet.Eventually(t, "it is void", func() bool {
		return r.catalogue.Card(voided) != nil && len(must.Get(r.line(r.ctx, c.secret.ID()))(t).sessions) == 0
	})
	back.Close()
	r.salvage(map[wick.SessionID]records{c.session: old})
	r.awaitLines()
	return r, c.session, voided
}

// An editor who deleted that would remove the parts of the voided conversation's document.
func TestWhatASalvageBringsBackFromBeforeAVoidIsNoSecondConversation(t *testing.T) {
	r, first, voided := voidedAndSalvaged(t, false)
	if h := must.Get(r.savedHead(r.ctx, first))(t); h.Stage != absent {
		t.Errorf("it has become a conversation of %d entries", h.Entries)
	}
	_, content, err := r.Document(r.ctx, voided, 0)
	must.Succeed(t, err)
	must.Get(io.Copy(io.Discard, content))(t)
}

func TestAFrozenSessionThatASalvageBringsBackFromBeforeAVoidIsNotListed(t *testing.T) {
	r, first, voided := voidedAndSalvaged(t, true)
	r.awaitChecks()
	r.download(voided)
	if id := (lanternpost.Secret{}).ID(); must.Get(r.savedHead(r.ctx, first))(t).Stage != absent {
		_, err := r.Look(r.ctx, id)
		t.Errorf("it is in the inbox. To open it gives %v, and to delete it %v", err, r.Delete(r.ctx, id))
	}
	testnet.Eventually(t, "its card is gone", func() bool { return !r.catalogue.has(first) })
}
