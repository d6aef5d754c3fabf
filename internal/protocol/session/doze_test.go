package session

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

const quietSlot = 5 * time.Minute

var idleFor = flag.Duration("idle", 10*time.Minute, "the longest that a dozer is idle before its first reply")

func dozing() conditions {
	c := gentle()
	c.QuietSlot = quietSlot
	return c
}

// restartRelays has each relay restart once a day, for ever.
func (w *world) restartRelays() {
	w.After(w.Exponential(24*time.Hour/time.Duration(sim.GatewayTier*w.Relays)), func() {
		w.Crash(w.Rand.IntN(sim.GatewayTier), []int{w.Rand.IntN(w.Relays)}, 3*time.Second, 20*time.Second)
		w.restartRelays()
	})
}

// firstReply returns how long a message to the source takes.
func (w *world) firstReply(id stream.ID) time.Duration {
	began := w.Now
	w.require(w.until(3*time.Hour, w.say(stream.Intake, id, 120)), "the reply has not come")
	return w.Now.Sub(began)
}

// The invariant of dozing: it saves slots, and gives up neither the stock nor the change of keys.
func TestADozerSendsLittleAndKeepsAStockAndFreshKeys(t *testing.T) {
	t.Parallel()
	const hours = 12
	days := *seeds / 500
	var slots, replies, issued int
	for seed := range days {
		w := newWorld(t, seed, dozing()).open()
		w.chat(false)
		w.restartRelays()
		w.run(5 * time.Minute)
		w.tally = tally{}
		opened := len(w.opened)
		for range hours * 60 {
			w.run(time.Minute)
			w.intake.review(w.Now, w.View)
			w.require(w.intake.Stock() >= w.config.Capacity/4, "the stock has fallen to %d", w.intake.Stock())
			w.require(w.Now.Sub(w.source.rekey.madeAt) < 2*limits.RekeyEvery, "its keys are from %v", w.source.rekey.madeAt)
		}
		slots += w.tally.slots
		replies += len(w.opened) - opened
		issued += w.tally.issued
	}
	daily := func(count int) int { return count * 24 / hours / int(days) }
	t.Logf("a day: %d packets up, %d replies on stocked blocks, %d blocks made", daily(slots), daily(replies), daily(issued))
	if usual := int(24 * time.Hour / quietSlot); daily(slots) < usual*4/5 || daily(slots) > usual*7/5 {
		t.Errorf("%d packets a day", daily(slots))
	}
}

func TestADozerGetsItsFirstReplyAsQuickly(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"on a calm day":          func(*world) {},
		"a fifth of a layer":     func(w *world) { w.Crash(1, w.Rand.Perm(w.Relays)[:10], 3*time.Second, time.Hour) },
		"half of a layer":        func(w *world) { w.Crash(1, w.Rand.Perm(w.Relays)[:25], 3*time.Second, time.Hour) },
		"nine tenths of a layer": func(w *world) { w.Crash(1, w.Rand.Perm(w.Relays)[:45], 3*time.Second, time.Hour) },
		"one of its gateways":    func(w *world) { w.Crash(sim.GatewayTier, []int{0}, 3*time.Second, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var p90 [2]time.Duration
			for i, c := range []conditions{gentle(), dozing()} {
				var waits []time.Duration
				slots := 0
				for seed := range *seeds / 40 {
					w := newWorld(t, seed, c).open()
					id := w.chat(false)
					w.run(w.Uniform(3*time.Minute, *idleFor))
					fault(w)
					w.tally = tally{}
					w.run(w.Uniform(5*time.Second, time.Minute))
					slots += w.tally.slots
					waits = append(waits, w.firstReply(id))
				}
				slices.Sort(waits)
				n := len(waits)
				p90[i] = waits[n*9/10]
				t.Logf("%s, quiet slot %v: p50 %v, p90 %v, p99 %v, most %v; %.2f packets before it", name, c.QuietSlot, waits[n/2], p90[i], waits[n*99/100], waits[n-1], float64(slots)/float64(n))
			}
			if p90[1] > p90[0]*3/2 {
				t.Errorf("nine in ten take %v, and %v with no dozing", p90[1], p90[0])
			}
		})
	}
}

// A network that is sized for dozers could not carry them all awake.
func TestACommonFaultWakesFewDozers(t *testing.T) {
	t.Parallel()
	const sessions = 50
	awake := 0
	for seed := range uint64(sessions) {
		w := newWorld(t, seed, dozing()).open()
		w.run(5 * time.Minute)
		w.Crash(1, w.Rand.Perm(w.Relays)[:20], 3*time.Second, time.Minute)
		w.Crash(sim.GatewayTier, []int{0, 5}, 3*time.Second, 2*time.Minute)
		w.NodeRuns++
		if w.until(3*time.Minute, func() bool { return !w.source.pacer.Dozing() }) {
			awake++
		}
	}
	if awake > sessions/10 {
		t.Errorf("%d of %d woke", awake, sessions)
	}
}

// Nothing answers a source whose stock is full, so it cannot wait for word that it has missed no farewell.
func TestACrowdDozesAgainAfterItsServiceWasAway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newWorld(t, seed, dozing()).open()
		w.run(5 * time.Minute)
		w.ServiceAway++
		w.Publish()
		w.run(2 * time.Minute)
		w.ServiceAway--
		w.Publish()
		w.run(3 * time.Minute)
		w.require(w.source.pacer.Dozing(), "it is still awake")
	}
}

// Promise 5 counts slots, so its bounds hold as they stand. What a source is told of wakes it.
func TestADozerResumesWithinTheHardBound(t *testing.T) {
	for name, s := range stalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds / 100 {
				c := dozing()
				c.Loss = 0
				w, arrived := s.stalled(t, seed, c, false)
				mended := w.Now
				bound := untold
				if s.told {
					bound = told
				}
				w.require(w.within(bound, arrived), "the message did not arrive within the bound")
				w.require(!s.told || w.Now.Sub(mended) < 20*time.Second, "it was told, and took %v", w.Now.Sub(mended))
			}
		})
	}
}

func TestADozerLearnsThatItsSessionIsGone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(t, seed, dozing()).open()
		w.Loss = 0
		w.run(w.Uniform(5*time.Minute, 2*time.Hour))
		w.intake = nil
		w.WakeIntake(time.Time{})
		last := w.tally.slots + knockEvery + 3
		w.until(24*time.Hour, func() bool { return w.source.Finished() || w.tally.slots > last })
		w.run(10 * time.Second)
		w.require(w.source.Cause() == Unknown, "it is still %v", w.source.Cause())
	}
}

func TestSimulationWithDozing(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 20 {
		simulateWith(t, seed, func(w *world) {
			w.QuietSlot = 30 * time.Second // or no storm would find it dozing
			w.crashSource(0)
		})
	}
}

// BenchmarkDozersResume has the waits after each stall, at a tenth lost on each hop.
func BenchmarkDozersResume(b *testing.B) {
	for name, s := range stalls {
		b.Run(name, func(b *testing.B) {
			var waits []float64
			for seed := uint64(0); b.Loop(); seed++ {
				w, arrived := s.stalled(b, seed, dozing(), false)
				mended := w.Now
				w.require(w.until(3*time.Hour, arrived), "the message never arrived")
				waits = append(waits, w.Now.Sub(mended).Seconds())
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2], "p50-s")
			b.ReportMetric(waits[len(waits)*99/100], "p99-s")
		})
	}
}

// BenchmarkAnOpeningsCost has all that a session sends and is sent from its start until it dozes.
func BenchmarkAnOpeningsCost(b *testing.B) {
	for _, loss := range []float64{0, 0.1, 0.2} {
		b.Run(fmt.Sprint("loss=", loss), func(b *testing.B) {
			var all tally
			var waits []float64
			for seed := uint64(0); b.Loop(); seed++ {
				c := dozing().losing(loss)
				c.early = true
				w := newWorld(b, seed, c)
				w.require(w.until(time.Hour, w.source.Welcomed), "no welcome came")
				chat := must.Get(w.source.Streams.Open(false))(b)
				w.write(stream.Source, chat, 320)
				w.require(w.until(time.Hour, func() bool { return w.ends[stream.Intake].ledger(chat.ID()).saved.read > 0 }), "no greeting came")
				w.firstReply(chat.ID())
				waits = append(waits, w.Now.Sub(sim.Genesis).Seconds())
				w.require(w.until(time.Hour, w.source.pacer.Dozing), "it never dozed")
				all.add(w.tally)
			}
			slices.Sort(waits)
			each := func(count int) float64 { return float64(count) / float64(len(waits)) }
			b.ReportMetric(each(all.slots), "packets")
			b.ReportMetric(each(all.slots-all.forward), "cover")
			b.ReportMetric(each(all.spent[ForData]+all.spent[ForRepair]+all.spent[ForControl]), "replies")
			b.ReportMetric(waits[len(waits)/2], "p50-s")
			b.ReportMetric(waits[len(waits)*99/100], "p99-s")
		})
	}
}
