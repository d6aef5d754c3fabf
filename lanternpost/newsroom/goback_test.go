package newsroom_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/goback"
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
	sources := tips(t, r, 9)
	rand.New(rand.NewPCG(2982, 0)).Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	untouched := sources[0]
	void := sources[1]
	withheld := sources[2]
	deleted := sources[3]
	shredded := sources[4]
	restricted := sources[5]
	mistake := sources[6]
	reopened := sources[7]
	widened := sources[8]
	must.Get(shredded.Upload(ctx, "", "ledger.txt", strings.NewReader("the figures")))(t)
	must.Succeed(t, shredded.WaitSent(ctx))
	untouched.Close()
	room := r.Rooms[0]
	reply(t, room, untouched.ID, "it waits")
	editors := []string{"ana"}
	must.Succeed(t, room.Change(ctx, widened.ID, newsroom.Change{Editors: &editors}))
	goBack := r.BackUpToGoBack(0)

	must.Succeed(t, room.Change(ctx, widened.ID, newsroom.Change{Editors: &[]string{}}))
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
	for s, want := range map[*rig.Source][]string{restricted: editors, widened: editors, untouched: nil, reopened: nil, mistake: nil} {
		if got := must.Get(room.Look(ctx, s.ID))(t).Editors; !slices.Equal(got, want) {
			t.Errorf("a conversation is kept to %q, and not %q", got, want)
		}
	}
}

func TestGoingBackDeletesNothingThatTheLogLostInAnotherWay(t *testing.T) {
	for name, bare := range map[string]bool{"by going back": false, "by a backup alone": true} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) { testGoingBackDeletesNothingThatTheLogLostInAnotherWay(t, bare) })
		})
	}
}

func testGoingBackDeletesNothingThatTheLogLostInAnotherWay(t *testing.T, bare bool) {
	ctx := testservice.Context(t)
	r, _ := startLogged(t, 1)
	first := tips(t, r, 1)[0]
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	older := r.BackUpToGoBack(0)
	olderAlone := r.BackUp(0)
	second := r.Begin()
	second.Say("tip")
	must.Succeed(t, errors.Join(second.WaitSent(ctx), r.Rooms[0].Archived(ctx)))
	newer := r.BackUpToTry(0)
	first.Close()
	second.Close()
	if bare {
		olderAlone()
	} else {
		older()
	}
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	wantDoubt(t, r, newer, second.ID)
	if report := must.Get(newer(second.ID))(t); report.Whole || len(report.Deleted) > 0 {
		t.Errorf("it reports %+v", report)
	}
	watch(t, r.Rooms[0])
	must.Get(r.Rooms[0].Look(ctx, second.ID))(t)
	wantNothingBack(t, r, first)
}

func TestADeletionOutlastsEveryRestoreBeforeGoingBack(t *testing.T) {
	for _, first := range []string{"to a later backup", "to an earlier backup", "a stale log"} {
		t.Run(first, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) { testADeletionOutlasts(t, first) })
		})
	}
}

func testADeletionOutlasts(t *testing.T, first string) {
	ctx := testservice.Context(t)
	r, _ := startLogged(t, 1)
	sources := tips(t, r, 2)
	backUp := func() func(...lanternpost.ID) goback.Report {
		time.Sleep(2 * time.Second)
		reply(t, r.Rooms[0], sources[1].ID, "time passes")
		must.Succeed(t, r.Rooms[0].Archived(ctx))
		return r.BackUpToGoBack(0)
	}
	monday := backUp()
	backUp()
	tuesday := r.BackUpToTry(0)
	wednesday := backUp()
	must.Succeed(t, errors.Join(r.Rooms[0].Delete(ctx, sources[0].ID), r.Rooms[0].Archived(ctx)))
	for _, s := range sources {
		s.Close()
	}
	switch first {
	case "to a later backup":
		wednesday()
	case "to an earlier backup":
		monday()
	default:
		r.RecoverStale(0)
	}
	watch(t, r.Rooms[0])
	time.Sleep(5 * time.Second) // the last of its records goes
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	if first == "to an earlier backup" {
		wantDoubt(t, r, tuesday, sources[0].ID)
	} else if report := must.Get(tuesday())(t); !slices.Equal(report.Deleted, []lanternpost.ID{sources[0].ID}) || len(report.Hidden) > 0 || report.Unvouched || report.Whole != (first == "to a later backup") {
		t.Errorf("it reports %+v", report)
	}
	watch(t, r.Rooms[0])
	if _, err := comeBack(t, r, sources[0]); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("its codename gives %v", err)
	}
}

// wantDoubt wants a refusal that names one conversation, and after which the old spool still serves.
func wantDoubt(t *testing.T, r *rig.Rig, try func(...lanternpost.ID) (goback.Report, error), id lanternpost.ID) {
	t.Helper()
	report, err := try()
	var doubt *goback.DoubtError
	if !errors.As(err, &doubt) || !slices.Equal(doubt.Conversations, []lanternpost.ID{id}) {
		t.Fatalf("it reports %+v, and %v", report, err)
	}
	ctx := testservice.Context(t)
	s := r.Begin()
	s.Say("another tip")
	must.Succeed(t, errors.Join(s.WaitSent(ctx), r.Rooms[0].Archived(ctx)))
	s.Close()
}

func TestGoingBackDoesNotGuessWhetherADocumentWasDeleted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := testservice.Context(t)
		r, _ := startLogged(t, 1)
		s := tips(t, r, 1)[0]
		must.Succeed(t, r.Rooms[0].Archived(ctx))
		monday := r.BackUpToGoBack(0)
		time.Sleep(2 * time.Second)
		must.Get(s.Upload(ctx, "", "ledger.txt", strings.NewReader("the figures")))(t)
		must.Succeed(t, errors.Join(s.WaitSent(ctx), r.Rooms[0].Archived(ctx)))
		s.Close()
		tuesday := r.BackUpToTry(0)
		must.Succeed(t, errors.Join(r.Rooms[0].DeleteDocument(ctx, s.ID, 1), r.Rooms[0].Archived(ctx)))
		monday()
		must.Succeed(t, r.Rooms[0].Archived(ctx))
		wantDoubt(t, r, tuesday, s.ID)
	})
}

func TestSettlingADoubtLiftsNoRestriction(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := testservice.Context(t)
		r, _ := startLogged(t, 1)
		s := tips(t, r, 1)[0]
		must.Succeed(t, r.Rooms[0].Archived(ctx))
		monday := r.BackUpToGoBack(0)
		time.Sleep(2 * time.Second)
		must.Get(s.Upload(ctx, "", "ledger.txt", strings.NewReader("the figures")))(t)
		must.Succeed(t, errors.Join(s.WaitSent(ctx), r.Rooms[0].Archived(ctx)))
		s.Close()
		tuesday := r.BackUpToTry(0)
		must.Succeed(t, errors.Join(r.Rooms[0].Change(ctx, s.ID, newsroom.Change{Editors: &[]string{"ana"}}), r.Rooms[0].Archived(ctx)))
		monday()
		must.Succeed(t, r.Rooms[0].Archived(ctx))
		wantDoubt(t, r, tuesday, s.ID)
		report := must.Get(tuesday(s.ID))(t)
		if got := must.Get(r.Rooms[0].Look(ctx, s.ID))(t).Editors; len(got) == 0 || !slices.Contains(report.Hidden, s.ID) {
			t.Errorf("it is kept to %q, and the report is %+v", got, report)
		}
	})
}

func TestGoingBackLetsInNoReaderWhomTheBackupLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := testservice.Context(t)
		r, _ := startLogged(t, 1)
		sources := tips(t, r, 2)
		keepTo := func(s *rig.Source, editors ...string) {
			must.Succeed(t, errors.Join(r.Rooms[0].Change(ctx, s.ID, newsroom.Change{Editors: &editors}), r.Rooms[0].Archived(ctx)))
		}
		keepTo(sources[0], "ana", "bo")
		keepTo(sources[1], "ana")
		goBack := r.BackUpToGoBack(0)
		keepTo(sources[0], "ana", "eve")
		keepTo(sources[1], "eve")
		goBack()
		for i, want := range []string{"ana", "salvaged"} {
			if got := must.Get(r.Rooms[0].Look(ctx, sources[i].ID))(t).Editors; !slices.Equal(got, []string{want}) {
				t.Errorf("a conversation is kept to %q, and not %q", got, want)
			}
		}
	})
}

func TestGoingBackRevivesNoSessionThatWasReplaced(t *testing.T) {
	virtual.Test(t, testGoingBackRevivesNoSessionThatWasReplaced)
}

func testGoingBackRevivesNoSessionThatWasReplaced(t *testing.T) {
	ctx := testservice.Context(t)
	r, _ := startLogged(t, 1)
	sources := tips(t, r, 2)
	replaced := sources[0]
	kept := sources[1]
	for _, s := range sources {
		s.Close()
		reply(t, r.Rooms[0], s.ID, "on Friday")
	}
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	goBack := r.BackUpToGoBack(0)
	must.Get(comeBack(t, r, replaced))(t).Close()
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	for range 2 { // the second finds the old session in the log
		goBack()
		must.Succeed(t, r.Rooms[0].Archived(ctx))
	}
	watch(t, r.Rooms[0])
	replaced.Resume()
	kept.Resume()
	agree(t, r.Rooms[0], kept, []string{"tip"}, []string{"on Friday"})
	time.Sleep(5 * time.Second)
	if history := must.Get(replaced.History(ctx))(t); len(history) != 1 {
		t.Errorf("the first device has %+v", history)
	}
}
