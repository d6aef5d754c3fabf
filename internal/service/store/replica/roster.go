package replica

// This file says when the in-sync set should change, with no clock, disk or network. Any change is safe at any time, so only
// progress rests on it. A list lets its nodes restart one at a time, but stops the cell if one of them is lost for good.
// So there is one only while the others are of no use anyway. A node that is merely slow changes nothing.

import "slices"

// A voter is what a leader knows of one node with a vote, which may be itself.
type voter struct {
	member
	heard   bool     // by the leader
	sick    bool     // by its own account
	unheard []string // by it
	excused bool
	leaving bool
	acked   uint64
}

// A roster is a leader's view of its cell.
type roster struct {
	self    uint64
	voters  []voter
	set     inSyncSet
	settled bool // no other set is under way
}

func (r roster) majority() int { return len(r.voters)/2 + 1 }

func (r roster) those(are func(voter) bool) []voter {
	return slices.DeleteFunc(slices.Clone(r.voters), func(v voter) bool { return !are(v) })
}

// absent takes the word of every node that the leader hears. Otherwise a leader that had lost one link could list itself and die.
func (r roster) absent(v voter) bool {
	if v.heard || v.excused {
		return v.sick || v.excused
	}
	hearsIt := func(witness voter) bool {
		return witness.ID != r.self && witness.heard && !witness.sick && !slices.Contains(witness.unheard, v.Address)
	}
	return !slices.ContainsFunc(r.voters, hearsIt)
}

// dueList returns the bare majority that should be listed now, if any.
func (r roster) dueList() []voter {
	list := r.those(func(v voter) bool { return !r.absent(v) })
	if len(list) > r.majority() {
		list = r.those(func(v voter) bool { return !r.absent(v) && !v.leaving })
	}
	bare := len(list) == r.majority() && len(list) > 1 && slices.Contains(idsOf(list), r.self)
	if !r.settled || len(r.set.IDs) > 0 || !bare || slices.ContainsFunc(list, func(v voter) bool { return !v.heard }) {
		return nil
	}
	return list
}

// listed returns the voters that the set still binds.
func (r roster) listed() []voter {
	return r.those(func(v voter) bool { return slices.Contains(r.set.IDs, v.ID) && !v.excused })
}

// mayEmpty reports whether an empty set would commit. One that did not would leave no node that can vouch.
func (r roster) mayEmpty() bool {
	return r.settled && len(r.set.IDs) > 0 && !slices.ContainsFunc(r.listed(), func(v voter) bool { return !v.heard })
}

// outworn reports whether the set is not, or no longer, a bare majority whose nodes can vouch.
func (r roster) outworn() bool {
	return r.set.Book != book{} || len(r.set.IDs) != r.majority() || len(r.listed()) != r.majority()
}

// returning returns the nodes that are not listed, and may be of use again.
func (r roster) returning() []voter {
	return r.those(func(v voter) bool { return !slices.Contains(r.set.IDs, v.ID) && v.heard && !r.absent(v) && !v.leaving })
}

// countsOn reports whether the leader hears a node, and would let it make up a majority.
func (r roster) countsOn(id uint64) bool {
	heard := slices.ContainsFunc(r.voters, func(v voter) bool { return v.ID == id && v.heard })
	return heard && (len(r.set.IDs) == 0 || slices.Contains(r.set.IDs, id))
}

func idsOf(voters []voter) (ids []uint64) {
	for _, v := range voters {
		ids = append(ids, v.ID)
	}
	return ids
}
