package replica

import (
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A Trimmer takes out of one backup what the spool still holds, and no longer needs.
type Trimmer interface {
	Wants(key string) bool
	// See is first given every entry that is wanted, in no order.
	See(Entry)
	// Trim then returns what the backup is to have of each, or nil to leave it out.
	Trim(Entry) []byte
}

// addAll copies a database's records, as a trimmer leaves them. There may be none.
func (b *backupWriter) addAll(db database, newTrimmer func() Trimmer) error {
	if newTrimmer == nil {
		return db.eachLatest(func(kv *mvccpb.KeyValue) error { return b.add(kv.Key, kv.Value) })
	}
	t := newTrimmer()
	open := func(kv *mvccpb.KeyValue) (e Entry, wanted bool) {
		key, isData := strings.CutPrefix(string(kv.Key), dataSpace)
		if !isData || !t.Wants(key) {
			return e, false
		}
		value, err := unseal(b.values, kv.Value, kv.Key)
		return Entry{Key: key, Value: value}, err == nil
	}
	err := db.eachLatest(func(kv *mvccpb.KeyValue) error {
		if e, wanted := open(kv); wanted {
			t.See(e)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return db.eachLatest(func(kv *mvccpb.KeyValue) error {
		e, wanted := open(kv)
		if !wanted {
			return b.add(kv.Key, kv.Value)
		}
		if value := t.Trim(e); value != nil {
			return b.add(kv.Key, seal(b.values, value, kv.Key))
		}
		return nil
	})
}
