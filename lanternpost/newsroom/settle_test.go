package newsroom

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// Wick may put off a handler, after an error or behind a large write, and still acknowledge what has come.
// This newsroom takes a step only when it is called.
func startWithHandlerPutOff(t *testing.T) (*Newsroom, *testservice.Service) {
	n := &Newsroom{jobs: make(map[job]bool), started: make(chan struct{}), catalogue: newCatalogue()}
	n.ctx, n.stop = context.WithCancel(t.Context())
	n.stop() // so that no job runs
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(*wick.Tx) error { return nil }})
	n.node = service.Nodes[0]
	n.startCalendar()
	n.useArchive(nil)
	n.serveCalls()
	close(n.started)
	return n, service
}

func (n *Newsroom) useArchive(a Archive) {
	n.cfg.Archive = a
	n.archive = archive.NewClient(a, n.node, nil, "", slog.Default())
}

// beginByHand reads a session's hello, and welcomes it.
func beginByHand(t *testing.T, n *Newsroom, session wick.SessionID) (box wick.SessionID) {
	const method intake.SessionMethod[none, wick.SessionID] = "test.handle"
	method.Serve(n.node, func(tx *wick.Tx, _ none) (wick.SessionID, error) {
		box, _ := intake.Box(tx)
		return box, n.handle(tx)
	})
	testnet.Eventually(t, "its hello is read", func() bool {
		box, _ = method.Ask(t.Context(), n.node, session, none{})
		return box != wick.SessionID{}
	})
	must.Get(callClaimed.ask(t.Context(), n, box, none{}))(t)
	return box
}

func TestASessionThatYieldsFirstFilesWhatItAcknowledged(t *testing.T) {
	virtual.Test(t, testASessionThatYieldsFirstFilesWhatItAcknowledged)
}

func testASessionThatYieldsFirstFilesWhatItAcknowledged(t *testing.T) {
	ctx := t.Context()
	n, service := startWithHandlerPutOff(t)
	c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source()}))(t)
	defer c.Close()
	box := beginByHand(t, n, c.Session().ID())
	must.Get(c.Send(ctx, "", []byte("last words")))(t)
	must.Succeed(t, c.WaitSent(ctx))
	must.Succeed(t, callYield.tell(ctx, n, box, yielding{lanternpost.Secret{}.ID(), c.Session().ID()}))
	if h := must.Get(n.savedHead(ctx, box))(t); h.Entries != 1 || !h.Over {
		t.Errorf("the head is %+v", h)
	}
}

func TestATipIsFiledThoughItsSessionEndedFirst(t *testing.T) {
	virtual.Test(t, testATipIsFiledThoughItsSessionEndedFirst)
}

func testATipIsFiledThoughItsSessionEndedFirst(t *testing.T) {
	ctx := t.Context()
	n, service := startWithHandlerPutOff(t)
	c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source()}))(t)
	defer c.Close()
	box := beginByHand(t, n, c.Session().ID())
	must.Get(c.Send(ctx, "", []byte("first and last words")))(t)
	must.Succeed(t, c.End(ctx))
	must.Succeed(t, callUnlisted.tell(ctx, n, box, none{})) // any step will do
	if h := must.Get(n.savedHead(ctx, box))(t); h.Entries != 1 || !h.Over {
		t.Errorf("the head is %+v", h)
	}
}

// What a deleted conversation left unread must not begin another.
func TestAPurgedSessionSaysHelloNoMore(t *testing.T) {
	virtual.Test(t, testAPurgedSessionSaysHelloNoMore)
}

func testAPurgedSessionSaysHelloNoMore(t *testing.T) {
	r := startLoneRoom(t)
	chat := r.rawChat(format.Hello{})
	id := r.rawID()
	must.Get(chat.Write(format.Encode(format.Hello{})))(t)
	testnet.Eventually(t, "it fails", func() bool { return chat.Session().Err() != nil })
	must.Succeed(t, r.Delete(r.ctx, id))
	callProbe.ask(r.ctx, r.Newsroom, chat.Session().ID(), wick.SessionID{}) // any step will do
	if _, err := r.Find(r.ctx, format.Hello{}.LookupKey()); err != ErrNotFound {
		t.Errorf("its codename gives %v", err)
	}
}

// A session is forgotten once the archive has taken its last parts, and can then be given no chore.
func TestADocumentIsDeletedThoughTheSessionThatSpooledItIsForgotten(t *testing.T) {
	virtual.Test(t, testADocumentIsDeletedThoughTheSessionThatSpooledItIsForgotten)
}

func testADocumentIsDeletedThoughTheSessionThatSpooledItIsForgotten(t *testing.T) {
	ctx := t.Context()
	n, _ := startWithHandlerPutOff(t)
	n.useArchive(Folder(t.TempDir()))
	must.Succeed(t, n.archive.Put(ctx, "minutes", 0, []byte("a part")))

	forgotten := wick.SessionID{1}
	successor := wick.SessionID{2}
	must.Succeed(t, n.doChore(ctx, successor, "minutes", sighting{conversation.Sweep(forgotten), time.Now()}))
	if _, err := n.cfg.Archive.Get(ctx, "minutes", 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the part is still in the archive: %v", err)
	}
}

// The document is declined, since the conversation is spam. Its bytes must not then be read as a second offer.
func TestADeletionIsJudgedByAllThatWasAcknowledged(t *testing.T) {
	virtual.Test(t, testADeletionIsJudgedByAllThatWasAcknowledged)
}

func testADeletionIsJudgedByAllThatWasAcknowledged(t *testing.T) {
	ctx := testservice.Context(t)
	n, service := startWithHandlerPutOff(t)
	session := must.Get(wick.Dial(ctx, service.Address, service.Source()))(t)
	defer session.Close()
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	say := func(stream *wick.Stream, words []byte) {
		must.Get(stream.Write(words))(t)
		must.Succeed(t, stream.WaitSaved(ctx))
	}
	say(chat, format.Encode(format.Hello{}))
	box := beginByHand(t, n, session.ID())
	id := lanternpost.ID(box)
	must.Succeed(t, callChange.tell(ctx, n, box, act[Change]{asking: about(ctx, n, id, Change{Spam: new(true)})}))

	say(chat, message(1, "a tip"))
	say(must.Get(session.OpenStream(ctx, wick.Bulk))(t), append(offer("minutes", format.File{Size: 99}), "\xff\xff\xff\xff\xff\xff\xff\xff"...))
	if err := callDelete.tell(ctx, n, box, about(ctx, n, id, conversation.Deletion{Grounds: Grounds{Arrived: new(0)}})); err != ErrChanged {
		t.Errorf("a deletion of what was shown as empty gives %v", err)
	}
	if h := must.Get(n.savedHead(ctx, box))(t); h.Arrived != 2 || h.Over { // the tip, and the document that was declined
		t.Errorf("%d have arrived, and it is over: %t", h.Arrived, h.Over)
	}
}

// An overtaken archive has another part put in the place of each, before that is read back.
type overtaken struct {
	Archive
	by []byte
}

func (a overtaken) Put(ctx context.Context, name string, n int, part []byte) error {
	if name == "overtaken" {
		part = a.by
	}
	return a.Archive.Put(ctx, name, n, part)
}

func TestTwoNodesThatMoveADocumentAtOnceDoNotBlameTheArchive(t *testing.T) {
	virtual.Test(t, testTwoNodesThatMoveADocumentAtOnceDoNotBlameTheArchive)
}

func testTwoNodesThatMoveADocumentAtOnceDoNotBlameTheArchive(t *testing.T) {
	n, _ := startWithHandlerPutOff(t)
	key := format.NewDocumentKey()
	folder := Folder(t.TempDir())
	for theirs, sound := range map[string]bool{"minutes": true, "another": false} {
		n.useArchive(overtaken{folder, key.Seal(conversation.PartNumber(0, len("minutes")), []byte(theirs))})
		l := &conversation.Load{Bytes: []byte("minutes")}
		l.Document.Document = &lanternpost.Document{Size: int64(len(l.Bytes))}
		l.Document.Parts = &conversation.Parts{Name: "overtaken", Key: key, Archived: true}
		err := n.putLoad(t.Context(), l)
		if (err == nil) != sound || n.archive.Failing() == sound {
			t.Errorf("reading back %q gave %v", theirs, err)
		}
	}
}

func TestTwoNodesThatFoldAtOnceDoNotBlameTheArchive(t *testing.T) {
	virtual.Test(t, testTwoNodesThatFoldAtOnceDoNotBlameTheArchive)
}

func testTwoNodesThatFoldAtOnceDoNotBlameTheArchive(t *testing.T) {
	n, _ := startWithHandlerPutOff(t)
	key := format.NewDocumentKey()
	folder := Folder(t.TempDir())
	for theirs, sound := range map[string]bool{"a segment": true, "another": false} {
		n.useArchive(overtaken{folder, key.Seal(1, []byte(theirs))})
		err := n.archive.PutSealed(t.Context(), "overtaken", Key(key), 1, []byte("a segment"))
		if (err == nil) != sound || n.archive.Failing() == sound {
			t.Errorf("reading back %q gave %v", theirs, err)
		}
	}
}
