//go:build slowbugs

package desk

import (
	"context"
	"errors"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/newsroom"
)

// An overtakenFolder holds one write of the editors' memo until the next has landed, or its writer gives up.
// The disk is lost just as an overtaken write lands, so it then takes no more until it is told to.
type overtakenFolder struct {
	newsroom.Folder
	slow, holding, lost atomic.Bool
	overtaken           chan struct{}
}

func (f *overtakenFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	switch {
	case name != Key{1}.MemoName():
	case f.lost.Load():
		return errors.New("the desk is gone")
	case f.slow.Swap(false):
		f.holding.Store(true)
		select {
		case <-f.overtaken:
		case <-ctx.Done():
			f.holding.Store(false)
		}
	case f.holding.Swap(false):
		f.lost.Store(true)
		defer close(f.overtaken)
	}
	return f.Folder.Put(context.WithoutCancel(ctx), name, n, part)
}

func TestARemovalHoldsAfterARestoreThoughASignOutWasBeingSaved(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1058", "the removed editor is signed in again") {
		return
	}
	folder := &overtakenFolder{Folder: newsroom.Folder(t.TempDir()), overtaken: make(chan struct{})}
	c := startCells(t, 1, 1, newsroom.Config{Archive: folder})
	ada := c.program("ada", true)
	removed := c.program("bo", true)
	leaving := c.program("cy", false)
	restore := c.backUp(0)

	folder.slow.Store(true)
	var signOut sync.WaitGroup
	signOut.Go(func() { leaving.do("POST", "/api/logout", nil) })
	testnet.Eventually(t, "the sign-out is being saved", folder.holding.Load)
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
	signOut.Wait()
	c.Stop(0)
	folder.lost.Store(false)
	restore()
	removed.wantRefusal(401, "/api/conversations", "the removed editor is signed in again")
}
