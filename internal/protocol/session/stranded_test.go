package session

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

// strand kills both of the source's gateways, and some seconds later links it to its standby.
func (w *world) strand(noticed time.Duration) {
	const standbyAfter = 8 * time.Second
	own := []int{w.Own[0].Place, w.Own[1].Place}
	w.Crash(sim.GatewayTier, own, noticed, 48*time.Hour)
	for i := range w.Own {
		w.Own[i].Unlinked = true
	}
	w.TellSource()
	w.run(standbyAfter)
	standby := slices.DeleteFunc(w.Rand.Perm(w.Gateways), func(place int) bool { return slices.Contains(own, place) })[0]
	w.Own[0] = sim.OwnGateway{Place: standby}
	w.TellSource()
}

// strandUnseen is strand for a quiet source, with a third of the relays dead too. No view shows any of it.
func strandUnseen(tb testing.TB, seed uint64) (*world, stream.ID) {
	const unseen = 24 * time.Hour
	w, _ := shapes()["site-and-authority"].world(tb, seed, false)
	id := w.greet()
	w.run(time.Minute)
	w.keepLookoutBusy()
	w.Freeze(unseen)
	for layer := range sim.GatewayTier {
		w.Crash(layer, w.Rand.Perm(w.Relays)[:w.Relays/3], unseen, unseen)
	}
	w.strand(unseen)
	return w, id
}

// Its first aid was sized for the view's loss. One source in 30 lost it all, and a reply then waited for minutes.
func TestAReplyReachesASourceThatHasLostItsGatewaysUnseen(t *testing.T) {
	t.Parallel()
	for seed := range max(*seeds/10, 150) {
		w, id := strandUnseen(t, seed)
		w.run(w.Uniform(0, 90*time.Second))
		var arrived func() bool
		for range 4 {
			arrived = w.say(stream.Intake, id, 120)
			w.run(400 * time.Millisecond)
		}
		w.require(w.until(time.Minute, arrived), "the replies took over a minute")
	}
}

// A crowd may be back from a cut, or have lost gateways that the view shows to be gone. It must not start to talk.
func TestOnlyALossThatNoViewShowsWakesAQuietSource(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"cut off": func(w *world) { w.Isolate(8 * time.Second) },
		"shown":   func(w *world) { w.strand(2 * time.Second) },
	} {
		w := newWorld(t, 1, gentle()).open()
		w.run(time.Minute)
		fault(w)
		w.run(10 * time.Second)
		w.require(!w.source.talking(w.Now), "%s: it talks", name)
	}
}

// With nobody to answer it, its slots must slow down again.
func TestAStrandedSourceInsistsOnlyForAWhile(t *testing.T) {
	w, _ := strandUnseen(t, 1)
	w.Filter = func(bool) bool { return false }
	w.run(2 * time.Minute)
	w.tally = tally{}
	w.run(100 * time.Second)
	w.require(w.tally.slots < 30, "it sent %d packets", w.tally.slots)
}
