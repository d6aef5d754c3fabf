package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

func TestASourceHasCaughtUpOnlyOnceTheIntakeSaysThatAllHasArrived(t *testing.T) {
	const size = 80_000
	for _, cutAt := range []uint64{1, size} {
		w := newWorld(t, 1, gentle().losing(0)).open()
		id := w.chat(false)
		before := w.source.Streams.Stream(id).Status().Received
		w.crashSource(time.Minute)
		w.say(stream.Intake, id, size)
		w.run(time.Minute + time.Millisecond)
		received := func() uint64 { return w.source.Streams.Stream(id).Status().Received - before }
		caughtUp := func() bool { return w.source.CaughtUp(w.Now) }
		w.require(w.until(eventually, func() bool { return received() >= cutAt }), "nothing came")
		w.Filter = func(bool) bool { return false }
		w.run(time.Minute)
		w.require(!caughtUp(), "it has caught up in silence, with %d bytes", received())
		w.Filter = nil
		w.require(w.until(eventually, caughtUp) && received() == size, "it has %d bytes", received())
	}
}
