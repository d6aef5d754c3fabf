package vault

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"maps"
	"slices"

	"example.org/wick/internal/service/store"
)

// Mend is for a salvage, which may leave a vault with sessions of an earlier one's range. It has then undone the
// upper half of a split, or the deletion of the earlier vault. Such a session would be listed, come back once it was
// deleted, and give a later split the earlier vault's key. So the vault that was written later says what becomes of it,
// unless that lacks it only because its own vault is lost.
func Mend(each func(prefix string, visit func(store.Entry))) (changes []store.Change) {
	held := map[string][][16]byte{}
	each(Space, func(e store.Entry) {
		v, _ := Parse(e) // it has decrypted
		held[e.Key] = v.ids()
	})
	keys := slices.Sorted(maps.Keys(held))
	home := func(id [16]byte) string { // a vault has it, so one has its range
		_, after := Seek(id)
		i, _ := slices.BinarySearch(keys, after)
		return keys[i]
	}
	atOdds := map[string]bool{}
	for key, ids := range held {
		for _, id := range ids {
			if home(id) != key {
				atOdds[key] = true
				atOdds[home(id)] = true
			}
		}
	}
	if len(atOdds) == 0 {
		return nil
	}

	type dated struct {
		Vault
		revision int64
	}
	vaults := map[string]*dated{}
	each(Space, func(e store.Entry) {
		if atOdds[e.Key] {
			v, _ := Parse(e)
			vaults[e.Key] = &dated{v, e.Revision}
		}
	})
	var strays [][16]byte
	for key := range atOdds {
		for _, id := range held[key] {
			if !slices.Contains(held[home(id)], id) {
				strays = append(strays, id)
			}
		}
	}
	only := onlyCopies(strays, each)
	oldestFirst := slices.SortedFunc(maps.Values(vaults), func(a, b *dated) int { return cmp.Compare(a.revision, b.revision) })
	for _, v := range oldestFirst {
		for _, s := range slices.Clone(v.Sessions) {
			to := vaults[home(s.ID)]
			if to == v || to == nil { // a failing disk may not give it twice
				continue
			}
			v.Remove(s.ID)
			if to.revision < v.revision || only[s.ID] {
				to.Add(s)
			}
		}
	}
	for _, v := range oldestFirst {
		changes = append(changes, v.Changes()...)
	}
	return changes
}

// onlyCopies returns those of some sessions that a shared entry still names, so that they were not deleted, and
// that have no key for a tomb, so that they were not unpacked. The prefixes are package intake's.
func onlyCopies(ids [][16]byte, each func(prefix string, visit func(store.Entry))) map[[16]byte]bool {
	only := map[[16]byte]bool{}
	each("e/", func(e store.Entry) {
		for _, id := range ids {
			if bytes.Contains(e.Value, id[:]) {
				only[id] = true
			}
		}
	})
	each("t/", func(e store.Entry) {
		maps.DeleteFunc(only, func(id [16]byte, _ bool) bool { return e.Key == "t/"+hex.EncodeToString(id[:]) })
	})
	return only
}

func (v *Vault) ids() (ids [][16]byte) {
	for _, s := range v.Sessions {
		ids = append(ids, s.ID)
	}
	return ids
}
