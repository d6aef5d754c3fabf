package desk

import (
	"testing"

	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestASecondRestoreGivesAnotherVersion(t *testing.T) {
	virtual.Test(t, testASecondRestoreGivesAnotherVersion)
}

func testASecondRestoreGivesAnotherVersion(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ada := c.program("ada", true)
	_, api := c.tip(c.Begin(), "a tip")
	c.endLog(0)()
	first := ada.asSeen(api)
	c.endLog(0)()
	if ada.asSeen(api) == first {
		t.Errorf("both restores give %s", first)
	}
}
