package intake

// A session that is over keeps a key for its tomb, and one for each record. If the service allows it, those
// go into a vault when the session leaves its owner's memory. They come out again before any is changed.
// Readers look in both places, and so cannot tell.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

// vault returns the vault that has a session, or would.
func (page pager) vault(id api.SessionID) (vault.Vault, error) {
	prefix, after := vault.Seek(id)
	found, err := page(prefix, after, 1)
	if len(found) == 0 {
		return vault.Last(id), err
	}
	return vault.Parse(found[0])
}

// packed returns a session from its vault, or nil.
func (page pager) packed(id api.SessionID) (*vault.Session, error) {
	v, err := page.vault(id)
	return v.Find(id), err
}

// recordsOf yields a packed session's records that start with prefix and sort later than after.
func recordsOf(s *vault.Session, prefix, after string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for _, r := range s.Records {
			if strings.HasPrefix(r.Key, prefix) && r.Key > after && !yield(Record{s.ID, r.Key, r.Value}, nil) {
				return
			}
		}
	}
}

// anywhere yields a session's records as recordsAfter does, whether or not they are in a vault.
// They may be packed or unpacked at any time, so it looks in both places as of one instant.
func (next instants) anywhere(id api.SessionID, prefix, after string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		after := after
		for outdated := true; outdated; { // the caller may dwell on a record until the store has forgotten that instant
			outdated = false
			for r, err := range next().keptOrPacked(id, prefix, after) {
				outdated = errors.Is(err, store.ErrCompacted)
				if outdated {
					break
				}
				if !yield(r, err) || err != nil {
					return
				}
				after = r.Key
			}
		}
	}
}

// keptOrPacked is anywhere, for a pager whose reads are all of one instant.
func (page pager) keptOrPacked(id api.SessionID, prefix, after string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		found := false
		for r, err := range page.recordsAfter(id, prefix, after) {
			found = true
			if !yield(r, err) {
				return
			}
		}
		if found {
			return
		}
		s, err := page.packed(id)
		if err != nil {
			yield(Record{}, err)
		} else if s != nil {
			recordsOf(s, prefix, after)(yield)
		}
	}
}

// packing returns the session, or its box, as a vault would have it, or nil if it is to keep its keys. It is bare if it has no records.
func (r *resident) packing(id api.SessionID) (s *vault.Session, bare bool) {
	n := r.shard.node
	s = &vault.Session{ID: id, Tomb: r.tomb.marshal()}
	size := len(s.Tomb)
	for record, err := range pager(r.shard.Range).records(id, "") {
		table, _, _ := strings.Cut(record.Key, "/")
		size += len(record.Key) + len(record.Value)
		if err != nil || size > vault.MaxSession || !slices.Contains(n.cfg.PackTables, table) || n.store.Keys() < n.cfg.PackAbove {
			return nil, false
		}
		s.Records = append(s.Records, vault.Record{Key: record.Key, Value: record.Value})
	}
	return s, s.Records == nil
}

// move puts a session in its vault or takes it out, in one commit with some other changes.
func (sh *shard) move(s *vault.Session, in bool, changes ...store.Change) error {
	sh.vaults.Lock()
	defer sh.vaults.Unlock()
	v, err := pager(sh.Range).vault(s.ID)
	if err != nil {
		return errors.Join(api.ErrNotSaved, err)
	}
	v.Remove(s.ID)
	if in {
		v.Add(*s)
	}
	changes = append(changes, store.Change{Key: tombKey(s.ID), Value: s.Tomb, Delete: in})
	for _, r := range s.Records {
		changes = append(changes, store.Change{Key: recordKey(s.ID, r.Key), Value: r.Value, Delete: in})
	}
	return sh.commit(context.Background(), append(changes, v.Changes()...))
}

// unpack gives the session its keys again, if it is in a vault. That is a commit of its own, so that
// watchers see the deletion of a record that was packed.
func (r *resident) unpack() error {
	s := r.packed.Load()
	if s == nil {
		return nil
	}
	if err := r.shard.move(s, false); err != nil {
		return err
	}
	r.packed.Store(nil)
	return nil
}

// readVaults calls fn for each record of a table that is in a vault.
func (n *Node) readVaults(ctx context.Context, table string, fn func(Record)) error {
	inTable := func(r Record) {
		if first, _, _ := strings.Cut(r.Key, "/"); first == table {
			fn(r)
		}
	}
	for e, err := range n.pager(ctx).scan(vault.Space, "") {
		if err := cmp.Or(err, unpackAll(e, table, inTable)); err != nil {
			return err
		}
	}
	return nil
}

// unpackAll calls fn for the records that start with prefix, if e is a vault.
func unpackAll(e store.Entry, prefix string, fn func(Record)) error {
	if !strings.HasPrefix(e.Key, vault.Space) {
		return nil
	}
	v, err := vault.Parse(e)
	for i := range v.Sessions {
		for r := range recordsOf(&v.Sessions[i], prefix, "") {
			fn(r)
		}
	}
	return err
}

// afterDeletion returns the value of a record whose key a watch has seen deleted, which may only mean that it was
// packed, and the revision as of which that is so. ctx is from [Node.AsOfNow].
func (n *Node) afterDeletion(ctx context.Context, deleted store.Entry) (r Record, revision int64, err error) {
	page := pager(func(prefix, after string, limit int) (entries []store.Entry, err error) {
		entries, revision, err = n.readAt(ctx, revision, prefix, after, limit)
		return entries, err
	})
	r, err = parseRecord(deleted)
	if err != nil {
		return r, 0, err
	}
	for {
		revision = 0
		r.Value, err = valueOf(page.keptOrPacked(r.Session, r.Key, ""), r.Key)
		early := err == nil && revision < deleted.Revision // a watch hears of a write just before it can be read
		if !early && !errors.Is(err, store.ErrCompacted) {
			return r, revision, err
		}
		time.Sleep(time.Millisecond)
	}
}
