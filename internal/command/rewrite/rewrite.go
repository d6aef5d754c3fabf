package rewrite

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/vault"
)

// Table yields every record of a table, in every session.
func (w *Rewrite) Table(table string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		keyed := map[ID]bool{} // a salvage may have left a packed copy too
		for e := range w.Spool.Scan(recordSpace + table + "/") {
			r, err := parseRecord(e)
			keyed[r.Session] = true
			if !yield(r, err) || err != nil {
				return
			}
		}
		for e := range w.Spool.Scan(vault.Space) {
			v, err := parseVault(e)
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, s := range v.Sessions {
				for _, r := range s.Records {
					if tableOf(r.Key) == table && !keyed[s.ID] && !yield(Record{s.ID, r.Key, r.Value}, nil) {
						return
					}
				}
			}
		}
	}
}

// Record returns one that has a key of its own, or nil.
func (w *Rewrite) Record(id ID, key string) []byte { return w.Spool.Get(recordKey(id, key)).Value }

// Entry returns a shared entry, or nil.
func (w *Rewrite) Entry(key string) []byte { return w.Spool.Get(sharedSpace + key).Value }

// Entries yields the keys and values of the shared entries that start with prefix.
func (w *Rewrite) Entries(prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for e := range w.Spool.Scan(sharedSpace + prefix) {
			if !yield(strings.TrimPrefix(e.Key, sharedSpace), e.Value) {
				return
			}
		}
	}
}

// PutEntry sets a shared entry, or deletes it if the value is nil.
func (w *Rewrite) PutEntry(key string, value []byte) {
	w.Spool.apply(store.Change{Key: sharedSpace + key, Value: value, Delete: value == nil})
}

// Session changes the records of one session, or box. A session that is open stays so.
func (w *Rewrite) Session(id ID, change func(*Stored) error) error {
	w.listTables()
	return w.changeSession(id, false, change)
}

// EachSession is Session for each that has any state or record. One that is in a vault stays there if it can.
func (w *Rewrite) EachSession(change func(*Stored) error) error { return w.eachSession(false, change) }

// EndEachSession is EachSession, and also ends each, and drops whatever its streams still hold. It is for the levels up to 4.
func (w *Rewrite) EndEachSession(change func(*Stored) error) error {
	return w.eachSession(true, change)
}

func (w *Rewrite) eachSession(end bool, change func(*Stored) error) error {
	ids, err := w.keyedSessions()
	if err != nil {
		return err
	}
	w.listTables()
	for _, id := range ids {
		if err := w.changeSession(id, end, change); err != nil {
			return err
		}
	}
	for e := range w.Spool.Scan(vault.Space) { // one that splits gains only earlier keys
		v, err := parseVault(e)
		if err == nil {
			err = w.changeVault(v, change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keyedSessions returns, in order, the sessions that have a key of their own. It reads one key of each in each table.
func (w *Rewrite) keyedSessions() (ids []ID, err error) {
	for _, space := range []string{recordSpace, stateSpace, tombSpace} {
		for next := w.Spool.Page(space, "", 1); len(next) > 0; {
			key := next[0].Key
			id, rest, err := cutID(key)
			if err != nil {
				return nil, err
			}
			ids = append(ids, id)
			next = w.Spool.Page(space, key[:len(key)-len(rest)]+"~", 1) // which sorts after its other keys
		}
	}
	slices.SortFunc(ids, func(a, b ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids), nil
}

func (w *Rewrite) listTables() {
	w.tables = nil
	for next := w.Spool.Page(recordSpace, "", 1); len(next) > 0; {
		table := tableOf(next[0].Key[len(recordSpace):])
		w.tables = append(w.tables, table)
		next = w.Spool.Page(recordSpace, recordSpace+table+"/~", 1)
	}
}
