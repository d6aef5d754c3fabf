package newsroom_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// openIn begins under a secret, or returns to it, starting in one cell.
func openIn(r *rig.Rig, cell wick.Cell, secret lanternpost.Secret, returning bool) *rig.Source {
	return r.Open(lanternpost.Config{Wick: wick.Config{Cell: &cell}, Secret: secret, Return: returning})
}

// A census is what one cell's Watch has shown.
type census struct{ *newsroom.Catalogue }

func watch(t *testing.T, room *newsroom.Newsroom) census {
	go room.Watch(t.Context())
	return census{room.Catalogue()}
}

// count returns how many conversations there are, or -1 until all are known.
func (c census) count() int {
	cards, whole := c.Cards(newsroom.Top)
	if !whole {
		return -1
	}
	return len(slices.Collect(cards))
}

func TestAConversationIsReachedFromEveryCell(t *testing.T) {
	virtual.Test(t, testAConversationIsReachedFromEveryCell)
}

func testAConversationIsReachedFromEveryCell(t *testing.T) {
	r := rig.StartCells(t, 3, 1, newsroom.Config{})
	ctx := t.Context()
	s := r.BeginIn(1)
	s.Say("tip")
	content := bytes.Repeat([]byte("memo"), 5000)
	document := must.Get(s.Upload(ctx, "", "memo.txt", bytes.NewReader(content)))(t)
	reply(t, r.Rooms[0], s.ID, "one")
	reply(t, r.Rooms[2], s.ID, "two")
	agree(t, r.Rooms[2], s, []string{"tip"}, []string{"one", "two"})

	back := openIn(r, 2, s.Config.Secret, true)
	must.Succeed(t, back.WaitReady(ctx))
	if cell := back.Session().ID().Cell(); cell != 1 {
		t.Fatalf("the source came back in cell %d", cell)
	}
	back.Resume()
	back.Say("back")
	reply(t, r.Rooms[0], s.ID, "three")
	agree(t, r.Rooms[2], back, []string{"tip", "back"}, []string{"one", "two", "three"})
	testnet.Eventually(t, "the wrong cell has kept nothing", func() bool {
		return must.Get(cellState.Ask(ctx, r.Rooms[2].Node(), 2, fanout.None{}))(t).Sessions == 0
	})

	history := must.Get(r.Rooms[0].History(ctx, s.ID))(t)
	position := slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Kind == document.Kind })
	_, reader, err := r.Rooms[0].Document(ctx, s.ID, position)
	must.Succeed(t, err)
	if !bytes.Equal(must.Get(io.ReadAll(reader))(t), content) {
		t.Error("the document came back changed")
	}

	must.Succeed(t, r.Rooms[0].Delete(ctx, s.ID))
	for cell, room := range r.Rooms {
		if _, err := room.Look(ctx, s.ID); !errors.Is(err, newsroom.ErrNotFound) {
			t.Errorf("after the deletion, cell %d gives %v", cell, err)
		}
	}
	if err := openIn(r, 0, s.Config.Secret, true).WaitReady(ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return to the deleted conversation gives %v", err)
	}
}

func TestASilentCellStallsOnlyItsOwnConversations(t *testing.T) {
	virtual.Test(t, testASilentCellStallsOnlyItsOwnConversations)
}

func testASilentCellStallsOnlyItsOwnConversations(t *testing.T) {
	r := rig.StartCells(t, 3, 1, newsroom.Config{})
	ctx := t.Context()
	stalled := r.BeginIn(2)
	well := r.BeginIn(1)
	for _, s := range []*rig.Source{stalled, well} {
		s.Say("tip")
		must.Succeed(t, s.WaitSent(ctx))
	}
	r.Stop(2)
	waiting := openIn(r, 0, stalled.Config.Secret, true)

	reply(t, r.Rooms[0], r.BeginIn(1).ID, "welcome")
	back := openIn(r, 0, well.Config.Secret, true)
	must.Succeed(t, back.WaitReady(ctx))
	reply(t, r.Rooms[0], well.ID, "one")
	agree(t, r.Rooms[0], back, []string{"tip"}, []string{"one"})

	_, err := r.Rooms[1].Look(ctx, stalled.ID)
	if silent, _ := errors.AsType[fanout.Silence](err); !slices.Equal(silent, fanout.Silence{2}) {
		t.Errorf("looking for the silent cell's conversation gives %v", err)
	}
	briefly, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if err := waiting.WaitReady(briefly); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a return to the silent cell's conversation gives %v", err)
	}

	r.Restart(2)
	must.Succeed(t, waiting.WaitReady(ctx))
	reply(t, r.Rooms[1], stalled.ID, "at last")
	agree(t, r.Rooms[0], waiting, []string{"tip"}, []string{"at last"})
}

// A hello in a cell that the source then left would begin a second conversation under its codename.
func TestASourceThatMayLeaveACellSaysNothingThere(t *testing.T) {
	virtual.Test(t, testASourceThatMayLeaveACellSaysNothingThere)
}

func testASourceThatMayLeaveACellSaysNothingThere(t *testing.T) {
	service := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	cfg := service.Source()
	cfg.HandleEarly = true
	opening := make(chan bool, 1)
	cfg.Handle = func(tx *wick.Tx) error {
		if tx.First() {
			opening <- tx.Status().State == wick.Opening
		}
		return nil
	}
	must.Get(service.Dial(cfg))(t)
	if <-opening {
		t.Error("it may write while it is still opening")
	}
}

var cellState = intake.Method[fanout.None, cells.State](cells.MethodState)

func TestAConversationIsFoundInASlowCell(t *testing.T) {
	virtual.Test(t, testAConversationIsFoundInASlowCell)
}

func testAConversationIsFoundInASlowCell(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(1)
	s.Say("tip")
	agree(t, r.Rooms[1], s, []string{"tip"}, nil)
	claim := map[string]any{"Box": s.Box()}
	intake.Method[any, any]("newsroom.search/1").Serve(r.Rooms[1].Node(), func(context.Context, any) (any, error) {
		time.Sleep(fanout.Patience + 500*time.Millisecond)
		return claim, nil
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Get(r.Rooms[0].Look(ctx, s.ID))(t)
	must.Succeed(t, openIn(r, 0, s.Config.Secret, true).WaitReady(ctx))
}

// The return is still waiting in a cell that is not its own, when that goes down.
func TestAReturnLeavesACellThatGoesDown(t *testing.T) {
	virtual.Test(t, testAReturnLeavesACellThatGoesDown)
}

func testAReturnLeavesACellThatGoesDown(t *testing.T) {
	r := rig.StartCells(t, 3, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	s := r.BeginIn(2)
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))
	r.Stop(2)
	back := openIn(r, 0, s.Config.Secret, true)
	first := back.Session()
	r.Stop(0)
	testnet.Eventually(t, "the return to move", func() bool { return back.Session() != first })

	r.Restart(2)
	must.Succeed(t, back.WaitReady(ctx))
	agree(t, r.Rooms[2], back, []string{"tip"}, nil)
}

func TestAReturnToAnEmptyConversationWaitsForNoOtherCell(t *testing.T) {
	virtual.Test(t, testAReturnToAnEmptyConversationWaitsForNoOtherCell)
}

func testAReturnToAnEmptyConversationWaitsForNoOtherCell(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(0)
	s.Close()
	r.Stop(1)
	must.Succeed(t, openIn(r, 0, s.Config.Secret, true).WaitReady(testservice.Context(t)))
}

// backUpAConversation starts two cells, and makes a backup of cell 1, which has one.
func backUpAConversation(t *testing.T) (r *rig.Rig, old *rig.Source, restore func()) {
	r = rig.StartCells(t, 2, 1, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	watch(t, r.Rooms[0])
	watch(t, r.Rooms[1])
	old = r.BeginIn(1)
	old.Say("old")
	must.Succeed(t, old.WaitSent(t.Context()))
	return r, old, r.EndLog(1)
}

// Nor does a restart bring the wait back.
func TestARestoredCellThatHasHeardFromTheOthersServesWithoutThem(t *testing.T) {
	virtual.Test(t, testARestoredCellThatHasHeardFromTheOthersServesWithoutThem)
}

func testARestoredCellThatHasHeardFromTheOthersServesWithoutThem(t *testing.T) {
	r, kept, restore := backUpAConversation(t)
	ctx := testservice.Context(t)
	kept.Close()
	restore()
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "the cells have compared", r.Rooms[1].HasCompared)
	r.Stop(0)
	r.Restart(1)
	watch(t, r.Rooms[1])
	back := openIn(r, 1, kept.Config.Secret, true)
	must.Succeed(t, back.WaitReady(ctx))
	agree(t, r.Rooms[1], back, []string{"old"}, nil)
}

// beginAgainAfterABackup has a conversation of cell 1 deleted after that cell's backup, and its source begin again in cell 0.
func beginAgainAfterABackup(t *testing.T) (r *rig.Rig, old, inUse *rig.Source, restore func()) {
	r, old, restore = backUpAConversation(t)
	old.Close()
	expire(testservice.Context(t), t, r, old)
	inUse = openIn(r, 0, old.Config.Secret, false)
	inUse.Say("new")
	must.Succeed(t, inUse.WaitSent(testservice.Context(t)))
	return r, old, inUse, restore
}

func TestAConversationThatARestoreBringsBackLeavesTheCodenameToTheOneInUse(t *testing.T) {
	virtual.Test(t, testAConversationThatARestoreBringsBackLeavesTheCodenameToTheOneInUse)
}

func testAConversationThatARestoreBringsBackLeavesTheCodenameToTheOneInUse(t *testing.T) {
	r, old, inUse, restore := beginAgainAfterABackup(t)
	ctx := testservice.Context(t)
	restore()
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "the deleted one is set apart", func() bool { return must.Get(r.Rooms[1].Look(ctx, old.ID))(t).Apart })
	agree(t, r.Rooms[1], inUse, []string{"new"}, nil)
	must.Succeed(t, inUse.Void(ctx))
	if err := openIn(r, 1, old.Config.Secret, true).WaitReady(ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return by the void codename gives %v", err)
	}
}

// The other cell is down, so that the two cannot yet compare.
func TestAReturnToARestoredCellIsNotGivenADeletedConversationForTheOneInUse(t *testing.T) {
	virtual.Test(t, testAReturnToARestoredCellIsNotGivenADeletedConversationForTheOneInUse)
}

func testAReturnToARestoredCellIsNotGivenADeletedConversationForTheOneInUse(t *testing.T) {
	r, old, inUse, restore := beginAgainAfterABackup(t)
	ctx := testservice.Context(t)
	r.Stop(0)
	restore()
	watch(t, r.Rooms[1])
	back := openIn(r, 1, old.Config.Secret, true)
	briefly, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if err := back.WaitReady(briefly); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the return gives %v", err)
	}
	r.Restart(0)
	watch(t, r.Rooms[0])
	must.Succeed(t, back.WaitReady(ctx))
	if back.ID != inUse.ID {
		t.Error("the source has returned to the deleted one")
	}
}

// The source's folder has its cell. So it waits, and no other cell comes to have its codename too.
func TestASourceWhoseCellIsLostBeginsInNoOther(t *testing.T) {
	virtual.Test(t, testASourceWhoseCellIsLostBeginsInNoOther)
}

func testASourceWhoseCellIsLostBeginsInNoOther(t *testing.T) {
	r, s, restore := backUpAConversation(t)
	ctx := testservice.Context(t)
	expire(ctx, t, r, s)
	failsOpenly(t, s.Session())
	s.Config.Wick.Cell = nil
	s.Resume()
	must.Succeed(t, s.Reconnect(ctx))
	if err := s.WaitReady(ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatalf("a return to the deleted conversation gives %v", err)
	}
	r.Stop(1)
	begun := make(chan error, 1)
	go func() { begun <- s.BeginAgain(ctx) }()
	time.Sleep(2 * time.Second) // several openings' time
	restore()
	watch(t, r.Rooms[1])
	must.Succeed(t, <-begun)
	was := s.ID
	must.Succeed(t, s.WaitReady(ctx))
	if count := (census{r.Rooms[0].Catalogue()}).count(); s.ID != was || count != 0 {
		t.Errorf("it has another conversation than the one that is back, and the other cell has %d", count)
	}
}

func TestAnIDNeverNamesAnotherConversation(t *testing.T) {
	virtual.Test(t, testAnIDNeverNamesAnotherConversation)
}

func testAnIDNeverNamesAnotherConversation(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	old := r.BeginIn(1)
	must.Succeed(t, r.Rooms[0].Delete(ctx, old.ID))
	anew := openIn(r, 1, old.Config.Secret, false)
	anew.Say("new")
	must.Succeed(t, errors.Join(anew.WaitReady(ctx), anew.WaitSent(ctx)))
	for _, room := range r.Rooms {
		for _, id := range []lanternpost.ID{old.ID, old.Config.Secret.ID()} {
			_, sent := room.Send(ctx, id, newsroom.Message{Text: []byte("to the old")})
			for _, err := range []error{sent, room.Change(ctx, id, newsroom.Change{Spam: new(true)}), room.Delete(ctx, id)} {
				if !errors.Is(err, newsroom.ErrNotFound) {
					t.Errorf("an act on the old conversation gives %v", err)
				}
			}
		}
	}
	agree(t, r.Rooms[0], anew, []string{"new"}, nil)
}

// An earlier release's backup has a conversation in another box, if its source has returned since.
func TestAConversationIsFoundThatARestoreHasPutInAnotherBox(t *testing.T) {
	virtual.Test(t, testAConversationIsFoundThatARestoreHasPutInAnotherBox)
}

func testAConversationIsFoundThatARestoreHasPutInAnotherBox(t *testing.T) {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(0)
	former := s.Box()
	former[5]++
	newsroom.Remember(r.Rooms[1], s.ID, former)
	must.Get(r.Rooms[1].Look(t.Context(), s.ID))(t)
}
