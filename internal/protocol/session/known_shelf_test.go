package session

import (
	"maps"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/known"
)

// The copy of the row reaches the next owner just after that has looked, and the source is quiet.
func TestAReplyResumesThoughTheShelfCameLate(t *testing.T) {
	if known.Bug(t, "3053", "the reply has not come") {
		return
	}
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
