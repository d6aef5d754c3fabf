package store

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/store/replica"
)

// A limit on the size of files makes every write fail, as a broken disk does.
func TestAFailedDiskAcknowledgesNothing(t *testing.T) {
	r := newRig(t, 1)
	p := r.nodes[0]
	must.Succeed(t, unix.Prlimit(p.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	if r.ask(patient(t), p, 0) {
		t.Error("a write that failed was acknowledged")
	}
	if p.Wait(t.Context()) == nil {
		t.Error("the node did not report a failure")
	}
	p.start()
	r.served(p)
}

func TestALeaderWithASlowDiskGivesUpTheLeadAndItsShardsUntilItIsMended(t *testing.T) {
	r := newRig(t, 3)
	r.leaderFirst()
	slow := r.nodes[0]
	admin := must.Get(replica.NewAdmin(Config{Key: testKey, Address: slow.Address, Peers: slow.Peers}))(t)
	defer admin.Close()
	status := func() replica.NodeStatus {
		nodes := admin.Status(patient(t))
		return nodes[slices.IndexFunc(nodes, func(n replica.NodeStatus) bool { return n.Address == slow.Address })]
	}

	must.Get(slowMethod.Ask(patient(t), r.peers.Apart(slow.Address), 200*time.Millisecond))(t)
	eventually(t, "it to withdraw for its disk, and bar a restart", func() bool {
		n := status()
		cause, _ := n.Verdict.AgainstRestart().Withdrawn()
		return cause.Kind == health.SlowDisk && n.Shards == 0 && !n.Leader
	})
	r.served(r.nodes[1:]...)

	must.Get(slowMethod.Ask(patient(t), r.peers.Apart(slow.Address), 0))(t)
	r.served(r.nodes...)
	eventually(t, "it to be well", func() bool { return len(status().Verdict) == 0 })
}
