package newsroom_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADocumentChosenOfflineIsNotSealedToARemovedKey(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1205", "the removed key opens the document") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	removed := r.Seal()
	s := r.Begin()
	s.Close()
	present := r.Seal()
	online := make(chan struct{})
	s.Config.Wick.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		select {
		case <-online:
		case <-ctx.Done():
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	s.Resume()
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	close(online)
	must.Succeed(t, s.WaitSent(t.Context()))
	_, content, err := r.Rooms[0].Document(t.Context(), s.ID, 0)
	sealed := must.Get(io.ReadAll(must.Get(content, err)(t)))(t)
	if _, err := age.Decrypt(bytes.NewReader(sealed), removed); err == nil {
		t.Fatal("the removed key opens the document")
	}
	must.Get(age.Decrypt(bytes.NewReader(sealed), present))(t)
}
