package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

// A byHand is a window whose every try the test makes.
type byHand struct {
	*window
	t *testing.T
}

func newByHand(t *testing.T) byHand {
	s := must.Get(Open(patient(t), lone(t)))(t)
	t.Cleanup(func() { s.Close() })
	return byHand{&window{tenure: must.Get(s.beginTenure(patient(t)))(t), saved: make(chan *group, maxUnreported)}, t}
}

func (w byHand) form(value string) *group {
	put := w.tenure.store.replica.Seal(Change{Key: "k", Value: []byte(value)})
	must.Succeed(w.t, w.tenure.enqueue(&Shard{ctx: w.t.Context()}, commit{ops: []replica.Op{put}}))
	g := w.tenure.nextGroup()
	w.groups = append(w.groups, g)
	return g
}

func (w byHand) try(g *group) answer {
	return answer{fence: must.Get(w.tenure.store.replica.WriteIf(patient(w.t), w.tenure.fence(), g.version, g.ops))(w.t)}
}

// expect settles the oldest group, and checks how many have then been reported, and what the spool holds.
func (w byHand) expect(a answer, failure error, reported int, value string) {
	w.t.Helper()
	w.answers = make([]<-chan answer, 1)
	err := w.settle(a)
	e := must.Get(w.tenure.store.Get(patient(w.t), "k"))(w.t)
	if err != failure || len(w.saved) != reported || string(e.Value) != value {
		w.t.Fatalf("%v, with %d reported and k = %q", err, len(w.saved), e.Value)
	}
}

func TestAGroupSentTwiceIsSavedOnce(t *testing.T) {
	t.Parallel()
	w := newByHand(t)
	one := w.form("one")
	w.try(one)
	w.expect(w.try(one), nil, 1, "one")
	two := w.try(w.form("two"))
	w.try(one)
	w.expect(two, nil, 2, "two")
	must.Succeed(t, w.tenure.store.replica.Write(patient(t), deleteOp(w.tenure.fence())))
	w.expect(w.try(w.form("three")), errFenced, 2, "two")
}

func TestAGroupThatOvertakesAnotherIsNotSavedUntilItIsSentAgain(t *testing.T) {
	t.Parallel()
	w := newByHand(t)
	one := w.form("one")
	two := w.form("two")
	three := w.form("three")
	early := w.try(two)
	w.expect(w.try(one), nil, 1, "one")
	w.try(three)
	w.expect(early, nil, 1, "one")

	w.try(two) // whose answer is lost
	last := w.try(three)
	w.expect(w.try(two), nil, 2, "three")
	w.expect(last, nil, 3, "three")
}

func TestNoGroupFollowsAHandOverUntilThatIsSaved(t *testing.T) {
	t.Parallel()
	w := newByHand(t)
	defer w.tries.Wait()
	for _, sh := range []*Shard{{ctx: t.Context()}, nil, {ctx: t.Context()}} {
		must.Succeed(t, w.tenure.enqueue(sh, commit{}))
		if _, ok := w.nextSend(); ok {
			w.send(patient(t))
		}
	}
	if len(w.groups) != 2 {
		t.Errorf("%d groups are in flight", len(w.groups))
	}
}

func TestCommitsAreSavedOnceAndInOrderWhileTheLeadMoves(t *testing.T) {
	virtual.Test(t, testCommitsAreSavedOnceAndInOrderWhileTheLeadMoves)
}

func testCommitsAreSavedOnceAndInOrderWhileTheLeadMoves(t *testing.T) {
	nodes := start(t, create(t, 3)...)
	eventually(t, "an even spread", func() bool { return len(nodes[0].shards()) == Shards/3 })
	sh := nodes[0].anyShard(t)
	ctx := patient(t)
	_, from, err := nodes[0].Range(ctx, "k", "", 0)
	must.Succeed(t, err)

	var outcomes []<-chan error
	for i := range 300 {
		changes := []Change{{Key: "k", Value: fmt.Append(nil, i)}}
		if i%25 == 0 { // a large group is the more easily overtaken
			changes = append(changes, Change{Key: "large", Value: make([]byte, replica.MaxGroup)})
		}
		outcomes = append(outcomes, startSaving(sh, changes...))
		if leader := slices.IndexFunc(nodes, func(n *testNode) bool { return n.replica.Leading() }); leader >= 0 && i%25 == 1 {
			go nodes[leader].replica.PassLead(ctx, nodes[(leader+1)%len(nodes)].cfg.Address)
		}
		time.Sleep(10 * time.Millisecond)
	}
	confirmed := slices.IndexFunc(outcomes, func(saved <-chan error) bool { return <-saved != nil })
	if confirmed < 0 { // a starved machine may cost a node its shards
		confirmed = len(outcomes)
	}
	eventually(t, "the end to be marked", func() bool {
		err := nodes[1].Swap(ctx, Change{Key: "k-end"}, 0)
		if errors.Is(err, replica.ErrUnknown) { // the lead may still be moving
			return false
		}
		if !errors.Is(err, replica.ErrConflict) { // with an earlier try
			must.Succeed(t, err)
		}
		return true
	})
	seen := 0
	for e, err := range nodes[1].Watch(ctx, "k", from) {
		must.Succeed(t, err)
		if e.Key != "k" {
			break
		}
		if string(e.Value) != strconv.Itoa(seen) {
			t.Fatalf("write %d is %q", seen, e.Value)
		}
		seen++
	}
	if seen < confirmed || seen == 0 {
		t.Errorf("%d were saved, and %d confirmed", seen, confirmed)
	}
}

func TestANodeThatIsStillApplyingKeepsItsTenure(t *testing.T) {
	t.Parallel()
	w := newByHand(t)
	defer w.tries.Wait()
	s := w.tenure.store
	g := w.form("large")
	if w.hopeless() {
		t.Error("it gave up a new group")
	}
	g.formed = time.Now().Add(-2 * giveUpAfter)
	eventually(t, "it to give up a group whose wait nothing explains", w.hopeless)

	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	w.tries.Go(func() {
		for ctx.Err() == nil {
			s.replica.Write(ctx, s.replica.Seal(Change{Key: "other", Value: []byte("write")}))
		}
	})
	for seen := 0; seen < 10; runtime.Gosched() {
		must.Succeed(t, ctx.Err())
		committed, _ := s.replica.LogIndexes()
		gaveUp := w.hopeless()
		if _, applied := s.replica.LogIndexes(); applied < committed && !s.Behind() {
			seen++
			if gaveUp {
				t.Fatal("it gave up while a write waited to be applied")
			}
		}
	}
}
