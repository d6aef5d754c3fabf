package editor

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestAnEditorIsToldWhyNoViewComes(t *testing.T) {
	virtual.Test(t, testAnEditorIsToldWhyNoViewComes)
}

func testAnEditorIsToldWhyNoViewComes(t *testing.T) {
	w := unsealed(t)
	dir := t.TempDir()
	must.Succeed(t, Create(dir, folderPassphrase))
	f := must.Get(Unlock(dir, folderPassphrase))(t)
	defer f.Close()
	refuse := func(context.Context, string, string) (net.Conn, error) { return nil, directory.ErrClock }
	p := must.Get(New(f, Config{Address: w.Address}.Through(wick.Config{Network: w.Network, Proxy: wick.NoProxy, DialContext: refuse})))(t)
	defer p.Close()
	go p.followCards(t.Context())
	w.awaits("the inbox names the clock", func() bool { return strings.Contains(fmt.Sprint(p.notices(p.keyring.Load())), "clock") })
}
