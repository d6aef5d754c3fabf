// Package keystore keeps what editors' programs need of a sealed newsroom: its key lists, their personnel, the wraps
// of teams' seeds, and the identities that wait to be enrolled. None of that is secret from a desk.
//
// Every cell has a copy in its shared entries. It promises that nothing which one of those
// has is lost while that one lasts, and that every node offers the authorities the latest list.
//
//	contents.go  the items, and how copies merge
//	vault.go     what editors ask
//	teams.go     who is in which team
package keystore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/fanout"
)

const (
	// checkEvery is how often a node looks for a change in its own cell, and fetchEvery how often the leader does in the others.
	checkEvery = 250 * time.Millisecond
	fetchEvery = 2 * time.Second
	// maxWriting is the most items that are written at once.
	maxWriting = 16
)

var (
	fetchMethod = intake.Method[string, contents]("keystore.fetch/1")
	mergeMethod = intake.Method[contents, fanout.None]("keystore.merge/1")
)

// A Store is one node's way to the key store.
type Store struct {
	node  *intake.Node
	cells *fanout.Cells

	reading sync.Mutex // so that latest never goes back
	latest  atomic.Pointer[snapshot]
	loaded  atomic.Bool // latest has been read from the cell

	membership atomic.Pointer[membership]
}

// A snapshot is the cell's copy at one time. It is never changed.
type snapshot struct {
	contents
	version int64 // of changedKey
	sum     string
	teams   *Teams
	signed  []byte // the latest list
}

// New has the node answer the other cells.
func New(node *intake.Node, cells *fanout.Cells) *Store {
	s := &Store{node: node, cells: cells}
	s.latest.Store(snapshotOf(contents{}, 0))
	mergeMethod.Serve(node, func(ctx context.Context, news contents) (fanout.None, error) {
		return fanout.None{}, s.merge(ctx, news)
	})
	fetchMethod.Serve(node, func(ctx context.Context, digest string) (contents, error) {
		here, err := s.read(ctx)
		if err != nil || here.sum == digest {
			return nil, err
		}
		return here.contents, nil
	})
	return s
}

func snapshotOf(c contents, version int64) *snapshot {
	snap := &snapshot{contents: c, version: version, sum: c.digest(), teams: new(Teams)}
	if lists := c.lists(); len(lists) > 0 {
		snap.teams = teamsOf(lists[0])
		snap.signed = lists[0].Signed
	}
	return snap
}

// Digest changes whenever the store does. Like Teams, it follows the cell a moment behind.
func (s *Store) Digest() string { return s.latest.Load().sum }

// Teams returns those of the latest list.
func (s *Store) Teams() *Teams { return s.latest.Load().teams }

// CatchUp returns once this node has all that its cell has saved.
func (s *Store) CatchUp(ctx context.Context) error {
	_, err := s.read(ctx)
	return err
}

func (s *Store) read(ctx context.Context) (*snapshot, error) {
	ctx, err := s.node.AsOfNow(ctx)
	if err != nil {
		return nil, err
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	changed, err := s.node.Get(ctx, changedKey)
	if last := s.latest.Load(); err != nil || changed.Version == last.version && changed.Version != 0 {
		return last, err
	}
	all := contents{}
	for e, err := range s.node.Entries(ctx, itemPrefix, "") {
		if err != nil {
			return nil, err
		}
		all[e.Key] = e.Value
	}
	s.latest.Store(snapshotOf(all, changed.Version))
	s.loaded.Store(true)
	return s.latest.Load(), nil
}

// merge brings another copy's news into this cell's. If it is cut short, no node may see what it has written until
// it is called again, and so that still counts as news.
func (s *Store) merge(ctx context.Context, other contents) error {
	here, err := s.read(ctx)
	if err != nil {
		return err
	}
	news := here.newsIn(other)
	if len(news) == 0 {
		return nil
	}
	g, writing := errgroup.WithContext(ctx)
	g.SetLimit(maxWriting)
	for key, value := range news {
		g.Go(func() error {
			return s.update(writing, key, func(old []byte) []byte { return Merged(key, old, value) })
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return s.announce(ctx)
}

// announce has every node read the store again.
func (s *Store) announce(ctx context.Context) error {
	if err := s.update(ctx, changedKey, func([]byte) []byte { return []byte(rand.Text()) }); err != nil {
		return err
	}
	return s.CatchUp(ctx)
}

func (s *Store) update(ctx context.Context, key string, next func(old []byte) []byte) error {
	for {
		e, err := s.node.Get(ctx, key)
		if err != nil {
			return err
		}
		value := next(e.Value)
		if bytes.Equal(value, e.Value) {
			return nil
		}
		err = s.node.Swap(ctx, intake.Entry{Key: key, Value: value, Version: e.Version})
		if !errors.Is(err, intake.ErrConflict) && !errors.Is(err, intake.ErrUnknown) {
			return err
		}
	}
}

// spread saves news in this cell, and gives it to those that answer. The rest fetch it.
func (s *Store) spread(ctx context.Context, news contents) error {
	if err := s.merge(ctx, news); err != nil {
		return err
	}
	fanout.Gather(ctx, s.cells, s.cells.Others(), mergeMethod, news, fanout.Patience)
	return nil
}

// HandOver sees that another cell has all that this one has.
func (s *Store) HandOver(ctx context.Context) error {
	here, err := s.read(ctx)
	if err != nil || len(here.contents) == 0 {
		return err
	}
	taken, silent := fanout.Gather(ctx, s.cells, s.cells.Others(), mergeMethod, here.contents, fanout.Patience)
	if len(taken) == 0 {
		return fmt.Errorf("another cell must take a copy of the editors' keys, and %w", silent)
	}
	return nil
}

// Run follows the cell's copy until ctx ends. The leader also keeps that abreast of the others.
func (s *Store) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { s.asLeader(ctx, fetchEvery, s.fetch) })
	for ; ctx.Err() == nil; when.Sleep(ctx, checkEvery) {
		if s.inUse() && s.CatchUp(ctx) == nil {
			s.node.PublishDelegated(s.latest.Load().signed) // there may be none, or its signer may have been replaced
		}
	}
}

func (s *Store) inUse() bool { return s.node.Card().Delegate != [32]byte{} }

// asLeader has one node of the cell do some work every so often, and sooner after a failure.
func (s *Store) asLeader(ctx context.Context, every time.Duration, work func(context.Context) error) {
	var due time.Time
	for ; ctx.Err() == nil; when.Sleep(ctx, time.Second) {
		if s.inUse() && s.node.Leads() && time.Now().After(due) && work(ctx) == nil {
			due = time.Now().Add(every)
		}
	}
}

func (s *Store) fetch(ctx context.Context) (err error) {
	copies, _ := fanout.Gather(ctx, s.cells, s.cells.Others(), fetchMethod, s.Digest(), fanout.Patience)
	for _, theirs := range copies {
		if len(theirs) > 0 {
			err = errors.Join(err, s.merge(ctx, theirs))
		}
	}
	return err
}
