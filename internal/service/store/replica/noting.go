package replica

// The leader alone may be cut off from the archives. So a note that is overdue is also made by the other nodes that it waits for.
// Whoever makes it puts and then lists, which is all that package notes asks.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/notes"
)

const noteMethod peer.Method[wantedNote, peer.None] = "wick.note/1"

type wantedNote struct {
	Book         notes.Book
	Term, Absent uint64
}

// note succeeds if any node's try does. Otherwise it returns what came of this node's own.
func (s *Replica) note(n wantedNote, helpers []string) (fenced notes.Places, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*notes.Patience+pollTimeout)
	defer cancel()
	var helped atomic.Bool
	var asking sync.WaitGroup
	for _, address := range helpers {
		asking.Go(func() {
			if s.sleep(ctx, noteAgainAfter) != nil || s.Gone(address) {
				return
			}
			if _, err := noteMethod.Ask(ctx, s.peers.Apart(address), n); err == nil {
				helped.Store(true)
				cancel()
			}
		})
	}
	fenced, err = s.archives().Note(ctx, n.Book, n.Term, n.Absent)
	if err == nil || fenced != 0 {
		cancel()
	}
	asking.Wait()
	if helped.Load() {
		return 0, nil
	}
	return fenced, err
}

func (s *Replica) noteFor(ctx context.Context, n wantedNote) (peer.None, error) {
	_, err := s.archives().Note(ctx, n.Book, n.Term, n.Absent)
	return peer.None{}, err
}

// helpers returns the nodes that keep up, and have been seen to share a book's archives.
func (k *gatekeeper) helpers(g *gate, book notes.Book) (addresses []string) {
	members := k.s.members()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, m := range members {
		if slices.Contains(slices.Collect(g.awaited), absence{book, m.ID}) && !k.pace.lags(m.ID) {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}
