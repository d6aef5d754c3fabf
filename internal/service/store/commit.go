package store

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/service/store/daybook"
	"example.org/wick/internal/service/store/replica"
)

const (
	// beatEvery is how often an idle node commits anyway, to show that it lives.
	beatEvery = 200 * time.Millisecond
	// maxUnreported is how many saved groups may wait for their callbacks.
	maxUnreported = 128
)

// A tenure is one unbroken stretch in which a node may own shards.
//
// It is a key in the table, the fence, which every group checks and rewrites. That
// one write does three jobs. The others see the node alive by it. They end the
// tenure by deleting it, after which no group can succeed. And each version of the
// fence admits exactly one group, so groups are saved once and in order, however
// often and in whatever order they are sent. model/fence.pml checks that.
type tenure struct {
	store   *Store
	name    string       // the node's address, a slash, and a random word
	version int64        // of the fence, once every group that has been formed is saved
	since   int64        // a revision from before it began
	saved   atomic.Int64 // counts groups
	took    atomic.Int64 // the time that the latest needed
	wake    chan struct{}
	ready   func() bool // see Handler

	shards  [Shards]atomic.Pointer[Shard] // those whose books it may post
	closing bool                          // it is to post them all

	mu    sync.Mutex
	queue []commit
	ended bool
}

// A commit is one caller's changes. Those that wait at one time are saved together, as a group.
type commit struct {
	shard *Shard // nil for the tenure's own
	// A shard's has the changes too. A lazy one has its value, and any other has its op.
	changes []Change
	ops     []replica.Op
	size    int
	done    func(error)
	asked   time.Time
	timed   func(time.Duration) // see Time
}

func (s *Store) beginTenure(ctx context.Context) (*tenure, error) {
	t := &tenure{store: s, version: 1, wake: make(chan struct{}, 1)}
	return t, s.replica.Persist(ctx, func(ctx context.Context) error {
		// A new name for each try, or a late copy could raise a fence that had fallen.
		t.name = s.cfg.Address + "/" + rand.Text()[:watermark.TenureSize]
		ops, revision := s.forgetOldCounts()
		t.since = revision
		return s.replica.Write(ctx, append(ops, putOp(t.fence(), s.condition(false)))...)
	})
}

func (t *tenure) fence() []byte { return []byte(fenceSpace + t.name) }

// Commit saves the changes atomically, in order with the shard's other commits,
// and then calls done from another goroutine. It does not wait, and does not
// keep the changes. With no changes it still checks the fence.
//
// If Commit itself fails, nothing is saved and done is not called. After ErrFull or ErrTooLarge the shard goes on.
//
// Given nil, done learns that a majority has synced the changes, and that this node owned the shard when they were
// saved. On a lone node the archives have them too, unless they are down. Its only other outcome is ErrLost, and then no later commit is saved unless this one was.
// Calls of done share one goroutine, so they must be brief.
func (sh *Shard) Commit(changes []Change, done func(error)) error {
	s := sh.tenure.store
	if err := s.replica.Room(changes); err != nil {
		return err
	}
	c := commit{changes: slices.Clone(changes), ops: make([]replica.Op, len(changes)), size: replica.Size(changes), done: done}
	for i, change := range changes {
		if daybook.Suits(change) {
			c.changes[i].Value = slices.Clone(change.Value)
		} else {
			c.ops[i] = s.replica.Seal(change)
			c.changes[i] = Change{Key: change.Key, Delete: change.Delete, Prefix: change.Prefix}
		}
	}
	return sh.tenure.enqueue(sh, c)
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
	if len(t.queue) == 1 {
		signal(t.wake)
	}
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

// run saves groups until one fails. It then calls lost, and fails every commit that is left.
func (t *tenure) run(ctx context.Context, lost func()) error {
	// Callers are told on another goroutine, so that the next group need not wait for them.
	saved := make(chan *group, maxUnreported)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		var changed int64
		for g := range saved {
			if slices.ContainsFunc(g.commits, func(c commit) bool { return len(c.ops) > 0 }) {
				changed = g.revision
			}
			err := t.store.settle(ctx, g, changed)
			for _, c := range g.commits {
				c.done(err)
			}
		}
	})
	w := window{tenure: t, saved: saved, latest: time.Now().Add(-beatEvery)}
	err := w.run(ctx)

	// The tenure is over. Report the groups that were saved before failing the rest, to keep the order.
	lost()
	var left []commit
	for _, g := range w.groups {
		left = append(left, g.commits...)
	}
	t.mu.Lock()
	left = append(left, t.queue...)
	t.queue = nil
	t.ended = true
	t.mu.Unlock()
	close(saved)
	reporter.Wait()
	for _, c := range left {
		c.done(ErrLost)
	}
	if errors.Is(err, context.Canceled) {
		t.closeBooks(w.groups)
	}
	return err
}

// A group is one write. It never changes, since any copy that has been sent may be the one that is saved.
type group struct {
	commits  []commit
	version  int64 // that the fence must have
	ops      []replica.Op
	notes    daybook.Group
	posted   []*Shard
	progress *Progress
	formed   time.Time
	savedAt  time.Time
	revision int64 // that has it, once it is saved
	full     bool  // it has left commits in the queue
}

func (t *tenure) hasCommits() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.queue) > 0
}

// take takes commits off the queue until they fill a group, and reports whether any are left.
func (t *tenure) take() (commits []commit, more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := 0
	for size := 0; n < len(t.queue) && size < replica.MaxGroup; n++ {
		size += t.queue[n].size
	}
	commits = t.queue[:n:n]
	t.queue = append([]commit(nil), t.queue[n:]...)
	return commits, len(t.queue) > 0
}

// nextGroup forms the group for the fence's next version.
func (t *tenure) nextGroup() *group {
	g := &group{version: t.version, formed: time.Now()}
	g.commits, g.full = t.take()
	g.ops = []replica.Op{putOp(t.fence(), t.store.condition(t.ready == nil || t.ready()))}
	size := 0
	for _, c := range g.commits {
		t.add(g, c)
		size += c.size
	}
	t.post(g, size)
	g.ops = append(g.ops, t.store.seal(g.notes.Pages(t.word(), g.version))...)
	g.progress = t.next(g.commits)
	if g.progress != nil {
		g.ops = append(g.ops, countOp(g.progress))
	}
	t.version++
	return g
}

// add puts a commit's changes among a group's notes, or else among its ops.
func (t *tenure) add(g *group, c commit) {
	if c.changes == nil {
		g.ops = append(g.ops, c.ops...)
	}
	for i, change := range c.changes {
		switch noted := g.notes.Add(c.shard.book, change); {
		case noted:
		case change.Lazy:
			g.ops = append(g.ops, t.store.replica.Seal(change))
		default:
			g.ops = append(g.ops, c.ops[i])
		}
	}
}

// movesShards reports whether the group may change the table of owners.
func (g *group) movesShards() bool {
	return slices.ContainsFunc(g.commits, func(c commit) bool { return c.shard == nil })
}

// noteSaved takes a group that has been saved, and a revision that has it, at which its shards had no later owner.
func (t *tenure) noteSaved(g *group, revision int64) {
	if g.progress != nil {
		t.store.progress.Store(g.progress)
	}
	g.savedAt = time.Now()
	g.revision = revision
	for _, c := range g.commits {
		t.store.commitWait.Observe(g.savedAt.Sub(c.asked).Seconds())
		if c.shard != nil {
			c.shard.ownedAt(revision)
		}
		if c.timed != nil {
			c.timed(g.savedAt.Sub(c.asked))
		}
	}
	t.took.Store(int64(time.Since(g.formed)))
	for _, sh := range g.posted {
		sh.ownedAt(revision)
	}
	g.notes.Saved()
	t.saved.Add(1)
	t.store.pulse.Store(new(g.formed))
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
