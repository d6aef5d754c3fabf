//go:build slowbugs

package editor

import (
	"fmt"
	"time"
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

// settling is far longer than a program takes to act on what the desks tell it.
const settling = 20 * time.Second

func (w *world) settles(failure string, so func() bool) {
	w.t.Helper()
	if !eventually(w.t.Context(), settling, so) {
		w.t.Error(failure)
	}
}
