package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
)

// firstWords returns once a new source's first bytes have reached the intake, and starts the tally there.
func firstWords(t *testing.T, seed uint64) (*world, *stream.Stream) {
	c := gentle()
	c.early = true
	w := newWorld(t, seed, c)
	w.Loss = 0
	w.require(w.until(time.Minute, w.source.Welcomed), "no welcome came")
	chat := must.Get(w.source.Streams.Open(false))(t)
	w.write(stream.Source, chat, 37)
	w.require(w.until(time.Minute, w.intake.Confirmed), "no confirmation came")
	w.tally = tally{}
	return w, chat
}

func TestAnAnswerToTheFirstWordsIsTheirReceiptToo(t *testing.T) {
	for seed := range uint64(20) {
		w, chat := firstWords(t, seed)
		w.run(w.Hold * 2 / 3)
		answered := w.say(stream.Intake, chat.ID(), 40)
		w.run(w.Hold)
		w.require(w.tally.spent[ForData]+w.tally.spent[ForControl] == 6, "the blocks went to %v", w.tally.spent)
		w.require(w.until(time.Minute, answered) && chat.Status().Acked > 0, "the answer has not acknowledged the words")
	}
}

func TestFirstWordsThatGetNoAnswerHaveTheirReceiptAfterAHold(t *testing.T) {
	for seed := range uint64(20) {
		w, _ := firstWords(t, seed)
		w.run(w.Hold + 50*time.Millisecond)
		w.require(w.tally.spent[ForControl] == 6, "the receipt took %d blocks", w.tally.spent[ForControl])
	}
}

// The intake's replies are lost after the first, so the source's supplies lapse while it still counts as in conversation.
func TestASmallShortfallIsMadeUpInPlaceOfCover(t *testing.T) {
	const sources = 100
	slots := 0
	for seed := range uint64(sources) {
		w := newWorld(t, seed, gentle()).open()
		id := w.chat(false)
		w.Loss = 0
		w.run(2 * time.Minute)
		w.require(w.until(time.Minute, w.say(stream.Intake, id, 100)), "the reply has not come")
		w.Filter = func(reply bool) bool { return !reply }
		w.tally = tally{}
		w.run(40 * time.Second)
		slots += w.tally.slots
		w.Filter = nil
		w.require(w.until(5*time.Minute, func() bool { return w.source.Stock() >= 56 }), "the stock stays short")
	}
	// Four acknowledge, eleven linger, and three are at the quiet rate.
	if slots > 22*sources {
		t.Errorf("one reply cost its source %d packets", slots/sources)
	}
}
