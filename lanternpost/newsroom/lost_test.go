package newsroom

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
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
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0]}))(t)
	t.Cleanup(func() { r.Close() })
	go r.Watch(r.ctx)
	removeMethod.Serve(r.node, func(tx *wick.Tx, key string) (none, error) {
		tx.Delete(key)
		return none{}, nil
	})
	return r
}

func (r *loneRoom) open(secret lanternpost.Secret, returning bool) *lanternpost.Conversation {
	c := must.Get(lanternpost.Open(r.ctx, r.service.Address, lanternpost.Config{Wick: r.service.Source(), Secret: secret, Return: returning}))(r.t)
	r.t.Cleanup(func() { c.Close() })
	must.Succeed(r.t, c.WaitReady(r.ctx))
	testnet.Eventually(r.t, "it is live", func() bool { return must.Get(r.Holds(r.ctx, secret.ID()))(r.t) })
	return c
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
	t.Parallel()
	r := startLoneRoom(t)
	for i, c := range []struct{ key, editors, source string }{
		{ledger.Key(2), "1l3d", "13d"},
		{openKey, "123d", "123"},
		{documentKey(3), "123l", "123d"},
		{ledger.Head, "123dn", "123d"},
		{"the line", "123d", "123d"},
	} {
		secret := lanternpost.Secret{byte(i)}
		source := r.open(secret, false)
		for n := range 3 { // a page each
			must.Get(source.Send(r.ctx, "", fmt.Append(nil, n+1, strings.Repeat(".", pageSize))))(t)
			must.Succeed(t, source.WaitSent(r.ctx))
		}
		must.Get(source.Upload(r.ctx, "", "minutes", strings.NewReader("secret")))(t)
		must.Succeed(t, source.WaitSent(r.ctx))
		must.Get(removeMethod.Ask(r.ctx, r.node, source.Session().ID(), c.key))(t)
		if c.key == "the line" {
			must.Succeed(t, r.leave(r.ctx, secret.ID(), source.Session().ID()))
		}
		if got := initials(must.Get(r.History(r.ctx, secret.ID()))(t)); got != c.editors {
			t.Errorf("without %s, editors see %q", c.key, got)
		}
		if got := initials(must.Get(r.open(secret, true).History(r.ctx))(t)); got != c.source {
			t.Errorf("without %s, a return brings %q", c.key, got)
		}
	}
}

// A return removes the old session's records first, and its head last.
func TestWhatAReturnHasTakenIsNotCalledLost(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	id := lanternpost.Secret{}.ID()
	source := r.open(lanternpost.Secret{}, false)
	must.Get(source.Upload(r.ctx, "", "minutes", strings.NewReader("secret")))(t)
	must.Succeed(t, source.WaitSent(r.ctx))
	v := must.Get(r.Look(r.ctx, id))(t)
	testnet.Eventually(t, "it is frozen", func() bool {
		_, err := callFreeze.ask(r.ctx, r.Newsroom, v.Session, id)
		return err == nil
	})
	must.Get(callPurge.ask(r.ctx, r.Newsroom, v.Session, ""))(t)
	for e, err := range r.Entries(r.ctx, v, 0) {
		if err != errMoved {
			t.Errorf("an editor is shown %q, and %v", e.Text, err)
		}
	}
}

// Only the catalogue can tell that a line is lost.
func TestNoCodenameIsUnknownWhileTheCatalogueIsRead(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	id := lanternpost.Secret{}.ID()
	first := r.open(lanternpost.Secret{}, false).Session().ID()
	testnet.Eventually(t, "it is listed", func() bool { return r.catalogue.Card(id) != nil && !r.catalogue.isReading() })
	must.Succeed(t, r.leave(r.ctx, id, first))
	r.catalogue.empty()
	back := must.Get(lanternpost.Open(r.ctx, r.service.Address, lanternpost.Config{Wick: r.service.Source(), Return: true}))(t)
	defer back.Close()
	briefly, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if err := back.WaitReady(briefly); errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatal(err)
	}
	r.catalogue.note(first, must.Get(r.headOf(r.ctx, first))(t))
	must.Succeed(t, back.WaitReady(r.ctx))
}

func TestALostReplyIsNeverSkippedInSilence(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	chat := r.rawChat(format.Hello{})
	id := format.Hello{}.ID()
	const replies = 16 // the last few wait for room, since the source does not read
	for range replies {
		must.Get(r.Send(r.ctx, id, Message{Text: make([]byte, format.MaxText)}))(t)
	}
	must.Get(removeMethod.Ask(r.ctx, r.node, chat.Session().ID(), ledger.Key(replies-1)))(t)
	var err error
	for err == nil {
		_, err = chat.Read(make([]byte, 1<<16))
	}
	if !errors.Is(err, wick.ErrFailed) {
		t.Errorf("the source is told %v", err)
	}
}

// rawChat says hello, and reads nothing.
func (r *loneRoom) rawChat(hello format.Hello) *wick.Stream {
	session := must.Get(wick.Dial(r.ctx, r.service.Address, r.service.Source()))(r.t)
	r.t.Cleanup(func() { session.Close() })
	chat := must.Get(session.OpenStream(r.ctx, wick.Interactive))(r.t)
	must.Get(chat.Write(format.Encode(hello)))(r.t)
	testnet.Eventually(r.t, "it has the conversation", func() bool {
		v, err := r.Look(r.ctx, hello.ID())
		return err == nil && v.Session == session.ID()
	})
	return chat
}

// What counts is when its opening was answered, however late its hello is read.
func TestAReturnThatSaysHelloLateEndsNoLiveSession(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	late := must.Get(r.service.Dial(r.service.Source()))(t)
	time.Sleep(clearlyLater)
	inUse := r.rawChat(format.Hello{}).Session()
	must.Get(must.Get(late.OpenStream(r.ctx, wick.Interactive))(t).Write(format.Encode(format.Hello{Return: true})))(t)
	testnet.Eventually(t, "one of them has failed", func() bool { return late.Err() != nil || inUse.Err() != nil })
	must.Succeed(t, inUse.Err())
}

func TestAReturnThatIsGivenUpLosesNoReply(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	id := format.Hello{}.ID()
	first := r.rawChat(format.Hello{})
	must.Get(first.Write(format.Encode(format.NoHistory)))(t)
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
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	source := r.open(secret, false)
	must.Get(source.Upload(r.ctx, "", "minutes", strings.NewReader(strings.Repeat(".", minStored+1))))(t)
	must.Succeed(t, source.WaitSent(r.ctx))
	must.Succeed(t, r.DeleteDocument(r.ctx, secret.ID(), 0))
	if h := must.Get(r.savedHead(r.ctx, source.Session().ID()))(t); h.Stored != minStored {
		t.Errorf("the head counts %d bytes", h.Stored)
	}
	for record := range r.node.Records(r.ctx, source.Session().ID(), "") {
		if strings.Contains(string(record.Value), "minutes") {
			t.Errorf("%s has its name", record.Key)
		}
	}
}

// Each would show the other's history as lost, and a backup would have only one's.
func TestCellsWithDifferentArchivesSaySo(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	service := testservice.New(t, testnet.Options{Cells: 3}, intake.Config{})
	shared := Folder(t.TempDir())
	var rooms []*Newsroom
	for cell, archive := range []Folder{shared, shared, Folder(t.TempDir())} {
		room := must.Get(Open(ctx, Config{Intake: service.Configs[cell], Archive: archive}))(t)
		t.Cleanup(func() { room.Close() })
		rooms = append(rooms, room)
	}
	testnet.Eventually(t, "the third cell's probe to fail", func() bool {
		must.Succeed(t, errors.Join(rooms[0].probe(ctx), rooms[1].probe(ctx)))
		return errors.Is(rooms[2].probe(ctx), errNotShared)
	})
}

func TestAnInterruptedDocumentCountsOnlyAsMuchAsArrived(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	id := lanternpost.Secret{}.ID()
	source := r.open(lanternpost.Secret{}, false)
	stream := must.Get(source.Session().OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(stream.Write(format.Encode(format.Offer{Name: "payroll", Size: 400 * minStored})))(t)
	testnet.Eventually(t, "it is offered", func() bool { return must.Get(r.Look(r.ctx, id))(t).Entries == 1 })
	source.Close()
	back := r.open(lanternpost.Secret{}, true)
	must.Get(back.Upload(r.ctx, "", "minutes", strings.NewReader("secret")))(t)
	must.Succeed(t, back.WaitSent(r.ctx))
	for _, when := range []string{"before", "after"} {
		if h := must.Get(r.savedHead(r.ctx, back.Session().ID()))(t); h.Stored != 2*minStored {
			t.Errorf("%s it is deleted, the head counts %d bytes", when, h.Stored)
		}
		must.Succeed(t, r.DeleteDocument(r.ctx, id, 0))
	}
}
