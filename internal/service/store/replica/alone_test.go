package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/rigs/must"
)

// etcd drops the start of a log that it has applied before it tells raft that it has.
func TestALoneNodeDoesNotStandWhileItsLogIsApplied(t *testing.T) {
	first := uint64(1)
	second := uint64(2)
	log := raft.NewMemoryStorage()
	must.Succeed(t, log.Append([]*raftpb.Entry{{Term: &first, Index: &first}, {Term: &first, Index: &second}}))
	must.Succeed(t, log.SetHardState(&raftpb.HardState{Term: &first, Commit: &second}))
	node := raft.RestartNode(&raft.Config{ID: 1, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: log, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 1})
	defer node.Stop()
	voter := abstainer{Node: node}
	<-node.Ready()
	node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &first})
	must.Succeed(t, log.Compact(first))

	voter.standNow(t.Context())
	if state := node.Status().RaftState; state != raft.StateFollower {
		t.Fatalf("while its log is applied, the node is %v", state)
	}
	node.Advance()
	voter.standNow(t.Context())
	if state := node.Status().RaftState; state == raft.StateFollower {
		t.Fatal("the node does not stand")
	}
}
