package lanternpost_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func judged(entries []lanternpost.Entry) (said []string) {
	for _, e := range entries {
		text := string(e.Text)
		if e.Document != nil {
			text = e.Document.Name
		}
		said = append(said, fmt.Sprintf("%v%v: %s", e.Seal, e.Order, text))
	}
	return said
}

func awaitSaved(t *testing.T, r *rig.Rig, id lanternpost.ID) {
	testnet.Eventually(t, "the source saves each reply", func() bool {
		history, err := r.Rooms[0].History(t.Context(), id)
		unsaved := func(e lanternpost.Entry) bool {
			return e.Kind == lanternpost.FromEditor && e.Delivery != wick.DeliverySaved
		}
		return err == nil && !slices.ContainsFunc(history, unsaved)
	})
}

func TestASealedChatSurvivesCrashesAndComesBackByTheCodename(t *testing.T) {
	virtual.Test(t, testASealedChatSurvivesCrashesAndComesBackByTheCodename)
}

func testASealedChatSurvivesCrashesAndComesBackByTheCodename(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0.05, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "bo"}})
	ana := office.Editor("ana")
	s := r.Begin()
	must.Get(s.Upload(ctx, "", "ledger.xlsx", strings.NewReader("figures")))(t)
	want := []string{"verified: ledger.xlsx"}
	for i := range 4 {
		must.Get(s.Send(ctx, "", fmt.Append(nil, "m", i)))(t)
		s.Resume()
		must.Succeed(t, s.WaitSent(ctx))
		if i == 1 {
			ana.Restrict(s.ID, "ana")
		}
		ana.Write(s.ID, lanternpost.FromEditor, fmt.Sprint("r", i))
		s.Resume()
		awaitSaved(t, r, s.ID)
		want = append(want, fmt.Sprint("verified: m", i), fmt.Sprint("verified: r", i))
	}
	recent, omitted, err := s.Recent(ctx, 0)
	if got := judged(must.Get(s.History(ctx))(t)); !slices.Equal(got, want) || !slices.Equal(judged(recent), want) || omitted != 0 || err != nil {
		t.Errorf("the source has %q, and lately %q without %d, %v", got, judged(recent), omitted, err)
	}
	filed := ana.Read(s.ID)
	if !slices.Equal(slices.Sorted(slices.Values(filed)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the editor has %q", filed)
	}
	back := r.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	must.Succeed(t, back.WaitReady(ctx))
	if got := judged(must.Get(back.History(ctx))(t)); !slices.Equal(got, filed) || !back.Status(ctx).Readers.Restricted {
		t.Errorf("a new device has %q, for %+v", got, back.Status(ctx).Readers)
	}
}

func TestAReplyThatIsSavedAndNotOpenedIsReadOnceAfterACrash(t *testing.T) {
	virtual.Test(t, testAReplyThatIsSavedAndNotOpenedIsReadOnceAfterACrash)
}

func testAReplyThatIsSavedAndNotOpenedIsReadOnceAfterACrash(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana"}})
	s := r.Begin()
	must.Get(s.Send(ctx, "", []byte("a tip")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	s.StopOpening()
	office.Editor("ana").Write(s.ID, lanternpost.FromEditor, "first")
	awaitSaved(t, r, s.ID) // so the acknowledgement does not wait for the verdict
	s.Close()
	if got := judged(must.Get(lanternpost.Read(s.Config.Wick.Dir, s.Config.Secret))(t)); !slices.Equal(got, []string{"verified: a tip", "verified: first"}) {
		t.Errorf("the folder has %q", got)
	}

	var mu sync.Mutex
	var received []lanternpost.Entry
	s.Config.Events.Received = func(e lanternpost.Entry) {
		mu.Lock()
		defer mu.Unlock()
		received = append(received, e)
	}
	s.Resume()
	office.Editor("ana").Write(s.ID, lanternpost.FromEditor, "second")
	awaitSaved(t, r, s.ID)
	history := must.Get(s.History(ctx))(t)
	s.Close()
	if len(history) != 3 || !slices.Equal(judged(received), []string{"verified: second"}) {
		t.Errorf("the history is %q, and the events were %q", judged(history), judged(received))
	}
}

func TestWithNoKeyListATipGoesToTheSafe(t *testing.T) {
	virtual.Test(t, testWithNoKeyListATipGoesToTheSafe)
}

func testWithNoKeyListATipGoesToTheSafe(t *testing.T) {
	lanternpost.SetListPatience(t, time.Second)
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	s := r.Begin()
	must.Get(s.Send(ctx, "", []byte("early")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	if !s.Status(ctx).Readers.OnlyRecovery {
		t.Error("the source is not told")
	}
	office.Publish(map[uint16][]string{0: {"ana"}})
	testnet.Eventually(t, "the source has the list", func() bool { return !s.Status(ctx).Readers.OnlyRecovery })
	must.Get(s.Send(ctx, "", []byte("later")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	if got := office.Editor("ana").Read(s.ID); !slices.Equal(got, []string{"no_key: ", "verified: later"}) {
		t.Errorf("the editor has %q", got)
	}
}

func TestAnOpenConversationSealsOnceTheNewsroomDoes(t *testing.T) {
	virtual.Test(t, testAnOpenConversationSealsOnceTheNewsroomDoes)
}

func testAnOpenConversationSealsOnceTheNewsroomDoes(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := r.Begin()
	must.Get(s.Send(ctx, "", []byte("before")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	s.Close()
	office := r.SealMessages(true)
	office.Publish(map[uint16][]string{0: {"ana"}})
	s.Resume() // its folder still says that nothing is sealed
	must.Get(s.Send(ctx, "", []byte("after")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	want := []string{"plain: before", "verified: after"}
	back := r.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	must.Succeed(t, back.WaitReady(ctx))
	for _, got := range [][]string{office.Editor("ana").Read(s.ID), judged(must.Get(back.History(ctx))(t))} {
		if !slices.Equal(got, want) {
			t.Errorf("one end has %q", got)
		}
	}
}

func TestWhatIsWrittenOfflineIsNotSealedToAnEditorWhoIsRemovedMeanwhile(t *testing.T) {
	virtual.Test(t, testWhatIsWrittenOfflineIsNotSealedToAnEditorWhoIsRemovedMeanwhile)
}

func testWhatIsWrittenOfflineIsNotSealedToAnEditorWhoIsRemovedMeanwhile(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "bo"}})
	s := r.Begin()
	online, cut := context.WithCancel(ctx)
	defer cut()
	var mended atomic.Bool
	s.Config.Wick.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := netio.Dial(ctx, network, address)
		if err == nil && !mended.Load() {
			context.AfterFunc(online, func() { conn.Close() })
		}
		return conn, err
	}
	s.Resume()
	s.Say("online")
	must.Succeed(t, s.WaitSent(ctx))
	cut()
	testnet.Eventually(t, "it has no gateway", func() bool { return s.Session().Status().Gateways == 0 })
	s.Say("offline")
	office.Publish(map[uint16][]string{0: {"ana"}})
	mended.Store(true)
	must.Succeed(t, s.WaitSent(ctx))
	if got := append(office.Editor("bo").Read(s.ID), office.Editor("ana").Read(s.ID)[1]); !slices.Equal(got, []string{"verified: online", "no_key: ", "verified: offline"}) {
		t.Errorf("bo, and then ana, have %q", got)
	}
}

func TestATeamsDocumentsGoToItsOwnKeys(t *testing.T) {
	virtual.Test(t, testATeamsDocumentsGoToItsOwnKeys)
}

func testATeamsDocumentsGoToItsOwnKeys(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	own := must.Get(age.GenerateHybridIdentity())(t)
	m := must.Get(r.Rooms[0].Masthead())(t)
	m.Recipients = []string{must.Get(age.GenerateX25519Identity())(t).Recipient().String()}
	m.Sealing.Documents = map[uint16][]string{5: {own.Recipient().String()}}
	must.Succeed(t, intake.SignCardAndDelegate(r.KeyFile(), must.Get(m.Marshal())(t), [32]byte(office.Enrolment[ed25519.SeedSize:])))
	r.Restart(0)
	office.Publish(map[uint16][]string{0: {"cy"}, 5: {"cy"}})
	s := r.Begin()
	testnet.Eventually(t, "the source has that masthead", func() bool { return must.Get(s.Masthead(ctx))(t).Seals() })
	must.Succeed(t, s.ChooseTeam(ctx, 5))
	must.Get(s.Upload(ctx, "", "ledger.xlsx", strings.NewReader("figures")))(t)
	must.Succeed(t, s.WaitSent(ctx))
	_, sealed, err := r.Rooms[0].Document(ctx, s.ID, 0)
	must.Succeed(t, err)
	if got := must.Get(io.ReadAll(must.Get(age.Decrypt(sealed, own))(t)))(t); string(got) != "figures" {
		t.Errorf("the team's key opens %q", got)
	}
}
