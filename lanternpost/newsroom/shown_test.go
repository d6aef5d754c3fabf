package newsroom_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

var pageSeeds = flag.Uint64("pages", 2, "how many seeds TestAReplyIsKeptUntilAPageHasShownIt tries")

// A visitor uses the page in a browser. The history is withheld, so a reply that the newsroom lets go never comes again.
type visitor struct {
	*rig.Source
	t     *testing.T
	rig   *rig.Rig
	shown map[string]bool
}

func (v *visitor) open(cfg lanternpost.Config) {
	cfg.Wick.Volatile = true
	v.Source = v.rig.Open(cfg)
	must.Succeed(v.t, v.WaitReady(testservice.Context(v.t)))
}

// glance returns what draws the history as it is now.
func (v *visitor) glance() (draw func()) {
	shown := v.Showing(v.t.Context())
	history := must.Get(v.History(v.t.Context()))(v.t)
	return func() {
		for _, e := range history {
			v.shown[string(e.Text)] = true
		}
		shown()
	}
}

func (v *visitor) clearTheBrowser() {
	v.Close()
	v.open(lanternpost.Config{Secret: v.Config.Secret, Return: true})
}

func TestAReplyIsKeptUntilAPageHasShownIt(t *testing.T) {
	for seed := range *pageSeeds {
		virtual.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) { browse(t, seed) })
	}
}

// Replies come while the page is looked at or not, is reloaded, or loses its storage, and while the desk restarts. Odd seeds are sealed.
func browse(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 72))
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v := &visitor{t: t, rig: r, shown: map[string]bool{}}
	write := func(text string) { reply(t, r.Rooms[0], v.ID, text) }
	if seed%2 == 1 {
		office := r.SealMessages(false)
		ana := office.Editor("ana")
		office.Publish(map[uint16][]string{0: {"ana"}})
		write = func(text string) { ana.Write(v.ID, lanternpost.FromEditor, text) }
	}
	v.open(lanternpost.Config{Secret: lanternpost.Secret{byte(seed), 1}})
	v.Say("a tip")
	must.Succeed(t, v.WaitSent(testservice.Context(t)))
	must.Succeed(t, v.WithholdHistory(testservice.Context(t)))

	var replies []string
	deliveries := func() (all []wick.Delivery) {
		view := must.Get(r.Rooms[0].Look(testservice.Context(t), v.ID))(t)
		for seq, text := range replies {
			d := view.Delivery(seq)
			if d == wick.DeliverySaved || d == wick.DeliveryFailed || d == wick.DeliveryHandedOver && !v.shown[text] {
				t.Fatalf("%q is called %v, and whether it was shown is %v", text, d, v.shown[text])
			}
			all = append(all, d)
		}
		return all
	}
	draw := func() {}
	for range 40 {
		switch act := random.IntN(16); {
		case act < 6:
			replies = append(replies, fmt.Sprint("reply ", len(replies)))
			write(replies[len(replies)-1])
		case act < 8:
			draw = v.glance()
		case act < 10:
			draw() // perhaps long after the glance
		case act < 12:
			v.Resume()
		case act < 15:
			v.clearTheBrowser()
		default:
			r.Restart(0)
		}
		time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		deliveries()
	}
	testnet.Eventually(t, "every reply is shown, and editors are told", func() bool {
		v.glance()()
		return !slices.ContainsFunc(deliveries(), func(d wick.Delivery) bool { return d != wick.DeliveryHandedOver })
	})
}

func TestOnlyAReplyThatNeverLeftIsCalledFailed(t *testing.T) {
	virtual.Test(t, testOnlyAReplyThatNeverLeftIsCalledFailed)
}

func testOnlyAReplyThatNeverLeftIsCalledFailed(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{})
	room := r.Rooms[0]
	v := &visitor{t: t, rig: r}
	v.open(lanternpost.Config{Secret: lanternpost.Secret{1}})
	reply(t, room, v.ID, "it arrives")
	testnet.Eventually(t, "the page has it", func() bool { return len(must.Get(v.History(ctx))(t)) == 1 })
	must.Succeed(t, v.End(ctx))
	testnet.Eventually(t, "the session is over", func() bool { return must.Get(room.Look(ctx, v.ID))(t).Over })
	reply(t, room, v.ID, "it waits")
	if view := must.Get(room.Look(ctx, v.ID))(t); view.Delivery(0) != wick.DeliveryUnknown || view.Delivery(1) != wick.DeliveryFailed {
		t.Errorf("the reply that the page has is %v, and the one that never left is %v", view.Delivery(0), view.Delivery(1))
	}
}

// The history's welcome is not acknowledged, since nobody looks at its replies.
func TestAPageThatHasShownNothingCanStillChoose(t *testing.T) {
	virtual.Test(t, testAPageThatHasShownNothingCanStillChoose)
}

func testAPageThatHasShownNothingCanStillChoose(t *testing.T) {
	ctx := testservice.Context(t)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	v := &visitor{t: t, rig: r}
	v.open(lanternpost.Config{Secret: lanternpost.Secret{1}})
	reply(t, r.Rooms[0], v.ID, "a reply")
	v.clearTheBrowser()
	must.Succeed(t, v.WithholdHistory(ctx))
	must.Succeed(t, v.VoidAfter(ctx, 0))
}
