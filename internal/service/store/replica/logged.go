package replica

// This file is all that package archiver needs to keep a log: the record of its beats, every change in order, and the
// whole spool as of one revision. Values stay sealed, and each is first seen to open, so that damage is never archived.

import (
	"context"
	"iter"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.org/wick/internal/service/store/archivelog"
)

// beatKey has the record that each beat replaces. A backup has it too, to show how far it got.
const beatKey = "l"

// loggedSpaces are what a recovery brings back, beside the beat's record.
var loggedSpaces = []string{levelKey, ancestorSpace, dataSpace}

// A page of a snapshot starts small and grows while it is light, since a value may be a counter or a chunk of a document.
const (
	leastPage = 8
	mostPage  = 512
	lightPage = 256 << 10 // bytes
)

// LogKeys returns those of the cell's log.
func (c Config) LogKeys() (archivelog.Keys, error) {
	var writers [][32]byte
	for _, key := range slices.Backward(slices.Concat([][32]byte{c.Key}, c.RevokedKeys)) {
		writers = append(writers, [32]byte(Config{Key: key}.derive("log")))
	}
	return archivelog.NewKeys(c.Service, c.Cell, writers...)
}

// Beat returns the record as this node's copy had it at a revision, or has it now if that is zero.
func (s *Replica) Beat(revision int64) (Entry, error) {
	entries, _, err := s.read(&pb.RangeRequest{Key: []byte(beatKey), Revision: revision})
	if len(entries) == 0 {
		return Entry{}, err
	}
	return entries[0], nil
}

// CommitBeat makes one try at replacing the record of a revision, and returns the new one's. It fails with ErrConflict if there is another.
func (s *Replica) CommitBeat(ctx context.Context, record []byte, was int64) (revision int64, err error) {
	put := sealedOp(s.aead, beatKey, string(record))
	resp, err := s.transact(ctx, &pb.TxnRequest{Compare: unchanged([]byte(beatKey), was), Success: []*pb.RequestOp{put}})
	if err != nil {
		return 0, err
	}
	if !resp.Succeeded {
		return 0, ErrConflict
	}
	return resp.Header.Revision, nil
}

// Revision returns that of this node's copy.
func (s *Replica) Revision() int64 { return s.etcd.KV().Rev() }

// Leader returns the address of the node that leads, or nothing, and a channel that is closed when that changes.
func (s *Replica) Leader() (address string, changed <-chan struct{}) {
	changed = s.etcd.LeaderChangedNotify()
	if m := s.etcd.Cluster().Member(s.etcd.Leader()); m != nil {
		address = memberFrom(m).Address
	}
	return address, changed
}

// events calls visit for every change from a revision on, in order, and some whole revisions at a time. It ends with an error.
func (s *Replica) events(ctx context.Context, from int64, visit func([]*mvccpb.Event) error) error {
	misread := s.inside.retelling.sinceNow()
	stream := s.etcd.Watchable().NewWatchStream()
	defer stream.Close()
	_, err := stream.Watch(ctx, clientv3.AutoWatchID, []byte{0}, []byte{0xff}, from)
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.ctx.Done():
			return ErrStopped
		case r := <-stream.Chan():
			if err := misread(); err != nil {
				return err
			}
			if r.CompactRevision != 0 {
				return ErrCompacted
			}
			err = visit(r.Events)
		}
	}
	return err
}

func isLogged(kv *mvccpb.KeyValue) bool {
	return slices.ContainsFunc(loggedSpaces, func(space string) bool { return hasSpace(kv, space) })
}

// logged has the whole copy examined if a value does not open.
func (s *Replica) logged(kv *mvccpb.KeyValue, scratch *[]byte) (archivelog.Change, error) {
	if !opens(s.aead, kv, scratch) {
		signal(s.doubted)
		return archivelog.Change{}, errCorrupt
	}
	return archivelog.Change{Key: kv.Key, Value: kv.Value, Delete: kv.Version == 0}, nil
}

// Follow tells of every logged change and every beat from a revision on, in order. It ends with an error.
// A beat's record is a change too, so that a recovery knows the members and the archives as of the log's end.
func (s *Replica) Follow(ctx context.Context, from int64, change func(archivelog.Change), beat func(Entry) error) error {
	var scratch []byte
	return s.events(ctx, from, func(events []*mvccpb.Event) error {
		for _, ev := range events {
			isBeat := string(ev.Kv.Key) == beatKey
			if !isBeat && !isLogged(ev.Kv) {
				continue
			}
			c, err := s.logged(ev.Kv, &scratch)
			if err != nil {
				return err
			}
			change(c)
			if !isBeat {
				continue
			}
			e, err := s.decode(ev.Kv)
			if err == nil {
				err = beat(e)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Snapshot yields what was logged as of a recent revision, and the record of that time. They are in no order, and one may come twice.
//
// It holds no lock and no history, so it may be read slowly. It pages through the spool as that is now, and passes over
// whatever has changed since the revision. Those keys' earlier values are fetched as they change.
func (s *Replica) Snapshot(ctx context.Context, revision int64) iter.Seq2[archivelog.Change, error] {
	return func(yield func(archivelog.Change, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		r := &replaced{revision: revision, through: revision, moved: make(chan struct{}, 1)}
		var watching sync.WaitGroup
		defer watching.Wait()
		defer cancel(nil)
		watching.Go(func() {
			cancel(s.events(ctx, revision+1, func(events []*mvccpb.Event) error { return r.fetch(s, events) }))
		})
		var scratch []byte
		for kvs, err := range s.pagesBeside(ctx, r) {
			if err != nil {
				yield(archivelog.Change{}, err)
				return
			}
			for _, kv := range kvs {
				if kv.ModRevision > revision {
					continue
				}
				if c, err := s.logged(kv, &scratch); !yield(c, err) || err != nil {
					return
				}
			}
		}
	}
}

// pagesBeside yields the pages of the spool, each with what has been replaced meanwhile, and at last the rest of that.
func (s *Replica) pagesBeside(ctx context.Context, r *replaced) iter.Seq2[[]*mvccpb.KeyValue, error] {
	return func(yield func([]*mvccpb.KeyValue, error) bool) {
		var read int64 // the revision of the latest page
		for _, space := range append([]string{beatKey}, loggedSpaces...) {
			limit := leastPage
			for from := []byte(space); from != nil; {
				page, revision, err := s.local(&pb.RangeRequest{Key: from, RangeEnd: prefixEnd(space), Limit: int64(limit)})
				if err == nil {
					err = context.Cause(ctx)
				}
				read = revision
				from = nil
				if len(page) == limit {
					from = slices.Concat(page[limit-1].Key, []byte{0})
				}
				limit = nextPage(page)
				earlier, _ := r.take()
				if !yield(append(page, earlier...), err) || err != nil {
					return
				}
			}
		}
		for {
			earlier, through := r.take()
			if !yield(earlier, nil) || through >= read {
				return
			}
			select {
			case <-r.moved:
			case <-ctx.Done():
				yield(nil, context.Cause(ctx))
				return
			}
		}
	}
}

func nextPage(page []*mvccpb.KeyValue) int {
	size := 0
	for _, kv := range page {
		size += len(kv.Value)
	}
	if size < lightPage {
		return min(max(2*len(page), leastPage), mostPage)
	}
	return max(len(page)/2, leastPage)
}

// replaced has the values that keys had at a snapshot's revision, and have since lost.
type replaced struct {
	revision int64
	moved    chan struct{}

	mu      sync.Mutex
	kvs     []*mvccpb.KeyValue
	through int64 // all changes up to this revision have been seen
}

func (r *replaced) fetch(s *Replica, events []*mvccpb.Event) error {
	for i, ev := range events {
		var before []*mvccpb.KeyValue
		// A deletion has no CreateRevision.
		if ev.Kv.CreateRevision <= r.revision && (isLogged(ev.Kv) || string(ev.Kv.Key) == beatKey) {
			var err error
			before, _, err = s.readLocal(&pb.RangeRequest{Key: ev.Kv.Key, Revision: ev.Kv.ModRevision - 1})
			if err != nil {
				return err
			}
		}
		r.mu.Lock()
		if len(before) > 0 && before[0].ModRevision <= r.revision {
			r.kvs = append(r.kvs, before[0])
		}
		if i == len(events)-1 {
			r.through = ev.Kv.ModRevision
		}
		r.mu.Unlock()
	}
	signal(r.moved)
	return nil
}

func (r *replaced) take() (kvs []*mvccpb.KeyValue, through int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kvs = r.kvs
	r.kvs = nil
	return kvs, r.through
}

// Lone reports whether no other node has a vote.
func (s *Replica) Lone() bool { return len(votersOf(s.members())) <= 1 }
