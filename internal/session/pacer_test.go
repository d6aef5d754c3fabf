package session

import (
	"testing"
	"time"

	"example.org/wick/internal/stream"
)

func gentle() conditions {
	c := lossy()
	c.gentle = true
	return c
}

func TestAnUploadKeepsToTheLowestRateUnlessTheSourceIsFast(t *testing.T) {
	w := newWorld(t, 1, gentle()).open()
	arrived := w.document(stream.Source, 1<<20)
	w.require(w.until(time.Minute, func() bool {
		w.require(w.source.pacer.level <= uploading, "the source is at level %d", w.source.pacer.level)
		return arrived()
	}), "the upload never finished")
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
