package store

import "example.org/wick/internal/service/store/replica"

// A node that is worse off than another withdraws: it hands all its shards over, and takes no more until package
// health says so. Its vote and its copy of the data stay. It tells the others by the value of its fence.

// withdrawnFlag is the bit of that value that says so.
const withdrawnFlag = 0x80

// condition returns the value of this node's fence. A second byte says that it is not ready: see [Handler].
func (s *Store) condition(ready bool) []byte {
	condition := []byte{0}
	if s.checkup.withdrawn.Load() {
		condition[0] = withdrawnFlag
	}
	if !ready {
		condition = append(condition, 1)
	}
	return condition
}

func isUnready(condition []byte) bool { return len(condition) > 1 && condition[1] == 1 }

func isWithdrawn(condition []byte) bool { return len(condition) > 0 && condition[0]&withdrawnFlag != 0 }

// mayOwn reports whether a live tenure is to have shards. If all have withdrawn, as when the rest have died since, all are.
func (tab *table) mayOwn(name string) bool {
	return !tab.withdrawn[name] || len(tab.withdrawn) == len(tab.fences)
}

// withdraw deals all of this node's shards out to the others, if it is to have none.
func (k *keeper) withdraw(tab *table) (ops []replica.Op) {
	// On a slow disk it would take seconds to read that back from its own fence.
	if tab.fences[k.tenure.name] != 0 && k.tenure.store.checkup.withdrawn.Load() {
		tab.withdrawn[k.tenure.name] = true
	}
	load := tab.load()
	if _, mayOwn := load[k.tenure.name]; mayOwn || len(load) == 0 {
		return nil
	}
	for i, sh := range k.owned {
		if sh == nil {
			continue
		}
		sh.lose()
		k.owned[i] = nil
		heir := lightest(load)
		load[heir]++
		ops = append(ops, putOp(ownerKey(i), []byte(heir)))
	}
	return ops
}
