package newsroom_test

// A restore from the log has all that was confirmed.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestARestoreHasEveryTipAndSendsTheRepliesThatWaited(t *testing.T) {
	virtual.Test(t, testARestoreHasEveryTipAndSendsTheRepliesThatWaited)
}

func testARestoreHasEveryTipAndSendsTheRepliesThatWaited(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	sources := tips(t, r, 2)
	must.Succeed(t, sources[1].WithholdHistory(testservice.Context(t)))
	for _, s := range sources {
		s.Say("the proof")
		must.Succeed(t, s.WaitSent(ctx))
		s.Close()
		reply(t, r.Rooms[0], s.ID, "on Friday")
	}
	loseDisk(t, r, log)
	for i, s := range sources {
		back := must.Get(comeBack(t, r, s))(t)
		testnet.Eventually(t, "the reply arrives", func() bool {
			history := must.Get(r.Rooms[0].History(ctx, s.ID))(t)
			return len(history) == 3 && string(history[1].Text) == "the proof" && history[2].Delivery == wick.DeliverySaved
		})
		want := []int{3, 1}[i]
		if got := len(must.Get(back.History(ctx))(t)); got != want {
			t.Errorf("a return brings %d entries, want %d", got, want)
		}
	}
}

func TestAReceiptWaitsForTheLogAndOutlastsARestore(t *testing.T) {
	virtual.Test(t, testAReceiptWaitsForTheLogAndOutlastsARestore)
}

func testAReceiptWaitsForTheLogAndOutlastsARestore(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	s := tips(t, r, 1)[0]
	log.Down.Store(true)
	content := upload(t, s, 1000)
	s.Say("chat goes on")
	testnet.Eventually(t, "both are filed", func() bool { return must.Get(r.Rooms[0].Look(ctx, s.ID))(t).Entries == 3 })
	brief, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if s.WaitSent(brief) == nil {
		t.Fatal("it has a receipt, which a restore would undo")
	}
	log.Down.Store(false)
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	s.Close()
	loseDisk(t, r, log)
	testnet.Eventually(t, "it is whole", func() bool { return document(t, r.Rooms[0], s.ID, 0).Document.Verdict == lanternpost.Verified })
	download(t, r.Rooms[0], s.ID, 0, content)
}

func TestNoPartIsRemovedUntilTheLogHasItsDeletion(t *testing.T) {
	virtual.Test(t, testNoPartIsRemovedUntilTheLogHasItsDeletion)
}

func testNoPartIsRemovedUntilTheLogHasItsDeletion(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	s := r.Begin()
	content := upload(t, s, 1000)
	must.Succeed(t, s.WaitSent(ctx))
	s.Close()
	must.Succeed(t, r.Rooms[0].Archived(ctx))
	log.Down.Store(true)
	deleting, confirm := r.Rooms[0].Confirming(ctx)
	must.Succeed(t, r.Rooms[0].Delete(deleting, s.ID))
	if err := confirm(); !errors.Is(err, newsroom.ErrUnconfirmed) {
		t.Errorf("the deletion gives %v", err)
	}
	time.Sleep(5 * time.Second)
	loseDisk(t, r, log)
	download(t, r.Rooms[0], s.ID, 0, content)

	before := len(must.Get(archive.ListNames(ctx, log))(t))
	must.Succeed(t, r.Rooms[0].Delete(testservice.Context(t), s.ID))
	if after := len(must.Get(archive.ListNames(ctx, log))(t)); after != before-1 {
		t.Errorf("a restored cell has removed %d names, with no word from its operator", before-after)
	}
	loseDisk(t, r, log)
	if _, err := r.Rooms[0].Look(t.Context(), s.ID); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("the deleted conversation gives %v", err)
	}
}

func TestNothingIsFoldedWhileTheLogIsDown(t *testing.T) {
	virtual.Test(t, testNothingIsFoldedWhileTheLogIsDown)
}

func testNothingIsFoldedWhileTheLogIsDown(t *testing.T) {
	log := &rig.DownLog{Folder: newsroom.Folder(t.TempDir())}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: log, FoldAfter: time.Millisecond})
	c := &talk{Source: r.Begin(), t: t}
	watch(t, r.Rooms[0])
	log.Down.Store(true)
	c.exchange(r.Rooms[0])
	time.Sleep(5 * time.Second)
	if names := must.Get(archive.ListNames(t.Context(), log))(t); len(names) > 0 {
		t.Errorf("the archive has %v", names)
	}
	log.Down.Store(false)
	c.fold(r.Rooms[0])
}

func TestADocumentGoesOnFromWhereARestoreFindsIt(t *testing.T) {
	virtual.Test(t, testADocumentGoesOnFromWhereARestoreFindsIt)
}

func testADocumentGoesOnFromWhereARestoreFindsIt(t *testing.T) {
	r, log := startLogged(t, 1)
	s := r.Begin()
	content := upload(t, s, 24*format.PartSize)
	cutOff(t, r, s, 2*format.PartSize)
	saved := document(t, r.Rooms[0], s.ID, 0).Document.Saved
	loseDisk(t, r, log)
	if now := document(t, r.Rooms[0], s.ID, 0).Document.Saved; now != saved {
		t.Errorf("of %d bytes, %d are left", saved, now)
	}
	must.Succeed(t, s.Reconnect(t.Context()))
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	download(t, r.Rooms[0], s.ID, 0, content)
}

// beginAgain has a source's conversation expire, and has its codename begin another.
func beginAgain(ctx context.Context, t *testing.T, r *rig.Rig, s *rig.Source, cell wick.Cell) *rig.Source {
	s.Close()
	expire(ctx, t, r, s)
	again := openIn(r, cell, s.Config.Secret, false)
	again.Say("anew")
	must.Succeed(t, again.WaitSent(ctx))
	return again
}

func TestAChoiceHoldsForTheCodenamesEarlierConversation(t *testing.T) {
	t.Parallel()
	for cell := range wick.Cell(2) {
		virtual.Run(t, fmt.Sprint("begun again in cell ", cell), func(t *testing.T) {
			ctx := testservice.Context(t)
			r, log := startLogged(t, 1+int(cell))
			sources, goBack := tipAndBackUp(t, r, 2)
			must.Succeed(t, beginAgain(ctx, t, r, sources[0], cell).Void(ctx))
			again := beginAgain(ctx, t, r, sources[1], cell)
			must.Succeed(t, again.WithholdHistory(testservice.Context(t)))
			expire(ctx, t, r, again)
			loseDisk(t, r, log)
			for _, s := range sources {
				if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
					t.Errorf("a return gives %v", err)
				}
			}
			goBack()
			for _, s := range sources {
				wantNothingBack(t, r, s)
			}
		})
	}
}

func TestARestoreDoesNotVoidWhatACodenameBeganAfterItsVoiding(t *testing.T) {
	virtual.Test(t, testARestoreDoesNotVoidWhatACodenameBeganAfterItsVoiding)
}

func testARestoreDoesNotVoidWhatACodenameBeganAfterItsVoiding(t *testing.T) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	first := r.Begin()
	must.Succeed(t, first.Void(ctx))
	again := beginAgain(ctx, t, r, first, 0)
	loseDisk(t, r, log)
	if back := must.Get(comeBack(t, r, again))(t); back.ID != again.ID {
		t.Error("the codename leads elsewhere")
	}
}

func TestAVoidingThatFollowsADeletionOutlastsARestore(t *testing.T) {
	virtual.Test(t, testAVoidingThatFollowsADeletionOutlastsARestore)
}

func testAVoidingThatFollowsADeletionOutlastsARestore(t *testing.T) {
	r, log := startLogged(t, 1)
	sources := tips(t, r, 2)
	for i, s := range sources {
		ctx := testservice.Context(t)
		log.Down.Store(true)
		expire(ctx, t, r, s)
		testnet.Eventually(t, "its session has failed", func() bool { return s.Status(ctx).Err != nil })
		must.Succeed(t, s.Reconnect(ctx))
		if toldFirst := i == 0; toldFirst && !errors.Is(s.WaitReady(ctx), lanternpost.ErrUnknown) {
			t.Fatal("the conversation is still there")
		}
		up := time.AfterFunc(5*time.Second, func() { log.Down.Store(false) })
		must.Succeed(t, s.Void(ctx))
		if up.Stop() {
			t.Fatal("it is confirmed while a restore would bring the conversation back")
		}
	}
	loseDisk(t, r, log)
	for i, s := range sources {
		if _, err := comeBack(t, r, s); !errors.Is(err, lanternpost.ErrUnknown) {
			t.Errorf("a return by void codename %d gives %v", i, err)
		}
	}
}

func TestARestoreAfterARevocationLosesNoKeys(t *testing.T) {
	virtual.Test(t, testARestoreAfterARevocationLosesNoKeys)
}

func testARestoreAfterARevocationLosesNoKeys(t *testing.T) {
	r, _ := startLogged(t, 1)
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "ben"}})
	office.Publish(map[uint16][]string{0: {"ana"}})
	want := keyStore(t, r.Rooms[0])
	r.Stop(0)
	nodes := filepath.Join(t.TempDir(), "service.key") // unused, since this rig's node runs on the root's own file
	must.Succeed(t, intake.Certify(r.KeyFile(), nodes, intake.Order{Add: []intake.Identity{{1}}, Revoke: true}))
	r.Recover(0)
	watch(t, r.Rooms[0])
	if got := keyStore(t, r.Rooms[0]); !reflect.DeepEqual(got.Personnel, want.Personnel) || !reflect.DeepEqual(got.Wraps, want.Wraps) {
		t.Error("the key store lacks the keys that are in use")
	}
}

// The copies take turns to run here, since they have one identity.
func TestARehearsalOnlyReadsAndARestoreStopsTheEarlierDesk(t *testing.T) {
	virtual.Test(t, testARehearsalOnlyReadsAndARestoreStopsTheEarlierDesk)
}

func testARehearsalOnlyReadsAndARestoreStopsTheEarlierDesk(t *testing.T) {
	ctx := t.Context()
	original := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	store := newsroom.Folder(t.TempDir())
	open := func(cfg intake.Config) (*newsroom.Newsroom, error) {
		return newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store})
	}
	restore := func(how intake.Recovery) *newsroom.Newsroom {
		cfg := original
		cfg.Dir = t.TempDir()
		cfg.Archives = store.Logs()
		must.Get(intake.Recover(ctx, cfg, how))(t)
		return must.Get(open(cfg))(t)
	}
	live := must.Get(open(original))(t)
	probeOnce(t, live)
	key := must.Get(live.Archive().Keep(ctx, []byte("history")))(t)
	must.Succeed(t, errors.Join(live.Archived(ctx), live.Close()))

	all := func() []string {
		return append(files(string(store)), must.Get(store.Logs()[0].List(ctx, "log/0/", ""))(t)...)
	}
	before := all()
	rehearsal := restore(intake.Recovery{Rehearse: true})
	must.Get(rehearsal.Archive().Fetch(ctx, key))(t)
	if rehearsal.Archive().Remove(ctx, key.Name()) == nil || !slices.Equal(before, all()) {
		t.Error("the rehearsal has changed the live archive")
	}
	rehearsal.Close()
	live = must.Get(open(original))(t)
	must.Succeed(t, errors.Join(live.Archived(ctx), live.Close()))

	restored := restore(intake.Recovery{})
	must.Succeed(t, errors.Join(restored.Archive().Remove(ctx, newsroom.Key{1}.Name()), restored.Close()))
	earlier, err := open(original)
	if err == nil {
		err = earlier.Archive().Remove(ctx, key.Name())
		earlier.Close()
	}
	if !errors.Is(err, intake.ErrSuperseded) {
		t.Errorf("the earlier desk comes back, and gives %v", err)
	}
	must.Get(store.Get(ctx, key.Name(), 0))(t)
}

func TestReplacingACellThatStillRunsIsNotStale(t *testing.T) {
	virtual.Test(t, testReplacingACellThatStillRunsIsNotStale)
}

func testReplacingACellThatStillRunsIsNotStale(t *testing.T) {
	ctx := t.Context()
	cfg := testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]
	store := newsroom.Folder(t.TempDir())
	defer must.Get(newsroom.Open(ctx, newsroom.Config{Intake: cfg, Archive: store}))(t).Close()
	began := time.Now()
	time.Sleep(10 * time.Second) // as a large log takes to read
	cfg.Dir = t.TempDir()
	cfg.Archives = store.Logs()
	if must.Get(intake.Recover(ctx, cfg, intake.Recovery{Force: true, Died: began}))(t).Stale {
		t.Error("it is stale")
	}
}
