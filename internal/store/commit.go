package store

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// MaxCommit bounds the keys and values of one commit.
	MaxCommit = 8 << 20
	// maxGroup closes a group early, so that raft's heartbeats are not held up behind it.
	maxGroup = 1 << 20
	// groupEvery is the least time between the starts of two groups. A group
	// costs every node a sync and several wake-ups, whatever its size; see
	// journal/group-commit.md.
	groupEvery = 30 * time.Millisecond
	// beatEvery is how often an idle node commits anyway, to show that it lives.
	beatEvery = 200 * time.Millisecond
	// giveUpAfter is how long a group is retried. Safety does not depend on it.
	// It is long because, when the whole cluster stalls, nobody takes the shards
	// over, and to drop and reload them all would only add to the load.
	giveUpAfter = 30 * time.Second
	// maxUnreported is how many saved groups may wait for their callbacks.
	maxUnreported = 64
)

var errFenced = errors.New("the others took this node for dead")

// A tenure is one unbroken stretch in which a node may own shards.
//
// It is a key in etcd, the fence, which every group checks and rewrites. That
// one write does three jobs. The others see the node alive by it. They end the
// tenure by deleting it, after which no group can succeed. And it makes a group
// safe to send again when its outcome is unknown: a second copy finds the
// fence's version already advanced, and does nothing.
type tenure struct {
	store     *Store
	name      string        // the node's address, a slash, and a random word
	version   int64         // of the fence
	saved     atomic.Int64  // counts groups
	condition atomic.Uint32 // what the fence is to say of this node
	wake      chan struct{}

	mu    sync.Mutex
	queue []commit
	ended bool
}

type commit struct {
	shard *Shard // nil for the tenure's own
	ops   []*pb.RequestOp
	size  int
	done  func(error)
	asked time.Time
}

func (s *Store) beginTenure(ctx context.Context) (*tenure, error) {
	t := &tenure{store: s, version: 1, wake: make(chan struct{}, 1)}
	return t, s.persist(ctx, func(ctx context.Context) error {
		// A new name for each try, or a late copy could raise a fence that had fallen.
		t.name = s.cfg.Address + "/" + rand.Text()[:13]
		return s.write(ctx, putOp(t.fence(), nil))
	})
}

func (t *tenure) fence() []byte { return []byte(fenceSpace + t.name) }

// Commit saves the changes atomically, in order with the shard's other commits,
// and then calls done from another goroutine. It does not wait, and does not
// keep the changes. With no changes it still checks the fence.
//
// A nil error means that a majority has synced the changes, and that this node
// owned the shard when they were saved. After ErrLost, every later commit fails
// too. After ErrFull or ErrTooLarge nothing was saved, and the shard goes on.
// Calls of done share one goroutine, so they must be brief.
func (sh *Shard) Commit(changes []Change, done func(error)) {
	s := sh.tenure.store
	err := s.room(changes)
	if err == nil {
		c := commit{ops: make([]*pb.RequestOp, len(changes)), size: size(changes), done: done}
		for i, change := range changes {
			c.ops[i] = s.encode(change)
		}
		err = sh.tenure.enqueue(sh, c)
	}
	if err != nil {
		go done(err)
	}
}

func size(changes []Change) (n int) {
	const overhead = 64 // the nonce, the tag and etcd's framing
	for _, c := range changes {
		n += 2*len(c.Key) + len(c.Value) + overhead
	}
	return n
}

// enqueue adds c to the next group, on behalf of sh unless that is nil.
func (t *tenure) enqueue(sh *Shard, c commit) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended || sh != nil && sh.ctx.Err() != nil {
		return ErrLost
	}
	c.shard, c.asked = sh, time.Now()
	t.queue = append(t.queue, c)
	signal(t.wake)
	return nil
}

// do saves ops behind the fence, and waits.
func (t *tenure) do(ops ...*pb.RequestOp) error {
	result := make(chan error, 1)
	if err := t.enqueue(nil, commit{ops: ops, done: func(err error) { result <- err }}); err != nil {
		return err
	}
	return <-result
}

// run saves groups, one at a time, until one fails. It then calls lost, and
// fails every commit that is left.
func (t *tenure) run(ctx context.Context, lost func()) (err error) {
	saved := make(chan []commit, maxUnreported)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for group := range saved {
			for _, c := range group {
				t.store.commitWait.Observe(time.Since(c.asked).Seconds())
				c.done(nil)
			}
		}
	})

	var group []commit
	for backlog := false; ; {
		if !backlog {
			select {
			case <-t.wake:
			case <-time.After(beatEvery):
			case <-ctx.Done():
			}
		}
		next := time.Now().Add(groupEvery)
		group, backlog = t.nextGroup()
		if err = t.save(ctx, group); err != nil {
			break
		}
		t.saved.Add(1)
		saved <- group
		if !backlog {
			time.Sleep(time.Until(next))
		}
	}

	lost()
	t.mu.Lock()
	group, t.queue, t.ended = append(group, t.queue...), nil, true
	t.mu.Unlock()
	close(saved)
	reporter.Wait()
	for _, c := range group {
		c.done(ErrLost)
	}
	return err
}

func (t *tenure) nextGroup() (group []commit, backlog bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := 0
	for size := 0; n < len(t.queue) && size < maxGroup; n++ {
		size += t.queue[n].size
	}
	group, t.queue = t.queue[:n:n], append([]commit(nil), t.queue[n:]...)
	return group, len(t.queue) > 0
}

func (t *tenure) save(ctx context.Context, group []commit) error {
	fence := t.fence()
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: fence, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: t.version}}},
		Success: []*pb.RequestOp{putOp(fence, []byte{byte(t.condition.Load())})},
		Failure: []*pb.RequestOp{getOp(fence)},
	}
	for _, c := range group {
		txn.Success = append(txn.Success, c.ops...)
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var resp *pb.TxnResponse
	err := t.store.persist(ctx, func(ctx context.Context) (err error) {
		resp, err = t.store.etcd.Txn(ctx, txn)
		return err
	})
	if err != nil {
		return err
	}
	t.version++
	if !resp.Succeeded && found(resp).GetVersion() != t.version {
		return errFenced
	}
	revision := resp.Header.Revision
	if !resp.Succeeded {
		revision = found(resp).ModRevision // an earlier copy saved it, and a shard may have been handed over since
	}
	for _, c := range group {
		if c.shard != nil {
			c.shard.ownedAt(revision)
		}
	}
	return nil
}

// signal wakes whoever waits on c, which has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
