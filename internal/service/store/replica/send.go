package replica

// A node that is far behind is sent the leader's database, byte for byte, in place of its own. It would then
// vouch for whatever was wrong there, and the two would outvote a sound copy. So the leader proves it first.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// sizeHeader tells a follower how large the database is that it is being sent.
	sizeHeader = "Wick-Spool-Size"
	// witnessedWithin is how long a write may take before the other voters count as unable to be witnesses.
	// If enough of them say that they are up to date, they may only be slow, and have slowWitnessWithin more.
	witnessedWithin   = 4 * time.Second
	slowWitnessWithin = 30 * time.Second
)

var errUnvouched = errors.New("no other node has checked this node's copy, and it has no sum of its own that it adds up to: " +
	"start another node, or see \"A damaged disk\" in docs/deploy.md")

// sendSpool makes etcd's request to send its database.
func (s *Replica) sendSpool(req *http.Request) (*http.Response, error) {
	if s.raft.Load() == nil {
		req.Body.Close()
		return nil, errNotStarted
	}
	size := s.etcd.Backend().Size()
	s.sentSize.Store(size)
	req = req.WithContext(s.untilOvertaken(req.Context()))
	req.Header.Set(sizeHeader, strconv.FormatInt(size, 10))
	req.Header.Set("Expect", "100-continue") // so that none is proved for, or sent to, a node that has no room
	progress := &sending{began: s.timed.written.Load()}
	s.sendings.Store(progress, nil)
	defer s.sendings.Delete(progress)
	req.Body = provedBody{countedBody{req.Body, progress.count}, sync.OnceValue(func() error {
		err := s.proveFor(req.Context(), req.URL.Host)
		if err != nil {
			s.sendComplaints.Do(func() { s.cfg.Log.Warn("not sending the spool yet", "to", req.URL.Host, "why", err) })
			s.sleep(req.Context(), time.Second) // or etcd would try again at once
		}
		return err
	})}
	resp, err := s.peers.Spools.RoundTrip(req)
	if err == nil && resp.StatusCode == http.StatusNoContent {
		// Until it has applied an entry, the receiver's etcd takes itself to be far behind, and refuses its writes.
		s.testWrite(s.ctx, tryFor)
	}
	return resp, err
}

// untilOvertaken ends once the log that follows the spool as it is now has been dropped. To send that is then of
// no use, and keeps the database from using its pages again.
func (s *Replica) untilOvertaken(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	next := s.voter.Status().Applied + 1 // etcd's own count is zero until it has applied something since it started
	go func() {
		defer cancel()
		for s.sleep(ctx, time.Second) == nil {
			if first, _ := s.inside.entries.FirstIndex(); first > next {
				return
			}
		}
	}()
	return ctx
}

// A provedBody gives no byte before its proof.
type provedBody struct {
	io.ReadCloser
	proof func() error
}

func (b provedBody) Read(p []byte) (int, error) {
	if err := b.proof(); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(p)
}

// proveFor proves all of this node's copy against the voters other than the one that is to have it. While writes
// commit, some of those are up to date, and are waited for. If none commits, the cluster is down until the spool is sent.
// It then goes if it still adds up to its own sum, and has not been disputed.
func (s *Replica) proveFor(ctx context.Context, receiver string) error {
	committing, stalled := context.WithCancel(ctx)
	defer stalled()
	witnesses := slices.DeleteFunc(s.otherVoters(), func(address string) bool { return address == receiver })
	go func() {
		defer stalled()
		for s.sleep(committing, time.Second) == nil && s.commits(committing, witnesses) {
		}
	}()
	own, err := s.proveAt(ctx, hearing{witnesses: witnesses, open: committing, urgent: true})
	switch {
	case err == nil:
		own.release()
		s.disputed.Store(false)
	case err == errDisputed:
		s.disputed.Store(true)
	case err == errNoWitness && !own.past.covers(own.database):
		return errUnvouched
	case err == errNoWitness && !s.disputed.Load():
		if errors.Is(s.sleep(committing, 3*witnessedWithin), context.Canceled) {
			return ctx.Err()
		}
	}
	return err
}

// commits reports whether this node and some witnesses can commit a write.
func (s *Replica) commits(ctx context.Context, witnesses []string) bool {
	if s.testWrite(ctx, witnessedWithin) == nil {
		return true
	}
	first, _ := s.inside.entries.FirstIndex() // never fails
	reports := s.survey(ctx, operatorPatience)
	current := 1 // this node
	for _, address := range witnesses {
		if r := reports[address]; r.Running && r.Last.Index+1 >= first {
			current++
		}
	}
	return current > len(votersOf(s.members()))/2 && s.testWrite(ctx, slowWitnessWithin) == nil
}
