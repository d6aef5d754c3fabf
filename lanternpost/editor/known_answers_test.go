//go:build slowbugs

package editor

import (
	"slices"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestOneChangeCanRespellALabel(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1211", "the labels are") {
		return
	}
	w := inCells(t, 1)
	mara := w.laptop("mara").join()
	mara.api = w.url
	s := w.tip(0, "tip")
	mara.call(204, "PATCH", path(s), object{"label": "fifa"})
	mara.call(204, "PATCH", path(s), object{"unlabel": "fifa", "label": "FIFA"})
	if labels := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Labels; !slices.Equal(labels, []string{"FIFA"}) {
		t.Errorf("the labels are %q", labels)
	}
}
