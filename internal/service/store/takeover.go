package store

import (
	"context"
	"slices"
	"time"

	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/store/replica"
)

// noteGone brings the roll call's findings into what is known of each tenure.
func (k *keeper) noteGone(isGone func(address string) bool) {
	for name, f := range k.fences {
		f.missed = isGone(addressOf(name))
		f.heard = f.heard || !f.missed
		f.gone = f.heard && f.missed
	}
}

// noteHealth does the same for the checkup's. A node that has withdrawn and owns nothing has no reason to lose its tenure.
func (k *keeper) noteHealth(tab *table, m *health.Machine) {
	for name, f := range k.fences {
		owns := slices.Contains(tab.owners[:], name)
		f.excuse = m.Excuse(addressOf(name))
		if !tab.mayOwn(name) && !owns {
			f.excuse = excusedFor
		}
		f.burdened = m.Burdened(addressOf(name))
		f.tooSlow = owns && m.TooSlow(addressOf(name))
	}
}

// patience returns how long a fence may stand still. A node whose own commits are slow asks no more of another's.
func (k *keeper) patience(f *fence) time.Duration {
	own := deadRounds * slices.Max(k.took[:])
	return min(max(deadAfter, own, f.excuse), excusedFor)
}

// silent returns the other nodes' tenures that are to be ended, in order.
func (k *keeper) silent() (names []string) {
	for name, f := range k.fences {
		stuck := f.rounds >= deadRounds && time.Since(f.since) >= k.patience(f)
		if (f.gone || stuck || f.tooSlow) && addressOf(name) != k.tenure.store.cfg.Address {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// takeOver ends silent tenures, and deals their shards out in the same commit.
//
// A tenure whose fence has moved since tab was read is left alone. If it has not moved, the tenure
// has handed nothing over, so the shards that tab gives it are still its own. That is all
// the check that this needs, so it does not queue behind this node's own groups.
func (k *keeper) takeOver(ctx context.Context, tab *table, silent []string) error {
	load := tab.load()
	for _, name := range silent {
		delete(load, name)
	}
	var ops []replica.Op
	for _, name := range silent {
		fence := []byte(fenceSpace + name)
		then := []replica.Op{deleteOp(fence)}
		for i, owner := range tab.owners {
			if owner == name && len(load) > 0 {
				heir := lightest(load)
				load[heir]++
				then = append(then, putOp(ownerKey(i), []byte(heir)))
			}
		}
		ops = append(ops, ifUnchanged(fence, tab.fences[name], then...))
	}
	s := k.tenure.store
	return s.replica.Persist(ctx, func(ctx context.Context) error { return s.replica.Write(ctx, ops...) })
}

// countTakeovers reports each silent tenure that has ended since the last round, whoever ended it.
func (k *keeper) countTakeovers(tab *table) {
	s := k.tenure.store
	for _, name := range k.silent() {
		if tab.fences[name] == 0 {
			f := k.fences[name]
			s.takeovers.Add(1)
			s.cfg.Log.Warn("taking over the shards of a silent node",
				"node", addressOf(name), "gone", f.gone, "too_slow", f.tooSlow, "last_commit_ago", time.Since(f.since).Round(time.Millisecond))
		}
	}
}

// endEarlierTenures takes back the shards that this node had before it was restarted or cut off, or else frees them.
func (k *keeper) endEarlierTenures(tab *table) (ops []replica.Op) {
	for name, f := range k.fences {
		if name != k.tenure.name && addressOf(name) == k.tenure.store.cfg.Address {
			fence := []byte(fenceSpace + name)
			then := []replica.Op{deleteOp(fence)}
			for i, owner := range tab.owners {
				if owner == name && tab.mayOwn(k.tenure.name) {
					then = append(then, putOp(ownerKey(i), []byte(k.tenure.name)))
				}
			}
			ops = append(ops, ifUnchanged(fence, f.revision, then...))
		}
	}
	return ops
}
