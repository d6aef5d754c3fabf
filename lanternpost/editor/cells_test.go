package editor

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
)

func (w *world) tipInFirstCell(text string) *rig.Source {
	s := w.BeginIn(0)
	w.say(s, text)
	return s
}

func (l *laptop) hasDropped(s *rig.Source) func() bool {
	return func() bool { return l.program.index.Row(s.ID) == nil }
}

// shows reports whether the list for a query has a text.
func (l *laptop) shows(query, text string) bool {
	return bytes.Contains(l.call(200, "GET", "/api/conversations?"+query, nil), []byte(text))
}

func TestAProgramThatStartsWhileACellIsDownDropsWhatWasRestricted(t *testing.T) {
	virtual.Test(t, testAProgramThatStartsWhileACellIsDownDropsWhatWasRestricted)
}

func testAProgramThatStartsWhileACellIsDownDropsWhatWasRestricted(t *testing.T) {
	mara := inCells(t, 2).enrolling()
	lena := mara.hire("lena", true)
	s := mara.tipInFirstCell("harbour")
	lena.lists("", "harbour")
	lena.stop()
	mara.restrict(s, "mara")
	mara.Stop(1)
	lena.start()
	lena.awaits("it has left the list", func() bool { return !lena.shows("", "harbour") })
	lena.awaits("it has left the index", lena.hasDropped(s))
}

func TestADeletionReachesProgramsWhileAnotherCellIsDown(t *testing.T) {
	virtual.Test(t, testADeletionReachesProgramsWhileAnotherCellIsDown)
}

func testADeletionReachesProgramsWhileAnotherCellIsDown(t *testing.T) {
	mara := inCells(t, 2).enrolling()
	s := mara.tipInFirstCell("harbour")
	s.Close()
	mara.lists("", "harbour")
	mara.Stop(1)
	mara.call(204, "DELETE", path(s)+"?version="+mara.version(s), nil)
	mara.awaits("it has left the list", func() bool { return !mara.shows("", "harbour") })
	mara.awaits("it has left the index", mara.hasDropped(s))
}
