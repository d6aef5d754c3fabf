package store

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A node can be well in its cluster and still be of no use to its sessions, for instance if it
// cannot reach the relays. It then withdraws: it hands all its shards over, and takes no more
// until the trouble is gone. Its vote and its copy of the data stay.
//
// Trouble that every node has is no reason to move anything, so each says in its fence how it is.

// withdrawAfter is how long a node must have been worse off than another. Nodes notice the start and
// the end of trouble that they share at different moments, up to a heartbeat of the authorities apart.
const withdrawAfter = 4 * time.Second

// A condition is what a node says of itself, as the value of its fence.
type condition byte

const (
	well      condition = iota
	troubled            // it keeps its shards, since that is new, or no other node is better off
	withdrawn           // it gives them up
)

func parseCondition(fence []byte) condition {
	if len(fence) == 0 {
		return well
	}
	return condition(fence[0])
}

// anyIs reports whether some live tenure is in one of the conditions.
func (tab *table) anyIs(conditions ...condition) bool {
	for name := range tab.fences {
		if slices.Contains(conditions, tab.conditions[name]) {
			return true
		}
	}
	return false
}

// Withdrawn says why this node has given up its shards, or is empty if it has not.
func (s *Store) Withdrawn() string {
	why, _ := s.withdrawn.Load().(string)
	return why
}

// examine asks the handler how this node is, and has the next group tell the others.
func (k *keeper) examine(tab *table) {
	var trouble string
	if k.handler.Trouble != nil {
		trouble = k.handler.Trouble()
	}
	next := k.judge(time.Now(), tab, trouble != "")
	k.tenure.condition.Store(uint32(next))

	s := k.tenure.store
	if next != withdrawn {
		trouble = ""
	}
	if trouble != "" && trouble != s.Withdrawn() {
		s.cfg.Log.Warn("giving up this node's shards", "why", trouble)
	} else if trouble == "" && s.Withdrawn() != "" {
		s.cfg.Log.Info("taking this node's share of the shards again")
	}
	s.withdrawn.Store(trouble)
}

// judge returns this node's condition.
func (k *keeper) judge(now time.Time, tab *table, hasTrouble bool) condition {
	switch {
	case !hasTrouble:
		k.worseSince = time.Time{}
		return well
	case !tab.anyIs(well):
		k.worseSince = time.Time{}
		return troubled
	case k.worseSince.IsZero():
		k.worseSince = now
	}
	if now.Sub(k.worseSince) < withdrawAfter {
		return troubled
	}
	return withdrawn
}

// withdraw deals all of this node's shards out to the others, if it is to have none.
func (k *keeper) withdraw(tab *table) (ops []*pb.RequestOp) {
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
