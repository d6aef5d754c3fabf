package rewrite

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

// A Stored is one session of a cell that is being converted.
type Stored struct {
	ID ID
	// Streams is set only if the session is to end. It is empty if its state is gone, or cannot be read.
	Streams []Stream

	keyed   *Memory           // has its keys; nil if it is in a vault
	changed map[string][]byte // a nil value is a deletion
}

// A Stream is a stream as it was last saved.
type Stream struct {
	ID    uint32
	Bulk  bool
	Reset bool
	// Unread is what has been acknowledged to the source, and follows the Released bytes that the service has taken.
	Unread   []byte
	Released int64
	// Saved is how much of what the service wrote is known to be on the source's disk.
	Saved int64
}

// Get returns a record, or nil.
func (s *Stored) Get(key string) []byte {
	if value, changed := s.changed[key]; changed || s.keyed == nil {
		return value
	}
	return s.keyed.Get(recordKey(s.ID, key)).Value
}

// Keys returns, in order, those of the records that start with prefix, which names a whole table or less.
func (s *Stored) Keys(prefix string) []string {
	keys := slices.Collect(s.unchanged(prefix))
	for key, value := range s.changed {
		if value != nil && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// unchanged yields the keys of the records that are saved under keys of their own, and have not been changed since.
func (s *Stored) unchanged(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if s.keyed == nil {
			return
		}
		for e := range s.keyed.Scan(recordKey(s.ID, prefix)) {
			r, _ := parseRecord(e) // its key begins as it should
			if _, changed := s.changed[r.Key]; !changed && !yield(r.Key) {
				return
			}
		}
	}
}

// Put sets a record. It keeps the value.
func (s *Stored) Put(key string, value []byte) {
	if value == nil {
		value = []byte{}
	}
	s.changed[key] = value
}

// Delete removes a record.
func (s *Stored) Delete(key string) { s.changed[key] = nil }

// hasRecords stops at the first, since a session's records may be all the parts of its documents.
func (s *Stored) hasRecords(tables []string) bool {
	for _, value := range s.changed {
		if value != nil {
			return true
		}
	}
	for _, table := range tables {
		for range s.unchanged(table) {
			return true
		}
	}
	return false
}

// asKeys returns what gives each changed record a key of its own.
func (s *Stored) asKeys() (changes []store.Change) {
	for _, key := range slices.Sorted(maps.Keys(s.changed)) {
		changes = append(changes, store.Change{Key: recordKey(s.ID, key), Value: s.changed[key], Delete: s.changed[key] == nil})
	}
	return changes
}

// changeSession saves a change to a session, and perhaps ends it. One that was in a vault is left unpacked.
func (w *Rewrite) changeSession(id ID, end bool, change func(*Stored) error) error {
	s := &Stored{ID: id, keyed: w.Spool, changed: map[string][]byte{}}
	tomb, err := w.unpack(s)
	if err != nil {
		return err
	}
	state := w.Spool.Page(statePrefix(id), "", 0)
	if end {
		cause := s.readState(state)
		if tomb == nil {
			tomb = []byte{byte(cause)}
		}
		for _, e := range state {
			w.Spool.Delete(e.Key)
		}
	}
	if err := change(s); err != nil {
		return err
	}
	switch {
	case !end && (state != nil || len(s.changed) == 0):
	case !s.hasRecords(w.tables):
		w.Spool.Delete(tombKey(id))
	case tomb != nil && w.Spool.Get(tombKey(id)).Value == nil:
		w.Spool.Put(store.Entry{Key: tombKey(id), Value: tomb})
	}
	w.Spool.apply(s.asKeys()...)
	return nil
}

// unpack takes a session out of its vault, if it is in one, and returns its tomb there.
func (w *Rewrite) unpack(s *Stored) (tomb []byte, err error) {
	prefix, after := vault.Seek(s.ID)
	found := w.Spool.Page(prefix, after, 1)
	if len(found) == 0 {
		return nil, nil
	}
	v, err := parseVault(found[0])
	packed := v.Find(s.ID)
	if packed == nil || err != nil {
		return nil, err
	}
	tomb = packed.Tomb
	for _, r := range packed.Records {
		if s.Get(r.Key) == nil { // after a salvage it may have both, and readers go by the key
			s.Put(r.Key, r.Value)
		}
	}
	v.Remove(s.ID)
	w.Spool.apply(v.Changes()...)
	return tomb, nil
}

// readState fills in the streams, and returns how the session ends. Every version of the state up to 4 begins alike.
func (s *Stored) readState(entries []store.Entry) session.Cause {
	const stateKey = "s"
	var state []session.Change
	for _, e := range entries {
		state = append(state, session.Change{Key: e.Key[len(statePrefix(s.ID)):], Value: e.Value})
	}
	at := slices.IndexFunc(state, func(c session.Change) bool { return c.Key == stateKey })
	if at < 0 {
		return session.LostState
	}
	r := wire.NewReader(state[at].Value)
	r.Bytes(1) // the version
	r.Max(math.MaxUint32)
	cause := session.Cause(r.Int(int(session.Refused)))
	var other, lost, diskless bool
	r.Flags(&other, &other, &other, &other, &lost, &diskless, &other)
	streams := stream.New(stream.Intake, 0)
	if lost {
		streams.Lose()
	}
	if diskless {
		streams.SetDiskless()
	}
	streams.Restore(r, state)
	if r.Err() != nil {
		return session.LostState
	}
	for _, st := range streams.Streams() {
		status := st.Status()
		s.Streams = append(s.Streams, Stream{
			ID: uint32(st.ID()), Bulk: st.ID().Bulk(), Reset: status.Reset,
			Unread: st.Peek(), Released: int64(status.Released), Saved: int64(status.Acked),
		})
	}
	return cmp.Or(cause, session.Aborted)
}

// changeVault saves a change to each of a vault's sessions. One that gains a table which is not packed leaves it.
func (w *Rewrite) changeVault(v vault.Vault, change func(*Stored) error) error {
	kept := vault.Vault{Key: v.Key}
	for _, packed := range v.Sessions {
		s := &Stored{ID: packed.ID, changed: make(map[string][]byte, len(packed.Records))}
		tables := slices.Clone(w.PackTables)
		for _, r := range packed.Records {
			s.Put(r.Key, r.Value)
			tables = append(tables, tableOf(r.Key))
		}
		if err := change(s); err != nil {
			return err
		}
		packed.Records = nil
		fits := true
		for _, key := range s.Keys("") {
			fits = fits && slices.Contains(tables, tableOf(key))
			packed.Records = append(packed.Records, vault.Record{Key: key, Value: s.changed[key]})
		}
		switch {
		case !fits:
			w.Spool.Put(store.Entry{Key: tombKey(s.ID), Value: packed.Tomb})
			w.Spool.apply(s.asKeys()...)
		case len(packed.Records) > 0:
			kept.Sessions = append(kept.Sessions, packed)
		}
	}
	w.Spool.apply(kept.Changes()...)
	return nil
}
