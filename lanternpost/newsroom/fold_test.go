package newsroom_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A talk is a conversation, and all that has been said in it.
type talk struct {
	*rig.Source
	t              *testing.T
	source, editor []string
}

func startFolding(t *testing.T, nodes int) (*rig.Rig, *switchedArchive) {
	archive := &switchedArchive{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, nodes, 0, newsroom.Config{Archive: archive, FoldAfter: time.Millisecond})
	for _, room := range r.Rooms {
		watch(t, room)
	}
	return r, archive
}

// exchange has each side send a message of 600 bytes.
func (c *talk) exchange(room *newsroom.Newsroom) {
	c.source = append(c.source, fmt.Sprint("tip ", len(c.source), strings.Repeat(".", 600)))
	c.editor = append(c.editor, fmt.Sprint("reply ", len(c.editor), strings.Repeat(".", 600)))
	c.Say(c.source[len(c.source)-1])
	reply(c.t, room, c.ID, c.editor[len(c.editor)-1])
}

// fold waits until no message is left in the spool.
func (c *talk) fold(room *newsroom.Newsroom) {
	c.t.Helper()
	must.Succeed(c.t, c.WaitSent(c.t.Context()))
	testnet.Eventually(c.t, "all is folded", func() bool {
		for r := range room.Node().Records(c.t.Context(), c.Box(), "log/") {
			if bytes.Contains(r.Value, []byte("....")) {
				return false
			}
		}
		return true
	})
}

func (c *talk) comeBack(r *rig.Rig) {
	c.Close()
	c.Source = r.Open(lanternpost.Config{Secret: c.Config.Secret, Return: true})
	must.Succeed(c.t, c.WaitReady(c.t.Context()))
}

func kinds(t *testing.T, room *newsroom.Newsroom, id lanternpost.ID) (initials string) {
	for e := range room.Entries(t.Context(), must.Get(room.Look(t.Context(), id))(t), 0) {
		initials += e.Kind.String()[:1]
	}
	return initials
}

func TestNobodyCanTellThatHistoryIsFolded(t *testing.T) {
	virtual.Test(t, testNobodyCanTellThatHistoryIsFolded)
}

func testNobodyCanTellThatHistoryIsFolded(t *testing.T) {
	r, archive := startFolding(t, 1)
	room := r.Rooms[0]
	ctx := t.Context()
	c := &talk{Source: r.Begin(), t: t}
	began := time.Now().Add(-time.Minute)
	content := upload(t, c.Source, 1000)
	for range 10 { // more than the chat's window, which a return must get through
		c.source = append(c.source, strings.Repeat(".", lanternpost.MaxText))
		c.Say(c.source[0])
	}
	for range 20 {
		c.exchange(room)
	}
	c.fold(room)
	c.comeBack(r)
	reply(t, room, c.ID, c.editor[0]) // a late retry
	c.exchange(room)
	agree(t, room, c.Source, c.source, c.editor)
	download(t, room, c.ID, 0, content)
	for _, e := range must.Get(room.History(ctx, c.ID))(t) {
		if e.DayOnly || e.Time.Before(began) || e.Time.After(time.Now().Add(time.Minute)) {
			t.Errorf("entry %d has the time %v", e.Position, e.Time)
		}
	}

	must.Succeed(t, c.End(ctx))
	testnet.Eventually(t, "an ended conversation has no page", func() bool { return records(t, room, c.Box(), "log/") == 0 })
	must.Succeed(t, room.Blur(ctx, time.Now().Add(48*time.Hour)))
	if history := must.Get(room.History(ctx, c.ID))(t); !history[0].DayOnly {
		t.Error("a folded entry keeps its time of day")
	}
	must.Succeed(t, room.Delete(ctx, c.ID))
	nothingLeft(t, room, c.Box())
	if archive.parts() > 0 {
		t.Errorf("%d parts are left", archive.parts())
	}
}

func TestChatGoesOnWhileTheArchiveIsDown(t *testing.T) {
	virtual.Test(t, testChatGoesOnWhileTheArchiveIsDown)
}

func testChatGoesOnWhileTheArchiveIsDown(t *testing.T) {
	r, archive := startFolding(t, 1)
	room := r.Rooms[0]
	c := &talk{Source: r.Begin(), t: t}
	c.exchange(room)
	c.fold(room)
	archive.down.Store(true)
	c.exchange(room)
	must.Succeed(t, c.WaitSent(t.Context()))
	testnet.Eventually(t, "the reply arrives", func() bool { return len(must.Get(c.History(t.Context()))(t)) == 4 })
	testnet.Eventually(t, "the trouble shows", func() bool { return troubled(room, "archive") })
	if got := kinds(t, room, c.ID); got != "uuse" && got != "uues" {
		t.Errorf("editors see %q, want two entries unavailable, and the two new ones", got)
	}
	if _, err := room.History(t.Context(), c.ID); !errors.Is(err, newsroom.ErrArchive) {
		t.Errorf("the whole history: %v", err)
	}
	archive.down.Store(false)
	c.fold(room)
	agree(t, room, c.Source, c.source, c.editor)
}

func TestAReconnectionFetchesWhatAnOutageLeftOut(t *testing.T) {
	virtual.Test(t, testAReconnectionFetchesWhatAnOutageLeftOut)
}

func testAReconnectionFetchesWhatAnOutageLeftOut(t *testing.T) {
	r, archive := startFolding(t, 1)
	room := r.Rooms[0]
	c := &talk{Source: r.Begin(), t: t}
	c.exchange(room)
	c.fold(room)
	archive.down.Store(true)
	c.comeBack(r)
	if !c.Status(t.Context()).Unavailable {
		t.Fatal("nothing was left out")
	}
	archive.down.Store(false)
	testnet.Eventually(t, "the archive to be read", func() bool { return !strings.Contains(kinds(t, room, c.ID), "u") })
	must.Succeed(t, c.Reconnect(t.Context()))
	must.Succeed(t, c.WaitReady(t.Context()))
	if history := must.Get(c.History(t.Context()))(t); len(history) != 2 || c.Status(t.Context()).Unavailable {
		t.Errorf("the source has %d entries", len(history))
	}
}

func TestADamagedSegmentIsNamedAndCostsOnlyItself(t *testing.T) {
	virtual.Test(t, testADamagedSegmentIsNamedAndCostsOnlyItself)
}

func testADamagedSegmentIsNamedAndCostsOnlyItself(t *testing.T) {
	r, archive := startFolding(t, 1)
	room := r.Rooms[0]
	c := &talk{Source: r.Begin(), t: t}
	for i := range 4 {
		c.Say(fmt.Sprint(i, strings.Repeat(".", 300+100*i)))
		c.fold(room)
	}
	paths := files(string(archive.Folder))
	size := func(path string) int { return len(must.Get(os.ReadFile(path))(t)) }
	slices.SortFunc(paths, func(a, b string) int { return size(a) - size(b) })
	must.Succeed(t, errors.Join(os.Truncate(paths[0], 100), os.Remove(paths[2])))

	history := must.Get(room.History(t.Context(), c.ID))(t)
	name := strings.Fields(string(history[0].Text))[4]
	if got := kinds(t, room, c.ID); got != "lsls" || !strings.HasSuffix(paths[0], name) {
		t.Errorf("editors see %q, and are told %q", got, history[0].Text)
	}
	c.comeBack(r)
	got := ""
	for _, e := range must.Get(c.History(t.Context()))(t) {
		got += fmt.Sprintf("%d:%.1s ", e.Seq, e.Text)
	}
	if lost, _, _ := c.HistoryGaps(t.Context()); got != "1:1 3:3 " || !lost {
		t.Errorf("the source sees %q, and is told of a loss: %v", got, lost)
	}
}

func TestNothingLeavesForAnArchiveThatForgets(t *testing.T) {
	virtual.Test(t, testNothingLeavesForAnArchiveThatForgets)
}

func testNothingLeavesForAnArchiveThatForgets(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: forgetfulArchive{newsroom.Folder(t.TempDir())}, FoldAfter: time.Millisecond})
	room := r.Rooms[0]
	watch(t, room)
	c := &talk{Source: r.Begin(), t: t}
	c.exchange(room)
	testnet.Eventually(t, "the trouble shows", func() bool { return troubled(room, "archive") })
	agree(t, room, c.Source, c.source, c.editor)
}

func TestASegmentThatLandsAfterItsDeletionIsRemoved(t *testing.T) {
	virtual.Test(t, testASegmentThatLandsAfterItsDeletionIsRemoved)
}

func testASegmentThatLandsAfterItsDeletionIsRemoved(t *testing.T) {
	archive := slowArchive{newsroom.Folder(t.TempDir()), make(chan struct{})}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive, FoldAfter: time.Millisecond})
	watch(t, r.Rooms[0])
	s := r.Begin()
	s.Say(strings.Repeat(".", 1000))
	<-archive.put
	must.Succeed(t, r.Rooms[0].Delete(t.Context(), s.ID))
	archive.put <- struct{}{}
	<-archive.put
	testnet.Eventually(t, "the archive is empty", func() bool { return len(files(string(archive.Folder))) == 0 })
}

// Sources talk and return, editors write and read, and the nodes stop in turn, while all is folded as soon as it can be.
func TestFoldingThroughFailoversAndReturns(t *testing.T) {
	virtual.Test(t, testFoldingThroughFailoversAndReturns)
}

func testFoldingThroughFailoversAndReturns(t *testing.T) {
	r, archive := startFolding(t, 3)
	talks := make([]*talk, 8)
	for down := range 3 {
		room := r.Rooms[(down+1)%3]
		var begun, done sync.WaitGroup
		begun.Add(len(talks))
		for i := range talks {
			done.Go(func() {
				if talks[i] == nil {
					talks[i] = &talk{Source: r.Begin(), t: t}
				} else if i%2 == 0 {
					talks[i].comeBack(r)
				}
				for round := range 20 {
					if round == 5 {
						begun.Done()
					}
					talks[i].exchange(room)
					if got := kinds(t, room, talks[i].ID); strings.Trim(got, "se") != "" {
						t.Errorf("editors see %q", got)
					}
					time.Sleep(100 * time.Millisecond) // so that several folds fall within the talk
				}
				must.Succeed(t, talks[i].WaitSent(t.Context()))
			})
		}
		begun.Wait()
		r.Stop(down)
		done.Wait()
		r.Restart(down)
		watch(t, r.Rooms[down])
	}
	for i, c := range talks {
		c.fold(r.Rooms[0])
		agree(t, r.Rooms[i%3], c.Source, c.source, c.editor)
	}
	t.Logf("%d segments", archive.parts())
}

// A denyingFolder keeps each part, and says that it has failed.
type denyingFolder struct{ newsroom.Folder }

func (f denyingFolder) Put(ctx context.Context, name string, n int, part []byte) error {
	return errors.Join(f.Folder.Put(ctx, name, n, part), errors.New("it has failed"))
}

func TestAFirstSegmentThatWasNeverListedGoesWithItsConversation(t *testing.T) {
	virtual.Test(t, testAFirstSegmentThatWasNeverListedGoesWithItsConversation)
}

func testAFirstSegmentThatWasNeverListedGoesWithItsConversation(t *testing.T) {
	folder := t.TempDir()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: denyingFolder{newsroom.Folder(folder)}, FoldAfter: time.Millisecond})
	watch(t, r.Rooms[0])
	s := r.Begin()
	s.Say(strings.Repeat("tip ", 200))
	testnet.Eventually(t, "the archive has it", func() bool { return len(files(folder)) > 0 })
	r.Restart(0) // with no Watch, so that nothing is folded any more
	must.Succeed(t, r.Rooms[0].Delete(t.Context(), s.ID))
	testnet.Eventually(t, "the archive is empty", func() bool { return len(files(folder)) == 0 })
}

func TestManySegmentsAreReadInOrderFromAnyPosition(t *testing.T) {
	virtual.Test(t, testManySegmentsAreReadInOrderFromAnyPosition)
}

func testManySegmentsAreReadInOrderFromAnyPosition(t *testing.T) {
	r, archive := startFolding(t, 1)
	c := &talk{Source: r.Begin(), t: t}
	for i := range 48 {
		c.source = append(c.source, fmt.Sprint(i, strings.Repeat(".", lanternpost.MaxText-2)))
		c.Say(c.source[i])
	}
	c.fold(r.Rooms[0])
	if archive.parts() < 8 {
		t.Fatalf("there are only %d segments", archive.parts())
	}
	for from := 0; from < len(c.source); from += 9 {
		var texts []string
		for e, err := range r.Rooms[0].Log(t.Context(), c.Box(), from) {
			must.Succeed(t, err)
			texts = append(texts, string(e.Text))
		}
		if strings.Join(texts, " ") != strings.Join(c.source[from:], " ") {
			t.Errorf("from %d, %d other entries were read", from, len(texts))
		}
	}
}
