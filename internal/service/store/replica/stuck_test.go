package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/storetest"
)

// confirmsWithin is the bound from when a cell has the disks that it needs.
const confirmsWithin = 30 * time.Second

// expectPromptReturn is expectReturn within that bound.
func expectPromptReturn(t *testing.T, n *testNode) {
	t.Helper()
	began := time.Now()
	expectReturn(t, n)
	if took := time.Since(began); took > confirmsWithin {
		t.Error("it served after", took)
	}
}

func TestANodeThatWasLostWithTheArchivesIsLetBackIn(t *testing.T) {
	t.Parallel()
	for lost, role := range []string{"leader", "follower", "emptied"} {
		virtual.Run(t, role, func(t *testing.T) {
			c := startListed(t)
			c.nodes[0].cfg.Archives[0].(*storetest.Archive).Hung.Store(true)
			lost := min(lost, 1)
			c.loseListed(lost)
			time.Sleep(5 * time.Second)
			if role == "emptied" {
				c.nodes[lost].cfg.Dir = t.TempDir()
			}
			expectPromptReturn(t, c.nodes[lost])
		})
	}
}

func TestAListedNodeThatCannotStartStandsAside(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startListed(t)
		c.loseListed(1)
		full := must.Get(newReplica(c.nodes[1].cfg))(t)
		defer full.Close()
		full.standing.Store(&report{Address: full.cfg.Address})
		eventually(t, "a write", func() bool {
			full.standAside(t.Context(), leaderOf(0, full.survey(t.Context(), pollTimeout)))
			return c.nodes[0].testWrite(t.Context(), time.Second) == nil
		})
	})
}

func TestTwoOfFiveThatWereLostWithTheArchivesAreLetBackIn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := startWired(t, 5).nodes
		nodes[0].cfg.Archives[0].(*storetest.Archive).Down.Store(true)
		crash(nodes[3])
		crash(nodes[4])
		first := launch(t, nodes[3].cfg)
		time.Sleep(10 * time.Second)
		expectPromptReturn(t, nodes[4])
		expectTip(t, first())
	})
}

// withOneCramped returns two nodes, the leader first, beside a third that answers, and has no room for the spool that it needs.
func withOneCramped(t *testing.T) (up []*testNode, room *atomic.Int64) {
	nodes := startWired(t, 3).nodes
	up = nodes[:2]
	nodes[2].halt()
	outrun(t, up...)
	room = new(atomic.Int64)
	room.Store(limits.DiskReserve / 4)
	cramped := nodes[2].cfg
	cramped.diskFree = func(string) int64 { return room.Load() }
	openAside(t, cramped)
	eventually(t, "it to lack room", func() bool { return strings.Contains(reportOf(t, up[0], cramped.Address).Waiting, "make room") })
	if up[1].leading() {
		slices.Reverse(up)
	}
	return up, room
}

func TestANodeRestartsBesideOneThatAnswersAndTakesNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		up, _ := withOneCramped(t)
		up[1].halt()
		term := up[0].voter.Status().GetTerm()
		up[0].testWrite(t.Context(), 4*stuckAfter)
		if up[0].voter.Status().GetTerm() != term {
			t.Error("it held an election, though no node waited to start")
		}
		if waiting := must.Get(up[0].ownReport())(t).Waiting; !strings.Contains(waiting, "start "+up[1].cfg.Address) {
			t.Errorf("a leader that saves nothing waits for %q", waiting)
		}
		expectPromptReturn(t, up[1])
	})
}

func TestALeaderExcusesOnlyANodeThatWasStoppedAtItsElection(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startListed(t)
		leader := c.nodes[0]
		c.loseListed(1)
		time.Sleep(10 * time.Second)
		leader.testWrite(t.Context(), time.Second)
		c.giveLead(t, leader)
		term := leader.voter.Status().GetTerm()
		who := applicant{Address: c.nodes[1].cfg.Address, Cluster: leader.Era()}
		// The first call is from an earlier term, and has come late.
		for _, call := range []stoppedNode{{who, term - 2, term - 1}, {who, term, term}} {
			leader.testWrite(t.Context(), 2*stuckAfter)
			must.Get(leader.giveWayTo(t.Context(), call))(t)
			if leader.testWrite(t.Context(), stuckAfter) == nil {
				t.Fatalf("a write was committed in term %d, on the call %+v", term, call)
			}
		}
	})
}

// A leader that is elected after the loss has applied nothing of its own term.
func TestAnOperatorEndsTheWaitOfALeaderThatWasElectedInIt(t *testing.T) {
	for _, release := range []string{"this", "earlier"} {
		virtual.Run(t, release, func(t *testing.T) {
			c := startListed(t)
			crash(c.nodes[1])
			time.Sleep(5 * time.Second)
			c.mend()
			time.Sleep(10 * time.Second)
			leader := c.nodes[0]
			if leader.testWrite(t.Context(), time.Second) == nil || !leader.leading() || leader.etcd.Term() == leader.voter.Status().GetTerm() {
				t.Fatal("the cell does not wait under a new leader")
			}
			if release == "earlier" {
				proceedMethod.Serve(c.nodes[2].cfg.Methods, func(context.Context, []string) (peer.None, error) {
					return peer.None{}, &peer.Error{Code: peer.NoMethod}
				})
			}
			must.Succeed(t, adminOf(t, leader.cfg).Proceed(patient(t)))
			expectTip(t, leader, c.nodes[2])
		})
	}
}

// An earlier release asks only to be admitted.
func TestALeaderGivesWayUnaskedOnlyToANodeThatWasStoppedAtItsElection(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := startListed(t)
		leader := c.nodes[0]
		c.loseListed(1)
		cfg := c.nodes[1].cfg
		who := applicant{Address: cfg.Address, Cluster: leader.Era(), ID: uint64(c.nodes[1].etcd.MemberID())}
		admitted := func() bool {
			time.Sleep(time.Second)
			c.giveLead(t, leader)
			leader.testWrite(t.Context(), time.Second)
			_, err := leader.admit(t.Context(), who)
			return err == nil
		}
		await := func() *Replica {
			stopped := must.Get(newReplica(cfg))(t)
			stopped.listening = time.Now()
			must.Succeed(t, errors.Join(stopped.listen(), stopped.inspect()))
			close(stopped.inspected)
			return stopped
		}
		for _, state := range []string{"silent", "silent", "restarted", "restarted", "restarted"} {
			end := func() {}
			if state == "restarted" { // so it may have run since the last call
				stopped := await()
				end = func() { stopped.Close() }
			}
			if admitted() || leader.testWrite(t.Context(), stuckAfter) == nil {
				t.Error("the cell went on without a listed node that was", state)
			}
			end()
		}
		defer await().Close()
		eventually(t, "its admission", admitted)
	})
}

func TestTheCellGoesOnWithoutALeaderOfAnEarlierRelease(t *testing.T) {
	if known.Bug(t, "3783", "nothing is saved without it") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, configs := createWired(t, 3)
		for i := range configs {
			configs[i].Log = slog.New(slog.DiscardHandler)
		}
		c.nodes = start(t, configs...)
		leader := c.nodes[0]
		c.giveLead(t, leader)
		awaitInSync(t, c.nodes...)
		all := inSyncSet{Book: book{"secret", 1}}
		for _, m := range leader.members() {
			all.IDs = append(all.IDs, m.ID)
		}
		must.Succeed(t, leader.write(t.Context(), sealedOp(leader.aead, inSyncKey, string(must.Get(json.Marshal(all))(t)))))
		c.vanish(leader)
		if c.nodes[1].testWrite(t.Context(), 10*time.Second) != nil {
			t.Error("nothing is saved without it")
		}
	})
}

func TestANodeThatStartsRelievesALeaderOfAnEarlierReleaseWhileAllAreUp(t *testing.T) {
	for _, down := range []int{0, 1} {
		virtual.Run(t, fmt.Sprint(down, " down"), func(t *testing.T) {
			nodes := startWired(t, 5).nodes
			halt(nodes[4-down:]...)
			settleMethod.Serve(nodes[0].cfg.Methods, func(context.Context, movement) (peer.None, error) {
				return peer.None{}, &peer.Error{Code: peer.NoMethod}
			})
			if leads := start(t, nodes[4].cfg)[0].leading(); leads != (down == 0) {
				t.Error("it leads:", leads)
			}
		})
	}
}
