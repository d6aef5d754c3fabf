package newsroom

import (
	"context"
	"errors"
	"io/fs"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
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
	n.serveCalls()
	close(n.started)
	return n, service
}

func TestSealingFilesWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	n, service := startWithHandlerPutOff(t)
	c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source()}))(t)
	defer c.Close()
	session := c.Session().ID()
	must.Succeed(t, c.WaitReady(ctx))
	callStage.ask(ctx, n, session, none{}) // it is refused, and its step reads the hello
	must.Succeed(t, callJoin.tell(ctx, n, session, nil))

	must.Get(c.Send(ctx, "", []byte("last words")))(t)
	must.Succeed(t, c.WaitSent(ctx))
	if r := must.Get(callFreeze.ask(ctx, n, session, lanternpost.Secret{}.ID()))(t); r.Entries != 1 {
		t.Errorf("the successor would copy %d entries", r.Entries)
	}
}

func TestATipIsFiledThoughItsSessionEndedFirst(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	n, service := startWithHandlerPutOff(t)
	c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source()}))(t)
	defer c.Close()
	session := c.Session().ID()
	must.Get(c.Send(ctx, "", []byte("first and last words")))(t)
	must.Succeed(t, c.WaitSent(ctx))
	must.Succeed(t, c.End(ctx))

	callStage.ask(ctx, n, session, none{}) // the session's first step
	if r := must.Get(callStage.ask(ctx, n, session, none{}))(t); r.Entries != 1 || !r.Over {
		t.Errorf("the head is %+v", r)
	}
}

// What a deleted conversation left unread must not begin another.
func TestAPurgedSessionSaysHelloNoMore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	n, service := startWithHandlerPutOff(t)
	session := must.Get(wick.Dial(ctx, service.Address, service.Source()))(t)
	defer session.Close()
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	hello := format.Encode(format.Hello{})
	must.Get(chat.Write(append(hello, hello...)))(t)
	must.Succeed(t, chat.WaitSaved(ctx))

	callStage.ask(ctx, n, session.ID(), none{})
	must.Succeed(t, callJoin.tell(ctx, n, session.ID(), nil))
	must.Get(callFreeze.ask(ctx, n, session.ID(), format.Hello{}.Proof.ID()))(t)
	must.Get(callPurge.ask(ctx, n, session.ID(), ""))(t)
	if r, err := callStage.ask(ctx, n, session.ID(), none{}); err != errAbsent {
		t.Errorf("got %+v, %v", r, err)
	}
}

// A node reads a returning session's head, and is paused. By the time that it wakes, that session
// has taken the conversation up, handed it on, and been removed.
func TestALateJobDoesNotSealItsSuccessor(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	n := must.Get(Open(ctx, Config{Intake: service.Configs[0]}))(t)
	defer n.Close()
	id := lanternpost.Secret{}.ID()
	var sessions []wick.SessionID
	for _, returning := range []bool{false, true, true} {
		c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source(), Return: returning}))(t)
		defer c.Close()
		must.Succeed(t, c.WaitReady(ctx))
		sessions = append(sessions, c.Session().ID())
		testnet.Eventually(t, "a line of the newest session alone", func() bool {
			r, _ := callStage.ask(ctx, n, c.Session().ID(), none{})
			return r != nil && !r.unsettled()
		})
	}

	n.join(ctx, sessions[1], &head{Summary: Summary{ID: id, Opened: n.now()}, Accepted: n.now(), Stage: joining, Return: true})

	if r := must.Get(callStage.ask(ctx, n, sessions[2], none{}))(t); r.Stage != live || r.Over {
		t.Errorf("the newest session's head is %+v", r)
	}
}

// One job finds nothing to return to. Before it says so, another finds that the conversation has begun.
func TestALateRefusalLosesToAJobThatReadTheLineAfterIt(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	n, service := startWithHandlerPutOff(t)
	session := must.Get(wick.Dial(ctx, service.Address, service.Source()))(t)
	defer session.Close()
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(chat.Write(format.Encode(format.Hello{Return: true})))(t)
	must.Succeed(t, chat.WaitSaved(ctx))
	callStage.ask(ctx, n, session.ID(), none{}) // its step reads the hello

	seen := must.Get(callStage.ask(ctx, n, session.ID(), none{}))(t)
	must.Succeed(t, callQueue.tell(ctx, n, session.ID(), none{}))
	if err := callRefuse.tell(ctx, n, session.ID(), rejection{Queued: seen.Queued}); err != errMoved {
		t.Errorf("the refusal gave %v", err)
	}
}

// A session is forgotten once the archive has taken its last parts, and can then be given no chore.
func TestADocumentIsDeletedThoughTheSessionThatSpooledItIsForgotten(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	n, _ := startWithHandlerPutOff(t)
	n.cfg.Archive = Folder(t.TempDir())
	must.Succeed(t, n.put(ctx, "minutes", 0, []byte("a part")))

	forgotten := wick.SessionID{1}
	successor := wick.SessionID{2}
	must.Succeed(t, n.doChore(ctx, successor, "minutes", sweep(forgotten)))
	if _, err := n.cfg.Archive.Get(ctx, "minutes", 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the part is still in the archive: %v", err)
	}
}

// The document is declined, since the conversation is spam. Its bytes must not then be read as a second offer.
func TestADeletionIsJudgedByAllThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	n, service := startWithHandlerPutOff(t)
	id := format.Hello{}.ID()
	session := must.Get(wick.Dial(ctx, service.Address, service.Source()))(t)
	defer session.Close()
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	say := func(stream *wick.Stream, words []byte) {
		must.Get(stream.Write(words))(t)
		must.Succeed(t, stream.WaitSaved(ctx))
	}
	say(chat, format.Encode(format.Hello{}))
	callStage.ask(ctx, n, session.ID(), none{}) // it is refused, and its step reads the hello
	must.Succeed(t, callJoin.tell(ctx, n, session.ID(), nil))
	must.Succeed(t, callChange.tell(ctx, n, session.ID(), about(ctx, id, Change{Spam: new(true)})))

	say(chat, format.Encode(format.Text("a tip")))
	say(must.Get(session.OpenStream(ctx, wick.Bulk))(t), append(format.Encode(format.Offer{Size: 99, Name: "minutes"}), "\xff\xff\xff\xff\xff\xff\xff\xff"...))
	if err := callDeleteOn.tell(ctx, n, session.ID(), about(ctx, id, Grounds{Arrived: new(0)})); err != ErrChanged {
		t.Errorf("a deletion of what was shown as empty gives %v", err)
	}
	if h := must.Get(callStage.ask(ctx, n, session.ID(), none{}))(t); h.Arrived != 1 || h.Over {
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
	t.Parallel()
	n, _ := startWithHandlerPutOff(t)
	key := format.NewDocumentKey()
	folder := Folder(t.TempDir())
	for theirs, sound := range map[string]bool{"minutes": true, "another": false} {
		n.cfg.Archive = overtaken{folder, key.Seal(partNumber(0, len("minutes")), []byte(theirs))}
		l := &load{bytes: []byte("minutes")}
		l.record.Document = &lanternpost.Document{Size: int64(len(l.bytes))}
		l.record.Parts = &parts{Name: "overtaken", Key: key, Archived: true}
		err := n.putLoad(t.Context(), l)
		if (err == nil) != sound || n.health.putFailed.Load() == sound {
			t.Errorf("reading back %q gave %v", theirs, err)
		}
	}
}

func TestTwoNodesThatFoldAtOnceDoNotBlameTheArchive(t *testing.T) {
	t.Parallel()
	n, _ := startWithHandlerPutOff(t)
	key := format.NewDocumentKey()
	folder := Folder(t.TempDir())
	for theirs, sound := range map[string]bool{"a segment": true, "another": false} {
		n.cfg.Archive = overtaken{folder, key.Seal(1, []byte(theirs))}
		err := n.keep(t.Context(), "overtaken", Key(key), 1, []byte("a segment"))
		if (err == nil) != sound || n.health.putFailed.Load() == sound {
			t.Errorf("reading back %q gave %v", theirs, err)
		}
	}
}
