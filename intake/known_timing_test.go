//go:build slowbugs

package intake_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func awaitRetiring(t *testing.T, node *intake.Node) {
	for late := time.Now().Add(3 * testservice.Patience); node.Residents() > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(late) {
			t.Fatal("the session has not retired")
		}
	}
}

func TestAReplyThatNeverArrivedStaysFailed(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1243", "once the session has retired, the delivery is saved") {
		return
	}
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{
		Handle: func(*wick.Tx) error { return nil },
		Answer: func(tx *wick.Tx, reply []byte) ([]byte, error) {
			id := tx.Status().Streams[0].ID
			tx.Put("reply", reply)
			_, err := tx.Write(id, reply)
			return nil, errors.Join(err, tx.Release(id, 1))
		},
	})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	own := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(own.Write([]byte("?")))(t)
	must.Succeed(t, own.WaitSaved(ctx))
	s.Net.SetLoss(1)
	must.Get(node.Call(ctx, session.ID(), []byte("!")))(t)
	must.Succeed(t, own.Reset())
	s.Net.SetLoss(0)
	delivery := func() wick.Delivery {
		return must.Get(node.Status(testservice.Context(t), session.ID()))(t).Delivery(own.ID(), 1)
	}
	testnet.Eventually(t, "word of the reset", func() bool { return delivery() == wick.DeliveryFailed })
	must.Succeed(t, session.End(ctx))
	awaitRetiring(t, node)
	if got := delivery(); got != wick.DeliveryFailed {
		t.Errorf("once the session has retired, the delivery is %v", got)
	}
}

func TestASourceThatMissedAGoodEndIsToldOfNoLoss(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1254", "a good end is reported as a loss") {
		return
	}
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	cfg := s.Source()
	own, served := visit(t, s, must.Get(s.Dial(cfg))(t), wick.Interactive)
	must.Succeed(t, served.Session().Update(ctx, func(tx *wick.Tx) error {
		tx.Put("order", []byte("paid"))
		return nil
	}))
	must.Succeed(t, own.WaitSaved(ctx))
	must.Succeed(t, own.Session().Close())
	must.Succeed(t, served.Session().End(t.Context()))
	awaitRetiring(t, s.Nodes[0])

	back := must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "word of the end", func() bool { return back.Status().State >= wick.Ended })
	if status := back.Status(); status.Forgotten || status.State != wick.Ended {
		t.Errorf("a good end is reported as a loss: %v, since %s", status.State, status.Reason)
	}
}

// An OnSaved that lingers holds the session's next save back, as a slow disk does.
func TestACallsErrorRestsOnlyOnWhatIsSaved(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1244", "was called done before it was saved") {
		return
	}
	const stall = 10 * time.Second
	ctx := testservice.Context(t)
	errDone := errors.New("already done")
	var taken, stalled atomic.Bool
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: func(tx *wick.Tx, order []byte) ([]byte, error) {
		if tx.Get("order") != nil {
			return nil, errDone
		}
		tx.Put("order", order)
		taken.Store(true)
		return nil, nil
	}})
	node := s.Nodes[0]
	_, served := visit(t, s, must.Get(s.Dial(s.Source()))(t), wick.Interactive)
	id := served.Session().ID()
	var steps sync.WaitGroup
	defer steps.Wait()
	stalling, resume := context.WithTimeout(ctx, stall)
	defer resume()
	steps.Go(func() {
		served.Session().Update(ctx, func(tx *wick.Tx) error {
			tx.OnSaved(func() {
				stalled.Store(true)
				<-stalling.Done()
			})
			return nil
		})
	})
	testnet.Eventually(t, "the stall", stalled.Load)
	steps.Go(func() { node.Call(ctx, id, []byte("paid")) })
	testnet.Eventually(t, "the first request's step", taken.Load)

	if _, err := node.Call(ctx, id, []byte("paid")); err == nil || err.Error() != errDone.Error() {
		t.Fatalf("the repeat gave %v", err)
	}
	if must.Get(node.Record(ctx, id, "order"))(t) == nil {
		t.Error("the order was called done before it was saved")
	}
}

// Forget leaves the node as it is just after a restart. A late packet would load the session again.
func TestARunningSessionThatIsNotLoadedKeepsItsRecords(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1245", "a running session's records were given to another") {
		return
	}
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

func TestASpoolFullOfUploadsDrainsWhileTheyAreAnswered(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1246", "the spool has not drained") {
		return
	}
	const uploads = 4
	const size = 3 << 20
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 4})
	node := s.Nodes[0]
	sessions := dialAll(t, s, sources(s, uploads)...)
	var back atomic.Int64
	var readers sync.WaitGroup
	var streams []*wick.Stream
	for _, session := range sessions {
		own := must.Get(session.OpenStream(testservice.Context(t), wick.Bulk))(t)
		streams = append(streams, own)
		go own.Write(make([]byte, size))
		readers.Go(func() {
			n, _ := io.CopyN(io.Discard, own, size)
			back.Add(n)
		})
	}
	testnet.Eventually(t, "the spool to fill", node.Full)
	for _, own := range streams {
		served := must.Get(node.Accept())(t)
		go io.Copy(served, served)
		must.Succeed(t, own.SetReadDeadline(time.Now().Add(testservice.Patience)))
	}
	readers.Wait()
	for _, session := range sessions {
		must.Succeed(t, session.Err())
	}
	if back.Load() != uploads*size {
		t.Errorf("the spool has not drained: %d bytes of %d have come back", back.Load(), uploads*size)
	}
}
