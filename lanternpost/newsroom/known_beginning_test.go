package newsroom_test

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAUsedSecretBeginsNothingWhileItsCellIsDown(t *testing.T) {
	virtual.Test(t, testAUsedSecretBeginsNothingWhileItsCellIsDown)
}

func testAUsedSecretBeginsNothingWhileItsCellIsDown(t *testing.T) {
	if known.Bug(t, "220", "the secret has a second conversation") {
		return
	}
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	first := r.BeginIn(1)
	first.Say("tip")
	must.Succeed(t, first.WaitSent(testservice.Context(t)))
	first.Close()
	r.Stop(1)
	second := openIn(r, 0, first.Config.Secret, false)
	if second.WaitReady(testservice.Context(t)) == nil && second.ID != first.ID {
		t.Error("the secret has a second conversation")
	}
}
