package newsroom

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// A loneRoom is a newsroom of one node, whose records a test can take away, as a salvage does.
type loneRoom struct {
	*Newsroom
	t       *testing.T
	ctx     context.Context
	service *testservice.Service
}

const removeMethod intake.SessionMethod[string, none] = "test.remove"

func startLoneRoom(t *testing.T) *loneRoom {
	r := &loneRoom{t: t, ctx: testservice.Context(t), service: testservice.New(t, testnet.Options{}, intake.Config{})}
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Archive: Folder(t.TempDir())}))(t)
	t.Cleanup(func() { r.Close() })
	go r.Watch(r.ctx)
	removeMethod.Serve(r.node, func(tx *wick.Tx, key string) (none, error) {
		tx.Delete(key)
		return none{}, nil
	})
	return r
}

func (r *loneRoom) open(secret lanternpost.Secret, returning bool) *lanternpost.Conversation {
	c := r.dial(secret, returning)
	must.Succeed(r.t, c.WaitReady(r.ctx))
	return c
}

// The sizes at which a page is full, a fold is worth making, and a document counts for more than the least.
const (
	pageSize  = 1 << 10
	leastFold = 256
	minStored = 1 << 20
)

func boxOf(c *lanternpost.Conversation) wick.SessionID { return wick.SessionID(c.ID()) }

func message(id format.EntryID, text string) []byte {
	return format.Encode(format.Entry{ID: id, Kind: format.Message, Body: []byte(text)})
}

func offer(name string, file format.File) []byte {
	return format.Encode(format.Entry{ID: format.NewEntryID(), Kind: format.Document, File: &file, Body: []byte(name)})
}

// initials has a letter for each entry: a message's first, or else that of its kind.
func initials(entries []lanternpost.Entry) (s string) {
	for _, e := range entries {
		if e.Kind <= lanternpost.FromEditor {
			s += string(e.Text[:1])
		} else {
			s += e.Kind.String()[:1]
		}
	}
	return s
}

func TestAMissingRecordCostsOnlyItself(t *testing.T) {
	virtual.Test(t, testAMissingRecordCostsOnlyItself)
}

func testAMissingRecordCostsOnlyItself(t *testing.T) {
	r := startLoneRoom(t)
	for i, c := range []struct{ key, editors, source string }{
		{conversation.PageKey(2), "1l3d", "13d"},
		{conversation.OpenKey, "123d", "123"},
		{conversation.DocumentKey(3), "123l", "123"},
	} {
		secret := lanternpost.Secret{byte(i)}
		source := r.open(secret, false)
		for n := range 3 { // a page each
			must.Get(source.Send(r.ctx, "", fmt.Append(nil, n+1, strings.Repeat(".", pageSize))))(t)
			must.Succeed(t, source.WaitSent(r.ctx))
		}
		must.Get(source.Upload(r.ctx, "", "minutes", strings.NewReader("secret")))(t)
		must.Succeed(t, source.WaitSent(r.ctx))
		must.Get(removeMethod.Ask(r.ctx, r.node, boxOf(source), c.key))(t)
		if got := initials(must.Get(r.History(r.ctx, source.ID()))(t)); got != c.editors {
			t.Errorf("without %s, editors see %q", c.key, got)
		}
		back := r.open(secret, true)
		got := initials(must.Get(back.History(r.ctx))(t))
		if told := back.Status(r.ctx).Lost; got != c.source || told != (got != "123d") {
			t.Errorf("without %s, a return brings %q, and tells of a loss: %v", c.key, got, told)
		}
	}
}

func TestALostReplyIsNeverSkippedInSilence(t *testing.T) {
	virtual.Test(t, testALostReplyIsNeverSkippedInSilence)
}

func testALostReplyIsNeverSkippedInSilence(t *testing.T) {
	r := startLoneRoom(t)
	chat := r.rawChat(format.Hello{})
	id := r.rawID()
	const replies = 16 // the last few wait for room, since the source does not read
	for range replies {
		must.Get(r.Send(r.ctx, id, Message{Text: make([]byte, format.MaxText)}))(t)
	}
	must.Get(removeMethod.Ask(r.ctx, r.node, wick.SessionID(id), conversation.PageKey(replies-1)))(t)
	var err error
	for err == nil {
		_, err = chat.Read(make([]byte, 1<<16))
	}
	if !errors.Is(err, wick.ErrFailed) {
		t.Errorf("the source is told %v", err)
	}
}

// rawHello says hello in the shard of every raw session, and reads nothing.
func (r *loneRoom) rawHello(hello format.Hello) *wick.Stream {
	cfg := r.service.Source()
	cfg.Shard = new(wick.Shard(7))
	session := must.Get(wick.Dial(r.ctx, r.service.Address, cfg))(r.t)
	r.t.Cleanup(func() { session.Close() })
	chat := must.Get(session.OpenStream(r.ctx, wick.Interactive))(r.t)
	words := format.Encode(hello)
	if hello.Return {
		words = format.Append(words, format.Ask{})
	}
	must.Get(chat.Write(words))(r.t)
	return chat
}

// rawChat is rawHello, and waits until the session has its conversation.
func (r *loneRoom) rawChat(hello format.Hello) *wick.Stream {
	chat := r.rawHello(hello)
	testnet.Eventually(r.t, "it has the conversation", func() bool {
		id, _ := r.Find(r.ctx, hello.LookupKey())
		v, err := r.Look(r.ctx, id)
		return err == nil && v.Session == chat.Session().ID()
	})
	return chat
}

// rawID returns that of the conversation of an empty hello.
func (r *loneRoom) rawID() lanternpost.ID {
	return must.Get(r.Find(r.ctx, format.Hello{}.LookupKey()))(r.t)
}

func TestAReturnThatIsGivenUpLosesNoReply(t *testing.T) {
	virtual.Test(t, testAReturnThatIsGivenUpLosesNoReply)
}

func testAReturnThatIsGivenUpLosesNoReply(t *testing.T) {
	r := startLoneRoom(t)
	first := r.rawChat(format.Hello{})
	id := r.rawID()
	must.Get(first.Write(format.Encode(format.Choice{Option: format.NoHistory})))(t)
	must.Succeed(t, first.WaitSaved(r.ctx))
	first.Session().Close()
	const replies = 8 // more than the source can save without reading
	for range replies {
		must.Get(r.Send(r.ctx, id, Message{Text: make([]byte, format.MaxText)}))(t)
	}
	r.rawChat(format.Hello{Return: true})
	var v *View
	testnet.Eventually(t, "a reply is saved, of a history that is not whole", func() bool {
		v = must.Get(r.Look(r.ctx, id))(t)
		return v.Status.Streams[0].Saved > 2*format.MaxText
	})
	if v.Delivery(0) == wick.DeliverySaved {
		t.Error("editors are told that the source has a reply")
	}
	// Read fails unless all of them come again.
	must.Get(io.CopyN(io.Discard, r.rawChat(format.Hello{Return: true}), replies*format.MaxText))(t)
}

func TestADeletedDocumentTakesItsSizeWithIt(t *testing.T) {
	virtual.Test(t, testADeletedDocumentTakesItsSizeWithIt)
}

func testADeletedDocumentTakesItsSizeWithIt(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	source := r.open(secret, false)
	must.Get(source.Upload(r.ctx, "", "minutes", strings.NewReader(strings.Repeat(".", minStored+1))))(t)
	must.Succeed(t, source.WaitSent(r.ctx))
	must.Succeed(t, r.DeleteDocument(r.ctx, source.ID(), 0))
	if h := must.Get(r.savedHead(r.ctx, boxOf(source)))(t); h.Stored != minStored {
		t.Errorf("the head counts %d bytes", h.Stored)
	}
	for record := range r.node.Records(r.ctx, boxOf(source), "") {
		if strings.Contains(string(record.Value), "minutes") {
			t.Errorf("%s has its name", record.Key)
		}
	}
}

func TestAnInterruptedDocumentCountsOnlyAsMuchAsArrived(t *testing.T) {
	virtual.Test(t, testAnInterruptedDocumentCountsOnlyAsMuchAsArrived)
}

func testAnInterruptedDocumentCountsOnlyAsMuchAsArrived(t *testing.T) {
	r := startLoneRoom(t)
	source := r.open(lanternpost.Secret{}, false)
	id := source.ID()
	stream := must.Get(source.Session().OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(stream.Write(offer("payroll", format.File{Size: 400 * minStored})))(t)
	testnet.Eventually(t, "it is offered", func() bool { return must.Get(r.Look(r.ctx, id))(t).Entries == 1 })
	source.Close()
	back := r.open(lanternpost.Secret{}, true)
	must.Get(back.Upload(r.ctx, "", "minutes", strings.NewReader("secret")))(t)
	must.Succeed(t, back.WaitSent(r.ctx))
	for _, when := range []string{"before", "after"} {
		if h := must.Get(r.savedHead(r.ctx, boxOf(back)))(t); h.Stored != 2*minStored {
			t.Errorf("%s it is deleted, the head counts %d bytes", when, h.Stored)
		}
		must.Succeed(t, r.DeleteDocument(r.ctx, id, 0))
	}
}
