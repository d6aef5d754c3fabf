package newsroom

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// A salvagedRoom is a lone newsroom whose records a test sets to what a salvage may leave of them.
type salvagedRoom struct {
	loneRoom
	archive Folder
	// damage, if set, harms the stopped node's files, so that the salvage knows of a loss.
	damage func(dir string)
	// unwatched puts off the checks, from the next start.
	unwatched bool
}

// loseLog costs nothing, since the node has stopped in good order. But the salvage cannot know that.
func (r *salvagedRoom) loseLog(dir string) {
	must.Succeed(r.t, os.RemoveAll(filepath.Join(dir, "member", "wal")))
}

func startSalvagedRoom(t *testing.T) *salvagedRoom {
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

// records are a box's, by key.
type records map[string][]byte

// itsState, among records, has a session's ID, and stands for that session's state.
const itsState = "s/"

// salvage stops the newsroom, gives records other values or none, and has the spool salvaged and restored.
// A box whose records are nil loses every key that has its ID.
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
			if value != nil && key != itsState {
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
		if lost := values[itsState]; lost != nil {
			r.loseKeys(spool, wick.SessionID(lost), itsState)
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
	secret lanternpost.Secret
	box    wick.SessionID
	after  []records
}

// tip has a source send a document of just over a size, two messages that fill a page each, and two short ones.
func (r *salvagedRoom) tip(secret lanternpost.Secret, size int) *tip {
	t := r.t
	c := &tip{Conversation: r.open(secret, false), secret: secret}
	c.box = boxOf(c.Conversation)
	must.Get(c.Upload(r.ctx, "", "minutes", strings.NewReader(strings.Repeat(".", 1+size))))(t)
	for n, padding := range []int{0, pageSize, pageSize, 0, 0} {
		if n > 0 {
			must.Get(c.Send(r.ctx, "", fmt.Append(nil, n, strings.Repeat(".", padding))))(t)
		}
		must.Succeed(t, c.WaitSent(r.ctx))
		testnet.Eventually(t, "it is filed", func() bool { return must.Get(r.Look(r.ctx, c.ID()))(t).Entries == n+1 })
		now := records{}
		for _, key := range []string{conversation.HeadKey, conversation.OpenKey} {
			now[key] = must.Get(r.node.Record(r.ctx, c.box, key))(t)
		}
		c.after = append(c.after, now)
	}
	return c
}

// shown waits until a box's conversation is in the inbox, and returns its ID and what editors see of it.
func (r *salvagedRoom) shown(box wick.SessionID) (id lanternpost.ID, entries string) {
	testnet.Eventually(r.t, "it is in the inbox", func() bool { return r.catalogue.Card(lanternpost.ID(box)) != nil })
	id = must.Get(r.savedHead(r.ctx, box))(r.t).ID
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
				testnet.Eventually(t, "it is over", func() bool { return must.Get(r.Look(r.ctx, c.ID()))(t).Over })
			}
			mu.Lock()
			defer mu.Unlock()
			tips[name] = c
			left[c.box] = records{}
			for key, entry := range h.records {
				left[c.box][key] = nil
				if entry != gone {
					left[c.box][key] = c.after[entry][key]
				}
			}
		})
	}
	all.Wait()
	r.salvage(left)
	for name, c := range tips {
		all.Go(func() {
			virtual.Step(t, name, func(t *testing.T) {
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
	id, got := r.shown(c.box)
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
		must.Get(r.fold(r.ctx, c.box))(t)
	}
	if _, now := r.shown(c.box); now != got+"n" {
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
	virtual.Test(t, testASalvageThatLosesAHeadHarmsNothingSound)
}

func testASalvageThatLosesAHeadHarmsNothingSound(t *testing.T) {
	startSalvagedRoom(t).survives(map[string]harm{
		"no harm":                 {editors: "d1234", returned: "d12345"},
		"the head":                {records: map[string]int{conversation.HeadKey: gone}, size: minStored, editors: "d1234n", returned: "d1234"},
		"an ended one's":          {records: map[string]int{conversation.HeadKey: gone}, ended: true, editors: "d1234n", returned: "d1234"},
		"its spare too":           {records: map[string]int{conversation.HeadKey: gone, conversation.OpenKey: gone}, editors: "d12ln"},
		"an ended one's, and its": {records: map[string]int{conversation.HeadKey: gone, conversation.OpenKey: gone}, ended: true, editors: "d12ln"},
		"and an early spare":      {records: map[string]int{conversation.HeadKey: gone, conversation.OpenKey: 0}, editors: "d12ln", returned: "d12"},
	})
}

func TestASalvageThatLeavesARecordBehindSkipsNothingInSilence(t *testing.T) {
	virtual.Test(t, testASalvageThatLeavesARecordBehindSkipsNothingInSilence)
}

func testASalvageThatLeavesARecordBehindSkipsNothingInSilence(t *testing.T) {
	startSalvagedRoom(t).survives(map[string]harm{
		"the head":          {records: map[string]int{conversation.HeadKey: 3}, editors: "d1234n", returned: "d1234"},
		"the open page":     {records: map[string]int{conversation.OpenKey: 3}, editors: "d123ln", returned: "d123"},
		"behind a full one": {records: map[string]int{conversation.OpenKey: 1}, editors: "d12lln", returned: "d12"},
		"both":              {records: map[string]int{conversation.HeadKey: 3, conversation.OpenKey: 3}, editors: "d123ln", returned: "d123"},
		"a page is gone":    {records: map[string]int{conversation.PageKey(2): gone}, editors: "dl234n", returned: "234"},
	})
}

func TestADocumentThatASalvageLosesWithItsEntryShowsAsLost(t *testing.T) {
	virtual.Test(t, testADocumentThatASalvageLosesWithItsEntryShowsAsLost)
}

func testADocumentThatASalvageLosesWithItsEntryShowsAsLost(t *testing.T) {
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	must.Get(c.Upload(r.ctx, "", "accounts", strings.NewReader("secret")))(t)
	must.Succeed(t, c.WaitSent(r.ctx))
	left := c.after[4]
	left[conversation.DocumentKey(5)] = nil
	r.salvage(map[wick.SessionID]records{c.box: left})
	r.goOn(harm{records: map[string]int{}, editors: "d1234ln", returned: "d1234"}, c)
}

func TestADocumentThatASalvageGivesUpCountsOnlyAsMuchAsArrived(t *testing.T) {
	virtual.Test(t, testADocumentThatASalvageGivesUpCountsOnlyAsMuchAsArrived)
}

func testADocumentThatASalvageGivesUpCountsOnlyAsMuchAsArrived(t *testing.T) {
	r := startSalvagedRoom(t)
	source := r.open(lanternpost.Secret{}, false)
	id := source.ID()
	box := boxOf(source)
	stream := must.Get(source.Session().OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(stream.Write(offer("payroll", format.File{Size: 400 * minStored})))(t)
	testnet.Eventually(t, "it is offered", func() bool { return must.Get(r.Look(r.ctx, id))(t).Entries == 1 })
	source.Close()
	h := must.Get(r.savedHead(r.ctx, box))(t)
	h.Uploads[0].Left-- // the document's record is from before its first byte
	r.salvage(map[wick.SessionID]records{box: {conversation.HeadKey: h.Encode()}})
	r.awaitChecks()
	must.Get(r.Look(r.ctx, id))(t)
	if h := must.Get(r.savedHead(r.ctx, box))(t); h.Stored != minStored {
		t.Errorf("the head counts %d bytes", h.Stored)
	}
}

// awaitChecks returns once all is done that follows a restore.
func (r *salvagedRoom) awaitChecks() {
	testnet.Eventually(r.t, "the checks are done", func() bool {
		return string(must.Get(r.node.Get(r.ctx, checkedKey))(r.t).Value) == r.noteText()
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
