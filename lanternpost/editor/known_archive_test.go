//go:build slowbugs

package editor

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestARestrictionFromANewIndexInAnOutageBindsTheSource(t *testing.T) {
	virtual.Test(t, testARestrictionFromANewIndexInAnOutageBindsTheSource)
}

func testARestrictionFromANewIndexInAnOutageBindsTheSource(t *testing.T) {
	w, store := folding(t)
	mara := w.enrolling()
	omar := mara.hire("omar", true)
	s := mara.sharedTip("mara", "omar")
	w.say(s, padding)
	w.folds(s)
	mara.stop()
	must.Succeed(t, os.Remove(filepath.Join(mara.dir, "index")))
	w.Restart(0)
	w.startDesk()
	omar.reads(s, "tip", "go on", padding)
	store.Down.Store(true)
	mara.start()
	w.awaits("it is listed", func() bool { return mara.shows("", s.ID.String()) })
	status, _, err := mara.try("PATCH", path(s), object{"editors": []string{"mara"}})
	must.Succeed(t, err)
	store.Down.Store(false)
	mara.awaitReady()
	if status == 503 {
		mara.restrict(s, "mara")
	}
	omar.reads(s, "404")
	w.settles("the source still seals to the shut-out editor", func() bool {
		secret := rand.Text()
		w.say(s, secret)
		return !slices.Contains(omar.opens(s), secret)
	})
}
