package newsroom_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// wantTipBack returns with a source's codename alone, which must bring back its tip and some replies.
func wantTipBack(t *testing.T, r *rig.Rig, s *rig.Source, replies ...string) {
	t.Helper()
	back, err := comeBack(t, r, s)
	must.Succeed(t, err)
	agree(t, r.Rooms[0], back, []string{"tip"}, replies)
}

func TestGoingBackKeepsWhatWasTakenAwayButForWhatIsNamed(t *testing.T) {
	virtual.Test(t, testGoingBackKeepsWhatWasTakenAwayButForWhatIsNamed)
}

func testGoingBackKeepsWhatWasTakenAwayButForWhatIsNamed(t *testing.T) {
	ctx := testservice.Context(t)
	r, _ := startLogged(t, 1)
	sources := tips(t, r, 8)
	rand.New(rand.NewPCG(2982, 0)).Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	untouched := sources[0]
	void := sources[1]
	withheld := sources[2]
	deleted := sources[3]
	shredded := sources[4]
	restricted := sources[5]
	mistake := sources[6]
	reopened := sources[7]
	must.Get(shredded.Upload(ctx, "", "ledger.txt", strings.NewReader("the figures")))(t)
	must.Succeed(t, shredded.WaitSent(ctx))
	untouched.Close()
	room := r.Rooms[0]
	reply(t, room, untouched.ID, "it waits")
	editors := []string{"ana"}
	must.Succeed(t, room.Change(ctx, untouched.ID, newsroom.Change{Editors: &editors}))
	goBack := r.BackUpToGoBack(0)

	must.Succeed(t, room.Change(ctx, untouched.ID, newsroom.Change{Editors: &[]string{}}))
	must.Succeed(t, errors.Join(void.Void(ctx), withheld.WithholdHistory(ctx), reopened.WithholdHistory(ctx),
		room.Delete(ctx, deleted.ID), room.Delete(ctx, mistake.ID), room.DeleteDocument(ctx, shredded.ID, 1),
		room.Change(ctx, restricted.ID, newsroom.Change{Editors: &editors}), room.Change(ctx, reopened.ID, newsroom.Change{Editors: &editors})))
	reply(t, room, untouched.ID, "it is given up")
	must.Succeed(t, room.Archived(ctx))
	for _, s := range sources {
		s.Close()
	}

	goBack() // the operator finds only then what to name
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	if report := goBack(mistake.ID, reopened.ID); !report.Whole || len(report.Deleted) != 1 || len(report.Hidden) > 0 {
		t.Errorf("it reports %+v", report)
	}
	room = r.Rooms[0]
	watch(t, room)
	wantTipBack(t, r, untouched, "it waits")
	for _, s := range []*rig.Source{void, withheld, deleted, mistake, reopened} {
		wantNothingBack(t, r, s)
	}
	if _, err := comeBack(t, r, void); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("the void codename gives %v", err)
	}
	if _, err := room.Look(ctx, deleted.ID); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("the deleted conversation gives %v", err)
	}
	if _, _, err := room.Document(ctx, shredded.ID, 1); err == nil {
		t.Error("the deleted document is back")
	}
	for s, want := range map[*rig.Source][]string{restricted: editors, untouched: editors, reopened: nil, mistake: nil} {
		if got := must.Get(room.Look(ctx, s.ID))(t).Editors; !slices.Equal(got, want) {
			t.Errorf("a conversation is kept to %q, and not %q", got, want)
		}
	}
}

func TestGoingBackDeletesNothingThatTheLogLostInAnotherWay(t *testing.T) {
	virtual.Test(t, testGoingBackDeletesNothingThatTheLogLostInAnotherWay)
}

func testGoingBackDeletesNothingThatTheLogLostInAnotherWay(t *testing.T) {
	ctx := testservice.Context(t)
	r, _ := startLogged(t, 1)
	first := tips(t, r, 1)[0]
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	older := r.BackUpToGoBack(0)
	second := r.Begin()
	second.Say("tip")
	must.Succeed(t, errors.Join(second.WaitSent(ctx), r.Rooms[0].Archived(ctx)))
	newer := r.BackUpToGoBack(0)
	first.Close()
	second.Close()
	older()
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	if report := newer(); report.Whole || len(report.Deleted) > 0 {
		t.Errorf("it reports %+v", report)
	}
	watch(t, r.Rooms[0])
	must.Get(r.Rooms[0].Look(ctx, second.ID))(t)
	wantNothingBack(t, r, first)
}
