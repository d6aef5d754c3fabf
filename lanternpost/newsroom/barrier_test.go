package newsroom_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
)

func TestNoDeviceHasAReceiptOrAConfirmedChoiceUntilTheArchiveIsBack(t *testing.T) {
	for seed := range uint64(3) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) { takeTurnsWithoutTheArchive(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func takeTurnsWithoutTheArchive(t *testing.T, random *rand.Rand) {
	ctx := testservice.Context(t)
	r, log := startLogged(t, 1)
	sender := r.Begin()
	sender.Say("tip")
	must.Succeed(t, sender.WaitSent(ctx))
	log.Down.Store(true)
	content := upload(t, sender, random.IntN(50_000))
	time.Sleep(5 * time.Second)
	sender.Close()

	chooser := openIn(r, 0, sender.Config.Secret, true)
	must.Succeed(t, chooser.WaitReady(ctx))
	if history := must.Get(chooser.History(ctx))(t); len(history) != 2 || history[1].Standing != lanternpost.Waiting {
		t.Fatalf("another device shows %+v", history)
	}
	must.Succeed(t, chooser.BeginWithholding(ctx))
	chooser.Close()

	hasReceipt := func(s *rig.Source) bool {
		return slices.ContainsFunc(must.Get(s.History(ctx))(t), func(e lanternpost.Entry) bool {
			return e.Kind == lanternpost.Upload && e.Document.Verdict == lanternpost.Verified
		})
	}
	for range 1 + random.IntN(2) {
		other := openIn(r, 0, sender.Config.Secret, true)
		must.Succeed(t, other.WaitReady(ctx))
		time.Sleep(time.Second)
		if other.Status(ctx).Withheld {
			t.Fatal("another device takes the choice for lasting")
		}
		other.Close()
	}
	sender.Resume()
	testnet.Eventually(t, "its session is over", func() bool { return sender.Session().Err() != nil })
	must.Succeed(t, sender.Reconnect(ctx))
	must.Succeed(t, sender.WaitReady(ctx))
	time.Sleep(time.Second)
	if hasReceipt(sender) || sender.Status(ctx).Withheld {
		t.Fatal("the sender has a receipt, or takes the choice for lasting")
	}

	log.Down.Store(false)
	must.Succeed(t, sender.WaitSent(ctx))
	must.Succeed(t, sender.WithholdHistory(ctx))
	if !hasReceipt(sender) {
		t.Error("the receipt has not come")
	}
	download(t, r.Rooms[0], sender.ID, 0, content)
}

func TestAMessageThatIsHeldBackIsNotCalledSent(t *testing.T) {
	virtual.Test(t, testAMessageThatIsHeldBackIsNotCalledSent)
}

func testAMessageThatIsHeldBackIsNotCalledSent(t *testing.T) {
	ctx := testservice.Context(t)
	r, _ := startLogged(t, 1)
	s := r.Begin()
	s.Say("tip")
	must.Succeed(t, s.WithholdHistory(ctx))
	s.Close()
	s.ResumeOffline()
	held := must.Get(s.Send(ctx, "", []byte("the tip that matters")))(t)
	s.Close()
	other := openIn(r, 0, s.Config.Secret, true)
	must.Succeed(t, other.WaitReady(ctx))
	other.Say("something else")
	must.Succeed(t, other.WaitSent(ctx))
	other.Close()

	s.Config.Wick.DialContext = nil
	s.Resume()
	testnet.Eventually(t, "its session is over", func() bool { return s.Session().Err() != nil })
	must.Succeed(t, s.Reconnect(ctx))
	sent := s.WaitSent(ctx)
	ended := s.End(ctx)
	if !errors.Is(sent, lanternpost.ErrMissing) || !errors.Is(ended, lanternpost.ErrMissing) {
		t.Fatalf("WaitSent gives %v, and End %v", sent, ended)
	}
	must.Succeed(t, s.Reconnect(ctx))
	must.Succeed(t, s.WaitReady(ctx))
	must.Succeed(t, s.Resend(ctx, held.Position))
	must.Succeed(t, s.End(ctx))
}
