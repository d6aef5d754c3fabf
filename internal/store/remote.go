package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"
)

// This file carries requests from outside a cluster to whichever of its nodes is alive. They come
// from the service's other cells, and from the operator.

const (
	// pingEvery is how long a request waits before its node is asked for a sign of life, and how long such a sign counts.
	pingEvery = 200 * time.Millisecond
	// pingTimeout is how long the node then has. A slow request to a live node is never repeated
	// elsewhere, since that would add to the load that made it slow.
	pingTimeout = 500 * time.Millisecond
	// suspectFor is how long a node that gave no sign is asked last.
	suspectFor = 5 * time.Second
)

var (
	// ErrSilent means that none of a cluster's nodes answered.
	ErrSilent = errors.New("no node of the cell answered")
	// ErrNotReady is for Config.Ask to return, to have another node asked.
	ErrNotReady = errors.New("this node is starting or stopping")

	errNoAddress = errors.New("none has a known cluster address")
)

func (s *Store) serveAsk(w http.ResponseWriter, req *http.Request) {
	request, err := readBody(req, maxCall)
	if err != nil || s.cfg.Ask == nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	answer, err := s.cfg.Ask(req.Context(), request)
	switch {
	case err != nil && s.ctx.Err() != nil, errors.Is(err, ErrNotReady):
		http.Error(w, ErrNotReady.Error(), http.StatusServiceUnavailable)
	case err != nil:
		refuse(w, err)
	case len(answer) > maxCall:
		refuse(w, ErrTooLarge)
	default:
		w.Write(answer)
	}
}

// servePing fails at a node that is cut off from its cluster, which would keep a request waiting.
func (s *Store) servePing(w http.ResponseWriter, _ *http.Request) {
	if s.etcd.Lead() == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// A Remote sends requests to the Config.Ask of another cluster's nodes.
type Remote struct {
	peers *peers

	mu    sync.Mutex
	pings map[string]*ping // the last to each address
}

// A ping asks a node for a sign of life, on behalf of every request that waits for it.
type ping struct {
	done   chan struct{}
	ended  time.Time // zero until done; guarded by the Remote's lock
	failed bool
}

// NewRemote takes the other cluster's Key, and Dial, from cfg.
func NewRemote(cfg Config) (*Remote, error) {
	peers, err := newPeers(cfg.withDefaults())
	if err != nil {
		return nil, err
	}
	return &Remote{peers: peers, pings: map[string]*ping{}}, nil
}

// Close releases the connections.
func (r *Remote) Close() { r.peers.close() }

type outcome struct {
	answer []byte
	err    error
}

// Ask tries the nodes in turn, and returns the first answer. It goes on to the next node when one
// fails or shows no sign of life, so the request may be served more than once. An error of the
// node's own comes back as its text. Any other wraps ErrSilent.
func (r *Remote) Ask(ctx context.Context, addresses []string, request []byte) ([]byte, error) {
	if len(request) > maxCall {
		return nil, ErrTooLarge
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried := r.suspectsLast(addresses)
	outcomes := make(chan outcome, len(untried))
	givenUp := make(chan struct{}, len(untried)+1) // one for each node that need not be waited for alone
	givenUp <- struct{}{}
	why := errNoAddress
	for unanswered := len(untried); unanswered > 0; {
		select {
		case <-givenUp:
			if len(untried) > 0 {
				go r.try(ctx, untried[0], request, outcomes, givenUp)
				untried = untried[1:]
			}
		case o := <-outcomes:
			_, refused := errors.AsType[refusal](o.err)
			if o.err == nil || refused {
				return o.answer, o.err
			}
			why = o.err
			unanswered--
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrSilent, ctx.Err())
		}
	}
	if ctx.Err() != nil {
		why = ctx.Err()
	}
	return nil, fmt.Errorf("%w: %w", ErrSilent, why)
}

// try asks one node. It sends one outcome, and signals givenUp at most once.
func (r *Remote) try(ctx context.Context, address string, request []byte, outcomes chan<- outcome, givenUp chan<- struct{}) {
	giveUp := sync.OnceFunc(func() { givenUp <- struct{}{} })
	watch := time.AfterFunc(pingEvery, func() {
		r.awaitSilence(ctx, address)
		giveUp()
	})
	defer watch.Stop()
	answer, err := exchange(ctx, r.peers.calls, address, "ask", request)
	outcomes <- outcome{answer, err}
	if _, refused := errors.AsType[refusal](err); err != nil && !refused {
		giveUp()
	}
}

// awaitSilence returns when a ping fails, or ctx ends.
func (r *Remote) awaitSilence(ctx context.Context, address string) {
	for ctx.Err() == nil {
		p := r.ping(address)
		<-p.done
		if p.failed {
			return
		}
		time.Sleep(pingEvery)
	}
}

// ping returns the ping that is under way or has just ended, or else starts one.
func (r *Remote) ping(address string) *ping {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.pings[address]
	if p != nil && (p.ended.IsZero() || time.Since(p.ended) < pingEvery) {
		return p
	}
	p = &ping{done: make(chan struct{}), failed: p != nil && p.failed}
	r.pings[address] = p
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		_, err := exchange(ctx, r.peers.calls, address, "ping", nil)
		r.mu.Lock()
		defer r.mu.Unlock()
		p.failed = err != nil
		p.ended = time.Now()
		close(p.done)
	}()
	return p
}

// suspectsLast keeps the order, but for nodes that have lately failed a ping.
func (r *Remote) suspectsLast(addresses []string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var trusted, suspects []string
	for _, address := range addresses {
		p := r.pings[address]
		if p != nil && p.failed && (p.ended.IsZero() || time.Since(p.ended) < suspectFor) {
			suspects = append(suspects, address)
		} else {
			trusted = append(trusted, address)
		}
	}
	return slices.Concat(trusted, suspects)
}
