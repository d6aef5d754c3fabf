package replica

import (
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// It takes the last steps of a removal itself, as if the lead had returned just after takeLeadFrom.
func TestACellOfTwoOutlivesACutAsItsLeaderIsRemoved(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startWired(t, 3)
		goes := c.nodes[0]
		stays := c.nodes[1]
		must.Succeed(t, adminOf(t, stays.cfg).Remove(patient(t), c.nodes[2].cfg.Address))
		c.giveLead(t, goes)
		must.Succeed(t, stays.enrol(patient(t), goes.cfg.Address, removed))
		time.Sleep(10 * time.Second)
		before := stays.voter.last()
		goes.timed.mu.Lock() // so that it commits only after the cut
		commit := sync.OnceFunc(goes.timed.mu.Unlock)
		defer commit()
		go stays.etcd.RemoveMember(patient(t), uint64(goes.etcd.MemberID()))
		eventually(t, "the removal to arrive", func() bool {
			entries, _ := stays.entriesAfter(before.Index)
			return slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange })
		})
		time.Sleep(20 * time.Millisecond)
		c.part(goes, stays)
		commit()
		time.Sleep(4 * time.Second)
		for _, cutter := range c.calls {
			cutter.Cut.Store(false)
		}
		time.Sleep(2 * time.Minute)
		if err := stays.testWrite(t.Context(), 30*time.Second); err != nil {
			t.Errorf("two minutes after the cut, the node that stays saves nothing: %v; the other: %v", err, goes.Trouble())
		}
	})
}
