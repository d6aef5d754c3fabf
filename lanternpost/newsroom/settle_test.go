package newsroom

import (
	"context"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

// Wick may put off a handler, after an error or behind a large write, and still acknowledge what has come.
// This newsroom takes a step only when it is called.
func startWithHandlerPutOff(t *testing.T) (*Newsroom, *testservice.Service) {
	n := &Newsroom{jobs: make(map[job]bool)}
	n.ctx, n.stop = context.WithCancel(t.Context())
	n.stop() // so that no job runs
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(*wick.Tx) error { return nil }, Answer: n.answer})
	n.node = service.Nodes[0]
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
	n.call(ctx, session, request{Op: opStage}) // it is refused, and its step reads the hello
	must.Get(n.call(ctx, session, request{Op: opJoin}))(t)

	must.Get(c.Send(ctx, "", []byte("last words")))(t)
	must.Succeed(t, c.WaitSent(ctx))
	if r := must.Get(n.call(ctx, session, request{Op: opSeal}))(t); r.Head.Entries != 1 {
		t.Errorf("the successor would copy %d entries", r.Head.Entries)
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

	n.call(ctx, session, request{Op: opStage}) // the session's first step
	if r := must.Get(n.call(ctx, session, request{Op: opStage}))(t); r.Head.Entries != 1 || !r.Head.Over {
		t.Errorf("the head is %+v", r.Head)
	}
}

// What a deleted conversation left unread must not begin another.
func TestAPurgedSessionSaysHelloNoMore(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	n, service := startWithHandlerPutOff(t)
	session := must.Get(wick.Dial(ctx, service.Address, service.Source()))(t)
	defer session.Close()
	chat, hello := must.Get(session.OpenStream(ctx, wick.Interactive))(t), format.Encode(format.Hello{})
	must.Get(chat.Write(append(hello, hello...)))(t)
	must.Succeed(t, chat.WaitSaved(ctx))

	n.call(ctx, session.ID(), request{Op: opStage})
	for _, op := range []op{opJoin, opSeal, opPurge} {
		must.Get(n.call(ctx, session.ID(), request{Op: op}))(t)
	}
	if r, err := n.call(ctx, session.ID(), request{Op: opStage}); err != errAbsent {
		t.Errorf("got %+v, %v", r.Head, err)
	}
}
