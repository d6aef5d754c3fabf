package session

import (
	"testing"
	"time"

	"example.org/wick/internal/network/pace"
	"example.org/wick/internal/protocol/stream"
)

func gentle() conditions {
	c := lossy()
	c.gentle = true
	return c
}

func TestAnUploadKeepsToTheLowestRateUnlessTheSourceIsFast(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	arrived := w.document(stream.Source, 1<<20)
	began := w.Now
	before := w.tally.slots
	w.require(w.until(time.Minute, arrived), "the upload never finished")
	const luck = 1.15
	const sprint = 64
	most := luck * (sprint + pace.Default[uploading]*w.Now.Sub(began).Seconds())
	w.require(float64(w.tally.slots-before) < most, "it sent %d packets in %v", w.tally.slots-before, w.Now.Sub(began))
}

// An endless download keeps the stock empty, as a service that lies does.
func TestAServiceCannotKeepASourceRacing(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	w.document(stream.Intake, 6<<20)
	w.run(30 * time.Second)
	before := w.tally.slots
	w.run(time.Minute)
	w.require(w.tally.slots-before < 4*60, "it sent %d packets in a minute", w.tally.slots-before)
}
