package store

import (
	"time"

	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/store/replica"
)

// A node can be well in its cluster and still be of no use to its sessions, for instance if it
// cannot reach the relays, or its disk is full. It then withdraws: it hands all its shards over, and takes no more
// until the trouble is gone. Its vote and its copy of the data stay.
//
// Trouble that every node has is no reason to move anything, so each says in its fence how it is.

// withdrawAfter is how long a node must have been worse off than another. Nodes notice the start and
// the end of trouble that they share at different moments, up to a heartbeat of the authorities apart.
const withdrawAfter = 4 * time.Second

// A Grade says how badly a node would serve its shards.
type Grade byte

const (
	Well     Grade = iota
	Impaired       // some things would wait, or may soon
	Disabled       // its sessions would stand still
)

// A Trouble is a grade, and its cause in words for an operator.
type Trouble struct {
	Grade Grade
	Why   string
}

// A condition is what a node says of itself, as the value of its fence: its grade, and this flag.
type condition byte

const withdrawn condition = 0x80

func (c condition) grade() Grade { return Grade(c &^ withdrawn) }

func parseCondition(fence []byte) condition {
	if len(fence) == 0 {
		return condition(Well)
	}
	return condition(fence[0])
}

// anyBetter reports whether some live tenure has a better grade than that.
func (tab *table) anyBetter(grade Grade) bool {
	for name := range tab.fences {
		if tab.conditions[name].grade() < grade {
			return true
		}
	}
	return false
}

// mayOwn reports whether a live tenure is to have shards. One of the best grade always is.
func (tab *table) mayOwn(name string) bool {
	c := tab.conditions[name]
	return c&withdrawn == 0 || !tab.anyBetter(c.grade())
}

// Withdrawn says why this node has given up its shards, or is empty if it has not.
func (s *Store) Withdrawn() string {
	why, _ := s.withdrawn.Load().(string)
	return why
}

// SetUnfit tells an operator's status why this node can serve no session, or with nothing that it can. Serve keeps that up to date.
func (s *Store) SetUnfit(why string) { s.unfit.Store(why) }

// unfit returns the cause of a trouble that has disabled this node for some time.
func (k *keeper) unfit(now time.Time, trouble Trouble) string {
	if trouble.Grade != Disabled {
		k.unfitSince = time.Time{}
		return ""
	}
	if k.unfitSince.IsZero() {
		k.unfitSince = now
	}
	if now.Sub(k.unfitSince) < withdrawAfter {
		return ""
	}
	return trouble.Why
}

// examine finds out how this node is, and has the next group tell the others.
func (k *keeper) examine(tab *table) {
	s := k.tenure.store
	trouble := k.diskTrouble(s.replica.DiskFree())
	if k.handler.Trouble != nil {
		if other := k.handler.Trouble(); other.Grade > trouble.Grade {
			trouble = other
		}
	}
	next := k.judge(time.Now(), tab, trouble.Grade)
	k.tenure.condition.Store(uint32(next))

	why := ""
	if next&withdrawn != 0 {
		why = trouble.Why
	}
	if why != "" && why != s.Withdrawn() {
		s.cfg.Log.Warn("giving up this node's shards", "why", why)
	} else if why == "" && s.Withdrawn() != "" {
		s.cfg.Log.Info("taking this node's share of the shards again")
	}
	s.withdrawn.Store(why)
	s.SetUnfit(k.unfit(time.Now(), trouble))
}

// diskTrouble grades the room on this node's own disk, by the limits of [Store.Full] and [Store.Brimming].
func (k *keeper) diskTrouble(free int64) Trouble {
	// etcd's log comes and goes in large files, so trouble ends only once there is room to spare.
	const spare = limits.DiskReserve / 2
	switch {
	case free < limits.DiskReserve, k.disk == Disabled && free < limits.DiskReserve+spare:
		k.disk = Disabled
	case free < 2*limits.DiskReserve, k.disk != Well && free < 2*limits.DiskReserve+spare:
		k.disk = Impaired
	default:
		k.disk = Well
	}
	return Trouble{k.disk, "its disk is nearly full: make room on it"}
}

// judge returns what this node is to say of itself: its grade, and whether it withdraws. It does so once
// another node has been better off for withdrawAfter.
func (k *keeper) judge(now time.Time, tab *table, grade Grade) condition {
	if !tab.anyBetter(grade) {
		k.worseSince = time.Time{}
		return condition(grade)
	}
	if k.worseSince.IsZero() {
		k.worseSince = now
	}
	if now.Sub(k.worseSince) < withdrawAfter {
		return condition(grade)
	}
	return condition(grade) | withdrawn
}

// withdraw deals all of this node's shards out to the others, if it is to have none.
func (k *keeper) withdraw(tab *table) (ops []replica.Op) {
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
