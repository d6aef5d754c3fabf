package desk

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A hangingArchive answers no reading while it hangs, as if the way to it were cut, or it were very slow.
type hangingArchive struct {
	newsroom.Folder
	hangs atomic.Bool
}

func (a *hangingArchive) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if a.hangs.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return a.Folder.Get(ctx, name, n)
}

func TestADeskThatAloneLacksTheArchiveGivesUpItsSourcesAndItsEditors(t *testing.T) {
	virtual.Test(t, testADeskThatAloneLacksTheArchiveGivesUpItsSourcesAndItsEditors)
}

func testADeskThatAloneLacksTheArchiveGivesUpItsSourcesAndItsEditors(t *testing.T) {
	own := &hangingArchive{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 3, 0, newsroom.Config{Archive: own.Folder})
	r.SetArchive(0, own)
	r.Restart(0)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var desks []*Desk
	for _, room := range r.Rooms {
		d := New(room, Config{Key: Key{1}})
		desks = append(desks, d)
		running.Go(func() { d.Run(t.Context()) })
	}
	d := desks[0]
	answers := func(path string, status int, words string) {
		t.Helper()
		testnet.Eventually(t, path+" to say "+words, func() bool {
			w := httptest.NewRecorder()
			d.ServeHTTP(w, httptest.NewRequest("GET", "http://127.0.0.1"+path, nil))
			return w.Code == status && strings.Contains(w.Body.String(), words)
		})
	}
	answers("/healthz", 200, "ok")
	testnet.Eventually(t, "it to have shards", func() bool { return ownsAny(d) })

	own.hangs.Store(true)
	answers("/healthz", 503, "the archive fails")
	answers("/readyz", 503, "another desk is better off")
	testnet.Eventually(t, "its shards to move", func() bool { return !ownsAny(d) })

	own.hangs.Store(false)
	answers("/healthz", 200, "ok")
}

func ownsAny(d *Desk) bool {
	for i := range 256 {
		if d.node.Owns(wick.SessionID{1: byte(i)}) {
			return true
		}
	}
	return false
}
