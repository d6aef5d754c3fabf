package replica

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestTheSalvageOfOneSoundDiskOfSeveralTellsOfALoss(t *testing.T) {
	virtual.Test(t, testTheSalvageOfOneSoundDiskOfSeveralTellsOfALoss)
}

func testTheSalvageOfOneSoundDiskOfSeveralTellsOfALoss(t *testing.T) {
	if known.Bug(t, "K11", "the service has 0 notes") {
		return
	}
	configs := create(t, 3)
	for _, n := range start(t, configs...) {
		n.Close()
	}
	var backup bytes.Buffer
	must.Succeed(t, Salvage(patient(t), configs[0], &backup, nil))
	apart := Config{Dir: t.TempDir(), Key: testKey}
	must.Succeed(t, Restore(patient(t), apart, &backup))
	notes, _, err := start(t, apart)[0].Range(patient(t), "e/wick-salvaged/", "", 0)
	if err != nil || len(notes) != 1 {
		t.Errorf("the service has %d notes of it: %v", len(notes), err)
	}
}
