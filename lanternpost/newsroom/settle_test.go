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
)

// Wick may put off a handler, after an error or behind a large write, and still acknowledge what has come.
func TestSealingFilesWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	n := &Newsroom{jobs: make(map[job]bool)}
	n.ctx, n.stop = context.WithCancel(ctx)
	n.stop() // so that no job runs
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(*wick.Tx) error { return nil }, Answer: n.answer})
	n.node = service.Nodes[0]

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
