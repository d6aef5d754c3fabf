package session

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
	"example.org/wick/sphinx"
)

// finishStream closes a stream at both ends, and runs until both have forgotten it.
func (w *world) finishStream(id stream.ID) {
	for side := range stream.Side(2) {
		w.mux(side).Stream(id).CloseWrite()
		w.flush(side)
	}
	forgotten := func() bool { return w.source.Streams.Stream(id) == nil && w.intake.Streams.Stream(id) == nil }
	w.require(w.until(eventually, forgotten), "the stream never finished")
}

// Whichever end has the old disk, whoever wrote, and whether or not the source closes before it has heard a word.
func TestAnOldDiskThatLacksAFinishedStreamFails(t *testing.T) {
	for variant := range uint64(16) {
		restored := stream.Side(variant & 1)
		writer := stream.Side(variant >> 1 & 1)
		closes := variant&4 != 0
		begun := variant&8 != 0 // the backup has the stream's start, and all of a later stream
		t.Run(fmt.Sprintf("restored=%d,writer=%d,closes=%v,begun=%v", restored, writer, closes, begun), func(t *testing.T) {
			w := newWorld(t, variant, lossy()).open()
			open := func() stream.ID {
				id := must.Get(w.mux(writer).Open(true))(t).ID()
				w.require(w.until(eventually, w.say(writer, id, 100)), "the bytes never arrived")
				return id
			}
			var id stream.ID
			if begun {
				id = open()
				w.finishStream(open())
			}
			restore := w.backup(restored)
			if !begun {
				id = open()
			}
			w.say(writer, id, 100)
			w.finishStream(id)
			w.run(time.Minute)
			w.Filter = func(bool) bool { return false }
			restore()
			if closes {
				w.source.Close()
				w.FlushSource()
			}
			w.Filter = nil
			w.require(w.until(eventually, w.source.Finished), "the source was never told")
			w.require(w.source.Cause() == LostState || w.source.Cause() == Superseded, "it ended as %q", w.source.Cause())
		})
	}
}

// A service that no longer has a session has not agreed to close it, whether or not it knows of a restore.
func TestARestoreThatLacksTheSessionIsNoAgreementToClose(t *testing.T) {
	for restores := range uint32(2) {
		w := newWorld(t, 1, lossy()).open()
		w.Filter = func(bool) bool { return false }
		w.source.Close()
		w.FlushSource()
		w.crashSource(time.Minute)
		w.Restores += restores
		w.restartIntake(time.Second)
		clear(w.ends[stream.Intake].disk)
		w.run(2 * time.Minute)
		w.Filter = nil
		w.require(w.until(eventually, w.source.Finished) && w.source.Cause() == Unknown, "it ended as %q", w.source.Cause())
	}
}

// Its first knocks are lost, and its first aid, which is owed no quick answer, keeps putting off its probes.
func TestAQuietSourceIsToldOfARestoreThatLacksItsSession(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, lossy().losing(0)).open()
		w.run(time.Minute)
		w.Filter = func(bool) bool { return false }
		w.restoreIntake(time.Second)
		clear(w.ends[stream.Intake].disk)
		w.run(time.Minute)
		w.Filter = nil
		w.require(w.until(2*time.Minute, w.source.Finished) && w.source.Cause() == Unknown, "it is %q", w.source.Cause())
	}
}

func TestWhatWasHeardBeforeARestoreNoLongerCounts(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.chat(false)
	w.run(time.Minute)
	heard := func() bool { return !w.source.Heard().IsZero() }
	w.require(heard(), "the service was never heard")
	w.Filter = func(bool) bool { return false }
	w.restoreIntake(time.Second)
	w.run(20 * time.Second)
	w.require(!heard(), "the source counts on a session that the restore may have lost")
	w.Filter = nil
	w.require(w.until(2*time.Minute, heard), "the restored service has the session, and is not heard")
}

// A download's supplies go in several packets each, and some arrive after the source has restarted.
func TestARestartDuringADownloadSpendsNoBlockTwice(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	arrived := w.document(stream.Intake, 1<<20)
	for range 10 {
		w.run(4 * time.Second)
		w.crashSource(0)
	}
	w.require(w.until(eventually, arrived), "the download never arrived")
}

// The service is away for long enough that first aid has gone unanswered, and then returns in the view.
func TestAStockThatDiedWhileTheServiceWasAwayIsReplacedOnItsReturn(t *testing.T) {
	const outage = 5 * time.Minute
	for seed := range uint64(20) {
		w := newWorld(t, seed, lossy().losing(0)).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.restartIntake(outage)
		w.Crash(1, w.Rand.Perm(w.Relays), 0, 5*time.Second)
		w.run(outage + time.Millisecond)
		w.require(w.source.Pacer.Level() > quiet, "the source does not hurry")
		w.require(w.within(told, w.say(stream.Intake, id, 200)), "the message did not arrive within the bound")
	}
}

// The snapshots have counted blocks that the cell has dropped, so the source is quiet and the intake is dry.
func TestTheStockThatARestartOfTheCellTakesIsMadeGood(t *testing.T) {
	for _, age := range []time.Duration{10 * time.Second, time.Minute} {
		w := newWorld(t, 1, lossy().losing(0)).open()
		id := w.chat(false)
		w.crashSource(0)
		w.run(age)
		w.restartIntake(time.Minute)
		w.run(w.unlistService(time.Minute))
		hurries := w.source.Pacer.Level() > quiet
		w.require(w.intake.Stock() == 0 && hurries, "after %v: %d blocks, and the source hurries: %v", age, w.intake.Stock(), hurries)
		w.require(w.within(told, w.say(stream.Intake, id, 200)), "the message did not arrive within the bound")
	}
}

// The snapshots have counted blocks that were on no disk yet, so the source is quiet and the intake is dry.
// A stock that has long been there is no reason to send anything, or every source would at once.
func TestAPowerCutCallsForFirstAidOnlyIfItCouldTakeTheStock(t *testing.T) {
	for age, dry := range map[time.Duration]bool{10 * time.Second: true, time.Minute: false} {
		w := newWorld(t, 1, lossy().losing(0))
		w.Shelf = "first"
		id := w.open().chat(false)
		w.crashSource(0)
		w.run(age)
		w.cutPower(time.Minute)
		w.run(w.unlistService(time.Minute))
		hurries := w.source.Pacer.Level() > quiet
		w.require(dry == (w.intake.Stock() == 0) && dry == hurries, "after %v: %d blocks, and the source hurries: %v", age, w.intake.Stock(), hurries)
		w.require(w.within(told, w.say(stream.Intake, id, 200)), "the message did not arrive within the bound")
	}
}

func TestAReplyFollowsAPowerCutAtAnyMomentOfAConversation(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, lossy().losing(0))
		w.Shelf = "first"
		id := w.open().chat(false)
		w.crashSource(0)
		w.run(2 * time.Minute)
		for range seed % 20 {
			w.say(stream.Intake, id, 200)
			w.run(time.Second)
		}
		w.run(time.Duration(seed) * time.Second)
		w.cutPower(5 * time.Second)
		w.run(w.unlistService(5 * time.Second))
		w.require(w.within(told, w.say(stream.Intake, id, 200)), "the message did not arrive within the bound")
	}
}

// Only the name that the source knew, from a view that the authorities stand by, says that the blocks are still there.
func TestASourceRefillsUnlessARestartedCellShowsTheShelfThatItHad(t *testing.T) {
	type sight struct {
		run   sphinx.KeyID
		shelf string
		era   uint32
	}
	for name, c := range map[string]struct {
		sights  []sight
		refills bool
	}{
		"the same shelf":             {[]sight{{1, "a", 1}, {2, "a", 1}}, false},
		"another":                    {[]sight{{1, "a", 1}, {2, "b", 1}}, true},
		"an earlier release":         {[]sight{{1, "", 1}, {2, "", 1}}, true},
		"a restore":                  {[]sight{{1, "a", 1}, {2, "a", 2}}, true},
		"no majority":                {[]sight{{1, "a", 1}, {2, "a", 0}}, true},
		"a name before its own keys": {[]sight{{1, "a", 1}, {1, "b", 1}, {2, "b", 1}}, true},
	} {
		w := newWorld(t, 1, lossy().losing(0)).open()
		for _, s := range c.sights {
			w.source.keepalive.refillAt = time.Time{}
			w.View.Service = []sphinx.Ref{{Node: w.View.Service[0].Node, Key: s.run}}
			w.source.SetService(w.Now, w.View.Service, []string{s.shelf}, s.era)
		}
		w.require(w.source.keepalive.refillAt.Equal(w.Now) == c.refills, "%s: the source refills: %v", name, !c.refills)
	}
}

// Every disk is put back, with its shelf, and not by a restore. So the era stays the same.
func TestAServiceWhoseDisksAreAllPutBackSpendsNoBlockTwice(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, lossy().losing(0)).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		disk := maps.Clone(w.ends[stream.Intake].disk)
		w.intake.Ask(w.Now)
		w.flushIntake()
		w.run(2 * time.Second)
		w.restartIntake(time.Second)
		w.ends[stream.Intake].disk = disk
		w.run(time.Second + time.Millisecond)
		w.require(w.within(told, w.say(stream.Intake, id, 100)), "the reply did not arrive within the bound")
	}
}

// With no majority of the authorities the nodes come back one by one, and no view is without some that was in the last.
func TestTheStockIsMadeGoodThoughNoViewShowsTheWholeCellRestart(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	w.run(2 * time.Minute)
	w.shelfVoid = true
	w.crashIntake(time.Second)
	w.run(2 * time.Second)
	view := *w.View
	view.Service = slices.Clone(view.Service)
	view.Service[0].Key++
	view.Era = 0
	w.View = &view
	w.TellSource()
	w.require(w.source.Pacer.Level() > quiet, "the source does not hurry")
	w.require(w.within(told, w.say(stream.Intake, id, 100)), "the reply did not arrive within the bound")
}

// It is told as soon as it would be of a restore. It would knock by itself only after five probes.
func TestAQuietSourceIsToldOfDisksPutBackThatLackItsSession(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		w.run(w.Uniform(0, 5*time.Minute))
		w.restartIntake(time.Second)
		clear(w.ends[stream.Intake].disk)
		w.run(time.Second + time.Millisecond)
		w.require(w.within([]stage{slots(12), crossing, crossing}, w.source.Finished), "the source was not told")
		w.require(w.source.Cause() == Unknown, "it ended as %q", w.source.Cause())
	}
}

// The backup lacks only the count of the replies since. Numbered on from there, every snapshot would pass for an old one.
func TestASessionThatLosesNothingInARestoreHasItsSnapshotsHeeded(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	w.run(time.Minute)
	restore := w.backup(stream.Intake)
	w.run(3 * time.Hour)
	before := w.source.newest
	restore()
	w.require(w.until(eventually, w.say(stream.Intake, id, 200)), "the message never arrived")
	w.require(w.source.newest > before, "the source took the reply for an old one")
}

// The source believes that its stock is whole, so only those blocks can tell it otherwise.
func TestAnOwnerThatDiesInABurstLeavesItsLastBlocks(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	id := w.chat(false)
	w.Filter = func(bool) bool { return false }
	for w.intake.Stock() > w.config.Capacity/floorShare {
		w.intake.reserve.lift()
		w.say(stream.Intake, id, 100)
		w.run(50 * time.Millisecond)
	}
	successor := must.Get(w.ends[stream.Intake].restoreIntake(w.Now, &w.config, w.source.ID()))(t)
	w.require(successor.Stock() == w.intake.Stock(), "a successor would have %d blocks of %d", successor.Stock(), w.intake.Stock())
}

func TestASourceThatWasCutOffCountsAPowerCutFromThen(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.source.SetNetwork(w.Now, w.View, nil)
	w.Now = w.Now.Add(50 * time.Second)
	w.ServiceRuns++
	w.Publish()
	w.require(w.source.plan(w.Now).need.Urgency == supply.Soon, "it does not doubt a stock that was fresh when it was cut off")
}

// Half of a layer dies, and the other half swallows everything and stays in the view. The intake spends its
// stock on those. The source's supplies go unanswered, and it is not dry by its own count.
func TestALayersReturnIsAReasonForAnUnansweredSourceToDoubt(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(bool) bool { return false }
	w.Crash(1, w.Rand.Perm(w.Relays)[:w.Relays/2], time.Second, 2*time.Minute)
	arrived := w.say(stream.Intake, id, 100)
	w.run(2*time.Minute - time.Millisecond)
	w.Filter = nil
	w.run(2 * time.Millisecond)
	w.require(w.source.Pacer.Level() > quiet && w.within(told, arrived), "the source did not hurry")
}

// The aid may have left by that gateway. Every source does the same, whether or not it was its own.
func TestFirstAidIsRepeatedWhenAGatewayIsLost(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.run(time.Minute)
	w.Filter = func(bool) bool { return false }
	w.Isolate(time.Second)
	w.run(30 * time.Second)
	w.require(w.source.plan(w.Now).need.Urgency == supply.Whenever, "the first aid is not over")
	w.Crash(sim.GatewayTier, []int{5}, 0, time.Hour)
	w.run(0)
	w.require(w.source.plan(w.Now).need.Urgency == supply.Soon, "the first aid is not sent again")
}

// The source restarts while it waits, and must not forget why.
func TestACloseWaitsForAServiceThatCouldLoseUnreadBytesButNotForEver(t *testing.T) {
	for deafFor, unread := range map[time.Duration]bool{limits.ReadWithin / 2: false, time.Hour: true} {
		c := lossy()
		c.config.Fleeting = true
		w := newWorld(t, 1, c).open()
		id := w.chat(false)
		w.deaf = true
		w.say(stream.Source, id, 100)
		w.source.Close()
		w.FlushSource()
		w.require(w.until(eventually, w.idle), "the bytes were never saved")
		w.crashSource(0)
		w.run(limits.ReadWithin / 2)
		w.require(w.source.Cause() == Running, "it closed with bytes unread")
		w.After(deafFor-limits.ReadWithin/2, func() { w.deaf = false })
		w.require(w.until(eventually, w.source.Finished), "it never closed")
		w.require(w.source.Cause() == Closed && w.source.Unread() == unread, "after %v it is %v, with bytes unread: %v", deafFor, w.source.Cause(), w.source.Unread())
	}
}

// Nobody lies here. One end opens a stream, and only the other writes to it, as with a server that speaks first.
// The writer then comes back with a disk from before the stream. That must fail the session, and nothing more.
func TestADiskFromBeforeAGreetingFailsOnlyTheSession(t *testing.T) {
	for restored := range stream.Side(2) {
		t.Run(fmt.Sprint("restored=", restored), func(t *testing.T) {
			w := newWorld(t, 2, gentle()).open()
			restore := w.backup(restored)
			opener := 1 - restored
			id := must.Get(w.mux(opener).Open(false))(t).ID()
			w.flush(opener)
			w.require(w.until(eventually, w.idle), "the stream never opened")
			w.require(w.until(eventually, w.say(restored, id, 20)), "the greeting never arrived")
			w.run(eventually)
			restore()
			w.crashSource(0) // so that an old folder's life is the later
			w.require(w.until(2*eventually, func() bool { return w.source != nil && w.source.Finished() }), "the source was never told")
			w.require(w.source.Cause() == LostState, "it ended as %q", w.source.Cause())
		})
	}
}

func TestAnAbortTakesBackACloseThatIsNotAgreed(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.source.Close()
	w.FlushSource()
	w.intake.Abort()
	w.flushIntake()
	w.require(w.until(eventually, w.source.Finished), "it never finished")
	w.require(w.source.Cause() == Aborted, "it ended as %q", w.source.Cause())
}

func TestADisklessSourceIsAskedUntilItHasSaidWhatItRead(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, lossy())
		w.source.Streams.SetDiskless()
		id := w.open().chat(seed%2 == 0)
		w.require(w.until(eventually, w.say(stream.Intake, id, 20_000)), "nothing arrived")
		w.crashIntake(10 * time.Second)
		w.require(w.until(eventually, w.idle), "it was never acknowledged")
		w.require(w.intake.Streams.Diskless() && w.intake.Streams.Stream(id).Status().Acked == 20_000, "it is idle too soon")
	}
}

// The source reads late, and its word of that is lost.
func TestAServiceDoesNotCloseBeforeADisklessSourceHasRead(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, lossy())
		w.source.Streams.SetDiskless()
		id := w.open().chat(false)
		w.sourceDeaf = true
		w.say(stream.Intake, id, 100)
		w.intake.Close()
		w.flushIntake()
		w.run(2 * time.Minute)
		w.require(w.intake.Cause() == Running, "it closed with the bytes unread")

		w.Filter = func(bool) bool { return false }
		w.sourceDeaf = false
		w.FlushSource()
		w.run(time.Minute)
		w.Filter = nil
		w.require(w.until(eventually, w.source.Finished), "it never closed")
		status := w.intake.Streams.Stream(id).Status()
		w.require(w.source.Cause() == Closed && status.Acked == status.Written, "it ended as %q, at %+v", w.source.Cause(), status)
	}
}

func TestAResetAfterTheCloseTakesNothingBack(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	id := w.chat(false)
	w.deaf = true
	w.say(stream.Source, id, 100)
	w.require(w.until(eventually, w.idle), "the bytes were never saved")
	w.source.Close()
	w.FlushSource()
	w.source.Streams.Stream(id).Reset()
	w.FlushSource()
	w.require(w.until(eventually, func() bool { return w.intake.Cause() == Closed }), "it never closed")
	w.require(w.intake.Streams.Unread(), "the saved bytes can no longer be read")
}

// The newer copy has said more, and ended the session, and the service has forgotten it.
func TestAnOldFolderDoesNotEndInGoodOrder(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	id := w.chat(false)
	w.require(w.until(eventually, w.say(stream.Intake, id, 100)), "the first reply never arrived")
	restore := w.backup(stream.Source)
	w.require(w.until(eventually, w.say(stream.Intake, id, 100)), "the second never arrived")
	w.source.Close()
	w.FlushSource()
	w.require(w.until(eventually, w.source.Finished), "it never closed")
	w.run(2 * limits.FarewellFor)
	restore()
	w.source.Close()
	w.FlushSource()
	w.require(w.until(eventually, w.source.Finished), "the old copy never finished")
	w.require(w.source.Cause() == Unknown, "the old copy ended as %q", w.source.Cause())
}

func TestACloseJustAfterARestartIsAgreedThoughTheSourceRestartsAgain(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, lossy()).open()
		for range 2 {
			w.crashSource(0)
			w.until(time.Second, func() bool { return w.source != nil })
			w.source.Close()
			w.FlushSource()
			w.run(w.Uniform(0, 6*time.Second))
		}
		w.require(w.until(eventually, w.source.Finished), "it never finished")
		w.require(w.source.Cause() == Closed, "it ended as %q", w.source.Cause())
	}
}

// The knocks that follow a restore go while the service is away again. What is left is a quiet source's first aid.
func TestAQuietSourceWhoseFirstAidGoesUnansweredLearnsThatItsSessionIsGone(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		w.restoreIntake(time.Second)
		clear(w.ends[stream.Intake].disk)
		w.Filter = func(bool) bool { return false }
		w.run(2 * time.Second)
		w.run(w.unlistService(time.Minute))
		w.Filter = nil
		w.require(w.until(3*time.Minute, w.source.Finished), "the source was not told")
		w.require(w.source.Cause() == Unknown, "it ended as %q", w.source.Cause())
	}
}

// A patient round has most of a minute to be answered, and the next probe may be as late.
func TestAReplyFollowsFirstAidThatWasLostWhole(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.run(2 * time.Minute)
		w.Filter = func(bool) bool { return false }
		w.restartIntake(time.Second)
		w.run(time.Second + time.Millisecond)
		w.until(time.Minute, func() bool { return w.source.plan(w.Now).need.Urgency == supply.Whenever })
		w.Filter = nil
		w.require(w.within(toldAfterMore, w.say(stream.Intake, id, 200)), "the reply did not arrive within the bound")
	}
}

// A session's farewell lasts two minutes, and an upgrade says none.
func TestASourceThatMayHaveMissedItsEndDoesNotGoByWhatItHeardBefore(t *testing.T) {
	const long = 5 * time.Minute
	for name, away := range map[string]func(*world){
		"it was cut off":           func(w *world) { w.source.Reconnected(w.Now) },
		"the cell lost its blocks": func(w *world) { w.restartIntake(time.Second); w.run(time.Second + time.Millisecond) },
		"a layer was long down": func(w *world) {
			w.Crash(1, rand.Perm(w.Width(1)), time.Second, long)
			w.run(long + time.Millisecond)
		},
		"the cell was long stopped": func(w *world) { w.leaveView(long) },
	} {
		for seed := range uint64(5) {
			w := newWorld(t, seed, gentle().losing(0)).open()
			w.run(w.Uniform(time.Minute, long))
			away(w)
			w.require(w.source.Heard().IsZero(), "%s, and it takes the session for open", name)
			w.require(w.until(limits.ProbeEvery+30*time.Second, func() bool { return !w.source.Heard().IsZero() }), "%s, and it does not ask", name)
		}
	}
}

// leaveView has the service's nodes stop, leave the view, and come back with their shelves.
func (w *world) leaveView(outage time.Duration) {
	w.restartWitnessed(outage)
	view := *w.View
	view.Service = nil
	w.View = &view
	w.TellSource()
	w.run(outage + time.Millisecond)
}
