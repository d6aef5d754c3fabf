package editor

import (
	"bytes"
	"fmt"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
)

// enrolling is sealed for a test that is parallel already.
func (w *world) enrolling() *laptop {
	mara := w.laptop("mara")
	w.name(mara)
	return mara.join().awaitReady()
}

func (w *world) awaits(what string, so func() bool) {
	w.t.Helper()
	w.until(what+": true", func() string { return fmt.Sprint(what, ": ", so()) })
}

// returns opens a conversation on another device, and waits until that has a list of so many teams.
func (w *world) returns(s *rig.Source, teams int) *rig.Source {
	s.Close()
	again := w.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	must.Succeed(w.t, again.WaitReady(w.t.Context()))
	w.awaits("it has the list", func() bool {
		readers := again.Status(w.t.Context()).Readers
		return readers != nil && len(readers.Teams) == teams
	})
	return again
}

func (l *laptop) canRead(s *rig.Source, text string) func() bool {
	return func() bool {
		_, answer, _ := l.try("GET", path(s), nil)
		return bytes.Contains(answer, []byte(`"text":"`+text+`"`))
	}
}
