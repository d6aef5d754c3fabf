package newsroom_test

import (
	"context"
	"testing"
	"time"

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
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	first := r.BeginIn(1)
	first.Say("tip")
	must.Succeed(t, first.WaitSent(testservice.Context(t)))
	first.Close()
	r.Stop(1)
	second := openIn(r, 0, first.Config.Secret, false)
	briefly, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if second.WaitReady(briefly) == nil {
		t.Fatal("the secret has a second conversation")
	}
	r.BeginIn(0) // a fresh secret is not held up
	r.Restart(1)
	must.Succeed(t, second.WaitReady(testservice.Context(t)))
	if second.ID != first.ID {
		t.Error("the secret has a second conversation")
	}
}
