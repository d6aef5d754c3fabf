package desk

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/filing"
)

// A desk cannot tell whether another awaits its upgrade, and such a desk reads versions with ParseVersion.
func TestADeskThatAwaitsItsUpgradeCanReadAVersion(t *testing.T) {
	virtual.Test(t, testADeskThatAwaitsItsUpgradeCanReadAVersion)
}

func testADeskThatAwaitsItsUpgradeCanReadAVersion(t *testing.T) {
	if known.Bug(t, "1321", "an earlier desk would refuse") {
		return
	}
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	_, api := c.tip(c.Begin(), "a tip")
	version := ada.find(api, `"version":"([^"]+)"`)
	if _, err := filing.ParseVersion(version); err != nil {
		t.Errorf("an earlier desk would refuse %s", version)
	}
}
