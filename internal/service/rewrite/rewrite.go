package rewrite

// Every commit of a conversion also changes its note, and only if the note is as this node last saw it. So the note
// always says how far the spool has got, and a node that was paused while another went on can change nothing.

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
)

const (
	// Changes that belong together and pass stageAbove batches are first saved under stagedSpace, in as many commits as
	// that takes. Once the note says that all are there, they are made.
	stageAbove  = 4
	stagedSpace = "staged/"
)

// A Rewrite is a cell that is being converted. Nothing else reads or changes it meanwhile.
type Rewrite struct {
	Cell

	tables   []string // that any session has a key in
	note     progress // as it will be once what is pending is saved
	saved    progress
	revision int64 // of that
	pending  []store.Change
	size     int // of those
}

// progress is the value of the note. Package replica begins it.
type progress struct {
	From int
	Try  string   `json:",omitempty"` // random
	Done []string `json:",omitempty"` // steps
	// After is the last session, or else vault, that EachSession has finished in the present step.
	After  string `json:",omitempty"`
	Staged bool   `json:",omitempty"`
}

func resume(cell Cell) (*Rewrite, error) {
	cell.Batch = cmp.Or(cell.Batch, replica.MaxGroup)
	w := &Rewrite{Cell: cell}
	note, err := w.readNote()
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(note.Value, &w.note); err != nil {
		return nil, fmt.Errorf("the note of how far the conversion has got: %w", err)
	}
	w.revision = note.Revision
	w.note.Try = rand.Text()
	return w, w.unstage()
}

func (w *Rewrite) readNote() (store.Entry, error) {
	found, err := w.Spool.Page(replica.ConvertKey, "", 1)
	if len(found) == 0 {
		return store.Entry{}, cmp.Or(err, store.ErrConflict) // another node has finished
	}
	return found[0], nil
}

// From returns the level at which the cell was stored.
func (w *Rewrite) From() int { return w.note.From }

// Step calls do, unless the step of that name has been done. A step that is cut short is begun again, and finds
// some of its changes made. So it must make no change that is wrong a second time, except through [Rewrite.EachSession].
func (w *Rewrite) Step(name string, do func() error) error {
	if slices.Contains(w.note.Done, name) {
		return nil
	}
	if err := do(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	w.note.Done = append(w.note.Done, name)
	w.note.After = ""
	return w.flush()
}

// Table yields every record of a table, in every session.
func (w *Rewrite) Table(table string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		keyed := map[ID]bool{} // a salvage may have left a packed copy too
		for e, err := range scan(w.Spool, recordSpace+table+"/", "") {
			var r Record
			if err == nil {
				r, err = parseRecord(e)
			}
			keyed[r.Session] = true
			if !yield(r, err) || err != nil {
				return
			}
		}
		for v, err := range w.vaults("") {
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

// Entries yields the shared entries that start with prefix.
func (w *Rewrite) Entries(prefix string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for e, err := range scan(w.Spool, sharedSpace+prefix, "") {
			if !yield(Record{Key: strings.TrimPrefix(e.Key, sharedSpace), Value: e.Value}, err) {
				return
			}
		}
	}
}

// PutEntry sets a shared entry, or deletes it if the value is nil. A step sets each at most once, and may not see that itself.
func (w *Rewrite) PutEntry(key string, value []byte) error {
	return w.add(store.Change{Key: sharedSpace + key, Value: value, Delete: value == nil})
}

// Session changes one session's records, all or none. It stays open if it is.
func (w *Rewrite) Session(id ID, change func(*Stored) error) error {
	if err := w.listTables(); err != nil {
		return err
	}
	changes, _, err := w.changeSession(id, false, change)
	if err != nil {
		return err
	}
	if err := w.add(changes...); err != nil {
		return err
	}
	return w.flush()
}

// EachSession calls change for every session that has any state or record, and then ends that session, and drops
// whatever its streams still hold. However often the step is cut short, each session is changed exactly once.
// A step may call it only once.
func (w *Rewrite) EachSession(change func(*Stored) error) error {
	if !strings.HasPrefix(w.note.After, vault.Space) {
		if err := w.eachKeyed(change); err != nil {
			return err
		}
		w.note.After = vault.Space
	}
	for v, err := range w.vaults(w.note.After) {
		if err != nil {
			return err
		}
		changes, err := w.changeVault(v, change)
		if err != nil {
			return err
		}
		w.note.After = v.Key // one that splits has only earlier keys
		if err := w.add(changes...); err != nil {
			return err
		}
	}
	return nil
}

func (w *Rewrite) eachKeyed(change func(*Stored) error) error {
	ids, err := w.keyedSessions()
	if err := cmp.Or(err, w.listTables()); err != nil {
		return err
	}
	for _, id := range ids {
		digits := fmt.Sprintf("%x", id)
		if digits <= w.note.After {
			continue
		}
		changes, unpacked, err := w.changeSession(id, true, change)
		if err != nil {
			return err
		}
		w.note.After = digits
		err = w.add(changes...)
		if err == nil && unpacked { // the next may read that vault
			err = w.flush()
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
		for after := ""; ; {
			next, err := w.Spool.Page(space, after, 1)
			if err != nil {
				return nil, err
			}
			if len(next) == 0 {
				break
			}
			key := next[0].Key
			id, rest, err := cutID(key)
			if err != nil {
				return nil, err
			}
			ids = append(ids, id)
			after = key[:len(key)-len(rest)] + "~" // which sorts after its other keys
		}
	}
	slices.SortFunc(ids, func(a, b ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids), nil
}

func (w *Rewrite) listTables() error {
	w.tables = nil
	for after := ""; ; {
		next, err := w.Spool.Page(recordSpace, after, 1)
		if len(next) == 0 {
			return err
		}
		table := tableOf(next[0].Key[len(recordSpace):])
		w.tables = append(w.tables, table)
		after = recordSpace + table + "/~"
	}
}

func (w *Rewrite) vaults(after string) iter.Seq2[vault.Vault, error] {
	return func(yield func(vault.Vault, error) bool) {
		for e, err := range scan(w.Spool, vault.Space, after) {
			var v vault.Vault
			if err == nil {
				v, err = vault.Parse(e)
			}
			if !yield(v, err) {
				return
			}
		}
	}
}

// add has some changes made together, and with the note as it is now.
func (w *Rewrite) add(changes ...store.Change) error {
	w.pending = append(w.pending, changes...)
	w.size += store.Size(changes)
	if w.size < w.Batch {
		return nil
	}
	return w.flush()
}

func (w *Rewrite) flush() error {
	changes := w.pending
	large := w.size > stageAbove*w.Batch
	w.pending = nil
	w.size = 0
	if large {
		return w.stage(changes)
	}
	return w.commit(w.note, changes)
}

// stage saves each change under its own key behind stagedSpace, as a byte that says whether to delete, and the value.
func (w *Rewrite) stage(changes []store.Change) error {
	for i, c := range changes {
		changes[i] = store.Change{Key: stagedSpace + c.Key, Value: append(wire.AppendFlags(nil, c.Delete), c.Value...)}
	}
	for len(changes) > 0 {
		count := 0
		for size := 0; count < len(changes) && size < w.Batch; count++ {
			size += store.Size(changes[count : count+1])
		}
		if err := w.commit(w.saved, changes[:count]); err != nil {
			return err
		}
		changes = changes[count:]
	}
	w.note.Staged = true
	if err := w.commit(w.note, nil); err != nil {
		return err
	}
	return w.unstage()
}

// unstage makes the changes that are staged, if the note says that they are complete, and otherwise drops them.
func (w *Rewrite) unstage() error {
	var changes []store.Change
	size := 0
	for e, err := range scan(w.Spool, stagedSpace, "") {
		if err == nil && size >= w.Batch {
			err = w.commit(w.note, changes)
			changes = nil
			size = 0
		}
		if err != nil {
			return err
		}
		changes = append(changes, store.Change{Key: e.Key, Delete: true})
		size += len(e.Key) + len(e.Value)
		if w.note.Staged {
			changes = append(changes, store.Change{Key: e.Key[len(stagedSpace):], Delete: e.Value[0] != 0, Value: e.Value[1:]})
		}
	}
	w.note.Staged = false
	return w.commit(w.note, changes)
}

func (w *Rewrite) commit(note progress, changes []store.Change) error {
	value, _ := json.Marshal(note) // plain structs always encode
	changes = append([]store.Change{{Key: replica.ConvertKey, Value: value}}, changes...)
	if err := w.Spool.Commit(w.revision, changes); err != nil {
		return err
	}
	found, err := w.readNote()
	if err != nil {
		return err
	}
	if !bytes.Equal(found.Value, value) { // another try has taken over since
		return store.ErrConflict
	}
	w.saved = note
	w.revision = found.Revision
	return nil
}
