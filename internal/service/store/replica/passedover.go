package replica

// This file is about a converted disk that comes back after its cell has started without it.

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/durable"
)

// passedOverFile, beside the node's data, keeps an alarm on until an operator removes it.
const passedOverFile = "passed-over"

// passedOverBy reports that r's disk is as the converter left it, and that the cell has started from one that had less.
// What it had more is not known to be committed, and raft would have dropped it. But a converted disk has no log to cut.
func (r report) passedOverBy(other report) bool {
	own := r.Conversion
	base := other.Conversion
	if r.Cluster != other.Cluster || r.Damage != "" || other.Damage != "" || r.Last != (position{1, own.Index}) || other.Last.Term <= 1 {
		return false
	}
	committed := history{Revision: own.Committed, Marks: maps.Clone(r.Marks)}
	maps.DeleteFunc(committed.Marks, func(_ string, revision int64) bool { return revision > own.Committed })
	forked := own.Committed > base.Revision || committed.lacksMarkOf(other.history) || other.lacksMarkOf(committed)
	return !forked && (own.Index > base.Index || own.Revision > base.Revision)
}

// passedOverIn reports whether a leader's message shows the same of the disk that a node has started on. The others may have been
// about to elect that leader when its guard looked. Raft would acknowledge what this disk lacks, and then never send it anything.
func (r *report) passedOverIn(m *raftpb.Message) bool {
	converted := savedState{committed: position{1, r.Conversion.Index}}
	return r.Last == converted.committed && converted.contradicts(m)
}

// emptyPassedOver counts each such disk as empty, so that its node sets it aside, and joins anew.
func emptyPassedOver(reports map[string]report) {
	for address, r := range reports {
		if slices.ContainsFunc(copiesOf(r.Cluster, reports), r.passedOverBy) {
			reports[address] = report{Address: r.Address, Peers: r.Peers}
		}
	}
}

// notePassedOver raises the alarm if this node is about to give up writes. A disk records a commit only later, so
// nobody can tell whether they were confirmed.
func (s *Replica) notePassedOver(reports map[string]report) error {
	self := reports[s.cfg.Address]
	lacksWrites := func(other report) bool {
		return self.passedOverBy(other) && self.Conversion.Index/ranks != other.Conversion.Index/ranks
	}
	if checkNonePassedOver(s.cfg.Dir) != nil || !slices.ContainsFunc(copiesOf(self.Cluster, reports), lacksWrites) {
		return nil
	}
	return durable.WriteFile(filepath.Join(s.cfg.Dir, passedOverFile), nil, 0o600)
}

func checkNonePassedOver(dir string) error {
	path := filepath.Join(dir, passedOverFile)
	if !fileutil.Exist(path) {
		return nil
	}
	return fmt.Errorf("the cell started without this node's converted disk, whose last writes are now only in a %s folder. If another disk was "+
		"emptied or put back, they may have been confirmed: see \"Two histories\" in docs/deploy.md. To go on without them, remove %s", asidePrefix, path)
}
