package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/sphinx"
)

func TestSessionsOpenAndEndWithTheLongestHolds(t *testing.T) {
	for seed := range uint64(3) {
		c := lossy()
		c.Hold = sphinx.MaxHold
		w := newWorld(t, seed, c)
		w.require(w.until(20*time.Minute, w.source.Established), "the session never opened")
		chat := must.Get(w.source.Streams.Open(false))(t)
		w.FlushSource()
		w.require(w.until(20*time.Minute, w.idle), "the stream never opened")
		w.require(w.until(20*time.Minute, w.say(stream.Intake, chat.ID(), 100)), "no reply arrived")
		w.source.Close()
		w.FlushSource()
		w.require(w.until(time.Hour, w.source.Finished) && w.source.Cause() == Closed, "the end was %v", w.source.Cause())
	}
}

func TestAnIntakeWhoseClockIsAheadKeepsItsBlocks(t *testing.T) {
	const ahead = 3 * time.Hour
	w := newWorld(t, 1, lossy()).open()
	w.config.NetworkTime = func(now time.Time) time.Time { return now.Add(-ahead) }
	stock := w.intake.Stock()
	w.intake.owe(w.Now)
	batch := w.intake.Flush(w.Now.Add(ahead), w.View)
	w.require(len(batch.Replies) > 0 && w.intake.Stock() == stock-len(batch.Replies),
		"%d replies took the stock from %d to %d", len(batch.Replies), stock, w.intake.Stock())
}
