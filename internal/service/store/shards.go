package store

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	protocol "example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/store/daybook"
	"example.org/wick/internal/service/store/replica"
)

const (
	// Shards divides evenly among any number of nodes up to six.
	Shards = protocol.Shards

	// A node that most of the others cannot hear loses its shards at once: see replica/rollcall.go. One that
	// is heard, but saves nothing, loses them once its fence has stood still for deadAfter, and also for
	// deadRounds rounds in which this node's own fence moved. The first condition rides out a slow disk. The
	// second keeps an outage that all nodes shared from counting against it. Under load it has longer: see patience.
	deadAfter  = limits.DeadAfter
	deadRounds = 4
	roundEvery = beatEvery
	// excusedFor is the longest silence that load can explain.
	excusedFor = limits.ExcusedFor
	// handOverEvery spreads out the loading of sessions that follows each move of a shard. It is also the notice that a shard gets.
	handOverEvery = 500 * time.Millisecond
	// gatherFor is how long the first node of a cluster to start waits for the
	// rest, sooner than take every shard only to hand most of them over.
	gatherFor = 2 * time.Second
)

// The parts of the table.
const (
	fenceSpace = replica.TableSpace + "f/" // by a tenure's name: its condition
	ownerSpace = replica.TableSpace + "o/" // by a shard's number: a tenure's name
)

// ShardOf returns the shard of the session with the given ID.
func ShardOf(id []byte) int { return protocol.ShardOf(id) }

// A Handler serves the shards that this node owns. Its functions must be brief.
type Handler struct {
	// Own announces a shard, before any packet or call for it. Whatever was in
	// memory for an earlier Shard with that index is stale.
	Own func(*Shard)
	// Leaving, if set, is told of a shard that is soon to be handed over, and can save what is only in memory.
	Leaving func(*Shard)
	// Packet receives what was given to Send, and must not keep it.
	Packet func(sh *Shard, packet []byte)
	// Returned, if set, is told that this node is back, and for how long the others may have taken it for dead.
	Returned func(away time.Duration)
	// Ready, if set, reports whether this node could load a shard quickly. Until then it gets only those that have no owner.
	Ready func() bool
	// Queue, if set, returns how long work waits before it is committed. That counts as part of a commit's time.
	Queue func() time.Duration
}

// A Shard is this node's ownership of one shard, from when it was gained until
// it is lost. Only a successful Commit proves that it has not been lost yet.
type Shard struct {
	Index int

	tenure *tenure
	ctx    context.Context
	lose   context.CancelFunc
	// revision is the latest at which the shard is known to have been ours. Reads go no further.
	revision atomic.Int64
	book     *daybook.Book
	postAt   time.Time // see posting.go
	leaving  atomic.Bool
}

// Leaving reports whether the shard is soon to be handed over.
func (sh *Shard) Leaving() bool { return sh.leaving.Load() }

func (sh *Shard) ownedAt(revision int64) {
	for was := sh.revision.Load(); was < revision && !sh.revision.CompareAndSwap(was, revision); {
		was = sh.revision.Load()
	}
}

// Done is closed once this node knows that it has lost the shard.
func (sh *Shard) Done() <-chan struct{} { return sh.ctx.Done() }

// Range is like Store.Range, but asks no other node. For the shard's own keys
// it sees all that earlier owners saved, and every Commit that has finished,
// and nothing that a later owner saves. Only it sees lazy changes, which have no revision.
func (sh *Shard) Range(prefix, after string, limit int) ([]Entry, error) {
	defer sh.loseIfStopped()
	return sh.book.Range(sh.rangeKeys, prefix, after, limit)
}

func (sh *Shard) rangeKeys(prefix, after string, limit int) ([]Entry, error) {
	return sh.tenure.store.replica.RangeAt(sh.revision.Load(), prefix, after, limit)
}

// Get is like Range, for one key.
func (sh *Shard) Get(key string) (Entry, error) {
	defer sh.loseIfStopped()
	if value := sh.book.Get(key); value != nil {
		return Entry{Key: key, Value: value}, nil
	}
	return sh.tenure.store.replica.GetAt(sh.revision.Load(), key)
}

// loseIfStopped does not wait for the keeper to notice, so that a reader blames no session for the store's end.
func (sh *Shard) loseIfStopped() {
	if sh.tenure.store.ctx.Err() != nil {
		sh.lose()
	}
}

// Serve takes this node's share of the shards, and serves them until ctx ends,
// when it gives them up and returns nil, or until the store stops.
func (s *Store) Serve(ctx context.Context, h Handler) error {
	gatherUntil := time.Now().Add(gatherFor)
	s.checkup.serving.Store(&serving{since: time.Now(), queue: h.Queue})
	defer s.checkup.serving.Store(nil)
	for ctx.Err() == nil {
		t, err := s.beginTenure(ctx)
		if err == nil {
			s.checkup.tenure.Store(t)
			if pulse := s.Pulse(); h.Returned != nil && !pulse.IsZero() {
				h.Returned(time.Since(pulse))
			}
			t.ready = h.Ready
			k := &keeper{tenure: t, handler: h, gatherUntil: gatherUntil, fences: map[string]*fence{}}
			err = k.serve(ctx)
		}
		if ctx.Err() != nil {
			break
		}
		if s.ctx.Err() != nil {
			return replica.ErrStopped
		}
		s.cfg.Log.Warn("gave up this node's shards; it takes its share again once it reaches a majority", "why", err)
	}
	return nil
}

// A keeper looks after the table of owners for the length of one tenure.
//
// A shard's entry names a tenure. It changes in only two ways: that tenure
// hands it over, or its fence is gone and another claims it or deals it out. So a
// group that passes the fence is from the owner of every shard in it.
type keeper struct {
	tenure  *tenure
	handler Handler
	owned   [Shards]*Shard
	fences  map[string]*fence // by the tenure's name

	saved       int64                     // the tenure's count at the last round
	took        [deadRounds]time.Duration // its latest group, as of each of the last rounds in which it had saved one
	gatherUntil time.Time
	leaving     *Shard    // the next to be handed over, or nil
	leavesAt    time.Time // and when
}

// A fence is what a keeper has seen of one tenure's fence, to tell whether that node still saves anything.
type fence struct {
	revision int64
	since    time.Time // when we first saw that revision
	rounds   int       // since then, in which our own fence moved
	// heard says that the roll call has had the node present during this tenure. One that comes
	// back may begin a tenure before its signs of life get through again.
	heard  bool
	missed bool // a majority does not hear it now
	gone   bool // it was heard, and is missed

	excuse   time.Duration // see [health.Machine.Excuse]
	tooSlow  bool          // see [health.Machine.TooSlow]
	burdened bool          // see [health.Machine.Burdened]
}

// A table is who is alive and who owns what, at one revision.
type table struct {
	revision  int64
	fences    map[string]int64 // each live tenure's revision
	withdrawn map[string]bool  // those of them that have
	unready   map[string]bool  // see Handler
	owners    [Shards]string   // empty if the shard is free
	revisions [Shards]int64
}

func (k *keeper) serve(parent context.Context) error {
	s := k.tenure.store
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	var wg sync.WaitGroup
	wg.Go(func() {
		defer cancel()
		k.watch(ctx)
	})
	wg.Go(func() { s.keepSweeping(ctx) })
	err := k.tenure.run(ctx, cancel)
	wg.Wait()
	s.publish(s.routesAfter(err))

	// If this fails, the fence's silence has the same effect.
	farewell, cancel := context.WithTimeout(s.ctx, beatEvery)
	defer cancel()
	s.replica.Write(farewell, deleteOp(k.tenure.fence()))
	return err
}

// routesAfter returns the routes to use until the next tenure. If the others ended the last, they have the shards, and a slow node may need seconds to begin again.
func (s *Store) routesAfter(end error) *routes {
	if end != errFenced {
		return new(routes)
	}
	tab, _ := s.readTable() // after an error it is empty
	return tab.routesFrom(s.cfg.Address)
}

// routesFrom returns a node's routes to the others.
func (tab *table) routesFrom(own string) *routes {
	r := &routes{owners: tab.owners}
	for i, owner := range tab.owners {
		if address := addressOf(owner); address != own {
			r.remote[i] = address
		}
	}
	return r
}

// watch runs a round on every tick, and as soon as a shard has moved.
func (k *keeper) watch(ctx context.Context) {
	r := k.tenure.store.replica
	moves := make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(ctx)
	var notifier sync.WaitGroup
	defer notifier.Wait()
	defer cancel()
	notifier.Go(func() { r.NotifyTable(ctx, ownerSpace, moves) }) // should it end, the ticks do its work
	ticker := time.NewTicker(roundEvery)
	defer ticker.Stop()
	for tick := false; ; {
		acted, err := k.round(ctx, tick)
		if err != nil {
			return
		}
		tick = false
		if acted {
			continue
		}
		select {
		case <-ticker.C:
			tick = true
		case <-moves:
		case <-r.GoneChanged():
		case <-ctx.Done():
			return
		}
	}
}

// round follows the table, and makes at most one change to it.
func (k *keeper) round(ctx context.Context, tick bool) (acted bool, err error) {
	tab, err := k.tenure.store.readTable()
	if err != nil {
		return false, err
	}
	k.countTakeovers(tab)
	k.observe(tab, tick)
	k.noteGone(k.tenure.store.replica.Gone)
	k.tenure.store.checkup.with(func(m *health.Machine) { k.noteHealth(tab, m) })
	books, err := k.openBooks(tab)
	if err != nil {
		k.tenure.store.cfg.Log.Warn("cannot read what the shards' last owners saved", "why", err)
		return false, err
	}
	k.follow(ctx, tab, books)
	if silent := k.silent(); len(silent) > 0 {
		return true, k.takeOver(ctx, tab, silent)
	}
	// Of the changes that are due, make the most urgent. The next round finds the rest.
	ops := k.endEarlierTenures(tab)
	if ops == nil {
		ops = k.withdraw(tab)
	}
	if ops == nil {
		ops = k.claims(tab)
	}
	if ops == nil {
		ops = k.handOver(tab)
	}
	if ops == nil {
		return false, nil
	}
	return true, k.tenure.do(ops...)
}

func (s *Store) readTable() (*table, error) {
	kvs, revision, err := s.replica.Table()
	tab := &table{revision: revision, fences: map[string]int64{}, withdrawn: map[string]bool{}, unready: map[string]bool{}}
	for _, kv := range kvs { // the fences sort first
		if name, ok := strings.CutPrefix(kv.Key, fenceSpace); ok {
			tab.fences[name] = kv.Revision
			tab.unready[name] = isUnready(kv.Value)
			if isWithdrawn(kv.Value) {
				tab.withdrawn[name] = true
			}
		} else if i, ok := strings.CutPrefix(kv.Key, ownerSpace); ok && len(i) == 1 && i[0] < Shards {
			tab.revisions[i[0]] = kv.Revision
			if tab.fences[string(kv.Value)] != 0 {
				tab.owners[i[0]] = string(kv.Value)
			}
		}
	}
	return tab, err
}

func ownerKey(shard int) []byte { return append([]byte(ownerSpace), byte(shard)) }

func addressOf(tenure string) string {
	address, _, _ := strings.Cut(tenure, "/")
	return address
}

// observe notes which fences have moved since the last round, and counts the rounds for those that have not.
func (k *keeper) observe(tab *table, tick bool) {
	moved := false
	if tick {
		saved := k.tenure.saved.Load()
		moved = saved != k.saved
		k.saved = saved
	}
	if moved {
		copy(k.took[1:], k.took[:])
		k.took[0] = time.Duration(k.tenure.took.Load())
	}
	fences := make(map[string]*fence, len(tab.fences))
	for name, revision := range tab.fences {
		f := k.fences[name]
		switch {
		case f == nil:
			f = &fence{revision: revision, since: time.Now()}
		case f.revision != revision:
			f = &fence{revision: revision, since: time.Now(), heard: f.heard}
		case moved:
			f.rounds++
		}
		fences[name] = f
	}
	k.fences = fences
}

// follow opens the shards that have become ours, and publishes the routes.
func (k *keeper) follow(ctx context.Context, tab *table, books [Shards]*daybook.Book) {
	s := k.tenure.store
	r := tab.routesFrom(s.cfg.Address)
	r.handler = k.handler
	gained := 0
	for i, owner := range tab.owners {
		if owner == k.tenure.name && k.owned[i] != nil {
			k.owned[i].ownedAt(tab.revision) // or an idle shard's revision would be compacted away
		} else if owner == k.tenure.name {
			sh := &Shard{Index: i, tenure: k.tenure, book: books[i], postAt: nextPosting(i, time.Now())}
			sh.ownedAt(tab.revision)
			sh.ctx, sh.lose = context.WithCancel(ctx)
			k.owned[i] = sh
			k.tenure.shards[i].Store(sh)
			k.handler.Own(sh)
			gained++
		}
	}
	r.local = k.owned
	s.publish(r)
	if gained > 0 {
		s.cfg.Log.Debug("took shards", "count", gained)
	}
}

// claims takes this node's part of the free shards. Every node works out the same division, and takes only its
// own.
func (k *keeper) claims(tab *table) (ops []replica.Op) {
	load := tab.load()
	if len(load) == 0 || len(tab.fences) < k.tenure.store.replica.Nodes() && time.Now().Before(k.gatherUntil) {
		return nil
	}
	for i, owner := range tab.owners {
		if owner != "" {
			continue
		}
		heir := lightest(load)
		load[heir]++
		if heir == k.tenure.name {
			ops = append(ops, ifUnchanged(ownerKey(i), tab.revisions[i], putOp(ownerKey(i), []byte(heir))))
		}
	}
	return ops
}

// handOver gives one shard to a node that has too few, after notice. Commits already queued
// for it go first, and no more can follow.
func (k *keeper) handOver(tab *table) []replica.Op {
	load := tab.load()
	// Moving a shard helps only if the two differ by two or more, and the heir is ready, is saving in good time and can be called.
	if load[k.tenure.name] == 0 || load[k.tenure.name] < load[lightest(load)]+2 {
		k.giveNotice(nil)
		return nil
	}
	heir := lightest(load)
	if f := k.fences[heir]; !tab.settled() || tab.unready[heir] || f.rounds > 1 || f.missed || f.burdened {
		return nil
	}
	i := slices.Index(tab.owners[:], k.tenure.name)
	k.giveNotice(k.owned[i])
	if time.Now().Before(k.leavesAt) {
		return nil
	}
	k.owned[i].lose()
	k.owned[i] = nil
	return []replica.Op{putOp(ownerKey(i), []byte(heir))}
}

// giveNotice makes sh, which may be nil, the one shard that is leaving.
func (k *keeper) giveNotice(sh *Shard) {
	if sh == k.leaving {
		return
	}
	if k.leaving != nil {
		k.leaving.leaving.Store(false)
	}
	k.leaving = sh
	if sh == nil {
		return
	}
	k.leavesAt = time.Now().Add(handOverEvery)
	sh.leaving.Store(true)
	if k.handler.Leaving != nil {
		k.handler.Leaving(sh)
	}
}

// settled reports that no shard is free, or about to be. A node that has just restarted has two tenures, and the
// new one looks short of shards only until it has ended the old.
func (tab *table) settled() bool {
	nodes := map[string]bool{}
	for name := range tab.fences {
		nodes[addressOf(name)] = true
	}
	return len(nodes) == len(tab.fences) && !slices.Contains(tab.owners[:], "")
}

// load counts the shards of each tenure that may be given more: the live ones, but for any that has
// withdrawn.
func (tab *table) load() map[string]int {
	load := map[string]int{}
	for name := range tab.fences {
		if tab.mayOwn(name) {
			load[name] = 0
		}
	}
	for _, owner := range tab.owners {
		if _, counted := load[owner]; counted {
			load[owner]++
		}
	}
	return load
}

// lightest returns the tenure with the fewest shards. Ties go by name, so that all nodes agree.
func lightest(load map[string]int) (least string) {
	for name, n := range load {
		winsTie := n == load[least] && name < least // so that the answer does not depend on the map's order
		if least == "" || n < load[least] || winsTie {
			least = name
		}
	}
	return least
}
