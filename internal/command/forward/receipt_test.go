package forward

import (
	"errors"
	"io"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// The byte comes while serve has yet to look at its connection to the server.
func TestTheFirstByteForAServerThatHasClosedIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	ours, server := connected(t)
	must.Succeed(t, server.Close())
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	client := must.Get(must.Get(s.Dial(s.Source()))(t).OpenStream(ctx, wick.Interactive))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	must.Get(client.Write([]byte("!")))(t)
	testservice.AwaitStored(t, client)
	must.Succeed(t, client.CloseWrite())
	Splice(t.Context(), served, ours)
	if err := client.WaitSaved(ctx); !errors.Is(err, wick.ErrReset) {
		t.Errorf("for a byte that no server took, WaitSaved gave %v", err)
	}
}

// The service never reads the stream's end, as if serve died before it could pass that on.
func TestAnEndFailsIfARestartCutAnEndThatWasSaved(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	f, client, served := carrying(t, s, wick.Fast)
	streamSide{served}.oweEnd(true)
	must.Get(client.Write([]byte("!")))(t)
	must.Get(served.Read(make([]byte, 1)))(t)
	must.Succeed(t, served.CloseWrite())
	must.Get(io.ReadAll(client))(t)
	sendAndClose(t, f, client, nil)
	f.carriers.Wait()
	s.Stop(0)
	s.Start()
	if f.End(testservice.Patience) == nil {
		t.Error("it succeeded, though nobody read the upload's end")
	}
}
