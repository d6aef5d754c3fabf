//go:build slowbugs

package editor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// A hooked is the desks, with something done before each fetch, and after each answer about changes.
type hooked struct {
	Desks
	fetching, told func()
}

func (h hooked) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	h.fetching()
	return h.Desks.Logs(ctx, wanted)
}

func (h hooked) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	defer h.told()
	return h.Desks.Changes(ctx, cursor)
}

func (l *laptop) restartWith(desks Desks) {
	l.stop()
	l.desks = &liar{Desks: desks}
	l.start()
}

// surelyLacks reports that a search finds nothing, and calls itself complete.
func (l *laptop) surelyLacks(word string) bool {
	return l.shows("q="+word, `"conversations":[],"incomplete":false`)
}

func TestAClosedDocumentMakesNoSearchMiss(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1074", "a search misses a word that it has found before") {
		return
	}
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	mara.say(s)
	omar := mara.hire("omar", false)
	var searching, missed atomic.Bool
	omar.restartWith(hooked{omar.desks.Desks, func() {
		if searching.Load() && omar.surelyLacks("harbour") {
			missed.Store(true)
		}
	}, func() {}})
	mara.reply(s, "harbour")
	omar.lists("q=harbour", "harbour")
	searching.Store(true)
	for i := range 5 {
		mara.reply(s, fmt.Sprint("more ", i))
		omar.lists("q=harbour", fmt.Sprint("more ", i))
	}
	searching.Store(false)
	if missed.Load() {
		t.Error("a search misses a word that it has found before, and calls itself complete")
	}
}

func TestASearchWithoutTheKeysIsNotCalledComplete(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1075", "a search of closed entries calls itself complete") {
		return
	}
	mara := inCells(t, 1).enrolling()
	mara.tip(0, "harbour")
	omar := mara.hire("omar", false)
	if eventually(t.Context(), settling, func() bool { return omar.surelyLacks("harbour") }) {
		t.Error("a search of closed entries calls itself complete")
	}
}

// A program that wakes may answer a request before its follower has run, so here only the follower stands still.
func TestAProgramThatWasPausedKnowsThatItIsBehind(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1076", "an old search calls itself complete") {
		return
	}
	mara := inCells(t, 1).enrolling()
	var paused atomic.Bool
	mara.restartWith(hooked{mara.desks.Desks, func() {}, func() {
		if paused.Load() {
			<-t.Context().Done()
		}
	}})
	mara.awaitReady()
	paused.Store(true)
	mara.tip(0, "harbour")
	time.Sleep(screens.Patience + 5*time.Second) // no call to a desk lasts so long
	if mara.surelyLacks("harbour") {
		t.Error("an old search calls itself complete")
	}
}

// A slowConn brings 1.5 Mbit/s.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * 8 * time.Second / 1_500_000)
	return n, err
}

func TestAProgramCatchesUpOverASlowLink(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1121", "the program has not caught up") {
		return
	}
	mara := inCells(t, 1).enrolling()
	mara.stop()
	s := mara.tip(0, slices.Repeat([]string{strings.Repeat(".", lanternpost.MaxText)}, 5_000_000/lanternpost.MaxText)...)
	mara.say(s, "harbour")
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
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
	if known.Bug(t, "1095", "nothing is said of the clock") {
		return
	}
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
