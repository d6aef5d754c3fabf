package session

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/rigs/sim"
	"example.org/wick/sphinx"
)

// A hurried refill would cost each source some twenty packets and eighty blocks in these seconds.
func TestALostSiteIsNoStorm(t *testing.T) {
	t.Parallel()
	const sources = 200
	var first tally
	stock := 0
	for seed := range uint64(sources) {
		w := newWorld(t, seed, threeSites()).open()
		w.run(time.Minute)
		w.tally = tally{}
		w.loseSite(time.Hour)
		w.run(13 * time.Second)
		first.add(w.tally)
		w.run(4 * time.Minute)
		stock += w.source.Stock()
	}
	if first.slots > 2*sources || first.issued > 16*sources || stock < 54*sources {
		t.Errorf("%d sources sent %d packets and %d blocks at first, and have %d in stock", sources, first.slots, first.issued, stock)
	}
}

// Every surviving block is lost, so only the source's grace period bounds the wait.
func TestAQuietSourceHurriesIfItsSlotsAreTooFew(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		w := newWorld(t, seed, threeSites()).open()
		w.run(time.Minute)
		w.loseSite(time.Hour)
		w.run(3 * time.Second)
		w.tally = tally{}
		spared := w.source.Stock() / 3
		w.run(33 * time.Second)
		answered := w.tally.commits > 0
		w.require(answered || w.tally.forward+spared >= 8, "%d supplies have left, and the survivors stand in for %d", w.tally.forward, spared)
	}
}

func TestTheSourcesThatALostSiteLeavesFewestBlocksSupplyFirst(t *testing.T) {
	t.Parallel()
	const few = 10
	unlucky := 0
	for seed := range uint64(150) {
		w := newWorld(t, seed, threeSites()).open()
		w.run(2 * time.Minute)
		w.Filter = func(bool) bool { return false }
		w.CrashSite(0, 0, time.Hour)
		w.tally = tally{}
		w.run(time.Millisecond)
		if left := w.source.Stock(); left <= few {
			unlucky++
			w.run(3 * unloaded(w.View))
			w.require(w.tally.forward >= 3, "%d blocks were left, and %d supplies were sent", left, w.tally.forward)
		}
	}
	if unlucky < 5 {
		t.Errorf("only %d sources were left so few", unlucky)
	}
}

func TestAnOwnerThatInheritsAfterALostSiteSendsAsManyCopiesAsAnother(t *testing.T) {
	copies := func(inherits bool) int {
		w := newWorld(t, 1, threeSites()).open()
		id := w.chat(false)
		w.run(time.Minute)
		w.Filter = func(bool) bool { return false }
		w.CrashSite(0, time.Second, time.Hour)
		if inherits {
			w.crashIntake(2 * time.Second)
		}
		w.run(3 * time.Second)
		w.tally = tally{}
		w.say(stream.Intake, id, 100)
		w.run(3 * time.Second)
		return w.tally.spent[ForData]
	}
	kept := copies(false)
	inherited := copies(true)
	if kept < 18 || inherited != kept {
		t.Errorf("a message took %d blocks, and %d of a stock that was inherited", kept, inherited)
	}
}

// The source does not hurry, so what is left must not go a pair at a time.
func TestAStockThatTheViewHasThinnedKeepsNoReserve(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.run(time.Minute)
		w.Filter = func(bool) bool { return false }
		w.Crash(0, w.Rand.Perm(w.Relays)[:w.Relays*3/4], 0, time.Hour)
		w.run(time.Second)
		w.tally = tally{}
		working := w.source.Stock()
		w.say(stream.Intake, id, 100)
		w.run(time.Second)
		// The trickle leaves the floor alone, but a message gets a pair even from that.
		want := max(min(6, working-w.config.Capacity/floorShare), minCopies)
		w.require(w.tally.spent[ForData] >= want, "a message took %d blocks of %d", w.tally.spent[ForData], working)
	}
}

// A source makes one link first, so for some seconds half of its blocks lead nowhere.
func TestRepliesTakeTwiceTheCopiesWhileSourcesRelink(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	id := w.chat(false)
	w.Loss = 0
	w.run(time.Minute)
	w.Crash(sim.GatewayTier, w.Rand.Perm(w.Gateways), time.Second, 5*time.Second)
	w.run(6 * time.Second)
	for _, want := range []int{12, 6} {
		w.tally = tally{}
		w.say(stream.Intake, id, 100)
		w.run(time.Minute)
		w.require(w.tally.spent[ForData] == want, "a message took %d blocks, and not %d", w.tally.spent[ForData], want)
	}
}

func TestAQuietSourceMakesEightBlocksForEachProbe(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	w.run(2 * time.Minute)
	w.tally = tally{}
	w.run(30 * time.Minute)
	w.require(w.tally.issued <= 8*w.tally.forward, "%d blocks went in %d packets", w.tally.issued, w.tally.forward)
}

// The intake takes probes and spends them unheard. Its disks then go back to before that. The world fails if a block is spent twice.
func TestNoBlockIsOfferedAgainToDisksThatArePutBack(t *testing.T) {
	for seed := range uint64(40) {
		c := gentle().losing(0)
		c.config.Capacity = 16
		w := newWorld(t, seed, c).open()
		w.run(time.Minute)
		disk := maps.Clone(w.ends[stream.Intake].disk)
		spend := func(minutes int) {
			for range 30 * minutes {
				w.intake.Ask(w.Now)
				w.flushIntake()
				w.run(2 * time.Second)
			}
		}
		w.Filter = func(reply bool) bool { return !reply }
		spend(3)
		w.restartIntake(10 * time.Second)
		w.Filter = func(bool) bool { return false } // a packet for the node's old keys is lost
		w.ends[stream.Intake].disk = disk
		w.run(10*time.Second + time.Millisecond)
		w.Filter = func(reply bool) bool { return !reply }
		spend(3)
	}
}

// No supply can come sooner than a round trip after the burst's first message.
func TestAThinnedStockLastsThroughABurst(t *testing.T) {
	const sessions = 40
	starved := 0
	for seed := range uint64(sessions) {
		w := newWorld(t, seed, threeSites()).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Filter = func(bool) bool { return false }
		w.CrashSite(0, 0, time.Hour)
		w.run(time.Second)
		w.tally = tally{}
		for range 8 {
			w.say(stream.Intake, id, 300)
			w.run(200 * time.Millisecond)
		}
		starved += min(w.tally.starved, 1)
	}
	if starved > sessions/5 { // the loss leaves some far fewer blocks than others
		t.Errorf("in %d sessions of %d a message waited for a block", starved, sessions)
	}
}

func TestAMessageLeavesAtOnceOnBlocksOfLittleWorth(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	id := w.chat(false)
	w.run(2 * time.Minute)
	w.Filter = func(bool) bool { return false }
	w.Crash(1, w.Rand.Perm(w.Relays)[:w.Relays*17/20], 0, time.Hour)
	w.run(time.Second)
	for range 8 {
		w.tally = tally{}
		w.say(stream.Intake, id, 100)
		w.run(50 * time.Millisecond)
		w.require(w.tally.spent[ForData] >= minCopies, "a message took %d blocks", w.tally.spent[ForData])
	}
}

// Such a burst fills three packets, and of a thinned stock some five arrive. So it needs a supply, or luck.
func TestABurstAfterALostSiteIsSeldomSlow(t *testing.T) {
	t.Parallel()
	const sessions = 300
	const burst = 12
	slow := 0
	for seed := range uint64(sessions) {
		w := newWorld(t, seed, threeSites()).open()
		talk := newTalk(w, w.greet())
		talk.sealing = sealedReply
		w.run(time.Minute)
		w.cutSites(0, 1, time.Hour, 0)
		talk.burst(stream.Intake, w.Uniform(5*time.Second, 15*time.Second), burst, 200*time.Millisecond, 300, 1000, 2000)
		w.require(w.until(time.Minute, func() bool { return len(talk.waits[stream.Intake]) == burst }), "the burst has not come")
		for _, wait := range talk.waits[stream.Intake] {
			if wait > unloaded(w.View).Seconds() {
				slow++
			}
		}
	}
	if slow > sessions*burst/25 {
		t.Errorf("%d replies of %d took over a round trip", slow, sessions*burst)
	}
}

func TestBytesThatLeftOnDoubtfulBlocksGoAgainWithTheNextSupply(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, threeSites().losing(0)).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Filter = func(reply bool) bool { return !reply }
		w.CrashSite(0, 0, time.Hour)
		w.run(time.Millisecond)
		w.say(stream.Intake, id, 100)
		w.require(w.until(time.Minute, w.intake.stockedSince()), "no supply came")
		w.require(w.intake.repliedAt.Equal(w.Now), "the bytes did not go again")
	}
}

// stockedSince returns a function that reports whether a supply has been taken since now.
func (s *Intake) stockedSince() func() bool {
	before := s.stock.Snapshot().Closed
	return func() bool { return !slices.Equal(before, s.stock.Snapshot().Closed) }
}

// Its source had not yet seen the view, so most of its blocks are dead.
func TestASupplyFromBeforeALostSiteIsNotTakenForFresh(t *testing.T) {
	const sessions = 40
	taken := 0
	worth := 0.0
	for seed := range uint64(sessions) {
		w := newWorld(t, seed, threeSites()).open()
		late := w.source.supplier.Issue(w.Now, 16, sphinx.PayloadSize, supply.Prompt)
		w.CrashSite(0, 0, time.Hour)
		w.run(time.Millisecond)
		stock := supply.NewStock(w.config.Capacity)
		stock.Take(late, w.View)
		count, sum := stock.Usable()
		taken += count
		worth += sum
	}
	if each := worth / float64(taken); each < 0.3 || each > 0.55 {
		t.Errorf("a block is worth %.2f, where three in eight work", each)
	}
}
