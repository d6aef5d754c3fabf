package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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

	errNoAddress = errors.New("none has a known cluster address")
)

// Ping asks for a sign of life. It fails at a node that is cut off from its cluster, which would keep a request waiting.
const Ping Method[None, None] = "wick.ping/1"

// A Remote sends requests to whichever of a cell's nodes is alive.
type Remote struct {
	peers *Client

	mu    sync.Mutex
	pings map[string]*ping // the last to each address
}

// A ping asks a node for a sign of life, on behalf of every request that waits for it.
type ping struct {
	done   chan struct{}
	ended  time.Time // zero until done; guarded by the Remote's lock
	failed bool
}

// NewRemote takes a client that has the cell's key.
func NewRemote(peers *Client) *Remote { return &Remote{peers: peers, pings: map[string]*ping{}} }

// Close releases the connections.
func (r *Remote) Close() { r.peers.Close() }

type outcome struct {
	answer []byte
	err    error
}

// An inflow knows when bytes of a request's answer last arrived. It is written to as they do, unless it is nil.
type inflow struct{ last atomic.Pointer[time.Time] }

type inflowKey struct{}

func inflowOf(ctx context.Context) *inflow {
	in, _ := ctx.Value(inflowKey{}).(*inflow)
	return in
}

func (in *inflow) Write(p []byte) (int, error) {
	if in != nil {
		in.last.Store(new(time.Now()))
	}
	return len(p), nil
}

func (in *inflow) within(d time.Duration) bool {
	last := in.last.Load()
	return last != nil && time.Since(*last) < d
}

// Any returns a Send that tries the nodes in turn, and returns the first answer. It goes on to the next
// node when one fails or shows no sign of life, so a request may be served more than once. An error
// that is not a node's own answer wraps ErrSilent.
func (r *Remote) Any(addresses []string) Send {
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		return r.send(ctx, addresses, method, request)
	}
}

// One returns a Send that gives the request to the first node that shows a sign of life, and to another only if that
// declines it. So when it succeeds, no copy is left on its way to undo a later request.
func (r *Remote) One(addresses []string) Send {
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		why := errNoAddress
		for _, address := range addresses {
			brief, cancel := context.WithTimeout(ctx, StallTimeout)
			_, why = Ping.Ask(brief, r.peers.Shared(address), None{})
			cancel()
			if why != nil {
				continue
			}
			answer, err := r.peers.Shared(address)(ctx, method, request)
			if Settled(err) {
				return answer, err
			}
			if _, declined := errors.AsType[*Error](err); !declined {
				return nil, fmt.Errorf("%s took the request and fell silent, and may yet carry it out: restart that node, and try again: %w", address, err)
			}
			why = err
		}
		return nil, fmt.Errorf("%w: %v", ErrSilent, why)
	}
}

func (r *Remote) send(ctx context.Context, addresses []string, method string, request []byte) ([]byte, error) {
	answer := new(inflow)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, inflowKey{}, answer))
	defer cancel()
	untried := r.suspectsLast(addresses)
	outcomes := make(chan outcome, len(untried))
	givenUp := make(chan struct{}, len(untried)+1) // one for each node that need not be waited for alone
	givenUp <- struct{}{}
	why := errNoAddress
	var refusal error // a gate's, which is held back for the other copies
	var waited <-chan time.Time
	for unanswered := len(untried); unanswered > 0; {
		select {
		case <-givenUp:
			if len(untried) > 0 {
				go r.try(ctx, untried[0], method, request, outcomes, givenUp)
				untried = untried[1:]
			}
		case o := <-outcomes:
			if Settled(o.err) && !isRefusal(o.err) {
				return o.answer, o.err
			}
			if isRefusal(o.err) && refusal == nil {
				refusal = o.err
				waited = time.After(grace(ctx))
				unanswered -= len(untried)
				untried = nil
			}
			why = o.err
			unanswered--
		case <-waited:
			if !answer.within(StallTimeout) {
				return nil, refusal
			}
			waited = time.After(pingEvery)
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrSilent, ctx.Err())
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrSilent, ctx.Err())
	}
	return nil, fmt.Errorf("%w: %v", ErrSilent, why) // not wrapped, or its number would pass for this node's
}

// try asks one node. It sends one outcome, and signals givenUp at most once.
func (r *Remote) try(ctx context.Context, address, method string, request []byte, outcomes chan<- outcome, givenUp chan<- struct{}) {
	giveUp := sync.OnceFunc(func() { givenUp <- struct{}{} })
	watch := time.AfterFunc(pingEvery, func() {
		r.awaitSilence(ctx, address)
		giveUp()
	})
	defer watch.Stop()
	answer, err := r.peers.Shared(address)(ctx, method, request)
	outcomes <- outcome{answer, err}
	if !Settled(err) {
		giveUp()
	}
}

// awaitSilence returns when a ping fails, or ctx ends. An answer that is arriving is a sign of life too, and pings wait behind it.
func (r *Remote) awaitSilence(ctx context.Context, address string) {
	for ctx.Err() == nil {
		p := r.ping(address)
		<-p.done
		if p.failed && !inflowOf(ctx).within(pingTimeout) {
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
		_, err := Ping.Ask(ctx, r.peers.Shared(address), None{})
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
