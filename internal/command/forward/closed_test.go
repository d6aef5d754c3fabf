package forward

import (
	"io"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// The first part may be acknowledged before anything shows that the server has gone, as with TCP.
func TestWhatIsSaidToAServerThatHasClosedIsRefused(t *testing.T) {
	t.Parallel()
	const parts = 4
	const size = 1000
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	client := must.Get(must.Get(s.Dial(s.Source()))(t).OpenStream(ctx, wick.Interactive))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	ours, server := connected(t)
	go splice(t.Context(), served, ours, time.Hour)
	must.Succeed(t, server.Close())
	must.Get(io.ReadAll(client))(t)

	for range parts {
		_, err := client.Write(make([]byte, size))
		if err != nil || client.WaitSaved(ctx) != nil {
			must.Succeed(t, ctx.Err())
			must.Succeed(t, client.Session().Err())
			return
		}
	}
	if got, _ := io.CopyN(io.Discard, server, parts*size); got != parts*size {
		t.Errorf("all %d bytes were acknowledged, and the server got %d", parts*size, got)
	}
}
