package lab

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// editorPatience is how long an intake node may answer nobody before editors turn to another.
	editorPatience = 500 * time.Millisecond
	// overdue is how long one request may wait on a node that does answer others.
	overdue = 3 * time.Second
	// healthEvery is how long a node may be quiet before it is asked whether it is well.
	healthEvery = 100 * time.Millisecond
	// readyEvery is how often one that does answer is asked all the same, as the editors' program does.
	readyEvery = 3 * time.Second
	// healthTimeout gives up one such question, so that a lost connection is replaced.
	healthTimeout = 2 * time.Second
	// retryPause keeps an editor from spinning when every node refuses at once.
	retryPause = 50 * time.Millisecond
	// An editor is prompt for longer than a cell takes to restart. After that its pauses grow, up to longestPause.
	promptFor    = 10 * time.Second
	longestPause = 5 * time.Second
)

// pauseAfter returns the pause of an editor who has been trying since a time. Thousands who went on at
// the least would keep the desks too busy ever to answer them.
func pauseAfter(since time.Time, least time.Duration) time.Duration {
	grown := min((time.Since(since)-promptFor)/4, longestPause)
	return max(least, grown)
}

// A pool is the intake nodes as an editor's program sees them. It knows only what any client could:
// which nodes have answered lately. It is never told of the faults.
type pool struct {
	nodes []*intakeNode
	turn  atomic.Uint64
	usual atomic.Int64 // the duration that the latest request took
}

type intakeNode struct {
	Process
	shards atomic.Uint64 // a bit for each that it last said it owns

	mu       sync.Mutex
	answered time.Time // when it last did, to anyone
	failing  bool      // it has failed a request since then
	unready  bool      // it has failed its last check of health, whatever else it answers
}

func newPool(processes []Process) *pool {
	p := new(pool)
	for _, process := range processes {
		p.nodes = append(p.nodes, &intakeNode{Process: process})
	}
	return p
}

// note takes the outcome of a request to the node.
func (n *intakeNode) note(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failing = err != nil
	if err == nil {
		n.answered = time.Now()
	}
}

func (n *intakeNode) quietFor(d time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Since(n.answered) >= d
}

func (n *intakeNode) well() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.failing && time.Since(n.answered) < editorPatience
}

func (n *intakeNode) ready() bool {
	n.mu.Lock()
	unready := n.unready
	n.mu.Unlock()
	return !unready && n.well()
}

// best returns what tells the nodes that are ready, or if none is, those that are well.
func (p *pool) best() func(*intakeNode) bool {
	if slices.ContainsFunc(p.nodes, (*intakeNode).ready) {
		return (*intakeNode).ready
	}
	return (*intakeNode).well
}

// watch checks the nodes' health until ctx ends, so that no message is spent on finding out.
func (p *pool) watch(ctx context.Context, check func(context.Context, Process) error) {
	var all sync.WaitGroup
	for _, n := range p.nodes {
		all.Go(func() {
			for checked := time.Now(); sleep(ctx, healthEvery); {
				if n.quietFor(healthEvery) || time.Since(checked) >= readyEvery {
					n.checkHealth(ctx, check)
					checked = time.Now()
				}
			}
		})
	}
	all.Wait()
}

func (n *intakeNode) checkHealth(ctx context.Context, check func(context.Context, Process) error) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	err := check(ctx, n.Process)
	if ctx.Err() != nil { // silence is judged by the clock, over all requests
		return
	}
	n.note(err)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unready = err != nil
}

// next takes the nodes in turn, and returns the first that is wanted, or nil.
func (p *pool) next(wanted func(*intakeNode) bool) *intakeNode {
	var candidates []*intakeNode
	for _, n := range p.nodes {
		if wanted(n) {
			candidates = append(candidates, n)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[p.turn.Add(1)%uint64(len(candidates))]
}

// A request is one question, which may be with several nodes at once.
type request struct {
	pool   *pool
	with   map[*intakeNode]bool // the nodes that have it now
	failed map[*intakeNode]bool // those that have failed it
	asked  time.Time            // when it was last put to one
	shards uint64               // the bit of its conversation's, or zero
}

// another returns a node to put the request to as well, or nil if it is better to wait.
func (r *request) another() *intakeNode {
	free := func(n *intakeNode) bool { return !r.with[n] }
	best := r.pool.best()
	well := func(n *intakeNode) bool { return free(n) && best(n) }

	// When every node is slow, asking twice would only make the cluster slower. So both
	// kinds of patience grow with the time that requests are taking.
	usual := time.Duration(r.pool.usual.Load())
	if len(r.with) > 0 && time.Since(r.asked) < max(overdue, 2*usual) {
		for n := range r.with {
			if !n.quietFor(max(editorPatience, usual)) {
				return nil
			}
		}
		return r.pool.next(well)
	}

	untried := func(n *intakeNode) bool { return free(n) && !r.failed[n] }
	fresh := func(n *intakeNode) bool { return well(n) && untried(n) }
	owner := func(n *intakeNode) bool { return n.shards.Load()&r.shards != 0 && fresh(n) }
	for _, wanted := range []func(*intakeNode) bool{owner, fresh, well, untried} {
		if n := r.pool.next(wanted); n != nil {
			return n
		}
	}
	return r.pool.next(free)
}

// An answer is what one node said to a request.
type answer[T any] struct {
	value T
	node  *intakeNode
	tries int           // how often the request was put to any node
	took  time.Duration // this node, to answer
	err   error
}

// askIntake puts a request to one intake node after another until one answers, or ctx ends.
// A silent node is not given up on, so a request may take effect more than once.
func askIntake[T any](ctx context.Context, p *pool, ask func(context.Context, Process) (T, error)) (answer[T], error) {
	return askOwner(ctx, p, 0, ask)
}

// askOwner is askIntake, but begins with a node that has said it owns one of some shards, if such a node is well.
func askOwner[T any](ctx context.Context, p *pool, shards uint64, ask func(context.Context, Process) (T, error)) (answer[T], error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := request{pool: p, shards: shards, with: map[*intakeNode]bool{}, failed: map[*intakeNode]bool{}}
	answers := make(chan answer[T], len(p.nodes))
	put := func(n *intakeNode) {
		began := time.Now()
		value, err := ask(ctx, n.Process)
		took := time.Since(began)
		if err == nil {
			p.usual.Store(int64(took))
		}
		if ctx.Err() == nil {
			n.note(err)
		}
		answers <- answer[T]{value: value, node: n, took: took, err: err}
	}

	began := time.Now()
	for tries := 0; ctx.Err() == nil; {
		if n := r.another(); n != nil {
			r.with[n] = true
			r.asked = time.Now()
			tries++
			go put(n)
		}
		select {
		case a := <-answers:
			if a.err == nil {
				a.tries = tries
				return a, nil
			}
			delete(r.with, a.node)
			r.failed[a.node] = true
			if tries >= len(p.nodes) {
				sleep(ctx, pauseAfter(began, retryPause))
			}
		case <-time.After(pauseAfter(began, retryPause)):
		case <-ctx.Done():
		}
	}
	return answer[T]{}, ctx.Err()
}
