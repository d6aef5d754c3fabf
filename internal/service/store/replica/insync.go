package replica

// Raft commits on any majority. So a majority that starts by itself cannot tell whether one of its disks has forgotten a
// write that only a silent node still has. When only a bare majority runs, the log therefore lists its nodes as *in sync*, and
// nothing commits without any of them. A listed node is *complete*: if its disk is sound, it has every write. Only a node that
// has run all along knows that of its disk, so a majority starts on its word. At other times the set is empty.
//
// This file has the rules, with no clock, disk or network. gate.go and leader.go are the leader's side, and majority.go
// the start's. model/list_test.go checks them.

import (
	"bytes"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// inSyncKey has an inSyncSet, as JSON. It is never written on a condition, so that the log alone tells what it will be.
const inSyncKey = historySpace + "in-sync"

// An inSyncSet lists the nodes without which nothing commits.
type inSyncSet struct {
	Book book
	IDs  []uint64
}

// A book is named by the sets of earlier releases, whose leaders may go on without a listed node. So such a set makes no node complete.
type book struct {
	Secret string
	In     uint64
}

// An outlook is what a copy has committed of a few records, and what the rest of its log would make of them.
type outlook struct {
	InSync   inSyncSet   `json:",omitzero"`
	Proposed []inSyncSet `json:",omitempty"`
	Removing []uint64    `json:",omitempty"` // members
	Beats    [][]byte    `json:",omitempty"` // the records of package archiver
}

// unknownOutlook lists a node that never answers, so that no start rests on it.
var unknownOutlook = outlook{Proposed: []inSyncSet{{IDs: []uint64{math.MaxUint64}}}}

// sets returns those that may be the cell's latest, for all that this copy knows.
func (o outlook) sets() []inSyncSet { return append([]inSyncSet{o.InSync}, o.Proposed...) }

// foresee takes in an entry that the log has and the database may lack.
func (o *outlook) foresee(values cipher.AEAD, e *raftpb.Entry, committed bool) error {
	if removed, err := removedBy(e); removed != 0 || err != nil {
		o.Removing = append(o.Removing, removed)
		return err
	}
	beat, err := putBy(values, e, beatKey)
	if beat != nil {
		o.Beats = append(o.Beats, beat)
	}
	if err != nil {
		return err
	}
	set, err := setIn(values, e)
	if set != nil && committed {
		o.InSync = *set
	} else if set != nil {
		o.Proposed = append(o.Proposed, *set)
	}
	return err
}

// removedBy returns the member that an entry removes, or zero.
func removedBy(e *raftpb.Entry) (id uint64, _ error) {
	if e.GetType() != raftpb.EntryConfChange {
		return 0, nil
	}
	var change raftpb.ConfChange
	err := proto.Unmarshal(e.Data, &change)
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		return 0, err
	}
	return change.GetNodeId(), err
}

// setIn returns the set that an entry writes, or nil.
func setIn(values cipher.AEAD, e *raftpb.Entry) (set *inSyncSet, _ error) {
	text, err := putBy(values, e, inSyncKey)
	if text == nil {
		return nil, err
	}
	err = json.Unmarshal(text, &set)
	return set, err
}

// putBy returns the value that an entry gives to a short key, or nil.
func putBy(values cipher.AEAD, e *raftpb.Entry, key string) ([]byte, error) {
	const firstField = 0x0a
	if !bytes.Contains(e.Data, append([]byte{firstField, byte(len(key))}, key...)) {
		return nil, nil // as nearly always, and far quicker than parsing
	}
	for _, txn := range transactionsIn([]*raftpb.Entry{e}) {
		for _, op := range txn.Success {
			if put := op.GetRequestPut(); string(put.GetKey()) == key {
				return unseal(values, put.Value, put.Key)
			}
		}
	}
	return nil, nil
}

// complete reports whether a copy, unless its disk has gone back, has all that was committed.
func (r report) complete() bool {
	unlisted := func(set inSyncSet) bool { return set.Book != book{} || !slices.Contains(set.IDs, r.ID) }
	return isVoter(r.ID, r.Members) && !slices.Contains(r.Removing, r.ID) && !slices.ContainsFunc(r.sets(), unlisted)
}

// silentListed returns the nodes that a copy's log may list, and that have not reported. An empty disk's report counts.
func (r report) silentListed(reports map[string]report) (silent []string) {
	for i, set := range r.sets() {
		for _, id := range set.IDs {
			at := slices.IndexFunc(r.Members, func(m member) bool { return m.ID == id })
			switch {
			case at >= 0 && reports[r.Members[at].Address].Address == "":
				silent = append(silent, r.Members[at].Address)
			case at >= 0 || i == 0: // a node that the committed set has, and the members lack, was removed
			case !slices.ContainsFunc(inOrder(reports), func(other report) bool { return other.ID == id }):
				silent = append(silent, "a node that has just joined")
			}
		}
	}
	slices.Sort(silent)
	return slices.Compact(silent)
}

// A quorum is the sound copies at hand, when those are not all that there are.
type quorum struct {
	copies []report
	best   report
	lacks  []string // the listed nodes that are silent
}

// quorumIn returns nothing unless the sound copies could elect the best of them, with this node's vote, and no disk shows that to be old.
func quorumIn(self report, reports map[string]report) (q quorum, found bool) {
	all := copiesOf(self.Cluster, reports)
	if self.ID == 0 || self.Damage != "" || forkIn(all) != "" || awaitOneCluster(all, reports) != "" || leaderOf(0, reports).Leader {
		return q, false
	}
	q.copies = slices.DeleteFunc(all, func(r report) bool { return r.Damage != "" })
	q.best = bestOf(q.copies)
	q.lacks = q.best.silentListed(reports)
	latest := latestOf(q.copies)
	ahead := func(r report) bool {
		return (r.Cluster == 0 || r.Cluster == self.Cluster) && r.Commit > q.best.Last.Index
	}
	for _, members := range [][]member{q.best.Members, latest.Members} {
		voters := votersOf(members)
		if countVoters(q.copies, voters, func(report) bool { return true }) <= len(voters)/2 {
			return q, false
		}
	}
	return q, electable(q.best, latest) && isVoter(self.ID, latest.Members) && !slices.ContainsFunc(inOrder(reports), ahead)
}

// doubt says why the best log may lack a write. It is empty if a complete node has run since it caught up, so that no old disk matters.
// Nodes that have all restarted cannot vouch for themselves: after a power cut they look just as they would had they gone back.
func (q quorum) doubt() (why string) {
	var running []string
	vouched := false
	for _, r := range q.copies {
		if r.voting() {
			running = append(running, r.Address)
			vouched = vouched || r.complete()
		}
	}
	switch {
	case len(running) == 0:
		return "The nodes that answer have all restarted, so none can show that their disks did not go back"
	case !vouched:
		return "The cell may have gone on without " + strings.Join(running, " and ")
	case len(q.lacks) > 0:
		// It may only be cut off, and would go on vouching for disks that lack what these save.
		return fmt.Sprintf("The cell had lost its margin, and cannot go on without %s", strings.Join(q.lacks, " and "))
	}
	return ""
}
