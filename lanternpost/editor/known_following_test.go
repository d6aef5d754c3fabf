//go:build slowbugs

package editor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/remote"
)

// A slowConn brings 1.5 Mbit/s.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * 8 * time.Second / 1_500_000)
	return n, err
}

func TestAProgramCatchesUpOverASlowLink(t *testing.T) {
	virtual.Test(t, testAProgramCatchesUpOverASlowLink)
}

func testAProgramCatchesUpOverASlowLink(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	mara.stop()
	s := mara.tip(0, slices.Repeat([]string{strings.Repeat(".", lanternpost.MaxText)}, 5_000_000/lanternpost.MaxText)...)
	mara.say(s, "harbour")
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := netio.Dial(ctx, network, address)
		return slowConn{conn}, err
	}
	mara.restartWith(remote.NewClient(&http.Transport{DialContext: dial}, []string{mara.url}))
	for range 110 {
		time.Sleep(time.Second)
		if mara.shows("q=harbour", s.ID.String()) {
			return
		}
	}
	t.Error("the program has not caught up, in three times what the link needs")
}

func TestAnEditorIsToldOfAWrongClock(t *testing.T) {
	t.Parallel()
	mara := inCells(t, 1).enrolling()
	mara.stop()
	wrong := time.Now().Add(2 * time.Hour)
	waited := make(chan struct{})
	time.AfterFunc(settling, func() { close(waited) })
	synctest.Test(t, func(t *testing.T) { // which has a clock of its own
		time.Sleep(time.Until(wrong.Round(0)))
		f := must.Get(Unlock(mara.dir, folderPassphrase))(t)
		defer f.Close()
		p := must.Get(New(f, mara.program.cfg))(t)
		defer p.Close()
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			<-waited
			stop()
		}()
		must.Succeed(t, p.followCards(ctx))
		k := p.keyring.Load()
		if notices := fmt.Sprint(p.notices(k)); k.checkSealed() != nil && !strings.Contains(notices, "clock") {
			t.Errorf("nothing is said of the clock: %s", notices)
		}
	})
}
