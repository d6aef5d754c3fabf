package session

import (
	"iter"
	"maps"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// The copy of the row reaches the next owner just after that has looked, and the source is quiet.
func TestAReplyResumesThoughTheShelfCameLate(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.run(10 * time.Minute)
		late := map[string][]byte{}
		w.onRestoring = func() {
			disk := w.ends[stream.Intake].disk
			for place := range w.config.Capacity {
				late[shelfKey(place)] = disk[shelfKey(place)]
				delete(disk, shelfKey(place))
			}
		}
		w.crashIntake(time.Second)
		w.run(2 * time.Second)
		maps.Copy(w.ends[stream.Intake].disk, late)
		w.require(w.until(20*unloaded(w.View), w.say(stream.Intake, id, 100)), "the reply has not come")
	}
}

// Some or all of the row is late by up to minutes, while owners come and go and the editor writes. No supply arrives
// meanwhile or afterwards. The world fails if a block is spent twice, or the source has dropped the key of one that is.
func TestAReplyResumesWithinARoundTripOfALateShelf(t *testing.T) {
	t.Parallel()
	bound := []stage{timer(1, 0), commit, crossing}
	for seed := range *seeds / 20 {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.run(time.Minute)
		heard := w.Rand.IntN(2) == 0
		w.Filter = func(reply bool) bool { return reply && heard }
		w.run(10 * time.Second)

		disk := w.ends[stream.Intake].disk
		late := map[string][]byte{}
		for _, place := range w.Rand.Perm(w.config.Capacity)[oneOf(w.Rand, 0, 0, 3, 12):] {
			late[shelfKey(place)] = disk[shelfKey(place)]
			delete(disk, shelfKey(place))
		}
		for range 1 + w.Rand.IntN(3) {
			w.crashIntake(time.Second)
			w.run(time.Second + w.Uniform(time.Second, oneOf(w.Rand, 2*time.Second, 4*time.Minute)))
			w.say(stream.Intake, id, 100)
			w.run(w.Uniform(time.Second, 10*time.Second))
		}

		w.Filter = func(reply bool) bool { return reply }
		maps.Copy(disk, late)
		w.require(w.within(bound, w.say(stream.Intake, id, 100)), "the reply did not arrive within the bound")
	}
}

func TestOnlyASessionWithBytesToSendLooksForItsRowAgain(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(bool) bool { return false }
	looks := 0
	w.config.Fetch = func(ID) { looks++ }
	w.config.Shelf = func(ID, int, int) iter.Seq[Row] {
		return func(yield func(Row) bool) { w.require(!yield(nil), "a flush waits for another node's copy") }
	}
	w.restartIntake(time.Second)
	w.run(time.Minute)
	w.require(looks == 0, "an idle session looked %d times", looks)
	w.say(stream.Intake, id, 100)
	w.run(10 * unloaded(w.View))
	w.require(11 <= looks && looks <= 13, "it looked %d times in ten round trips", looks)
}

// No packet of the source's arrives after the takeover. The old owner's last commit may have landed, with its blocks on no shelf.
func TestAnHeirIsSentTheAidThatItsOwnerCouldNotSave(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, gentle().losing(0)).open()
		id := w.chat(false)
		w.run(time.Minute)
		w.Crash(w.Rand.IntN(3), w.Rand.Perm(w.Relays), 0, time.Second)
		w.run(time.Second)
		stocked := w.intake.stockedSince()
		w.require(w.until(time.Minute, func() bool { return stocked() && w.intake.ForHeir() != nil }), "no aid came")
		w.Filter = func(reply bool) bool { return reply }
		w.run(w.Uniform(0, 5*time.Second))

		if seed%2 == 0 {
			w.intake.SaveSupply()
			for _, c := range w.intake.Flush(w.Now, w.View).Changes {
				w.ends[stream.Intake].disk[c.Key] = c.Value
			}
		}
		packet := w.intake.ForHeir()
		w.crashIntake(time.Second)
		w.run(2 * time.Second)
		arrived := w.say(stream.Intake, id, 100)
		w.run(time.Second)
		w.reachIntake(packet, false)
		w.reachIntake(packet, true)
		w.require(w.within([]stage{timer(2, time.Second), commit, crossing}, arrived), "the reply did not arrive within the bound")
	}
}
