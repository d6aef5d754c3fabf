package vault

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"example.org/wick/internal/service/store"
)

// Mend is for a salvage, which may leave a vault with sessions of an earlier one's range. It has then undone the
// upper half of a split, or the deletion of the earlier vault. Such a session would be listed, come back once it was
// deleted, and give a later split the earlier vault's key. So the vault that was written later says what becomes of it,
// unless that lacks it only because its own vault is lost.
func Mend(each func(prefix string, visit func(store.Entry))) (changes []store.Change) {
	held := map[string][][16]byte{}
	each(Space, func(e store.Entry) {
		if e.Value != nil {
			v, _ := Parse(e) // it has decrypted
			held[e.Key] = v.ids()
		}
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
	strays := map[string]bool{} // their own vaults lack them
	for key := range atOdds {
		for _, id := range held[key] {
			if !slices.Contains(held[home(id)], id) {
				strays[hex.EncodeToString(id[:])] = true
			}
		}
	}
	left := departures(strays, each)
	oldestFirst := slices.SortedFunc(maps.Values(vaults), func(a, b *dated) int { return cmp.Compare(a.revision, b.revision) })
	for _, v := range oldestFirst {
		for _, s := range slices.Clone(v.Sessions) {
			to := vaults[home(s.ID)]
			if to == v || to == nil { // a failing disk may not give it twice
				continue
			}
			v.Remove(s.ID)
			name := hex.EncodeToString(s.ID[:])
			if to.revision < v.revision || strays[name] && left[name] <= v.revision {
				to.Add(s)
			}
		}
	}
	for _, v := range oldestFirst {
		changes = append(changes, v.Changes()...)
	}
	return changes
}

// departures returns a revision at which each of some sessions was out of the vaults, unless it went back.
// A stale vault is on the disk only for as long as all that followed it is, so no trace means that it never left.
//
// Leaving gives a session a key for its tomb. Going back deletes that along with its records, and a session
// that is deleted loses its records first. The keys are package intake's.
func departures(ids map[string]bool, each func(prefix string, visit func(store.Entry))) map[string]int64 {
	left := map[string]int64{}
	each("t/", func(e store.Entry) {
		if id := strings.TrimPrefix(e.Key, "t/"); ids[id] {
			left[id] = e.Revision
		}
	})
	each("r/", func(e store.Entry) {
		parts := strings.Split(e.Key, "/") // then a table, and a session
		if e.Value == nil && len(parts) > 2 && left[parts[2]] == e.Revision {
			delete(left, parts[2])
		}
	})
	return left
}

func (v *Vault) ids() (ids [][16]byte) {
	for _, s := range v.Sessions {
		ids = append(ids, s.ID)
	}
	return ids
}
