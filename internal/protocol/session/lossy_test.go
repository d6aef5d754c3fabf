package session

import (
	"math"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// loseHalfUnseen kills half of each layer, and no view shows it. One path in eight is left. The node's other sessions keep its lookout busy.
func (w *world) loseHalfUnseen() {
	for layer := range sim.GatewayTier {
		w.Crash(layer, w.Rand.Perm(w.Relays)[:w.Relays/2], 24*time.Hour, 48*time.Hour)
	}
	var watch func()
	watch = func() {
		w.config.Lookout.watch()
		w.After(time.Second, watch)
	}
	watch()
}

// With copies that followed only the view, one message in ten took over 30 s, each way.
func TestConversationsGoOnThoughHalfOfTheListedRelaysAreDead(t *testing.T) {
	t.Parallel()
	var waits [2][]float64
	for seed := range uint64(60) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		talk := newTalk(w, w.chat(false))
		w.loseHalfUnseen()
		for i := range 6 {
			talk.burst(stream.Side(i%2), time.Duration(i+1)*time.Minute, 2, time.Second, 120, 1500, 2000)
		}
		w.run(7 * time.Minute)
		w.require(w.until(time.Hour, w.idle), "messages were never delivered")
		for side := range waits {
			waits[side] = append(waits[side], talk.waits[side]...)
		}
	}
	for side, all := range waits {
		if p97 := quantile(all, 0.97); p97 > 30 {
			t.Errorf("3%% of end %d's messages took %.0f s", side, p97)
		}
	}
}

func TestMostNewcomersGetInThoughHalfOfTheListedRelaysAreDead(t *testing.T) {
	t.Parallel()
	const newcomers = 100
	late := 0
	for seed := range uint64(newcomers) {
		w := newWorld(t, seed, gentle().losing(0))
		w.loseHalfUnseen()
		if !w.until(3*time.Minute, w.source.Established) {
			late++
		}
	}
	if late > newcomers/5 {
		t.Errorf("%d of %d were not in after three minutes", late, newcomers)
	}
}

func TestTheWayIsLossyOnlyWhileFewLoopsKeepComingBack(t *testing.T) {
	l := Lookout{watching: math.MaxInt}
	if l.loop(200, 2, 0)+l.loop(200, 0, 0)+l.loop(200, 2, 0)+l.loop(beatsPerTrip, 8, 0)+l.loop(200, 2, 0) > 0 {
		t.Error("ordinary loss, an outage or a brief fault passed for a lossy way")
	}
	if lossy := l.loop(200, 8, 0); lossy < 160 {
		t.Errorf("it was lossy for %d beats of 200", lossy)
	}
	if lossy := l.loop(200, 1, 0); lossy > 20 {
		t.Errorf("it stayed lossy for %d beats", lossy)
	}
	if lossy := l.loop(200, 8, lateAfter); lossy > 0 {
		t.Errorf("an overload passed for a lossy way, for %d beats", lossy)
	}
}

func TestNewcomersGetInThroughALossThatTheViewDoesNotShow(t *testing.T) {
	t.Parallel()
	var all fare
	for seed := range uint64(200) {
		all.add(shapes()["site-and-authority"].arrive(t, seed, false))
	}
	if p99 := quantile(all.opens, 0.99); p99 > 40 {
		t.Errorf("one opening in 100 took %.0f s", p99)
	}
}

// The view shows such a loss after minutes, or never. The limits are for 99 in 100, in seconds.
func TestBothEndsMakeUpForALossThatTheViewDoesNotShow(t *testing.T) {
	for name, limit := range map[string]float64{"lossy-relays": 4, "loss-step": 5.5, "site-and-authority": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := shapes()[name].run(t, 0, max(*seeds/10, 300), false)
			if quantile(f.waits[stream.Intake], 0.99) > limit {
				t.Errorf("replies waited long: %v", f)
			}
		})
	}
}

// Only a quarter of two layers is left, and nothing that the source sends arrives.
func TestABlockOfLittleWorthStillGetsItsTry(t *testing.T) {
	const sessions = 20
	delivered := 0
	for seed := range uint64(sessions) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.run(time.Minute)
		w.Filter = func(reply bool) bool { return reply }
		for layer := 1; layer < sim.GatewayTier; layer++ {
			w.Crash(layer, w.Rand.Perm(w.Relays)[:w.Relays*3/4], time.Second, time.Hour)
		}
		w.run(5 * time.Second)
		if w.until(20*time.Second, w.say(stream.Intake, id, 100)) {
			delivered++
		}
	}
	if delivered < sessions*3/4 {
		t.Errorf("%d replies of %d came", delivered, sessions)
	}
}

// A service may say what it likes. It must not be able to wake a source by that.
func TestAToldLossMakesAQuietSourceSendNothing(t *testing.T) {
	sent := func(told float64) tally {
		w := newWorld(t, 1, gentle()).open()
		w.run(2 * time.Minute)
		w.tally = tally{}
		w.source.toldLoss = told
		w.source.heard = w.Now
		w.Crash(1, w.Rand.Perm(w.Relays)[1:], time.Second, time.Hour)
		w.run(12 * time.Second)
		return w.tally
	}
	calm := sent(0)
	told := sent(maxLoss)
	if calm != told {
		t.Errorf("it sent %+v, and not %+v", told, calm)
	}
}

// Nor may it make one send faster for longer, which a stranger's pings could find.
func TestAToldLossRacesWithinTheServicesBudget(t *testing.T) {
	const lasts = 100 * time.Second
	w := newWorld(t, 1, gentle()).open()
	id := w.chat(false)
	w.run(2 * time.Minute)
	w.Filter = func(bool) bool { return false }
	w.source.toldLoss = maxLoss
	w.source.heard = w.Now
	w.tally = tally{}
	w.say(stream.Source, id, 8000)
	fastest := quiet
	w.until(lasts, func() bool {
		fastest = max(fastest, w.source.pacer.Level())
		return false
	})
	w.require(fastest == racing && w.tally.slots < 500, "it sent %d packets, at up to level %d", w.tally.slots, fastest)
}

// A source that fell quiet with a short stock could lose all of it to one reply, and would then send only probes.
func TestANewcomerFillsItsStockThoughMostPacketsAreLost(t *testing.T) {
	t.Parallel()
	var stocks []float64
	for seed := range max(*seeds/10, 150) {
		w, _ := shapes()["site-and-authority"].world(t, seed, false)
		w.crashSource(w.Uniform(time.Second, 20*time.Second))
		w.keepLookoutBusy()
		w.Freeze(24 * time.Hour)
		w.killUnseen(0.45)
		w.until(never, func() bool { return w.source != nil })
		w.greet()
		w.run(time.Minute)
		stocks = append(stocks, float64(w.intake.Stock()))
	}
	if short := quantile(stocks, 0.1); short < 43 {
		t.Errorf("one in ten had %.0f blocks or fewer", short)
	}
}

// One copy of a first message arrives, with a snapshot of a nearly full stock. All else is lost until the intake is dry.
func TestASourceThatIsToldOfALossGoesOnSupplyingUntilItIsAnswered(t *testing.T) {
	t.Parallel()
	const sessions = 30
	slow := 0
	tried := 0
	for seed := uint64(0); tried < sessions; seed++ {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.loseHalfUnseen()
		w.run(2 * time.Minute)
		w.config.BlocksPerReply = minCopies
		if !w.until(unloaded(w.View), w.say(stream.Intake, id, 100)) {
			continue
		}
		tried++
		w.config.BlocksPerReply = 0
		w.Filter = func(bool) bool { return false }
		arrived := w.say(stream.Intake, id, 100)
		w.run(15 * time.Second)
		w.Filter = nil
		if !w.until(30*time.Second, arrived) {
			slow++
		}
	}
	if slow > sessions/10 {
		t.Errorf("%d replies of %d waited over 30 s more", slow, sessions)
	}
}

// All talkers do so in a general outage, so it must end.
func TestASourceInsistsOnlyForAWhile(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(bool) bool { return false }
	w.tally = tally{}
	w.say(stream.Source, id, 100)
	w.run(45 * time.Second)
	insisting := w.tally
	w.run(time.Minute)
	w.tally = tally{}
	w.run(45 * time.Second)
	w.require(insisting.forward > insisting.slots*3/4 && insisting.slots < 4*45, "%d slots of %d were used", insisting.forward, insisting.slots)
	w.require(w.tally.issued < insisting.issued/3, "%d blocks were made at first, and %d later", insisting.issued, w.tally.issued)
}
