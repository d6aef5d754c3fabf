package intakeport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/hop/watermark"
	"example.org/wick/sphinx"
)

const (
	// silenceLimit is how long a starting node waits for the next relay to answer. One that has stopped leaves the view within it.
	// It is counted in looks, so a node that is itself held up blames no relay for the time that it lost.
	silenceLimit = 3 * time.Second
	lookEvery    = serverTick / 2
)

// records are what the relays of the first layer have handed back.
type records struct {
	mu      sync.Mutex
	byRelay map[sphinx.NodeID]watermark.Record
	cleared sync.Map // has as keys the relays that have shown nothing against the spool
}

// Mark is for the Station.
func (s *Server) Mark() (watermark.Mark, bool) { return s.Watermark() }

// Recorded is for the Station.
func (s *Server) Recorded(relay sphinx.NodeID, r watermark.Record) {
	s.records.mu.Lock()
	defer s.records.mu.Unlock()
	s.records.byRelay[relay] = r
	if len(r.Marks) == 0 {
		s.records.cleared.Store(relay, nil)
	}
	select {
	case s.MoreWatermarks <- struct{}{}:
	default:
	}
}

// Withheld is for the Station. Until the node has committed anything, it leaves no mark.
func (s *Server) Withheld(relay sphinx.NodeID) bool {
	if _, cleared := s.records.cleared.Load(relay); cleared {
		return false
	}
	_, marks := s.Watermark()
	return marks
}

// Watermarks returns all that any relay has handed back so far. It never waits. Call cleared if none of that refuses the spool.
func (s *Server) Watermarks() (marks []watermark.Mark, cleared func()) {
	s.records.mu.Lock()
	defer s.records.mu.Unlock()
	for _, r := range s.records.byRelay {
		marks = append(marks, r.Marks...)
	}
	relays := slices.Collect(maps.Keys(s.records.byRelay))
	return marks, func() {
		for _, relay := range relays {
			s.records.cleared.Store(relay, nil)
		}
	}
}

// AwaitWatermarks waits until [Server.Watermarks] has all that the first layer remembers of this node's cell, as of some time since the Server began to run.
// It needs a view. It fails if a relay's record is incomplete, or if one that the view lists is silent for silenceLimit, or until ctx ends.
func (s *Server) AwaitWatermarks(ctx context.Context) error {
	return s.records.await(ctx, func() []sphinx.Ref { return s.View().Nodes(0) })
}

// await goes on after an incomplete record, or one relay could keep the others from being heard.
func (r *records) await(ctx context.Context, relays func() []sphinx.Ref) error {
	answered := 0
	for silence := time.Duration(0); ; silence += lookEvery {
		all, silent := r.of(relays())
		if len(silent) == 0 && slices.ContainsFunc(all, func(r watermark.Record) bool { return !r.Complete }) {
			return errIncomplete
		}
		if len(silent) == 0 {
			return nil
		}
		if len(all) > answered {
			answered = len(all)
			silence = 0
		}
		if ctx.Err() != nil || silence >= silenceLimit {
			return fmt.Errorf("the relays %v of the first layer have not answered", silent)
		}
		when.Sleep(ctx, lookEvery)
	}
}

// of returns the records of some relays, and which of those have given none.
func (r *records) of(relays []sphinx.Ref) (all []watermark.Record, silent []sphinx.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, relay := range relays {
		if record, answered := r.byRelay[relay.Node]; answered {
			all = append(all, record)
		} else {
			silent = append(silent, relay.Node)
		}
	}
	return all, silent
}
