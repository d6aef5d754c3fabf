package archiver

// Only the leader writes the log, so one that alone cannot reach the archives passes the lead on. A move holds up the
// cell's writes, and so the log's lag is no reason by itself: the leader and a follower make the same request, by turns.

import (
	"context"
	"slices"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
)

const (
	// The leader has twice as long as a follower, so that an archive which is slow for both does not tell them apart.
	followerPatience = 500 * time.Millisecond
	leaderPatience   = 2 * followerPatience
	// The leader must fail reachTurns times, each between two of the follower's successes. An outage's start or end cannot look so.
	reachTurns = 2
	// passEvery bounds the moves that archives which fail at random can cause.
	passEvery = 5 * time.Minute
	// afterAll sorts after every name in the log, so a listing from there is empty.
	afterAll = "~"
)

// reachMethod says whether a node is up to date, and some archive answers it quickly.
const reachMethod peer.Method[peer.None, bool] = "wick.reaches-archive/1"

func (a *Archiver) serveReach(ctx context.Context, _ peer.None) (bool, error) {
	if _, err := a.replica.AsOfNow(ctx); err != nil {
		return false, err
	}
	return a.reaches(ctx, followerPatience), nil
}

// reaches reports whether any archive answers this node in time.
func (a *Archiver) reaches(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make(chan error, len(a.archives))
	for _, in := range a.archives {
		go func() {
			_, err := in.list(ctx, afterAll)
			answers <- err
		}()
	}
	for range a.archives {
		select {
		case err := <-answers:
			if err == nil {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
	return false
}

// keepInReach passes the lead on if no archive keeps up, and the fault is this node's.
func (r *run) keepInReach() {
	for sleep(r.ctx, archivelog.BeatEvery/2) {
		if !r.unlogged() || time.Since(r.passedAt) < passEvery {
			continue
		}
		voters := r.replica.OtherVoters()
		at := slices.IndexFunc(voters, r.isOutdoneBy)
		if at < 0 {
			continue
		}
		r.cfg.Log.Warn("passing the lead on, since no archive answers this node and one answers another", "to", voters[at])
		r.passedAt = time.Now()
		ctx, cancel := context.WithTimeout(r.ctx, requestPatience)
		r.replica.PassLead(ctx, voters[at]) // if it fails, the alarm stays
		cancel()
	}
}

// unlogged reports whether every archive trails.
func (r *run) unlogged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !slices.ContainsFunc(r.lanes, func(l *lane) bool { return !l.trails() })
}

func (r *run) isOutdoneBy(address string) bool {
	follows := func() bool {
		ctx, cancel := context.WithTimeout(r.ctx, leaderPatience)
		defer cancel()
		reaches, err := reachMethod.Ask(ctx, r.replica.Peers().Apart(address), peer.None{})
		return err == nil && reaches
	}
	for range reachTurns {
		if !follows() || r.reaches(r.ctx, leaderPatience) {
			return false
		}
	}
	return follows() && r.unlogged()
}
