// Package vault is the stored form of sessions that are over, several to a key. Every key of the spool
// costs each node memory and time to start, and a busy service ends a million sessions a day.
//
// A shard's vaults divide its sessions' IDs into ranges, as the leaves of a tree do. Each is under the key of
// its range's end, and is split when it grows large. So no choice of IDs can crowd one.
package vault

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/service/store"
)

const (
	// Space is the prefix of all vaults' keys.
	Space = "v/"
	// MaxSession is the most bytes of records that one session may have in a vault.
	MaxSession = 8 << 10
	// splitAt weighs the keys against the bytes that a change writes, and the sessions that one bad bit can cost.
	splitAt = 12 << 10
)

// A Record is one of the application's.
type Record struct {
	Key   string
	Value []byte
}

// A Session is all that is left of one that is over.
type Session struct {
	ID      [16]byte
	Tomb    []byte
	Records []Record
}

// A Vault is some sessions, in order.
type Vault struct {
	Key      string
	Sessions []Session
}

// Seek returns the arguments of a Range whose first entry is the vault for a session, if there is one yet.
func Seek(id [16]byte) (prefix, after string) {
	prefix = fmt.Sprintf("%s%02d/", Space, store.ShardOf(id[:]))
	return prefix, prefix + hex.EncodeToString(id[:])
}

// Last returns an empty vault for a session that has none yet, and for all after it.
func Last(id [16]byte) Vault {
	prefix, _ := Seek(id)
	return Vault{Key: prefix + "~"}
}

// Parse reads a vault. Its values point into the entry's.
func Parse(e store.Entry) (Vault, error) {
	v := Vault{Key: e.Key}
	r := wire.NewReader(e.Value)
	for r.More() {
		var s Session
		r.Fill(s.ID[:])
		s.Tomb = r.Blob()
		for range r.Int(MaxSession) {
			s.Records = append(s.Records, Record{string(r.Blob()), r.Blob()})
		}
		v.Sessions = append(v.Sessions, s)
	}
	return v, r.Err()
}

func (v *Vault) place(id [16]byte) (int, bool) {
	return slices.BinarySearchFunc(v.Sessions, id, func(s Session, id [16]byte) int { return bytes.Compare(s.ID[:], id[:]) })
}

// Find returns a session, or nil.
func (v *Vault) Find(id [16]byte) *Session {
	if i, found := v.place(id); found {
		return &v.Sessions[i]
	}
	return nil
}

// Remove takes a session out, if it is there.
func (v *Vault) Remove(id [16]byte) {
	v.Sessions = slices.DeleteFunc(v.Sessions, func(s Session) bool { return s.ID == id })
}

// Add puts a session in.
func (v *Vault) Add(s Session) {
	v.Remove(s.ID)
	i, _ := v.place(s.ID)
	v.Sessions = slices.Insert(v.Sessions, i, s)
}

// Changes returns what saves the vault, as several if it has grown large.
func (v *Vault) Changes() []store.Change {
	var value []byte
	for _, s := range v.Sessions {
		value = wire.AppendBlob(append(value, s.ID[:]...), s.Tomb)
		value = wire.AppendUints(value, uint64(len(s.Records)))
		for _, r := range s.Records {
			value = wire.AppendBlob(wire.AppendBlob(value, []byte(r.Key)), r.Value)
		}
	}
	half := len(v.Sessions) / 2
	if len(value) < splitAt || half == 0 {
		return []store.Change{{Key: v.Key, Value: value, Delete: value == nil}}
	}
	_, end := Seek(v.Sessions[half-1].ID)
	lower := Vault{end + ".", v.Sessions[:half]} // the dot puts it just after its last session
	upper := Vault{v.Key, v.Sessions[half:]}
	return append(lower.Changes(), upper.Changes()...)
}
