package newsroom_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/cells"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/format"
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

func (c census) of(session wick.SessionID) (id lanternpost.ID) {
	cards, _ := c.Cards(newsroom.Top)
	for card := range cards {
		if card.Session == session {
			id = card.ID
		}
	}
	return id
}

func TestAConversationIsReachedFromEveryCell(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 3, 1, newsroom.Config{})
	ctx := t.Context()
	s := r.BeginIn(1)
	s.Say("tip")
	content := bytes.Repeat([]byte("memo"), 5000)
	document := must.Get(s.Upload(ctx, "", "memo.txt", bytes.NewReader(content)))(t)
	reply(t, r.Rooms[0], s.ID, "one")
	reply(t, r.Rooms[2], s.ID, "two")
	agree(t, r.Rooms[2], s, []string{"tip"}, []string{"one", "two"})

	// Cells 0 and 2 now remember a session that the return replaces.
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
	t.Parallel()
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

func TestTwoCellsWithOneCodename(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := t.Context()
	begin := func(cell wick.Cell, secret lanternpost.Secret, text string) *rig.Source {
		s := openIn(r, cell, secret, false)
		must.Succeed(t, s.WaitReady(ctx))
		if text != "" {
			s.Say(text)
			must.Succeed(t, s.WaitSent(ctx))
		}
		testnet.Eventually(t, "its cell has it", func() bool { return must.Get(r.Rooms[cell].Holds(ctx, s.ID))(t) })
		return s
	}
	twice := lanternpost.Secret{1}
	first := begin(1, twice, "first")
	second := begin(0, twice, "second")
	reply(t, r.Rooms[0], second.ID, "to the second")

	cell0 := watch(t, r.Rooms[0])
	watch(t, r.Rooms[1])
	var apart lanternpost.ID
	testnet.Eventually(t, "the later has yielded", func() bool {
		apart = cell0.of(second.Session().ID())
		return apart != second.ID && apart != lanternpost.ID{}
	})
	reply(t, r.Rooms[0], first.ID, "to the first")
	agree(t, r.Rooms[0], first, []string{"first"}, []string{"to the first"})

	kept := must.Get(r.Rooms[1].History(ctx, apart))(t)
	if len(kept) != 3 || string(kept[0].Text) != "second" || string(kept[1].Text) != "to the second" || kept[2].Kind != lanternpost.Note {
		t.Errorf("the conversation that was set apart has %v", kept)
	}
	back := openIn(r, 0, twice, true)
	must.Succeed(t, back.WaitReady(ctx))
	agree(t, r.Rooms[0], back, []string{"first"}, []string{"to the first"})
}

// A hello in a cell that the source then left would begin a twin, which could take replies that never arrive.
func TestASourceThatMayLeaveACellSaysNothingThere(t *testing.T) {
	t.Parallel()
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

// A cell that wakes from a pause reads the hellos of sources that have since moved to another.
func TestAHelloThatIsReadLateEndsNoLiveSession(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := t.Context()
	var hello format.Hello
	dial := func(cell wick.Cell) *wick.Session {
		session := must.Get(wick.Dial(ctx, r.Address, wick.Config{Network: r.Network, Dir: t.TempDir(), Key: [32]byte{1}, Cell: &cell}))(t)
		t.Cleanup(func() { session.Close() })
		return session
	}
	greet := func(session *wick.Session) {
		chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
		must.Get(chat.Write(format.Encode(hello)))(t)
		room := r.Rooms[session.ID().Cell()]
		testnet.Eventually(t, "its cell has it", func() bool { return must.Get(room.Holds(ctx, hello.Proof.ID()))(t) })
	}
	givenUp := dial(0)
	live := dial(1)
	greet(live)
	greet(givenUp)

	r.Restart(0) // the order of the openings must outlast that
	watch(t, r.Rooms[0])
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "one has yielded", func() bool { return givenUp.Err() != nil || live.Err() != nil })
	if err := live.Err(); err != nil {
		t.Errorf("the session that the source moved to: %v", err)
	}
}

var cellState = intake.Method[fanout.None, cells.State](cells.MethodState)

func TestAConversationIsFoundInASlowCell(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(1)
	s.Say("tip")
	agree(t, r.Rooms[1], s, []string{"tip"}, nil)
	claim := map[string]any{"Session": s.Session().ID()}
	intake.Method[lanternpost.ID, any]("newsroom.claim").Serve(r.Rooms[1].Node(), func(context.Context, lanternpost.ID) (any, error) {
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
	t.Parallel()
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

// The source gave up a beginning, whose hello came only after it had been told that its codename is unknown.
func TestABlankTwinGivesWayThoughItIsTheEarlier(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := t.Context()
	givenUp := r.BeginIn(0)
	givenUp.Close()
	s := openIn(r, 1, givenUp.Config.Secret, false)
	s.Say("tip")
	must.Succeed(t, s.WaitSent(ctx))

	watch(t, r.Rooms[0])
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "one has yielded", func() bool { return s.Session().Err() != nil || !must.Get(r.Rooms[0].Holds(ctx, s.ID))(t) })
	must.Succeed(t, s.Session().Err())
	reply(t, r.Rooms[0], s.ID, "thanks")
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"thanks"})
}

// The same two beginnings. The cells never meet, since the one with the tip is down when the other comes back.
func TestADeletionBesideABlankTwinHoldsOrIsRefused(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := t.Context()
	s := beginTwice(t, r)
	r.Stop(1)

	briefly, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	refused := r.Rooms[0].Delete(briefly, s.ID)
	r.Restart(1)
	if refused == nil && must.Get(r.Rooms[1].Holds(ctx, s.ID))(t) {
		t.Error("the deletion was confirmed, and the tip is still there")
	}
}

// beginTwice leaves a blank twin in cell 0, and returns the source whose tip is in cell 1. Nothing has yet compared the cells.
func beginTwice(t *testing.T, r *rig.Rig) *rig.Source {
	var secret lanternpost.Secret
	rand.Read(secret[:])
	givenUp := openIn(r, 0, secret, false) // no editor looks at it, which might hail its source
	testnet.Eventually(t, "its cell has it", func() bool { return must.Get(r.Rooms[0].Holds(t.Context(), givenUp.ID))(t) })
	givenUp.Close()
	s := openIn(r, 1, secret, false)
	s.Say("tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	testnet.Eventually(t, "its cell has it", func() bool { return must.Get(r.Rooms[1].Holds(t.Context(), s.ID))(t) })
	return s
}

func TestABlankTwinTakesNoReplyAndNoRestriction(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	answered := beginTwice(t, r)
	reply(t, r.Rooms[0], answered.ID, "thanks")
	if v := must.Get(r.Rooms[1].Look(ctx, answered.ID))(t); !v.Answered() {
		t.Error("the reply was confirmed, and is not with the tip")
	}

	restricted := beginTwice(t, r)
	must.Succeed(t, r.Rooms[0].Change(ctx, restricted.ID, newsroom.Change{Editors: &[]string{"ada"}}))
	if v := must.Get(r.Rooms[1].Look(ctx, restricted.ID))(t); !v.Restricted() {
		t.Error("the restriction was confirmed, and every editor sees the tip")
	}
}

// Nobody can tell this twin from a conversation whose source began, said nothing, and left.
func TestAReturnBesideABlankTwinBringsTheTipOrWaits(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	s := beginTwice(t, r)
	r.Stop(1)
	back := openIn(r, 0, s.Config.Secret, true)
	if v, err := r.Rooms[0].Look(ctx, s.ID); err == nil { // which takes 20 s
		t.Errorf("an editor is shown %d entries", v.Entries)
	}
	r.Restart(1)
	must.Succeed(t, back.WaitReady(ctx))
	if len(must.Get(back.History(ctx))(t)) == 0 {
		t.Fatal("the source is shown an empty history")
	}
	agree(t, r.Rooms[0], back, []string{"tip"}, nil)
}

// The cells are all up, and have yet to compare their lists.
func TestAReturnFindsItsTipPastABlankTwin(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 3, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	for _, cell := range []wick.Cell{0, 2, 2, 2} { // the third asks both, and either may answer first
		back := openIn(r, cell, beginTwice(t, r).Config.Secret, true)
		must.Succeed(t, back.WaitReady(ctx))
		if len(must.Get(back.History(ctx))(t)) == 0 {
			t.Errorf("a return by way of cell %d is shown an empty history", cell)
		}
	}
}

// Its source is still there, and so has not given it up.
func TestAReturnToABlankConversationInUseWaitsForNoOtherCell(t *testing.T) {
	t.Parallel()
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	s := r.BeginIn(0)
	r.Stop(1)
	must.Succeed(t, openIn(r, 0, s.Config.Secret, true).WaitReady(testservice.Context(t)))
}

// returnPastASlowCell returns to a blank conversation. The other cell answers every question, but takes longer
// over a claim than a list would wait, and so long over a probe. It may have been taken for silent already.
func returnPastASlowCell(t *testing.T, probe time.Duration, silent bool) *rig.Source {
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	secret := lanternpost.Secret{1}
	first := openIn(r, 0, secret, false)
	testnet.Eventually(t, "its cell has it", func() bool { return must.Get(r.Rooms[0].Holds(ctx, first.ID))(t) })
	first.Close()
	intake.Method[lanternpost.ID, *struct{}]("newsroom.claim").Serve(r.Rooms[1].Node(), func(context.Context, lanternpost.ID) (*struct{}, error) {
		time.Sleep(fanout.Patience + time.Second)
		return nil, nil
	})
	intake.Method[fanout.None, fanout.None]("lanternpost.probe").Serve(r.Rooms[1].Node(), func(context.Context, fanout.None) (fanout.None, error) {
		time.Sleep(probe)
		return fanout.None{}, nil
	})
	if silent {
		fanout.Ask(ctx, r.Rooms[0].Cells(), 1, intake.Method[lanternpost.ID, *struct{}]("newsroom.claim"), first.ID, fanout.Patience)
	}
	return openIn(r, 0, secret, true)
}

func TestAReturnToABlankConversationWaitsForASlowCell(t *testing.T) {
	t.Parallel()
	must.Succeed(t, returnPastASlowCell(t, fanout.Patience/4, false).WaitReady(testservice.Context(t)))
}

func TestAReturnToABlankConversationGetsPastACellThatIsTooSlowForAProbe(t *testing.T) {
	t.Parallel()
	back := returnPastASlowCell(t, fanout.Patience+time.Second, true)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	must.Succeed(t, back.WaitReady(ctx))
}

func beginIn(t *testing.T, r *rig.Rig, cell wick.Cell, text string) *rig.Source {
	s := openIn(r, cell, lanternpost.Secret{1}, false)
	s.Say(text)
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	testnet.Eventually(t, "its cell has it", func() bool { return r.Rooms[cell].Catalogue().Card(s.ID) != nil })
	return s
}

// backUpAConversation starts two cells, and makes a backup of cell 1, which has one.
func backUpAConversation(t *testing.T) (r *rig.Rig, old *rig.Source, restore func()) {
	r = rig.StartCells(t, 2, 1, newsroom.Config{Watched: true})
	watch(t, r.Rooms[0])
	watch(t, r.Rooms[1])
	old = beginIn(t, r, 1, "old")
	old.Close()
	testnet.Eventually(t, "the cell has made its first checks", func() bool {
		return must.Get(r.Rooms[1].Node().Get(t.Context(), "conversation-era"))(t).Value != nil
	})
	return r, old, r.BackUp(1)
}

// beginAgainAfterABackup has a conversation of cell 1 deleted after that cell's backup, and its source begin again in cell 0.
func beginAgainAfterABackup(t *testing.T) (r *rig.Rig, old, inUse *rig.Source, restore func()) {
	r, old, restore = backUpAConversation(t)
	must.Succeed(t, r.Rooms[1].Delete(testservice.Context(t), old.ID))
	return r, old, beginIn(t, r, 0, "new"), restore
}

// The other cell is down, so that the two cannot yet compare their lists.
func TestARestoredCellShowsNoDeletedConversationInPlaceOfTheOneInUse(t *testing.T) {
	t.Parallel()
	r, old, inUse, restore := beginAgainAfterABackup(t)
	ctx := testservice.Context(t)
	r.Stop(0)
	restore()
	watch(t, r.Rooms[1])
	returning := openIn(r, 1, lanternpost.Secret{1}, true)
	if v, err := r.Rooms[1].Look(ctx, old.ID); err == nil {
		t.Fatalf("an editor is shown %+v", v)
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if r.Rooms[1].Change(brief, old.ID, newsroom.Change{Label: "seen"}) == nil {
		t.Error("an editor changes the one that was deleted")
	}
	if card := r.Rooms[1].Catalogue().Card(old.ID); card != nil && card.Session != old.Session().ID() {
		t.Error("a source returns to the one that was deleted")
	}
	returning.Close()

	r.Restart(0)
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the one in use to be shown", func() bool {
		v, err := r.Rooms[1].Look(ctx, old.ID)
		return err == nil && v.Session == inUse.Session().ID()
	})
}

func TestADeletionOfWhatARestoredCellListedSparesTheOneInUse(t *testing.T) {
	t.Parallel()
	r, old, _, restore := beginAgainAfterABackup(t)
	ctx := testservice.Context(t)
	r.Stop(0)
	restore()
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "the old one to be listed", func() bool { return r.Rooms[1].Catalogue().Card(old.ID) != nil })
	listed := must.Get(r.Rooms[1].Summary(ctx, r.Rooms[1].Catalogue().Card(old.ID)))(t)
	r.Restart(0)
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the deletion to be answered", func() bool {
		err := r.Rooms[1].Delete(newsroom.Shown(ctx, listed.Version()), old.ID)
		return err == nil || err == newsroom.ErrChanged
	})
	if _, err := r.Rooms[0].Look(ctx, old.ID); err != nil {
		t.Errorf("the one in use gives %v", err)
	}
}

// An askingContext runs a function when a request is first put to a conversation's owner, which is told whose it is.
type askingContext struct {
	context.Context
	once func()
}

func (c askingContext) Value(key any) any {
	if newsroom.IsEditorKey(key) {
		c.once()
	}
	return c.Context.Value(key)
}

func TestADeletionThatWaitsForARestoredConversationSparesTheOneInUse(t *testing.T) {
	t.Parallel()
	r, old, _, restore := beginAgainAfterABackup(t)
	ctx := testservice.Context(t)
	r.Stop(0)
	restore()
	room := r.Rooms[1]
	watch(t, room)
	testnet.Eventually(t, "the old one to be listed", func() bool { return room.Catalogue().Card(old.ID) != nil })
	meanwhile := sync.OnceFunc(func() {
		r.Restart(0)
		watch(t, r.Rooms[0])
		testnet.Eventually(t, "the one in use to be shown", func() bool {
			_, err := room.Look(ctx, old.ID)
			return err == nil
		})
	})
	remove := func(ctx context.Context) error { return room.Delete(ctx, old.ID) }
	if room.AsItStands(askingContext{ctx, meanwhile}, old.ID, remove) == nil {
		t.Fatal("the one in use is deleted")
	}
	testnet.Eventually(t, "a deletion that is asked for now", func() bool { return room.AsItStands(ctx, old.ID, remove) == nil })
}

func TestADeletionThatNamesNoVersionSparesTheOneInUse(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 183) {
		return
	}
	r, old, _, restore := beginAgainAfterABackup(t)
	ctx := testservice.Context(t)
	r.Stop(0)
	restore()
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "the old one to be listed", func() bool { return r.Rooms[1].Catalogue().Card(old.ID) != nil })
	r.Restart(0)
	watch(t, r.Rooms[0])
	testnet.Eventually(t, "the deletion to be taken", func() bool { return r.Rooms[1].Delete(ctx, old.ID) == nil })
	if _, err := r.Rooms[0].Look(ctx, old.ID); err != nil {
		t.Errorf("the one in use gives %v", err)
	}
}

// Nor does a restart bring the wait back.
func TestARestoredCellThatHasHeardFromTheOthersServesWithoutThem(t *testing.T) {
	t.Parallel()
	r, kept, restore := backUpAConversation(t)
	ctx := testservice.Context(t)
	restore()
	watch(t, r.Rooms[1])
	testnet.Eventually(t, "it to be shown", func() bool {
		_, err := r.Rooms[1].Look(ctx, kept.ID)
		return err == nil
	})
	r.Stop(0)
	r.Restart(1)
	watch(t, r.Rooms[1])
	must.Get(r.Rooms[1].Look(ctx, kept.ID))(t)
}

func TestASecondBeginningWhileACellIsLostTakesNoCodename(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 220) {
		return
	}
	r, first, restore := backUpAConversation(t)
	r.Stop(1)
	second := beginIn(t, r, 0, "second")
	restore()
	restored := watch(t, r.Rooms[1])
	testnet.Eventually(t, "one has yielded", func() bool {
		id := restored.of(first.Session().ID())
		return id != first.ID && id != lanternpost.ID{} || second.Session().Err() != nil
	})
	if restored.of(first.Session().ID()) != first.ID {
		t.Error("the first, which nobody deleted, has lost its codename")
	}
}

// The deletion can leave no trace but in the disk that is lost. So all that is left is as in the test above, and no rule can pass both.
func TestABeginningWhileACellIsLostKeepsTheCodenameOfOneThatWasDeletedUnheard(t *testing.T) {
	t.Parallel()
	r, old, restore := backUpAConversation(t)
	r.Stop(0)
	must.Succeed(t, r.Rooms[1].Delete(testservice.Context(t), old.ID))
	r.Stop(1)
	r.Restart(0)
	watch(t, r.Rooms[0])
	inUse := beginIn(t, r, 0, "new")
	restore()
	restored := watch(t, r.Rooms[1])
	testnet.Eventually(t, "one has yielded", func() bool {
		id := restored.of(old.Session().ID())
		return id != old.ID && id != lanternpost.ID{} || inUse.Session().Err() != nil
	})
	must.Succeed(t, inUse.Session().Err())
}

func TestAConversationThatARestoreBringsBackLeavesTheCodenameToTheOneInUse(t *testing.T) {
	t.Parallel()
	r, old, inUse, restore := beginAgainAfterABackup(t)
	restore()
	restored := watch(t, r.Rooms[1])
	testnet.Eventually(t, "one has yielded", func() bool {
		id := restored.of(old.Session().ID())
		return id != old.ID && id != lanternpost.ID{} || inUse.Session().Err() != nil
	})
	must.Succeed(t, inUse.Session().Err())
	agree(t, r.Rooms[1], inUse, []string{"new"}, nil)
}
