package intake_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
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

// startUpload writes random bytes to a new bulk stream.
func startUpload(t *testing.T, session *wick.Session, size int) (*wick.Stream, []byte) {
	content := make([]byte, size)
	rand.Read(content)
	stream := must.Get(session.OpenStream(testservice.Context(t), wick.Bulk))(t)
	must.Get(stream.Write(content))(t)
	must.Succeed(t, stream.CloseWrite())
	return stream, content
}

// Nobody reads until all have arrived, so nothing is ever released to make room.
func TestUploadsThatOutgrowTheBudgetAllFinish(t *testing.T) {
	virtual.Test(t, testUploadsThatOutgrowTheBudgetAllFinish)
}

func testUploadsThatOutgrowTheBudgetAllFinish(t *testing.T) {
	const (
		budget = 1 << 20
		size   = 300_000
	)
	s := testservice.Start(t, testnet.Options{}, intake.Config{MemoryMiB: 1})
	node := s.Nodes[0]
	contents := map[wick.SessionID][]byte{}
	var uploads []*wick.Stream
	for _, session := range dialAll(t, s, sources(s, 5)...) {
		stream, content := startUpload(t, session, size)
		uploads = append(uploads, stream)
		contents[session.ID()] = content
	}
	for _, stream := range uploads {
		testservice.AwaitStored(t, stream)
		if used := node.Memory(); used > budget {
			t.Errorf("%d bytes are in memory", used)
		}
	}
	for range uploads {
		stream := must.Get(node.Accept())(t).(*wick.Stream)
		if got := must.Get(io.ReadAll(stream))(t); !bytes.Equal(got, contents[stream.Session().ID()]) {
			t.Errorf("read %d bytes, which are not those that were sent", len(got))
		}
	}
}

func TestAnAbsentSessionHoldsNoMemoryAndNoGrant(t *testing.T) {
	virtual.Test(t, testAnAbsentSessionHoldsNoMemoryAndNoGrant)
}

func testAnAbsentSessionHoldsNoMemoryAndNoGrant(t *testing.T) {
	const size = 600_000
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	node := s.Nodes[0]
	cfg := s.Source()
	session := must.Get(s.Dial(cfg))(t)
	_, content := startUpload(t, session, size)
	stream := must.Get(node.Accept())(t)
	testnet.Eventually(t, "the upload's start", func() bool { return node.Buffered() > 150_000 })
	session.Close()
	must.Get(stream.Write([]byte("an answer")))(t)
	if node.Memory() == 0 {
		t.Fatal("the session holds nothing to give up")
	}
	time.Sleep(20 * time.Second) // of the thirty that make a source absent
	testnet.Eventually(t, "the memory to be freed", func() bool { return node.Memory() == 0 && node.Granted() == 0 })

	must.Get(s.Dial(cfg))(t)
	if got := must.Get(io.ReadAll(stream))(t); !bytes.Equal(got, content) {
		t.Errorf("read %d bytes, which are not those that were sent", len(got))
	}
	must.Succeed(t, stream.(*wick.Stream).WaitSaved(testservice.Context(t)))
}

func TestATakeoverLeavesSavedBytesInTheSpool(t *testing.T) {
	virtual.Test(t, testATakeoverLeavesSavedBytesInTheSpool)
}

func testATakeoverLeavesSavedBytesInTheSpool(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{ResumeStreams: true})
	node := s.Nodes[0]
	upload, content := startUpload(t, must.Get(s.Dial(s.Source()))(t), 50_000)
	must.Succeed(t, upload.WaitSaved(testservice.Context(t)))
	node.Forget()
	must.Succeed(t, node.LoadAll())
	testnet.Eventually(t, "the session's first pass", func() bool { return node.Buffered() > 0 })
	if used := node.Memory(); used > 0 {
		t.Errorf("%d bytes are in memory", used)
	}
	expect(t, must.Get(node.Accept())(t), string(content))
}

func troubled(node *intake.Node, words string) bool {
	return slices.ContainsFunc(node.Troubles(), func(trouble string) bool { return strings.Contains(trouble, words) })
}

// wantChatToWait checks that nothing of a new message is acknowledged, and returns its stream.
func wantChatToWait(t *testing.T, session *wick.Session) *wick.Stream {
	t.Helper()
	chat := must.Get(session.OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Get(chat.Write([]byte("hello")))(t)
	brief, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if err := chat.WaitSaved(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a message did not wait: %v", err)
	}
	return chat
}

func TestAtTwiceTheCapSourcesWaitAndTheServiceGoesOn(t *testing.T) {
	virtual.Test(t, testAtTwiceTheCapSourcesWaitAndTheServiceGoesOn)
}

func testAtTwiceTheCapSourcesWaitAndTheServiceGoesOn(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 1, Answer: edit})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	for i := range 48 {
		must.Succeed(t, node.Swap(ctx, intake.Entry{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 64<<10)}))
	}
	testnet.Eventually(t, "the trouble to show", func() bool { return troubled(node, "sources can add nothing") })

	wantChatToWait(t, session)
	if _, err := s.Dial(s.Source()); !errors.Is(err, wick.ErrRefused) {
		t.Errorf("a new session: %v", err)
	}
	must.Succeed(t, node.Swap(ctx, intake.Entry{Key: "login", Value: []byte("an editor")}))
	must.Get(node.Call(ctx, session.ID(), []byte("stage=deleting")))(t)
}

func TestKeysCountAgainstTheBudget(t *testing.T) {
	virtual.Test(t, testKeysCountAgainstTheBudget)
}

func testKeysCountAgainstTheBudget(t *testing.T) {
	ctx := testservice.Context(t)
	fill := func(tx *wick.Tx, value []byte) ([]byte, error) {
		for i := range 5000 {
			tx.Put(fmt.Sprint("ballast/", i), value)
		}
		return nil, nil
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{MemoryMiB: 1, Answer: fill, ResumeStreams: true})
	node := s.Nodes[0]
	session := must.Get(s.Dial(s.Source()))(t)
	must.Get(node.Call(ctx, session.ID(), []byte("x")))(t)
	testnet.Eventually(t, "the trouble to show", func() bool { return troubled(node, "memory budget, so sources can add nothing") })
	chat := wantChatToWait(t, session)
	s.Stop(0)
	s.Configs[0].MemoryMiB = 8
	s.Start()
	must.Succeed(t, chat.WaitSaved(ctx))
}

func TestAFullSpoolTakesTheAnswerToOneReadOfAnUpload(t *testing.T) {
	virtual.Test(t, testAFullSpoolTakesTheAnswerToOneReadOfAnUpload)
}

func testAFullSpoolTakesTheAnswerToOneReadOfAnUpload(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 4})
	session := must.Get(s.Dial(s.Source()))(t)
	own, _ := startUpload(t, session, 300_000)
	testservice.AwaitStored(t, own)
	session.Close() // so that no acknowledgement makes room
	fillSpool(t, s.Nodes[0])
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	if room := served.Session().Status().Streams[0].Room; room < 32<<10 || room > 64<<10 {
		t.Errorf("there is room for an answer of %d bytes", room)
	}
}

func TestUploadsThatStandStillShow(t *testing.T) {
	virtual.Test(t, testUploadsThatStandStillShow)
}

func testUploadsThatStandStillShow(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{MemoryMiB: 1})
	node := s.Nodes[0]
	node.Crowd(2 << 20)
	upload, _ := startUpload(t, must.Get(s.Dial(s.Source()))(t), 1000)
	testnet.Eventually(t, "the upload to stand still", func() bool { return node.StandStill(time.Minute) })
	if !troubled(node, "uploads stand still") {
		t.Errorf("the node's troubles are %q", node.Troubles())
	}
	node.Crowd(-2 << 20)
	testservice.AwaitStored(t, upload)
	testnet.Eventually(t, "the trouble to end", func() bool { return len(node.Troubles()) == 0 })
}

func TestANodeThatCannotWriteSaysSo(t *testing.T) {
	virtual.Test(t, testANodeThatCannotWriteSaysSo)
}

func testANodeThatCannotWriteSaysSo(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{})
	s.Stop(0)
	s.Stop(1)
	testnet.Eventually(t, "the trouble to show", func() bool { return troubled(s.Nodes[2], "cannot write") })
}

func TestBytesThatAreUnwantedAreHeldBackAndNoneIsLost(t *testing.T) {
	virtual.Test(t, testBytesThatAreUnwantedAreHeldBackAndNoneIsLost)
}

func testBytesThatAreUnwantedAreHeldBackAndNoneIsLost(t *testing.T) {
	const size = 100_000
	ctx := testservice.Context(t)
	var standing atomic.Uint32
	standing.Store(uint32(intake.Unwanted))
	handle := func(tx *wick.Tx) error {
		intake.SetStanding(tx, intake.Standing(standing.Load()))
		return testservice.Echo(tx)
	}
	step := func(tx *wick.Tx, _ []byte) ([]byte, error) { return nil, handle(tx) }
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: handle, Answer: step})
	session := must.Get(s.Dial(s.Source()))(t)
	testnet.Eventually(t, "the standing is in force", func() bool { return s.Nodes[0].Idle() == 1 })

	var streams []*wick.Stream
	for _, class := range []wick.Class{wick.Interactive, wick.Bulk} {
		stream := must.Get(session.OpenStream(ctx, class))(t)
		must.Get(stream.Write(make([]byte, size)))(t)
		streams = append(streams, stream)
	}
	testnet.Eventually(t, "the chat has been offered", func() bool { return session.Status().Streams[0].Sent > 0 })
	time.Sleep(time.Second) // for an acknowledgement that must not come
	for _, st := range session.Status().Streams {
		if st.Saved > 0 {
			t.Errorf("%d bytes of class %d were taken", st.Saved, st.Class)
		}
	}
	standing.Store(uint32(intake.Stranger))
	must.Get(s.Nodes[0].Call(ctx, session.ID(), nil))(t)
	for _, stream := range streams {
		stream.SetReadDeadline(time.Now().Add(testservice.Patience))
		must.Get(io.ReadFull(stream, make([]byte, size)))(t)
	}
}
