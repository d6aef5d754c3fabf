//go:build slowbugs

package editor

import (
	"time"
)

// settling is far longer than a program takes to act on what the desks tell it.
const settling = 20 * time.Second

func (w *world) settles(failure string, so func() bool) {
	w.t.Helper()
	if !eventually(w.t.Context(), settling, so) {
		w.t.Error(failure)
	}
}
