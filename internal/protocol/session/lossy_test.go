package session

import (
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
	var l Lookout
	// run has one loop in so many come back, or none, and returns for how many beats the way was lossy.
	run := func(beats, oneIn int) (lossy int) {
		for beat := range beats {
			l.watch()
			if l.Beat() && oneIn > 0 && beat%oneIn == 0 {
				l.Back()
			}
			if l.seesLoss() {
				lossy++
			}
		}
		return lossy
	}
	if run(200, 2)+run(200, 0)+run(200, 2) > 0 {
		t.Error("ordinary loss, or an outage, passed for a lossy way")
	}
	if lossy := run(200, 8); lossy < 160 {
		t.Errorf("it was lossy for %d beats of 200", lossy)
	}
	if lossy := run(200, 1); lossy > 20 {
		t.Errorf("it stayed lossy for %d beats", lossy)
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
