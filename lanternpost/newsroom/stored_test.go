package newsroom_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/rigs/yesterday"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A dayFolder makes up a day's segments when it is asked for them, until they are deleted.
type dayFolder struct {
	newsroom.Folder
	day            sync.Map // of yesterday.Conversation, by name
	onGet, whenPut atomic.Pointer[func()]
}

func (f *dayFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if _, loaded := f.day.Load(name); loaded {
		if once := f.onGet.Swap(nil); once != nil {
			(*once)()
		}
	}
	if c, loaded := f.day.Load(name); loaded {
		return newsroom.SegmentOf(c.(yesterday.Conversation)), nil
	}
	return f.Folder.Get(ctx, name, n)
}

func (f *dayFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	if each := f.whenPut.Load(); each != nil {
		defer (*each)()
	}
	return f.Folder.Put(ctx, name, n, part)
}

func (f *dayFolder) Delete(ctx context.Context, name string) error {
	f.day.Delete(name)
	return f.Folder.Delete(ctx, name)
}

// convertedDay returns a newsroom that has just begun to seal, and has so many folded conversations from before level 5.
func convertedDay(t testing.TB, count int) (*rig.Rig, *rig.Office, *dayFolder) {
	folder := &dayFolder{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	office := r.SealMessages(true)
	r.Rewrite(func(spool *replica.Replica) {
		for name, c := range newsroom.LoadDay(t, spool, count) {
			folder.day.Store(name, c)
		}
	})
	office.Publish(map[uint16][]string{0: {"ana"}})
	awaitSealable(t, r.Rooms[0])
	return r, office, folder
}

func awaitSealable(t testing.TB, room *newsroom.Newsroom) {
	go room.Watch(t.Context())
	testnet.Eventually(t, "the node has read its cell, and has the list", func() bool {
		_, whole := room.Catalogue().Cards(newsroom.Top)
		return whole && room.Node().Card().DelegatedSerial > 0
	})
}

func TestSealingWhatIsStoredOutlastsCrashes(t *testing.T) {
	virtual.Test(t, testSealingWhatIsStoredOutlastsCrashes)
}

func testSealingWhatIsStoredOutlastsCrashes(t *testing.T) {
	const count = 200
	r, office, folder := convertedDay(t, count)
	for range 3 {
		room := r.Rooms[0]
		var puts atomic.Int32
		midway := make(chan struct{})
		folder.whenPut.Store(new(func() {
			if puts.Add(1) == count/8 {
				close(midway)
			}
		}))
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() {
			room.SealStored(ctx)
			close(ended)
		}()
		select {
		case <-midway:
		case <-ended:
		}
		r.Stop(0)
		cancel()
		r.Restart(0)
		awaitSealable(t, r.Rooms[0])
	}
	if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Failed != nil || done.Waiting > 0 {
		t.Errorf("the last run has done %+v", done)
	}
	for c := range yesterday.Conversation(count) {
		var want []string
		for _, text := range c.Texts() {
			want = append(want, fmt.Sprintf("stored: %s", text))
		}
		id, _ := c.IDs()
		same(t, office.Editor("ana").Read(id), want...)
	}
}

func TestSealingLeavesALossThatABackupCanMend(t *testing.T) {
	virtual.Test(t, testSealingLeavesALossThatABackupCanMend)
}

func testSealingLeavesALossThatABackupCanMend(t *testing.T) {
	r, office, folder := convertedDay(t, 1)
	backup := maps.Collect(folder.day.Range)
	folder.day.Clear()
	id, _ := yesterday.Conversation(0).IDs()
	if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Sealed != 0 || !strings.Contains(done.Failed[id], "--archive-only") {
		t.Errorf("with a segment lost it has done %+v", done)
	}
	for name, c := range backup {
		folder.day.Store(name, c)
	}
	if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Sealed != 1 {
		t.Errorf("with the segment back it has done %+v", done)
	}
	var want []string
	for _, text := range yesterday.Conversation(0).Texts() {
		want = append(want, fmt.Sprintf("stored: %s", text))
	}
	same(t, office.Editor("ana").Read(id), want...)
}

func TestASegmentThatAnotherSealingHasReplacedIsNotCalledLost(t *testing.T) {
	virtual.Test(t, testASegmentThatAnotherSealingHasReplacedIsNotCalledLost)
}

func testASegmentThatAnotherSealingHasReplacedIsNotCalledLost(t *testing.T) {
	r, _, folder := convertedDay(t, 1)
	folder.onGet.Store(new(func() {
		r.Rooms[0].SealStored(t.Context())
		folder.day.Clear()
	}))
	if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Failed != nil {
		t.Errorf("it has done %+v", done)
	}
}

func TestSealingWaitsForAHistoryThatIsOnItsWayInTheClear(t *testing.T) {
	virtual.Test(t, testSealingWaitsForAHistoryThatIsOnItsWayInTheClear)
}

func testSealingWaitsForAHistoryThatIsOnItsWayInTheClear(t *testing.T) {
	sealWhileAHistoryWaits(t, false)
}

func TestSealingWaitsForAHistoryThatAnEarlierReleasePassedOver(t *testing.T) {
	virtual.Test(t, testSealingWaitsForAHistoryThatAnEarlierReleasePassedOver)
}

func testSealingWaitsForAHistoryThatAnEarlierReleasePassedOver(t *testing.T) {
	sealWhileAHistoryWaits(t, true)
}

func sealWhileAHistoryWaits(t *testing.T, markedEarlier bool) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	c := call(t, r, nil)
	for range 20 { // more than a source that reads nothing can save
		c.say(strings.Repeat(".", lanternpost.MaxText))
	}
	c.comeBack()
	testnet.Eventually(t, "more of the history is on the chat than the source can save", func() bool {
		h := c.head()
		return h.Owed && h.Out.Next*lanternpost.MaxText > limits.InteractiveWindow
	})
	r.SealMessages(true).Publish(map[uint16][]string{0: {"ana"}})
	awaitSealable(t, r.Rooms[0])
	for range 2 {
		if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Waiting != 1 {
			t.Fatalf("with the history in the spool it has done %+v", done)
		}
	}
	if markedEarlier {
		must.Succeed(t, r.Rooms[0].CallSealed(c.head().Session))
		if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Waiting != 1 {
			t.Errorf("after an earlier release's run it has done %+v", done)
		}
		return
	}
	testnet.Eventually(t, "the source has saved it", func() bool {
		must.Succeed(t, c.session.Update(t.Context(), func(tx *wick.Tx) error {
			chat := tx.Status().Streams[0].ID
			return tx.Release(chat, len(tx.Peek(chat)))
		}))
		return !c.head().Owed
	})
	if done := must.Get(r.Rooms[0].SealStored(t.Context()))(t); done.Sealed != 1 {
		t.Errorf("afterwards it has done %+v", done)
	}
}

// The reader has the old head, and its segment is gone by the time that it asks for it.
func TestNothingShowsAsLostWhileItIsBeingSealed(t *testing.T) {
	virtual.Test(t, testNothingShowsAsLostWhileItIsBeingSealed)
}

func testNothingShowsAsLostWhileItIsBeingSealed(t *testing.T) {
	r, _, folder := convertedDay(t, 1)
	room := r.Rooms[0]
	folder.onGet.Store(new(func() {
		room.SealStored(t.Context())
		folder.day.Clear()
	}))
	id, _ := yesterday.Conversation(0).IDs()
	entries := must.Get(room.History(t.Context(), id))(t)
	if len(entries) == 0 || slices.ContainsFunc(entries, func(e lanternpost.Entry) bool { return e.Format != lanternpost.StoredBody }) {
		t.Errorf("the history is %+v", entries)
	}
}
