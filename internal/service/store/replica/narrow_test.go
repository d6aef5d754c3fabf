package replica

import (
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/rigs/memnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
)

// The link takes 21 s over the write, which is longer than a node waits for its next entry.
func TestANodeCatchesUpOverAVeryNarrowLinkAtItsFirstTry(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		nodes[2].halt()
		must.Succeed(t, nodes[0].Write(patient(t), large(nodes[0])))
		link := links[nodes[2].cfg.Address]
		link.BitsPerSecond.Store(0.4e6)
		link.Received.Store(0)
		back := start(t, nodes[2].cfg)[0]
		if received := link.Received.Load(); received > 2*MaxGroup || back.unfedPatience != 0 {
			t.Errorf("it was sent %d bytes, and its patience has grown to %v", received, back.unfedPatience)
		}
	})
}

// narrowTheLeader gives it a write that takes 21 s to leave.
func narrowTheLeader(t *testing.T, leader *testNode, links memnet.Links) {
	time.Sleep(leastLead)
	links[leader.cfg.Address].BitsPerSecond.Store(0.4e6)
	go leader.Write(patient(t), large(leader))
	time.Sleep(tickEvery)
}

func TestALeaderOnANarrowLinkLetsTheLeadBeTaken(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		narrowTheLeader(t, nodes[0], links)
		must.Succeed(t, nodes[2].testWrite(t.Context(), stuckAfter+yieldFor))
	})
}

func TestALeaderThatTheOthersNeedKeepsTheLead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		nodes[2].halt()
		narrowTheLeader(t, nodes[0], links)
		time.Sleep(stuckAfter + 2*yieldFor)
		if nodes[0].yielded.Load() != nil {
			t.Error("it has yielded")
		}
	})
}

func TestEveryNodeHearsThatTheCellOutrunsOneThatIsSentTheSpool(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		nodes[2].halt()
		fill := func(megabytes int) {
			for i := range megabytes {
				must.Succeed(t, nodes[0].save(t, Change{Key: fmt.Sprint("large/", i), Value: make([]byte, 1<<20)}))
			}
		}
		fill(limits.LogBytes >> 20 * 3 / 4)
		outrun(t, nodes[:2]...)
		links[nodes[2].cfg.Address].BitsPerSecond.Store(20e6)
		back := launch(t, nodes[2].cfg)
		eventually(t, "the spool to be on its way", func() bool {
			return links[nodes[2].cfg.Address].Received.Load() > 1<<20 && nodes[0].sentSize.Load() > 0
		})
		if nodes[1].Outrun() {
			t.Error("an idle cell outruns it")
		}
		fill(limits.LogBytes >> 20)
		eventually(t, "the other follower to hear", nodes[1].Outrun)
		back()
		eventually(t, "that to end", func() bool { return !nodes[1].Outrun() })
	})
}

func TestALeaderThatKeepsYieldingIsGivenTimeToFinish(t *testing.T) {
	var b backlog
	now := time.Now()
	var led time.Duration
	for term := range uint64(4) {
		elected := now
		b.observe(now, term+1, 1, 0)
		for yielded := false; !yielded; {
			now = now.Add(time.Second)
			yielded = b.takeYield(now)
		}
		led = now.Sub(elected)
	}
	if led != 8*leastLead {
		t.Error("the fourth time, it led for", led)
	}
}
