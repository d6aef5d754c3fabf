//go:build slowbugs

package editor

import (
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestASecondHoldersKeyGoesThoughAThirdHasTheName(t *testing.T) {
	virtual.Test(t, testASecondHoldersKeyGoesThoughAThirdHasTheName)
}

func testASecondHoldersKeyGoesThoughAThirdHasTheName(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	remove := screens.AccountChange{Do: "remove", Of: "lena"}
	mara.laptop("lena").join()
	must.Succeed(t, mara.desks.ChangeAccount(mara.context(), remove))
	second := mara.hire("lena", true)
	mara.stop()
	must.Succeed(t, mara.desks.ChangeAccount(mara.context(), remove))
	mara.laptop("lena").join()
	mara.start()
	mara.keys()
	mara.awaitReady()
	must.Succeed(t, mara.program.removeDeparted(mara.context()))
	listed := must.Get(mara.program.latest(filing.KeyStore{}))(t).present()
	if slices.ContainsFunc(listed, func(e sealing.Person) bool { return e.Identity == second.program.me.Identity() }) {
		t.Error("the removed editor's key stays")
	}
}
