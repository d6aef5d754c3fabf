package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

func TestAFirstAnswerIsNotRepairedWhileItWaitsInAQueue(t *testing.T) {
	const sessions = 50
	repaired := 0
	for seed := range uint64(sessions) {
		c := gentle()
		c.Queue = 4 * time.Second
		c.early = true
		w := newWorld(t, seed, c)
		w.require(w.until(time.Minute, w.source.Welcomed), "no welcome came")
		chat, err := w.source.Streams.Open(false)
		w.require(err == nil, "opening a stream: %v", err)
		w.write(stream.Source, chat, 37)
		w.require(w.until(time.Minute, w.intake.Confirmed), "no confirmation came")
		w.say(stream.Intake, chat.ID(), 40)
		w.run(2 * c.Queue)
		repaired += min(w.tally.spent[ForRepair], 1)
	}
	if repaired > 0 {
		t.Errorf("%d answers of %d were repaired before any could be acknowledged", repaired, sessions)
	}
}

func TestAQuietCrowdMakesUpForLostRelaysOnceTheyHaveAllLeft(t *testing.T) {
	const sessions = 300
	const step = 5 * time.Second
	replies := make([]int, modelDuration/step)
	total := 0
	for seed := range uint64(sessions) {
		w := newWorld(t, seed, gentle()).open()
		w.run(3 * time.Minute)
		relaysFail.do(w)
		for i := range replies {
			w.tally = tally{}
			w.run(step)
			replies[i] += w.tally.spent[ForControl]
			total += w.tally.spent[ForControl]
		}
		w.run(10 * time.Minute)
		w.require(w.intake.Stock() >= 54, "the stock stayed at %d", w.intake.Stock())
	}
	if total > sessions*14/5 || replies[0]+replies[1] > sessions/20 {
		t.Errorf("%d sessions took %d replies, and in each %v: %v", sessions, total, step, replies)
	}
}
