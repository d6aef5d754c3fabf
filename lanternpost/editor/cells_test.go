//go:build slowbugs

package editor

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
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
	t.Parallel()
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
	t.Parallel()
	mara := inCells(t, 2).enrolling()
	s := mara.tipInFirstCell("harbour")
	s.Close()
	mara.lists("", "harbour")
	mara.Stop(1)
	mara.call(204, "DELETE", path(s)+"?version="+mara.version(s), nil)
	mara.awaits("it has left the list", func() bool { return !mara.shows("", "harbour") })
	mara.awaits("it has left the index", mara.hasDropped(s))
}

func TestTipsArriveAfterManyDeletionsWhileACellIsDown(t *testing.T) {
	t.Parallel()
	mara := inCells(t, 2).enrolling()
	flood := make([]lanternpost.ID, 3*filing.MaxLogs)
	var sources sync.WaitGroup
	for some := range slices.Chunk(flood, 48) {
		sources.Go(func() {
			for i := range some {
				s := mara.BeginIn(0)
				some[i] = s.ID
				s.Close()
			}
		})
	}
	sources.Wait()
	mara.awaits("the flood is listed", func() bool { return len(slices.Collect(mara.program.allRows())) == len(flood) })
	mara.Stop(1)
	for _, id := range flood {
		sources.Go(func() { must.Succeed(t, mara.Rooms[0].Delete(t.Context(), id)) })
	}
	sources.Wait()
	mara.tipInFirstCell("harbour")
	mara.awaits("the new tip is listed", func() bool { return mara.shows("", "harbour") })
}
