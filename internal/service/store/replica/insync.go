package replica

// Raft commits on any majority. So a majority that starts by itself cannot tell whether one of its disks has forgotten a
// write that only a silent node still has. The log therefore lists the nodes that are *in sync*, and nothing commits without one
// of those until a note in an archive says so (package notes). A listed node with no note against it is *complete*: if its
// disk is sound, it has every write. Only a node that has run all along knows that of its disk, so a majority starts on its word.
//
// This file has the rules, with no clock, disk or network. gate.go and leader.go are the leader's side, and majority.go
// the start's. model/notes_test.go checks them.

import (
	"bytes"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/wick/internal/service/store/notes"
)

// inSyncKey has an inSyncSet, as JSON. It is never written on a condition, so that the log alone tells what it will be.
const inSyncKey = historySpace + "in-sync"

// An inSyncSet lists the nodes without which nothing commits, unless its book has a note against them.
// It is empty while the cell has no archive that works.
type inSyncSet struct {
	Book notes.Book
	IDs  []uint64
}

// An outlook is what a copy has committed of a few records, and what the rest of its log would make of them.
type outlook struct {
	InSync   inSyncSet   `json:",omitzero"`
	Proposed []inSyncSet `json:",omitempty"`
	Removing []uint64    `json:",omitempty"` // members
	Beats    [][]byte    `json:",omitempty"` // the records of package archiver
}

// sets returns those that may be the cell's latest, for all that this copy knows.
func (o outlook) sets() []inSyncSet { return append([]inSyncSet{o.InSync}, o.Proposed...) }

// foresee takes in an entry that the log has and the database may lack.
func (o *outlook) foresee(values cipher.AEAD, e *raftpb.Entry, committed bool) error {
	if e.GetType() == raftpb.EntryConfChange {
		var change raftpb.ConfChange
		err := proto.Unmarshal(e.Data, &change)
		if change.GetType() == raftpb.ConfChangeRemoveNode {
			o.Removing = append(o.Removing, change.GetNodeId())
		}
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
func (r report) complete(book notes.Book, absent []uint64) bool {
	unlisted := func(set inSyncSet) bool { return set.Book != book || !slices.Contains(set.IDs, r.ID) }
	return isVoter(r.ID, r.Members) && !slices.Contains(r.Removing, r.ID) && !slices.ContainsFunc(r.sets(), unlisted) && !slices.Contains(absent, r.ID)
}

// A quorum is the sound copies at hand, when those are not all that there are.
type quorum struct {
	copies []report
	best   report
}

// quorumIn returns nothing unless the sound copies could elect the best of them, with this node's vote, and no disk shows that to be old.
func quorumIn(self report, reports map[string]report) (q quorum, found bool) {
	all := copiesOf(self.Cluster, reports)
	if self.ID == 0 || self.Damage != "" || forkIn(all) != "" || awaitOneCluster(all, reports) != "" || leaderOf(0, reports).Leader {
		return q, false
	}
	q.copies = slices.DeleteFunc(all, func(r report) bool { return r.Damage != "" })
	q.best = bestOf(q.copies)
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

// book returns the one by which the copies are judged.
func (q quorum) book() notes.Book { return q.best.InSync.Book }

// doubt says why the best log may lack a write. It is empty if a complete node has run since it caught up, so that no old disk matters.
// Nodes that have all restarted cannot vouch for themselves: after a power cut they look just as they would had they gone back.
func (q quorum) doubt(absent []uint64) (why string) {
	var leftOut []string
	for _, r := range q.copies {
		switch {
		case !r.voting():
		case r.complete(q.book(), absent):
			return ""
		default:
			leftOut = append(leftOut, r.Address)
		}
	}
	switch {
	case len(leftOut) == 0:
		return "The nodes that answer have all restarted, so none can show that their disks did not go back"
	case q.book().In == 0:
		return "The cell had no archive that could show these disks to lack nothing"
	}
	return fmt.Sprintf("The cell may have gone on without %s", strings.Join(leftOut, " and "))
}
