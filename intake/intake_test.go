package intake_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/client/port"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
)

// dialAll opens sessions side by side, and returns those that were admitted.
func dialAll(t *testing.T, s *testservice.Service, configs ...wick.Config) []*wick.Session {
	sessions := make([]*wick.Session, len(configs))
	var wg sync.WaitGroup
	for i, cfg := range configs {
		wg.Go(func() {
			var err error
			sessions[i], err = s.Dial(cfg)
			if errors.Is(err, wick.ErrRefused) {
				if _, err := os.Stat(cfg.Dir); err == nil {
					t.Error("a refusal left a folder behind")
				}
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(sessions, func(s *wick.Session) bool { return s == nil })
}

func sources(s *testservice.Service, n int) (configs []wick.Config) {
	for range n {
		configs = append(configs, s.Source())
	}
	return configs
}

func TestTheLimitIsExactAcrossTheCluster(t *testing.T) {
	virtual.Test(t, testTheLimitIsExactAcrossTheCluster)
}

func testTheLimitIsExactAcrossTheCluster(t *testing.T) {
	const limit = 7
	firm := func(*wick.Tx) error { return nil } // behind Accept, a quiet session would make way after a minute
	s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{Admit: limit, Handle: firm})
	inside := dialAll(t, s, sources(s, 20)...)
	if held := s.Nodes[0].Residents() + s.Nodes[1].Residents() + s.Nodes[2].Residents(); len(inside) != limit || held > limit {
		t.Fatalf("admitted %d, and holds %d", len(inside), held)
	}
	s.Stop(0)
	if more := dialAll(t, s, sources(s, 6)...); len(more) != 0 {
		t.Fatalf("admitted %d more after a takeover", len(more))
	}
	must.Succeed(t, inside[0].End(testservice.Context(t)))
	testnet.Eventually(t, "the freed seat", func() bool {
		more := dialAll(t, s, sources(s, 3)...)
		if len(more) > 1 {
			t.Errorf("admitted %d to one seat", len(more))
		}
		return len(more) > 0
	})
}

// tell writes a request to its session's first stream, once however often it is asked.
func tell(tx *wick.Tx, request []byte) ([]byte, error) {
	if tx.Get("told/"+string(request)) != nil {
		return nil, nil
	}
	streams := slices.DeleteFunc(tx.Status().Streams, func(st wick.StreamStatus) bool { return !st.Local })
	if len(streams) == 0 {
		id, err := tx.Open(wick.Interactive)
		if err != nil {
			return nil, err
		}
		streams = append(streams, wick.StreamStatus{ID: id})
	}
	tx.Put("told/"+string(request), nil)
	_, err := tx.Write(streams[0].ID, request)
	return nil, err
}

func expect(t *testing.T, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(r, got); err != nil || string(got) != want {
		t.Errorf("read %q, %v; want %q", got, err, want)
	}
}

func TestTheTraceHearsOfVerdicts(t *testing.T) {
	virtual.Test(t, testTheTraceHearsOfVerdicts)
}

func testTheTraceHearsOfVerdicts(t *testing.T) {
	type block struct {
		session wick.SessionID
		id      wick.BlockID
	}
	var verdicts sync.Map
	s := testservice.Start(t, testnet.Options{}, intake.Config{Admit: 1, Trace: &wick.Trace{
		Spent: func(session wick.SessionID, id wick.BlockID, purpose wick.Purpose) {
			verdicts.Store(block{session, id}, purpose == wick.ForVerdict)
		},
	}})
	must.Get(s.Dial(s.Source()))(t)
	cfg := s.Source()
	opened := make(chan block, 1000)
	cfg.Trace = &wick.Trace{Arrived: func(session wick.SessionID, a wick.Arrival) { opened <- block{session, a.ID} }}
	if _, err := s.Dial(cfg); !errors.Is(err, wick.ErrRefused) {
		t.Fatal(err)
	}
	if told, _ := verdicts.Load(<-opened); told != true {
		t.Error("the refusal came on a block that was not reported spent on a verdict")
	}
}

func TestFailoverUnderLoad(t *testing.T) {
	virtual.Test(t, testFailoverUnderLoad)
}

func testFailoverUnderLoad(t *testing.T) {
	const (
		talkers = 8
		total   = 24_000
	)
	ctx := testservice.Context(t)
	var mu sync.Mutex
	spent := map[string]bool{}
	trace := &wick.Trace{Spent: func(id wick.SessionID, block wick.BlockID, _ wick.Purpose) {
		mu.Lock()
		defer mu.Unlock()
		if key := fmt.Sprint(id, block); spent[key] {
			t.Error("spent twice:", key)
		} else {
			spent[key] = true
		}
	}}
	s := testservice.Start(t, testnet.Options{Intakes: 3, Loss: 0.05}, intake.Config{Handle: testservice.Echo, Answer: tell, Trace: trace})
	configs := sources(s, talkers)
	echoed := make([]atomic.Int64, talkers)
	for i := range configs {
		configs[i].Handle = testservice.Exchange(total, 3000, func(n int) { echoed[i].Store(int64(n)) })
	}
	sessions := dialAll(t, s, configs...)

	// An editor at the node that stays up writes to every source throughout.
	var stop atomic.Bool
	var editors sync.WaitGroup
	for _, session := range sessions {
		editors.Go(func() {
			var want strings.Builder
			for i := 0; !stop.Load(); i++ {
				message := fmt.Sprintf("%d,", i)
				if _, err := s.Nodes[2].Call(ctx, session.ID(), []byte(message)); err != nil {
					t.Error(err)
					return
				}
				want.WriteString(message)
			}
			if stream, err := session.AcceptStream(ctx); err != nil {
				t.Error(err)
			} else {
				expect(t, stream, want.String())
			}
		})
	}
	reach := func(goal int64) {
		for i := range echoed {
			testnet.Eventually(t, fmt.Sprint("an echo of ", goal), func() bool { return echoed[i].Load() >= goal })
		}
	}
	reach(1)
	s.Stop(0)
	reach(total / 4)
	must.Succeed(t, os.RemoveAll(s.Configs[0].Dir))
	s.Start()
	s.Stop(1)
	reach(total / 2)
	stop.Store(true)
	reach(total)
	editors.Wait()
	for _, cfg := range configs {
		must.Succeed(t, testservice.CheckExchange(must.Get(wick.ReadRecords(cfg.Dir, cfg.Key))(t), total))
	}
}

func TestANodeWithoutItsClusterLeavesTheView(t *testing.T) {
	virtual.Test(t, testANodeWithoutItsClusterLeavesTheView)
}

func testANodeWithoutItsClusterLeavesTheView(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Intakes: 3, Authorities: 3}, intake.Config{})
	var absent wick.SessionID
	owned := func() bool {
		rand.Read(absent[:])
		return s.Nodes[2].Owns(absent)
	}
	testnet.Eventually(t, "the last node's first shard", owned)
	s.Stop(0)
	s.Stop(1)
	testnet.Eventually(t, "a session that would be the last node's", owned)

	// It cannot say that there is no such session, and must not keep a caller past its deadline for that.
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := s.Nodes[2].Status(brief, absent)
	if !errors.Is(err, context.DeadlineExceeded) || !s.Nodes[2].Owns(absent) {
		t.Errorf("a call outlasted the node's hold on the shard, or was answered: %v", err)
	}

	s.Net.Await(t, func(v *directory.View) bool { return len(v.Intakes(s.Address)) == 0 })
	s.Start() // which waits until all three are back in it
	must.Get(s.Dial(s.Source()))(t)
}

func TestAfterARestore(t *testing.T) {
	virtual.Test(t, testAfterARestore)
}

func testAfterARestore(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo})
	roundTrip := func(stream *wick.Stream, text string) {
		must.Get(stream.Write([]byte(text)))(t)
		expect(t, stream, text)
	}
	var streams []*wick.Stream
	for _, session := range dialAll(t, s, sources(s, 2)...) {
		stream := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
		roundTrip(stream, "before")
		streams = append(streams, stream)
	}
	spool := must.Get(spoolconfig.Of(s.Configs[0]))(t)
	var backup bytes.Buffer
	must.Succeed(t, must.Get(replica.NewAdmin(spool))(t).Backup(ctx, &backup))
	quiet := streams[0]
	talker := streams[1]
	roundTrip(talker, "lost")
	late := must.Get(must.Get(s.Dial(s.Source()))(t).OpenStream(ctx, wick.Interactive))(t)

	s.Stop(0)
	must.Succeed(t, os.RemoveAll(spool.Dir))
	must.Succeed(t, replica.Restore(ctx, spool, &backup))
	s.Start()

	for _, stream := range []*wick.Stream{talker, late} {
		stream.Write([]byte("more")) // it may have failed already
	}
	roundTrip(quiet, "after")
	for _, stream := range []*wick.Stream{talker, late} {
		testnet.Eventually(t, "an open failure", func() bool { return errors.Is(stream.Session().Err(), wick.ErrFailed) })
		if n, err := stream.Read(make([]byte, 1)); n > 0 || !errors.Is(err, wick.ErrFailed) {
			t.Errorf("read %d bytes, %v", n, err)
		}
	}
}

func TestASourceGetsInUnderAFlood(t *testing.T) {
	virtual.Test(t, testASourceGetsInUnderAFlood)
}

func testASourceGetsInUnderAFlood(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Admit: 100})
	s.Nodes[0].Abandon(64)
	must.Get(s.Dial(s.Source()))(t)
	if s.Nodes[0].Demands() == 0 {
		t.Error("no work was asked for")
	}
}

func TestTheOperatorCanSetAPrice(t *testing.T) {
	virtual.Test(t, testTheOperatorCanSetAPrice)
}

func testTheOperatorCanSetAPrice(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{WorkBits: 12})
	must.Get(s.Dial(s.Source()))(t)
	if s.Nodes[0].Demands() == 0 {
		t.Error("no work was asked for")
	}
}

// Or whoever sent it over and over would keep the price up for everybody, for nothing.
func TestAProofOfWorkBuysOneSeat(t *testing.T) {
	virtual.Test(t, testAProofOfWorkBuysOneSeat)
}

func testAProofOfWorkBuysOneSeat(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{WorkBits: 8})
	testnet.Eventually(t, "a shard to ask at", func() bool { return s.Nodes[0].SendDud(8, false) >= 0 })
	if forged := s.Nodes[0].SendDud(8, false); forged < 2 || s.Nodes[0].Demands() > 0 {
		t.Errorf("of two hellos that can open nothing, %d were dropped at the door", forged)
	}
	s.Nodes[0].SendDud(8, true)
	if s.Nodes[0].Demands() != 1 {
		t.Error("a proof that had had its seat was taken again")
	}
}

func TestAbandonedOpeningsGiveWayToASource(t *testing.T) {
	virtual.Test(t, testAbandonedOpeningsGiveWayToASource)
}

func testAbandonedOpeningsGiveWayToASource(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Admit: 1})
	node := s.Nodes[0]
	client := port.NewClient(port.ClientConfig{Network: s.Net.Network, Service: s.Address})
	defer client.Close()
	testnet.Eventually(t, "a mailbox", func() bool { return len(client.Mailboxes()) > 0 && len(client.View().Intakes(s.Address)) > 0 })
	c := cloak.New(time.Now(), cloak.Config{})
	machine := session.NewSource(time.Now(), session.SourceConfig{Blocks: c.Blocks, Pacer: c.Pacer})
	c.Cover(machine)
	machine.SetServiceKey(time.Now(), 0, client.View().Cell(s.Address, 0).Handshake())
	c.SetNetwork(time.Now(), client.View(), []cloak.Mailbox{{Gateway: client.Mailboxes()[0].Gateway}})
	testnet.Eventually(t, "an opening", func() bool {
		if hello := c.Slot(time.Now()); hello != nil {
			client.Send(hello)
		}
		return node.Residents() > 0
	})
	node.Abandon(64)
	must.Get(s.Dial(s.Source()))(t)
	if node.Displaced() != 1 {
		t.Error("the opening was not put out, and only expired")
	}
}

func TestPastTheBudgetBulkWaitsAndChatGoesOn(t *testing.T) {
	virtual.Test(t, testPastTheBudgetBulkWaitsAndChatGoesOn)
}

func testPastTheBudgetBulkWaitsAndChatGoesOn(t *testing.T) {
	const (
		budget = 1 << 20
		size   = 100_000
	)
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{MemoryMiB: 1})
	node := s.Nodes[0]
	sessions := dialAll(t, s, sources(s, 2)...)
	node.Crowd(budget * 3 / 2)

	upload := must.Get(sessions[1].OpenStream(ctx, wick.Bulk))(t)
	chat := must.Get(sessions[1].OpenStream(ctx, wick.Interactive))(t)
	must.Get(upload.Write(make([]byte, size)))(t)
	testnet.Eventually(t, "the upload's start", func() bool {
		return sessions[1].Status().Delivery(upload.ID(), size) == wick.DeliverySent
	})
	must.Get(chat.Write([]byte("hello")))(t)
	testservice.AwaitStored(t, chat)
	stored, _ := testservice.Stored(sessions[1], upload.ID())
	if used := node.Buffered(); used > 1000 || stored > 0 {
		t.Errorf("the upload did not wait: %d bytes are buffered", used)
	}
	node.Crowd(-budget * 3 / 2)
	testservice.AwaitStored(t, upload)
}

func fillSpool(t *testing.T, node *intake.Node) {
	ctx := testservice.Context(t)
	for i := 0; !node.Full(); i++ {
		must.Succeed(t, node.Swap(ctx, intake.Entry{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 64<<10)}))
		time.Sleep(20 * time.Millisecond) // the spool is measured only now and then
	}
}

func TestAtTheSpoolsCapBulkWaitsAndChatGoesOn(t *testing.T) {
	virtual.Test(t, testAtTheSpoolsCapBulkWaitsAndChatGoesOn)
}

func testAtTheSpoolsCapBulkWaitsAndChatGoesOn(t *testing.T) {
	const size = 100_000
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 4})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	fillSpool(t, node)
	upload := must.Get(session.OpenStream(ctx, wick.Bulk))(t)
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(upload.Write(make([]byte, size)))(t)
	testnet.Eventually(t, "the upload's start", func() bool {
		return session.Status().Delivery(upload.ID(), size) == wick.DeliverySent
	})
	must.Get(chat.Write([]byte("hello")))(t)
	testservice.AwaitStored(t, chat)
	stored, _ := testservice.Stored(session, upload.ID())
	if used := node.Buffered(); used > 1000 || stored > 0 {
		t.Errorf("the upload did not wait: %d bytes are buffered", used)
	}

	s.Stop(0)
	s.Configs[0].SpoolMiB = 64
	s.Start()
	testservice.AwaitStored(t, upload)
}

func TestABulkStreamWaitsInTheStepThatOpensIt(t *testing.T) {
	virtual.Test(t, testABulkStreamWaitsInTheStepThatOpensIt)
}

func testABulkStreamWaitsInTheStepThatOpensIt(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 4, Answer: func(tx *wick.Tx, request []byte) ([]byte, error) {
		id, err := tx.Open(wick.Class(request[0]))
		if err == nil {
			_, err = tx.Write(id, []byte("at once"))
		}
		return nil, err
	}})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	fillSpool(t, node)
	if _, err := node.Call(ctx, session.ID(), []byte{byte(wick.Bulk)}); err == nil || err.Error() != wick.ErrNoRoom.Error() {
		t.Errorf("a bulk write at the cap: %v", err)
	}
	must.Get(node.Call(ctx, session.ID(), []byte{byte(wick.Interactive)}))(t)
}

func TestTheBacklogLetsGoOfSessionsThatHaveStopped(t *testing.T) {
	virtual.Test(t, testTheBacklogLetsGoOfSessionsThatHaveStopped)
}

func testTheBacklogLetsGoOfSessionsThatHaveStopped(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	stream := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(stream.Write([]byte("hello")))(t)
	testnet.Eventually(t, "a stream to accept", func() bool { return node.Backlog() == 1 })
	node.Forget()
	if held := node.Backlog(); held != 0 {
		t.Errorf("the backlog holds %d stopped sessions", held)
	}
	must.Succeed(t, node.LoadAll())
	expect(t, must.Get(node.Accept())(t), "hello")
}

func TestFarPastTheBudgetOnlyShortMessagesGoOn(t *testing.T) {
	virtual.Test(t, testFarPastTheBudgetOnlyShortMessagesGoOn)
}

func testFarPastTheBudgetOnlyShortMessagesGoOn(t *testing.T) {
	const (
		budget = 1 << 20
		size   = 30_000
	)
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{MemoryMiB: 1})
	node := s.Nodes[0]
	sessions := dialAll(t, s, sources(s, 3)...)
	node.Crowd(2 * budget)

	long := must.Get(sessions[1].OpenStream(ctx, wick.Interactive))(t)
	short := must.Get(sessions[2].OpenStream(ctx, wick.Interactive))(t)
	must.Get(long.Write(make([]byte, size)))(t)
	testnet.Eventually(t, "the long message's start", func() bool {
		return sessions[1].Status().Delivery(long.ID(), size) >= wick.DeliverySent
	})
	must.Get(short.Write([]byte("hello")))(t)
	testservice.AwaitStored(t, short)
	if used := node.Buffered(); used > size/2 {
		t.Errorf("the long message did not wait: %d bytes are buffered", used)
	}
	node.Crowd(-2 * budget)
	testservice.AwaitStored(t, long)
}

// edit serves "key=value" by putting that record, and "key" by deleting it. It answers with all keys.
func edit(tx *wick.Tx, request []byte) ([]byte, error) {
	if key, value, put := strings.Cut(string(request), "="); key == "" {
		return nil, errors.New("no key")
	} else if put {
		tx.Put(key, []byte(value))
	} else {
		tx.Delete(key)
	}
	return []byte(strings.Join(tx.Keys(""), " ")), nil
}

func TestAWatchHasCaughtUpOnlyOnceItHasToldAllThatWasSaved(t *testing.T) {
	virtual.Test(t, testAWatchHasCaughtUpOnlyOnceItHasToldAllThatWasSaved)
}

func testAWatchHasCaughtUpOnlyOnceItHasToldAllThatWasSaved(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: edit})
	node := s.Nodes[0]
	id := must.Get(s.Dial(s.Source()))(t).ID()
	whole := make(chan struct{})
	told := make(chan intake.Record)
	go node.WatchLarge(ctx, "log", func(r intake.Record) {
		select {
		case told <- r:
		case <-ctx.Done():
		}
	}, func() { close(whole) })
	<-whole
	must.Succeed(t, node.CatchUp(ctx, "log"))

	must.Get(node.Call(ctx, id, []byte("log/a=1")))(t)
	briefly, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	if node.CatchUp(briefly, "log") == nil {
		t.Error("it has caught up with a record still to tell")
	}
	<-told
	must.Get(node.Call(ctx, id, []byte("head=1")))(t) // of which that watch never hears
	must.Succeed(t, node.CatchUp(ctx, "log"))
}

func TestRecordsOutliveTheirSession(t *testing.T) {
	virtual.Test(t, testRecordsOutliveTheirSession)
}

func testRecordsOutliveTheirSession(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: edit})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	id := session.ID()
	call := func(request, want string) {
		t.Helper()
		if got := must.Get(node.Call(ctx, id, []byte(request)))(t); string(got) != want {
			t.Errorf("%s: got %q, want %q", request, got, want)
		}
	}
	call("head=1", "head")
	call("log/a=2", "head log/a")
	seen := make(chan intake.Record, 8)
	go node.Watch(ctx, "log", func(r intake.Record) { seen <- r })
	if r := <-seen; r.Session != id || r.Key != "log/a" || string(r.Value) != "2" {
		t.Errorf("watched %+v", r)
	}
	if _, err := node.Call(ctx, id, nil); err == nil || err.Error() != "no key" {
		t.Errorf("the service's own error came back as %v", err)
	}
	if _, err := node.Status(ctx, wick.SessionID{1}); !errors.Is(err, intake.ErrNoSession) {
		t.Errorf("an unknown session: %v", err)
	}

	must.Succeed(t, session.End(ctx))
	testnet.Eventually(t, "the session's retirement", func() bool { return node.Residents() == 0 })
	if status := must.Get(node.Status(ctx, id))(t); status.State != wick.Ended || status.Reason != "" {
		t.Errorf("status %+v", status)
	}
	var keys []string
	for r, err := range node.Records(ctx, id, "") {
		keys = append(keys, must.Get(r, err)(t).Key)
	}
	if head := must.Get(node.Record(ctx, id, "head"))(t); string(head) != "1" || len(keys) != 2 {
		t.Errorf("head %q, keys %q", head, keys)
	}
	call("log/a", "head")
	if r := <-seen; r.Value != nil {
		t.Errorf("watched %+v", r)
	}
	call("head", "")
	testnet.Eventually(t, "the tomb's removal", func() bool { return node.Residents() == 0 })
	if _, err := node.Status(ctx, id); !errors.Is(err, intake.ErrNoSession) {
		t.Errorf("with no records left: %v", err)
	}
}

// The bytes were acknowledged, so the session must stay for as long as its handler is at work on them.
func TestAnEndedSessionWaitsForItsHandler(t *testing.T) {
	virtual.Test(t, testAnEndedSessionWaitsForItsHandler)
}

func testAnEndedSessionWaitsForItsHandler(t *testing.T) {
	const (
		text   = "all of it"
		outage = 17 * time.Second // longer than the protocol keeps an ended session
	)
	ctx := testservice.Context(t)
	var endedAt time.Time
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		status := tx.Status()
		if status.State != wick.Ended || len(tx.Peek(status.Streams[0].ID)) == 0 {
			return nil
		}
		if endedAt.IsZero() {
			endedAt = time.Now()
		} else if time.Since(endedAt) < outage {
			return errors.New("not now")
		}
		id := status.Streams[0].ID
		tx.Put("got", slices.Concat(tx.Get("got"), tx.Peek(id)[:1]))
		return tx.Release(id, 1)
	}})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	must.Get(must.Get(session.OpenStream(ctx, wick.Interactive))(t).Write([]byte(text)))(t)
	must.Succeed(t, session.End(ctx))
	testnet.Eventually(t, "the session's retirement", func() bool { return node.Residents() == 0 })
	if got := must.Get(node.Record(ctx, session.ID(), "got"))(t); string(got) != text {
		t.Errorf("the handler was given only %q", got)
	}
}

func TestSharedEntries(t *testing.T) {
	virtual.Test(t, testSharedEntries)
}

func testSharedEntries(t *testing.T) {
	const count = 30 // more than a page
	ctx := testservice.Context(t)
	node := testservice.Start(t, testnet.Options{}, intake.Config{}).Nodes[0]
	for i := range count {
		must.Succeed(t, node.Swap(ctx, intake.Entry{Key: fmt.Sprintf("a/%02d", i), Value: []byte{byte(i)}}))
	}
	// A slow swap is sent twice, and may then not know what came of it.
	err := intake.ErrUnknown
	for err == intake.ErrUnknown {
		err = node.Swap(ctx, intake.Entry{Key: "a/00", Value: []byte{1}})
	}
	if !errors.Is(err, intake.ErrConflict) || must.Get(node.Get(ctx, "a/00"))(t).Value[0] != 0 {
		t.Errorf("a stale swap: %v", err)
	}
	e := must.Get(node.Get(ctx, "a/07"))(t)
	e.Value = nil
	if err := node.Swap(ctx, e); err != intake.ErrUnknown {
		must.Succeed(t, err)
	}
	if e := must.Get(node.Get(ctx, "a/07"))(t); e.Value != nil || e.Version != 0 {
		t.Errorf("deleted, and then read %+v", e)
	}
	next := byte(8)
	for e, err := range node.Entries(ctx, "a/", "a/06") {
		if err != nil || e.Key != fmt.Sprintf("a/%02d", next) || e.Value[0] != next {
			t.Fatalf("listed %+v, %v; want number %d", e, err, next)
		}
		next++
	}
	if next != count {
		t.Errorf("the list stopped before number %d", next)
	}

	// Only a slow deletion may have an unknown outcome, so one of these must be confirmed.
	for e, err := range node.Entries(ctx, "a/", "") {
		must.Succeed(t, err)
		e.Value = nil
		err = node.Swap(ctx, e)
		if err != intake.ErrUnknown {
			must.Succeed(t, err)
			return
		}
	}
	t.Error("no deletion was confirmed")
}
