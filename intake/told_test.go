package intake_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestBytesThatWereCutOffAreNeverCalledSaved(t *testing.T) {
	virtual.Test(t, testBytesThatWereCutOffAreNeverCalledSaved)
}

func testBytesThatWereCutOffAreNeverCalledSaved(t *testing.T) {
	ctx := testservice.Context(t)
	const size = 1_000_000
	opened := make(chan wick.StreamID, 1)
	s := testservice.Start(t, testnet.Options{}, intake.Config{
		Handle: func(*wick.Tx) error { return nil },
		Answer: func(tx *wick.Tx, _ []byte) ([]byte, error) {
			tx.Put("kept", nil)
			id, err := tx.Open(wick.Bulk)
			if err == nil {
				opened <- id
				_, err = tx.Write(id, make([]byte, size))
			}
			if err == nil {
				err = tx.Reset(id)
			}
			return nil, err
		},
	})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	status := func() wick.Status { return must.Get(node.Status(ctx, session.ID()))(t) }
	testnet.Eventually(t, "it is open", func() bool {
		_, err := node.Status(ctx, session.ID())
		return err == nil
	})
	must.Get(node.Call(ctx, session.ID(), nil))(t)
	id := <-opened
	must.Get(session.AcceptStream(ctx))(t).Close()
	testnet.Eventually(t, "the stream is finished", func() bool { return len(status().Streams) == 0 })
	if got := status().Delivery(id, size); got != wick.DeliveryFailed {
		t.Errorf("while the session is open, they are %v", got)
	}
	session.End(ctx)
	testnet.Eventually(t, "the session's retirement", func() bool { return node.Residents() == 0 })
	if got := status(); got.Delivery(id, size) != wick.DeliveryFailed {
		t.Errorf("once only its records are left, they are %v, in %+v", got.Delivery(id, size), got)
	}
}

func TestALargeWatchTellsOfAPackedRecordThatIsNamedAsItsTable(t *testing.T) {
	virtual.Test(t, testALargeWatchTellsOfAPackedRecordThatIsNamedAsItsTable)
}

func testALargeWatchTellsOfAPackedRecordThatIsNamedAsItsTable(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: edit, PackTables: []string{"order", "orders"}})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	must.Get(node.Call(ctx, session.ID(), []byte("order=1")))(t)
	must.Get(node.Call(ctx, session.ID(), []byte("orders=2")))(t)
	must.Succeed(t, session.End(ctx))
	testnet.Eventually(t, "it is packed", func() bool { return node.Residents() == 0 })
	var keys []string
	whole := make(chan struct{})
	go node.WatchLarge(ctx, "order", func(r intake.Record) { keys = append(keys, r.Key) }, func() { close(whole) })
	<-whole
	if !slices.Equal(keys, []string{"order"}) {
		t.Errorf("it told of %q", keys)
	}
}

func TestALargeWatchThatIsBehindGivesNoValueAfterALaterOne(t *testing.T) {
	virtual.Test(t, testALargeWatchThatIsBehindGivesNoValueAfterALaterOne)
}

func testALargeWatchThatIsBehindGivesNoValueAfterALaterOne(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: edit})
	node := s.Nodes[0]
	id := must.Get(s.Dial(s.Source()))(t).ID()
	whole := make(chan struct{})
	behind := make(chan struct{})
	values := make(chan string, 8)
	go node.WatchLarge(ctx, "log", func(r intake.Record) {
		<-behind
		values <- string(r.Value)
	}, func() { close(whole) })
	<-whole
	for _, change := range []string{"log/a=1", "log/a", "log/a=2", "log/a=3", "log/z=4"} {
		must.Get(node.Call(ctx, id, []byte(change)))(t)
	}
	close(behind)
	var told []string
	for value := ""; value != "4"; {
		value = <-values
		if value != "" {
			told = append(told, value)
		}
	}
	if !slices.IsSorted(told) || !slices.Contains(told, "3") {
		t.Errorf("it told %q", told)
	}
}

// Lists begin after the empty key, so they would leave such a record out.
func TestARecordNeedsAKey(t *testing.T) {
	virtual.Test(t, testARecordNeedsAKey)
}

func testARecordNeedsAKey(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: edit})
	session := must.Get(s.Dial(s.Source()))(t)
	err := session.Update(testservice.Context(t), func(tx *wick.Tx) error {
		tx.Put("", nil)
		return nil
	})
	if err == nil {
		t.Error("one with none was saved")
	}
}

func awaitRetiring(t *testing.T, node *intake.Node) {
	for late := time.Now().Add(3 * testservice.Patience); node.Residents() > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(late) {
			t.Fatal("the session has not retired")
		}
	}
}

func TestAReplyThatNeverArrivedStaysFailed(t *testing.T) {
	virtual.Test(t, testAReplyThatNeverArrivedStaysFailed)
}

func testAReplyThatNeverArrivedStaysFailed(t *testing.T) {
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
