package intake_test

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// visit has a new source open a stream, and returns it with the service's end.
func visit(t *testing.T, s *testservice.Service, session *wick.Session, class wick.Class) (own, served *wick.Stream) {
	own = must.Get(session.OpenStream(testservice.Context(t), class))(t)
	must.Get(own.Write([]byte("?")))(t)
	served = must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	expect(t, served, "?")
	return own, served
}

func TestBehindAcceptTheIdleAndTheDeadMakeWay(t *testing.T) {
	virtual.Test(t, testBehindAcceptTheIdleAndTheDeadMakeWay)
}

func testBehindAcceptTheIdleAndTheDeadMakeWay(t *testing.T) {
	h := &house{Service: testservice.Start(t, testnet.Options{}, intake.Config{Admit: 3}), t: t}
	sessions := dialAll(t, h.Service, sources(h.Service, 3)...)
	sessions[0].Close() // with no stream, so it is idle in half a minute
	visit(t, h.Service, sessions[1], wick.Interactive)
	visit(t, h.Service, sessions[2], wick.Interactive)
	h.leave(sessions[1])
	testnet.Eventually(t, "the first to be idle", func() bool { return h.Nodes[0].Idle() == 1 })
	h.Nodes[0].Age(sessions[0].ID(), time.Hour, 0)
	h.Nodes[0].Age(sessions[1].ID(), time.Hour, time.Hour)
	h.Nodes[0].Age(sessions[2].ID(), time.Hour, 0)
	for range 2 {
		must.Get(h.Dial(h.Source()))(t)
	}
	if !h.isOpen(sessions[2].ID()) {
		t.Error("one that was heard just now has made way")
	}
}

func TestBehindAcceptASourceThatIsKilledIsAwayInAMinute(t *testing.T) {
	virtual.Test(t, testBehindAcceptASourceThatIsKilledIsAwayInAMinute)
}

func testBehindAcceptASourceThatIsKilledIsAwayInAMinute(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	sessions := dialAll(t, s, sources(s, 2)...)
	_, quiet := visit(t, s, sessions[0], wick.Interactive)
	_, killed := visit(t, s, sessions[1], wick.Interactive)
	sessions[1].Close()
	time.Sleep(50 * time.Second) // of the sixty
	testnet.Eventually(t, "its absence to show", func() bool { return killed.Session().Status().Away })
	if quiet.Session().Status().Away {
		t.Error("one that is only quiet is away too")
	}
}

func TestASourceThatDoesNotReadLeavesRoomForOthers(t *testing.T) {
	virtual.Test(t, testASourceThatDoesNotReadLeavesRoomForOthers)
}

func testASourceThatDoesNotReadLeavesRoomForOthers(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 8})
	sessions := dialAll(t, s, sources(s, 2)...)
	var unread []*wick.Stream
	for range 4 {
		_, served := visit(t, s, sessions[0], wick.Bulk)
		unread = append(unread, served)
	}
	sessions[0].Close()
	for _, served := range unread {
		served.SetWriteDeadline(time.Now().Add(time.Second))
		served.Write(make([]byte, 4<<20)) // as much as there is room for
	}
	if held := s.Nodes[0].Buffered(); held > 1<<20 {
		t.Fatalf("one session holds %d bytes", held)
	}
	own, served := visit(t, s, sessions[1], wick.Bulk)
	go served.Write(make([]byte, 500_000)) // which is more than its share too
	own.SetReadDeadline(time.Now().Add(testservice.Patience))
	must.Get(io.ReadFull(own, make([]byte, 500_000)))(t)
}

func TestDownloadsThatAreNotReadLeaveRoomForASessionsOtherStreams(t *testing.T) {
	virtual.Test(t, testDownloadsThatAreNotReadLeaveRoomForASessionsOtherStreams)
}

func testDownloadsThatAreNotReadLeaveRoomForASessionsOtherStreams(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 512})
	session := dialAll(t, s, sources(s, 1)...)[0]
	var served []*wick.Stream
	for range 4 {
		_, st := visit(t, s, session, wick.Bulk)
		served = append(served, st)
	}
	session.Close()
	room := func(st *wick.Stream) (room int) {
		must.Succeed(t, st.Session().Update(t.Context(), func(tx *wick.Tx) error {
			status, _ := tx.Stream(st.ID())
			room = status.Room
			_, err := tx.Write(st.ID(), make([]byte, min(room, 1<<20)))
			return err
		}))
		return room
	}
	for _, st := range served[1:] {
		for room(st) > 0 {
		}
	}
	if left := room(served[0]); left < 32<<10 {
		t.Errorf("another stream may send %d bytes a round trip", left)
	}
}

// stepOfRecords returns a way to put some records of a size, in one step of a new session.
func stepOfRecords(t *testing.T) func(count, size int) error {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	_, served := visit(t, s, dialAll(t, s, sources(s, 1)...)[0], wick.Interactive)
	return func(count, size int) error {
		return served.Session().Update(t.Context(), func(tx *wick.Tx) error {
			for i := range count {
				tx.Put("t/"+strconv.Itoa(i), make([]byte, size))
			}
			return nil
		})
	}
}

// One that the store refuses stops the session, and with it every other step of its pass.
func TestAStepOfVeryManySmallRecordsFailsAlone(t *testing.T) {
	virtual.Test(t, testAStepOfVeryManySmallRecordsFailsAlone)
}

func testAStepOfVeryManySmallRecordsFailsAlone(t *testing.T) {
	put := stepOfRecords(t)
	if err := put(100_000, 0); err == nil || errors.Is(err, wick.ErrNotSaved) {
		t.Fatalf("the step gives %v", err)
	}
	must.Succeed(t, put(1, 0))
}

func TestAStepOfNearly5MiBInSmallRecordsIsSaved(t *testing.T) {
	virtual.Test(t, testAStepOfNearly5MiBInSmallRecordsIsSaved)
}

func testAStepOfNearly5MiBInSmallRecordsIsSaved(t *testing.T) {
	must.Succeed(t, stepOfRecords(t)(5000, 1<<10))
}

func TestAnyStepOfUnder5MiBIsSaved(t *testing.T) {
	if known.Bug(t, "996", "more records than the spool can save at once") {
		return
	}
	virtual.Test(t, func(t *testing.T) { must.Succeed(t, stepOfRecords(t)(60_000, 0)) })
}

func TestAStepOfTooManyRecordsSaysToSplitIt(t *testing.T) {
	virtual.Test(t, testAStepOfTooManyRecordsSaysToSplitIt)
}

func testAStepOfTooManyRecordsSaysToSplitIt(t *testing.T) {
	put := stepOfRecords(t)
	if err := put(60_000, 0); !strings.Contains(fmt.Sprint(err), "split it") {
		t.Errorf("the step gives %v", err)
	}
	must.Succeed(t, put(45_000, 0))
}
