package intake_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// A diary is a service that appends to one record of a box whatever its sessions write, and whatever is posted to it.
type diary struct {
	*testservice.Service
	t *testing.T
}

const (
	newDiary   intake.SessionMethod[struct{}, wick.SessionID] = "diary.new/1"
	postDiary  intake.SessionMethod[string, string]           = "diary.post/1"
	whoseDiary intake.SessionMethod[struct{}, wick.SessionID] = "diary.whose/1"
	leaveDiary intake.SessionMethod[struct{}, struct{}]       = "diary.leave/1"
)

func fileDiary(tx *wick.Tx) error {
	if _, attached := intake.Box(tx); !attached {
		return nil
	}
	for _, st := range tx.Status().Streams {
		if got := tx.Peek(st.ID); len(got) > 0 {
			tx.Put("log", slices.Concat(tx.Get("log"), got))
			tx.Release(st.ID, len(got))
		}
	}
	return nil
}

func startDiary(t *testing.T, nodes int) diary {
	d := diary{testservice.Start(t, testnet.Options{Intakes: nodes}, intake.Config{Handle: fileDiary, PackTables: []string{"log"}}), t}
	for _, n := range d.Nodes {
		serveDiary(n)
	}
	return d
}

func serveDiary(n *intake.Node) {
	newDiary.Serve(n, func(tx *wick.Tx, _ struct{}) (wick.SessionID, error) {
		tx.Put("log", []byte(";"))
		return intake.NewBox(tx), nil
	})
	postDiary.Serve(n, func(tx *wick.Tx, line string) (string, error) {
		if log := string(tx.Get("log")); !strings.Contains(log, ";"+line) {
			tx.Put("log", []byte(log+line))
		}
		return string(tx.Get("log")), nil
	})
	whoseDiary.Serve(n, func(tx *wick.Tx, _ struct{}) (wick.SessionID, error) { return tx.Session().ID(), nil })
	leaveDiary.Serve(n, func(tx *wick.Tx, _ struct{}) (struct{}, error) {
		err := fileDiary(tx)
		tx.Abort("replaced")
		intake.Detach(tx)
		return struct{}{}, err
	})
}

// dial returns a session that the service has seen, in a shard.
func (d diary) dial(shard wick.Shard) *wick.Session {
	cfg := d.Source()
	cfg.Shard = &shard
	session := must.Get(d.Dial(cfg))(d.t)
	testnet.Eventually(d.t, "the service sees it", func() bool {
		_, err := d.Nodes[0].Status(d.t.Context(), session.ID())
		return err == nil
	})
	return session
}

func (d diary) attach(session *wick.Session, box wick.SessionID) {
	testnet.Eventually(d.t, "the attachment", func() bool {
		if must.Get(whoseDiary.Ask(d.t.Context(), d.Nodes[0], box, struct{}{}))(d.t) == session.ID() {
			return true // the last try was saved, though its shard moved before it could say so
		}
		must.Get(leaveDiary.Ask(d.t.Context(), d.Nodes[0], box, struct{}{}))(d.t)
		return slices.ContainsFunc(d.Nodes, func(n *intake.Node) bool { return n.Attach(session.ID(), box, fileDiary) == nil })
	})
}

func (d diary) write(session *wick.Session, text string) {
	stream := must.Get(session.OpenStream(d.t.Context(), wick.Interactive))(d.t)
	must.Get(stream.Write([]byte(text)))(d.t)
	must.Succeed(d.t, stream.WaitSaved(d.t.Context()))
}

func TestABoxPassesFromSessionToSessionWhileNodesStop(t *testing.T) {
	virtual.Test(t, testABoxPassesFromSessionToSessionWhileNodesStop)
}

func testABoxPassesFromSessionToSessionWhileNodesStop(t *testing.T) {
	d := startDiary(t, 3)
	ctx := t.Context()
	box := must.Get(newDiary.Ask(ctx, d.Nodes[0], d.dial(7).ID(), struct{}{}))(t)
	var stop atomic.Bool
	posted := make(chan int)
	desk := d.Nodes[0]
	go func() {
		count := 0
		for !stop.Load() && ctx.Err() == nil {
			if _, err := postDiary.Ask(ctx, desk, box, fmt.Sprintf("e%d;", count)); err == nil {
				count++
			}
		}
		posted <- count
	}()
	const sessions = 6
	for i := range sessions {
		session := d.dial(7)
		d.attach(session, box)
		d.write(session, fmt.Sprintf("s%d;", i))
		if victim := 1 + i/2; i%2 == 1 && victim < 3 {
			d.Stop(victim)
			d.StartNodes([]int{victim})
			serveDiary(d.Nodes[victim])
		}
	}
	stop.Store(true)
	want := map[byte]int{'e': <-posted, 's': sessions}
	next := map[byte]int{}
	for line := range strings.FieldsFuncSeq(must.Get(postDiary.Ask(ctx, desk, box, ""))(t), func(r rune) bool { return r == ';' }) {
		if line[1:] != fmt.Sprint(next[line[0]]) {
			t.Fatalf("%s is out of place", line)
		}
		next[line[0]]++
	}
	if next['e'] != want['e'] || next['s'] != want['s'] {
		t.Errorf("got %v, want %v", next, want)
	}
}

func TestABoxHasOneSessionOfItsOwnShard(t *testing.T) {
	virtual.Test(t, testABoxHasOneSessionOfItsOwnShard)
}

func testABoxHasOneSessionOfItsOwnShard(t *testing.T) {
	d := startDiary(t, 1)
	ctx := t.Context()
	node := d.Nodes[0]
	box := must.Get(newDiary.Ask(ctx, node, d.dial(7).ID(), struct{}{}))(t)
	second := d.dial(7)
	if err := node.Attach(second.ID(), box, fileDiary); !errors.Is(err, intake.ErrAttached) {
		t.Errorf("a second session gives %v", err)
	}
	must.Get(leaveDiary.Ask(ctx, node, box, struct{}{}))(t)
	if node.Attach(d.dial(8).ID(), box, fileDiary) == nil {
		t.Error("a session of another shard is attached")
	}
	undone := errors.New("undone")
	err := node.Attach(second.ID(), box, func(tx *wick.Tx) error {
		tx.Put("log", append(tx.Get("log"), "lost;"...))
		return undone
	})
	if err != undone {
		t.Errorf("a step that fails gives %v", err)
	}
	must.Get(postDiary.Ask(ctx, node, box, "between;"))(t)
	must.Succeed(t, node.Attach(second.ID(), box, fileDiary))
	d.write(second, "after;")
	if log := must.Get(postDiary.Ask(ctx, node, box, ""))(t); log != ";between;after;" {
		t.Errorf("the box has %q", log)
	}
}

func TestABoxIsPackedWhenItsSessionRetiresAndCanBeAttachedAgain(t *testing.T) {
	virtual.Test(t, testABoxIsPackedWhenItsSessionRetiresAndCanBeAttachedAgain)
}

func testABoxIsPackedWhenItsSessionRetiresAndCanBeAttachedAgain(t *testing.T) {
	d := startDiary(t, 1)
	ctx := t.Context()
	node := d.Nodes[0]
	var hasKey atomic.Bool
	go node.Watch(ctx, "log", func(r intake.Record) { hasKey.Store(r.Value != nil) })
	first := d.dial(7)
	box := must.Get(newDiary.Ask(ctx, node, first.ID(), struct{}{}))(t)
	testnet.Eventually(t, "its record", hasKey.Load)
	must.Succeed(t, first.End(ctx))
	testnet.Eventually(t, "it is packed", func() bool { return !hasKey.Load() })
	if status := must.Get(node.Status(ctx, box))(t); status.State != wick.Ended {
		t.Errorf("the box says that its session is %v", status.State)
	}
	if _, err := node.Status(ctx, first.ID()); !errors.Is(err, intake.ErrNoSession) {
		t.Errorf("the session gives %v", err)
	}
	second := d.dial(7)
	must.Succeed(t, node.Attach(second.ID(), box, fileDiary))
	d.write(second, "again;")
	if log := must.Get(postDiary.Ask(ctx, node, box, ""))(t); log != ";again;" {
		t.Errorf("the box has %q", log)
	}
}

func dialInShard(t *testing.T, s *testservice.Service, shard wick.Shard) *wick.Session {
	cfg := s.Source()
	cfg.Shard = &shard
	return must.Get(s.Dial(cfg))(t)
}

// A byte that the service has yet to read keeps the session from retiring, however long the test takes.
func TestASessionThatHasEndedIsGivenNoBox(t *testing.T) {
	virtual.Test(t, testASessionThatHasEndedIsGivenNoBox)
}

func testASessionThatHasEndedIsGivenNoBox(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{ResumeStreams: true}) // so that End does not wait for the reading
	_, first := visit(t, s, dialInShard(t, s, 0), wick.Interactive)
	var box wick.SessionID
	must.Succeed(t, first.Session().Update(ctx, func(tx *wick.Tx) error {
		box = intake.NewBox(tx)
		tx.Put("note", []byte("kept"))
		return nil
	}))
	must.Succeed(t, first.Session().Update(ctx, func(tx *wick.Tx) error {
		intake.Detach(tx)
		return nil
	}))

	own, served := visit(t, s, dialInShard(t, s, 0), wick.Interactive)
	must.Get(own.Write([]byte("!")))(t)
	must.Succeed(t, own.Session().End(ctx))
	testnet.Eventually(t, "the end at the service", func() bool { return served.Session().Err() != nil })
	if s.Nodes[0].Attach(own.Session().ID(), box, func(*wick.Tx) error { return nil }) == nil {
		t.Fatal("a session that has ended was given the box")
	}
	running, _ := visit(t, s, dialInShard(t, s, 0), wick.Interactive)
	must.Succeed(t, s.Nodes[0].Attach(running.Session().ID(), box, func(*wick.Tx) error { return nil }))
}

// Forget leaves the node as it is just after a restart. A late packet would load the session again.
func TestARunningSessionThatIsNotLoadedKeepsItsRecords(t *testing.T) {
	virtual.Test(t, testARunningSessionThatIsNotLoadedKeepsItsRecords)
}

func testARunningSessionThatIsNotLoadedKeepsItsRecords(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo, Answer: func(tx *wick.Tx, note []byte) ([]byte, error) {
		tx.Put("note", note)
		return nil, nil
	}})
	node := s.Nodes[0]
	earlier := dialInShard(t, s, 0)
	later := dialInShard(t, s, 0)
	must.Get(node.Call(testservice.Context(t), earlier.ID(), []byte("kept")))(t)
	must.Succeed(t, errors.Join(earlier.Close(), later.Close()))
	s.Net.SetLoss(1)
	time.Sleep(time.Second)
	defer node.HoldLoaders()()
	node.Forget()
	switch err := node.Attach(later.ID(), earlier.ID(), func(*wick.Tx) error { return nil }); {
	case err == nil:
		t.Error("a running session's records were given to another")
	case !errors.Is(err, intake.ErrAttached):
		t.Errorf("the refusal is %v", err)
	}
}

func TestALargeWatchThatIsBehindAPackingGivesNoValueAfterALaterOne(t *testing.T) {
	virtual.Test(t, testALargeWatchThatIsBehindAPackingGivesNoValueAfterALaterOne)
}

func testALargeWatchThatIsBehindAPackingGivesNoValueAfterALaterOne(t *testing.T) {
	d := startDiary(t, 1)
	ctx := t.Context()
	node := d.Nodes[0]
	whole := make(chan struct{})
	behind := make(chan struct{})
	values := make(chan string, 32)
	go node.WatchLarge(ctx, "log", func(r intake.Record) {
		<-behind
		values <- string(r.Value)
	}, func() { close(whole) })
	<-whole
	var packed atomic.Value // the last value to lose its key
	var kept string
	go node.Watch(ctx, "log", func(r intake.Record) {
		if r.Value == nil {
			packed.Store(kept)
		}
		kept = string(r.Value)
	})
	box := must.Get(newDiary.Ask(ctx, node, d.dial(7).ID(), struct{}{}))(t)
	must.Get(leaveDiary.Ask(ctx, node, box, struct{}{}))(t)
	for _, line := range []string{"a;", "b;"} {
		log := must.Get(postDiary.Ask(ctx, node, box, line))(t)
		testnet.Eventually(t, "the packing", func() bool { return packed.Load() == log })
	}
	close(behind)
	must.Succeed(t, node.CatchUp(ctx, "log"))
	var told []string
	for len(values) > 0 {
		told = append(told, <-values)
	}
	if !slices.IsSorted(told) || !slices.Contains(told, ";a;b;") {
		t.Errorf("it told %q", told)
	}
}
