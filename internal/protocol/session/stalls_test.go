package session

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
)

func TestEveryCapacityCarriesBulkAndThenRests(t *testing.T) {
	for _, capacity := range []int{limits.MinCapacity, 1000, limits.MaxCapacity} {
		c := lossy().losing(0)
		c.config.Capacity = capacity
		w := newWorld(t, 1, c).open()
		w.require(w.until(10*time.Minute, w.say(stream.Intake, w.chat(true), 30_000)), "no bulk at a capacity of %d", capacity)
		w.run(5 * time.Minute)
		w.tally = tally{}
		w.run(10 * time.Minute)
		w.require(w.tally.spent[ForControl] < 50, "%d receipts in ten quiet minutes at a capacity of %d", w.tally.spent[ForControl], capacity)
	}
}

// Replies that are full of a download must still have room to acknowledge.
func TestDownloadDoesNotCrowdOutReceipts(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	chat := w.chat(false)
	bulk := w.chat(true)
	w.say(stream.Intake, bulk, limits.BulkWindow)
	w.run(2 * time.Second)
	for range 5 {
		w.say(stream.Source, chat, 100)
		s := w.source.Streams.Stream(chat)
		w.require(w.until(8*time.Second, func() bool { return s.Status().Acked == s.Status().Written }), "a message waited for its receipt")
	}
}

// A knock supplies nothing to an intake that has the session, so it must leave slots that do.
func TestKnocksLeaveEveryOtherSlot(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.run(time.Minute)
	w.source.Reconnected(w.Now)
	knocked := false
	knocks := 0
	for now := w.Now; now.Sub(w.Now) < 10*time.Minute; now = now.Add(20 * time.Second) {
		w.source.Flush(now)
		if message := w.source.Slot(now); message != nil {
			w.require(!knocked || message[0] != kindHello, "two knocks in a row")
			knocked = message[0] == kindHello
			if knocked {
				knocks++
			}
		}
	}
	w.require(knocks > 0, "the source never knocked")
}

// A knock's ID is the sender's own choice, where a hello's is a hash.
func TestKnockOpensNoSession(t *testing.T) {
	w := newWorld(t, 1, lossy())
	_, err := Accept(w.Now, w.View, &w.config, &Hello{ID: ID{1}, Knock: true, offer: w.source.offer.PublicKey().Bytes()})
	w.require(err == ErrForged, "accepting a knock: %v", err)
}

// A receipt carries a lost message in its spare room, but on two blocks, which may be lost as well.
func TestAReceiptDoesNotPutOffARepair(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.Loss = 0
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(reply bool) bool { return !reply }
	w.tally = tally{}
	due := w.intake.expected(w.View) + slack
	w.say(stream.Intake, id, 100)
	w.After(due-time.Second, func() {
		w.intake.Ask(w.Now)
		w.flushIntake()
	})
	w.run(due + 100*time.Millisecond)
	w.require(w.tally.spent[ForControl] > 0 && w.tally.spent[ForRepair] > 0, "blocks were spent as %v", w.tally.spent)
}

func TestRepairsAreQuickAgainSoonAfterAJam(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	exchange := func() {
		w.say(stream.Intake, id, 100)
		w.require(w.until(eventually, w.idle), "the message was never acknowledged")
	}
	w.Queue = 8 * time.Second
	for range 20 {
		exchange()
	}
	jammed := w.intake.expected(w.View)
	w.Queue = 0
	w.run(time.Minute)
	exchange()
	after := w.intake.expected(w.View)
	w.require(jammed > 12*time.Second && after < jammed/2, "the intake plans with %v in the jam, and %v after it", jammed, after)
}

// The welcome is lost, and the middle layer comes back with new keys. Each later hello says which blocks died with it.
func TestAnOpeningIsNotWelcomedOnDeadBlocks(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, lossy().losing(0))
		w.Filter = func(reply bool) bool { return !reply }
		w.run(15 * time.Second)
		w.require(w.intake != nil && w.intake.Stock() > 0, "the intake has no blocks from before the outage")
		relays := make([]int, lossy().Relays)
		for i := range relays {
			relays[i] = i
		}
		w.Crash(1, relays, 0, 2*time.Second)
		w.run(2 * time.Second)
		w.Filter = nil
		w.tally = tally{}
		w.require(w.until(5*time.Minute, w.source.Welcomed), "it was never welcomed")
		w.require(w.tally.spent[ForControl] == minCopies, "its welcome took %d blocks", w.tally.spent[ForControl])
	}
}

// One relay of 150 leaves the view and comes back every 12 s, which is too seldom for a strike. The intake's
// stock has gone in a burst that was lost, and the source has written a message, as a person who waits would.
func TestOneFlappingRelayDoesNotKeepADryIntakeDry(t *testing.T) {
	const period = 12 * time.Second
	const seeds = 10
	stalled := 0
	for seed := range uint64(seeds) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		var flap func()
		flap = func() {
			w.Crash(1, []int{7}, 0, period/2)
			w.After(period, flap)
		}
		flap()
		w.run(2 * time.Minute)

		w.Filter = func(reply bool) bool { return !reply }
		var arrived func() bool
		for w.intake.Stock() >= minCopies {
			w.intake.reserve.lift() // or the stock would never run dry
			arrived = w.say(stream.Intake, id, 100)
		}
		w.run(time.Second)
		w.Filter = nil
		w.Loss = 0

		w.say(stream.Source, id, 100)
		issued := w.tally.issued
		if !w.until(15*time.Minute, arrived) {
			stalled++
			t.Logf("seed %d: the source has made %d blocks since, and counts %v of silence", seed, w.tally.issued-issued, w.source.Silence(w.Now).Round(time.Second))
		}
	}
	if stalled > 0 {
		t.Errorf("with no loss and 149 relays working, %d replies of %d had not arrived after 15 minutes", stalled, seeds)
	}
}

// key_lifetime may be up to a day. There is no fault here: the source only waits, and is then answered.
func TestAQuietSourceDoesNotUseUpItsCredentialsOnProbes(t *testing.T) {
	t.Parallel()
	const seed = 0
	c := gentle()
	c.KeyLifetime = 24 * time.Hour
	w := newWorld(t, seed, c).open()
	id := w.chat(false)
	w.run(23 * time.Hour)
	issued := w.tally.issued
	for i := range 20 {
		from := w.Now
		w.until(72*time.Hour, w.say(stream.Intake, id, 200))
		if wait := w.Now.Sub(from); wait > 10*time.Minute {
			t.Errorf("seed %d: reply %d waited for %v; the source had issued %d blocks, nearly all in probes that were ignored", seed, i+1, wait.Round(time.Minute), issued)
			break
		}
		w.run(10 * time.Second)
	}
}

// All settings are the defaults. The service goes down just after its welcome, and the source keeps trying.
func TestASourceThatIsConfirmingThroughAnOutageDoesNotUseUpItsCredentials(t *testing.T) {
	const outage = 95 * time.Minute
	t.Parallel()
	const seed = 0
	w := newWorld(t, seed, gentle())
	w.require(w.until(time.Minute, w.source.Welcomed), "no welcome")
	w.restartIntake(outage)
	w.run(w.unlistService(outage))
	w.Loss = 0
	issued := w.tally.issued
	from := w.Now
	w.require(w.until(3*time.Hour, func() bool { return w.mux(stream.Intake) != nil && w.source.Established() }), "the session never opened")
	id := must.Get(w.intake.Streams.Open(false))(t).ID()
	for range 10 {
		w.until(3*time.Hour, w.say(stream.Intake, id, 200))
	}
	if wait := w.Now.Sub(from); wait > 5*time.Minute {
		t.Errorf("seed %d: once the service was back, the opening and ten replies took %v; the source had issued %d blocks", seed, wait.Round(time.Minute), issued)
	}
}

// A source remembers the paths of 384 blocks, and so could not name any others as dead. An intake that held more
// would take the source's list for complete, and spend its oldest first. No packet is lost once the layer is back.
func TestALargeStockIsNotSpentOnDeadBlocksFirst(t *testing.T) {
	for seed := range uint64(6) {
		c := gentle()
		c.config.Capacity = 4096
		w := newWorld(t, seed, c).open()
		id := w.chat(false)
		w.Filter = func(reply bool) bool { return !reply }
		w.say(stream.Source, id, 100)
		w.run(30 * time.Minute)
		w.Filter = nil
		w.run(w.lose(1, w.Rand.Perm(w.Relays), 5*time.Second))
		w.Loss = 0
		from := w.Now
		arrived := w.say(stream.Intake, id, 100)
		if !w.within(slices.Concat(toldAfterMore, toldBusy), arrived) {
			w.until(time.Hour, arrived)
			t.Errorf("seed %d: the view showed the layer's return, and yet the reply took %v", seed, w.Now.Sub(from).Round(time.Second))
		}
	}
}

// Each slot finds that the application has taken a step during the last save.
func TestABusyApplicationDoesNotSilenceItsSource(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	s := w.source.Streams.Stream(id)
	must.Succeed(t, s.Write([]byte("a line")))
	w.source.Flush(w.Now).Saved()
	saved := s.Status().Written
	for range 10 {
		must.Succeed(t, s.Write([]byte("another")))
		if message := w.source.Fill(w.Now); message != nil {
			must.Succeed(t, w.intake.Receive(w.Now, w.View, message))
		}
		received := w.intake.Streams.Stream(id).Status().Received
		w.require(received <= saved, "%d bytes were sent, of %d that are saved", received, saved)
		w.source.Flush(w.Now).Saved()
		saved = s.Status().Written
	}
	w.require(w.intake.Streams.Stream(id).Status().Received > 0, "every slot went to cover")
}

func TestAnOutageOfDaysDoesNotUseUpASourcesCredentials(t *testing.T) {
	t.Parallel()
	c := gentle()
	c.KeyLifetime = 24 * time.Hour
	w := newWorld(t, 1, c).open()
	id := w.chat(false)
	w.Filter = func(bool) bool { return false }
	w.say(stream.Source, id, 100)
	w.run(46 * time.Hour)
	w.Filter = nil
	for range 20 {
		w.require(w.until(10*time.Minute, w.say(stream.Intake, id, 200)), "a reply waits, with %d blocks issued", w.tally.issued)
	}
}

// A burst of replies has been lost, with all the blocks that the intake would spend, and nothing tells the quiet source.
func TestALostBurstResumesWithinTwentyRoundTrips(t *testing.T) {
	t.Parallel()
	for seed := range max(*seeds/50, 40) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Filter = func(reply bool) bool { return !reply }
		var arrived func() bool
		for range w.config.Capacity { // each takes a pair, if it can
			arrived = w.say(stream.Intake, id, 100)
		}
		w.require(w.intake.Starved(), "the burst was too small")
		w.run(time.Second)
		w.Filter = nil
		w.require(w.until(20*unloaded(w.View), arrived), "the reply has not come")
	}
}

// The view lists a loss that is not there. Each receipt then takes so many blocks that every slot could go to a supply.
func TestSuppliesDoNotKeepAnUploadOut(t *testing.T) {
	for _, capacity := range []int{64, limits.MaxCapacity} {
		c := gentle().losing(0)
		c.ListedLoss = 0.9
		c.Hold = 2 * time.Second
		c.constant = true
		c.config.Capacity = capacity
		w := newWorld(t, 2, c).open()
		w.require(w.until(3*time.Minute, w.document(stream.Source, 100_000)), "the upload stalled at a capacity of %d", capacity)
	}
}
