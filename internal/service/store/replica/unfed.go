package replica

// A node that catches up depends on what its leader believes of it. If nothing comes, it goes back to its guard,
// which compares the disks again, and has the leader begin a new term.

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// unfedFor is how long a node waits for anything from a leader that has more. It doubles each time, since an admission holds writes up.
	unfedFor     = 15 * time.Second
	mostUnfedFor = 4 * time.Minute
)

var errUnfed = errors.New("the leader has sent this node nothing that it can use")

// spoolOffers counts the leader's requests that bring the spool. One may be silent for minutes, while the leader proves its copy.
type spoolOffers struct{ begun, ended atomic.Int64 }

// startAgain ends this try at a start, and has Open make another.
func (s *Replica) startAgain() {
	s.unfed.Store(true)
	s.stop()
}

// watchFeeding runs until ctx ends, which is when the node has caught up.
func (s *Replica) watchFeeding(ctx context.Context) {
	patience := cmp.Or(s.unfedPatience, unfedFor)
	var last position
	var offers int64
	for fed := time.Now(); s.sleep(ctx, pollTimeout) == nil; {
		moved := s.voter.last() != last || s.offers.begun.Load() != offers || s.timed.busyFor() > 0
		last = s.voter.last()
		offers = s.offers.ended.Load()
		if moved || !last.before(leaderOf(s.Era(), s.survey(ctx, pollTimeout)).Last) {
			fed = time.Now()
		}
		if time.Since(fed) > patience && ctx.Err() == nil {
			s.startAgain()
		}
	}
}
