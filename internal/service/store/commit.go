package store

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/service/store/replica"
)

const (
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
// It is a key in the table, the fence, which every group checks and rewrites. That
// one write does three jobs. The others see the node alive by it. They end the
// tenure by deleting it, after which no group can succeed. And it makes a group
// safe to send again when its outcome is unknown: a second copy finds the
// fence's version already advanced, and does nothing.
type tenure struct {
	store   *Store
	name    string       // the node's address, a slash, and a random word
	version int64        // of the fence
	saved   atomic.Int64 // counts groups
	wake    chan struct{}

	mu    sync.Mutex
	queue []commit
	ended bool
}

// A commit is one caller's changes. Those that wait at one time are saved together, as a group.
type commit struct {
	shard *Shard // nil for the tenure's own
	ops   []replica.Op
	size  int
	done  func(error)
	asked time.Time
}

func (s *Store) beginTenure(ctx context.Context) (*tenure, error) {
	t := &tenure{store: s, version: 1, wake: make(chan struct{}, 1)}
	return t, s.replica.Persist(ctx, func(ctx context.Context) error {
		// A new name for each try, or a late copy could raise a fence that had fallen.
		t.name = s.cfg.Address + "/" + rand.Text()[:watermark.TenureSize]
		return s.replica.Write(ctx, append(s.forgetOldCounts(), putOp(t.fence(), s.condition()))...)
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
	err := s.replica.Room(changes)
	if err == nil {
		c := commit{ops: make([]replica.Op, len(changes)), size: replica.Size(changes), done: done}
		for i, change := range changes {
			c.ops[i] = s.replica.Seal(change)
		}
		err = sh.tenure.enqueue(sh, c)
	}
	if err != nil {
		go done(err)
	}
}

// enqueue adds c to the next group, on behalf of sh unless that is nil.
func (t *tenure) enqueue(sh *Shard, c commit) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended || sh != nil && sh.ctx.Err() != nil {
		return ErrLost
	}
	c.shard = sh
	c.asked = time.Now()
	t.queue = append(t.queue, c)
	signal(t.wake)
	return nil
}

// do saves ops behind the fence, and waits.
func (t *tenure) do(ops ...replica.Op) error {
	result := make(chan error, 1)
	if err := t.enqueue(nil, commit{ops: ops, done: func(err error) { result <- err }}); err != nil {
		return err
	}
	return <-result
}

// run saves groups, one at a time, until one fails. It then calls lost, and
// fails every commit that is left.
func (t *tenure) run(ctx context.Context, lost func()) (err error) {
	// Callers are told on another goroutine, so that the next group need not wait for them.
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
		began := time.Now()
		next := replica.NextBeat(began)
		group, backlog = t.nextGroup()
		err = t.save(ctx, group)
		if err != nil {
			break
		}
		t.saved.Add(1)
		t.store.pulse.Store(&began)
		saved <- group
		if !backlog {
			time.Sleep(time.Until(next))
		}
	}

	// The tenure is over. Report the groups that were saved before failing the rest, to keep the order.
	lost()
	t.mu.Lock()
	group = append(group, t.queue...)
	t.queue = nil
	t.ended = true
	t.mu.Unlock()
	close(saved)
	reporter.Wait()
	for _, c := range group {
		c.done(ErrLost)
	}
	return err
}

// nextGroup takes commits off the queue until they fill a group, and reports whether any are left.
func (t *tenure) nextGroup() (group []commit, backlog bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := 0
	for size := 0; n < len(t.queue) && size < replica.MaxGroup; n++ {
		size += t.queue[n].size
	}
	group = t.queue[:n:n]
	t.queue = append([]commit(nil), t.queue[n:]...)
	return group, len(t.queue) > 0
}

// save writes a group, provided that the fence still stands and is at the version that this tenure last wrote.
func (t *tenure) save(ctx context.Context, group []commit) error {
	ops := []replica.Op{putOp(t.fence(), t.store.condition())}
	for _, c := range group {
		ops = append(ops, c.ops...)
	}
	progress := t.next(group)
	if progress != nil {
		ops = append(ops, progress.op())
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var fence replica.Count
	err := t.store.replica.Persist(ctx, func(ctx context.Context) (err error) {
		fence, err = t.store.replica.WriteIf(ctx, t.fence(), t.version, ops)
		return err
	})
	if err != nil {
		return err
	}
	// The write may have been tried several times. If any one try was saved, the fence has moved on by exactly
	// one. Otherwise the others have deleted it.
	t.version++
	if fence.Writes != t.version {
		return errFenced
	}
	if progress != nil {
		t.store.progress.Store(progress)
	}
	for _, c := range group {
		if c.shard != nil {
			c.shard.ownedAt(fence.Revision)
		}
	}
	return nil
}

func putOp(key, value []byte) replica.Op { return replica.Op{Key: key, Value: value} }

func deleteOp(key []byte) replica.Op { return replica.Op{Key: key, Delete: true} }

// ifUnchanged does ops only if key is still at the given revision.
func ifUnchanged(key []byte, revision int64, ops ...replica.Op) replica.Op {
	return replica.Op{Key: key, Revision: revision, Then: ops}
}

// signal wakes whoever waits on c, which has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
