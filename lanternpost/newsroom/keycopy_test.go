package newsroom_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A pickyArchive passes every probe, and can refuse memos.
type pickyArchive struct {
	archive.Archive
	refusing atomic.Bool
}

func (a *pickyArchive) Put(ctx context.Context, name string, n int, part []byte) error {
	if a.refusing.Load() && strings.HasSuffix(name, conversation.MemoSuffix) {
		return errors.New("too large")
	}
	return a.Archive.Put(ctx, name, n, part)
}

func TestAKeyStoreThatTheArchiveRefusesIsATroubleUntilItIsTaken(t *testing.T) {
	t.Parallel()
	picky := &pickyArchive{Archive: archive.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: picky})
	office := r.SealMessages(false)
	office.Editor("ada")
	picky.refusing.Store(true)
	office.Publish(map[uint16][]string{0: {"ada"}})
	told := func() bool {
		return slices.ContainsFunc(r.Rooms[0].Troubles(), func(trouble string) bool { return strings.Contains(trouble, "too large") })
	}
	testnet.Eventually(t, "the operator is told", told)
	picky.refusing.Store(false)
	testnet.Eventually(t, "the trouble ends", func() bool { return !told() })
}
