package session

import (
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
)

func TestOnlyAReplyAgreesToAClose(t *testing.T) {
	abortUnheard := func(outage time.Duration) func(*world) {
		return func(w *world) {
			w.Filter = func(bool) bool { return false }
			w.intake.Abort()
			w.flushIntake()
			w.run(outage)
			w.Filter = nil
		}
	}
	for name, c := range map[string]struct {
		fault func(*world)
		want  Cause
	}{
		"aborted":               {abortUnheard(2 * limits.AgreedFor), Aborted},
		"aborted and forgotten": {abortUnheard(2 * limits.FarewellFor), Unknown},
		"disk put back": {func(w *world) {
			w.crashIntake(time.Second)
			clear(w.ends[stream.Intake].disk)
		}, Unknown},
		"cell retired": {func(w *world) { w.source.CellRetired() }, Unknown},
	} {
		for seed := range uint64(10) {
			w := newWorld(t, seed, gentle().losing(0)).open()
			w.source.Close()
			w.FlushSource()
			c.fault(w)
			w.require(w.until(eventually, w.source.Finished), "%s: it never finished", name)
			if got := w.source.Cause(); got != c.want {
				t.Errorf("%s, seed %d: it ended as %q", name, seed, got)
			}
		}
	}
}

func TestASessionCanBeEndedBeforeItsWelcome(t *testing.T) {
	for want, end := range map[Cause]func(*Source){Closed: (*Source).Close, Aborted: (*Source).Abort} {
		w := newWorld(t, 1, lossy())
		end(w.source.Source)
		w.FlushSource()
		w.require(w.until(eventually, w.source.Finished), "it was never %v", want)
		w.require(w.source.Cause() == want, "it ended as %q, and not %q", w.source.Cause(), want)
	}
}

func TestBytesThatWereSavedBeforeTheWelcomeAreDelivered(t *testing.T) {
	w := newWorld(t, 1, lossy())
	w.Filter = func(bool) bool { return false }
	id, _ := w.source.Streams.Next(false)
	w.source.Streams.Open(false)
	w.write(stream.Source, w.source.Streams.Stream(id), 100)
	w.FlushSource()
	w.run(time.Second)
	w.crashSource(time.Second)
	w.run(10 * time.Second)
	w.Filter = nil
	arrived := func() bool { return w.source.Streams.Stream(id).Status().Acked == 100 }
	w.require(w.until(eventually, arrived), "they never arrived")
}
