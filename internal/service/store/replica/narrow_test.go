package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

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

func TestALeaderWhoseHeirCannotCatchUpLetsTheLeadBeTaken(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, links := startLinked(t)
		links[nodes[0].cfg.Address].BitsPerSecond.Store(0.4e6)
		go nodes[0].Write(patient(t), large(nodes[0]))
		time.Sleep(tickEvery)
		failTwice(t, nodes[0], nodes[1])
		ctx, cancel := context.WithTimeout(t.Context(), yieldFor)
		defer cancel()
		must.Succeed(t, nodes[2].testWrite(ctx, yieldFor))
	})
}

func TestALeaderThatTheOthersNeedKeepsTheLead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes, _ := startLinked(t)
		nodes[2].halt()
		failTwice(t, nodes[0], nodes[2])
		term := nodes[0].etcd.Term()
		time.Sleep(2 * yieldFor)
		if nodes[0].etcd.Term() != term {
			t.Error("there was an election")
		}
	})
}

func failTwice(t *testing.T, leader, heir *testNode) {
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		err := leader.PassLead(ctx, heir.cfg.Address)
		cancel()
		if err == nil {
			t.Fatal("the lead was passed")
		}
	}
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
