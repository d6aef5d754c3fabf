package replica

// A node that catches up depends on what its leader believes of it. If nothing comes, it goes back to its guard,
// which compares the disks again, and has the leader begin a new term.

import (
	"cmp"
	"context"
	"errors"
	"io"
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

// An inflow counts the bytes that have come, of appends and of the spool, since an append was last whole. On a narrow
// link one may take a minute.
type inflow struct{ partial atomic.Int64 }

func (in *inflow) count(n int) { in.partial.Add(int64(n)) }

// A countedBody tells of its bytes as they come.
type countedBody struct {
	io.ReadCloser
	count func(n int)
}

func (b countedBody) Read(p []byte) (int, error) {
	const mostAtOnce = 32 << 10 // net/http would fill p first
	n, err := b.ReadCloser.Read(p[:min(len(p), mostAtOnce)])
	b.count(n)
	return n, err
}

// A feeding changes for as long as a node is sent what it lacks, however slowly. Probes and heartbeats do not change it.
type feeding struct {
	last     position
	arriving int64
}

func (s *Replica) feeding() feeding {
	return feeding{s.voter.last(), s.inflow.partial.Load() / (4 * mostInProbe)}
}

// startAgain ends this try at a start, and has Open make another.
func (s *Replica) startAgain() {
	s.unfed.Store(true)
	s.stop()
}

// watchFeeding runs until ctx ends, which is when the node has caught up.
func (s *Replica) watchFeeding(ctx context.Context) {
	patience := cmp.Or(s.unfedPatience, unfedFor)
	var was feeding
	var offers int64
	for fed := time.Now(); s.sleep(ctx, pollTimeout) == nil; {
		moved := s.feeding() != was || s.offers.begun.Load() != offers || s.timed.busyFor() > 0
		was = s.feeding()
		offers = s.offers.ended.Load()
		if moved || !was.last.before(leaderOf(s.Era(), s.survey(ctx, pollTimeout)).Last) {
			fed = time.Now()
		}
		if time.Since(fed) > patience && ctx.Err() == nil {
			s.startAgain()
		}
	}
}
