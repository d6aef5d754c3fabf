//go:build slowbugs

package editor

import (
	"bytes"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestADocumentComesBackWithEachRestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1082", "the program calls a document deleted that the desk has") {
		return
	}
	w := inCells(t, 1)
	mara := w.enrolling()
	s := w.tip(0, "tip")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	w.say(s)
	s.Close()
	first := w.BackUp(0)
	second := w.BackUp(0)
	first()
	w.startDesk()
	mara.reads(s, "tip", "ledger.txt")
	mara.call(204, "DELETE", path(s)+"/documents/1", nil)
	mara.lists("q=ledger")
	second()
	w.startDesk()
	w.settles("the program calls a document deleted that the desk has", func() bool {
		status, answer, _ := mara.try("GET", path(s), nil)
		return status == 200 && bytes.Contains(answer, []byte(`"deleted":true`)) == w.history(s)[1].Document.Deleted
	})
}
