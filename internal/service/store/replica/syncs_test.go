package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestADiskIsAsSlowAsItsQuickestRecentSync(t *testing.T) {
	const ms = time.Millisecond
	var l timedLog
	now := time.Now()
	for _, step := range []struct {
		what       string
		took, want time.Duration
		ends       bool
	}{
		{"a quick one", 2 * ms, 2 * ms, true},
		{"a slow one among quick ones", 400 * ms, 2 * ms, true},
		{"another slow one", 300 * ms, 300 * ms, true},
		{"a quick one again", 5 * ms, 5 * ms, true},
		{"one that hangs", time.Minute, time.Minute, false},
	} {
		l.begin(now)
		now = now.Add(step.took)
		if step.ends {
			l.end(now)
		}
		if got := l.quickest(now); got != step.want {
			t.Errorf("after %s it takes %v", step.what, got)
		}
	}
}

// A slowLog takes longer over each entry and each vote.
type slowLog struct {
	storage.Storage
	delay atomic.Int64
	term  uint64
}

func (l *slowLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 || state.GetTerm() > l.term {
		time.Sleep(time.Duration(l.delay.Load()))
	}
	l.term = max(l.term, state.GetTerm())
	return l.Storage.Save(state, entries)
}

func slowDown(t *testing.T, delay time.Duration, nodes ...*testNode) {
	synctest.Wait()
	for _, n := range nodes {
		slow := &slowLog{Storage: n.timed.Storage, term: n.timed.term.Load()}
		slow.delay.Store(int64(delay))
		n.timed.Storage = slow
		t.Cleanup(func() { slow.delay.Store(0) })
	}
}

// excusedBy counts the nodes that a leader has ever left out.
func excusedBy(leader *testNode) (count int) {
	leader.keeper.mu.Lock()
	defer leader.keeper.mu.Unlock()
	for _, excused := range leader.keeper.gate.excused {
		if excused {
			count++
		}
	}
	return count
}

// Bug 2320.
func TestTwoVerySlowDisksCostAWriteTheirDelayAndNoElection(t *testing.T) {
	t.Parallel()
	const delay = 1500 * time.Millisecond
	for first, role := range []string{"a slow node leads", "the sound node leads"} {
		virtual.Run(t, role, func(t *testing.T) {
			nodes := startWired(t, 3).nodes
			term := nodes[0].voter.Status().GetTerm()
			slowDown(t, delay, nodes[first:first+2]...)
			var writes errgroup.Group
			for i := range 90 {
				writes.Go(func() error { return nodes[i%3].testWrite(t.Context(), 3*delay) })
				time.Sleep(delay / 7)
			}
			must.Succeed(t, writes.Wait())
			if noted := excusedBy(nodes[0]); noted > 0 {
				t.Errorf("%d nodes were left out, and so lag by a round", noted)
			}
			if now := nodes[0].voter.Status().GetTerm(); now != term {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}

func TestTwoVerySlowDisksElectALeaderWhenTheSoundNodeIsLost(t *testing.T) {
	virtual.Test(t, testTwoVerySlowDisksElectALeaderWhenTheSoundNodeIsLost)
}

func testTwoVerySlowDisksElectALeaderWhenTheSoundNodeIsLost(t *testing.T) {
	c := startWired(t, 3)
	slowDown(t, 1500*time.Millisecond, c.nodes[1:]...)
	must.Succeed(t, c.nodes[0].testWrite(t.Context(), 5*time.Second))
	c.vanish(c.nodes[0])
	must.Succeed(t, c.nodes[1].testWrite(t.Context(), 20*time.Second))
}
