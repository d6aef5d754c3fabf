package desk

import (
	"errors"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestADeskServesNoEditorOnceAnotherClusterHasTakenOver(t *testing.T) {
	virtual.Test(t, testADeskServesNoEditorOnceAnotherClusterHasTakenOver)
}

func testADeskServesNoEditorOnceAnotherClusterHasTakenOver(t *testing.T) {
	folder := newsroom.Folder(t.TempDir())
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	_, api := c.tip(c.Begin(), "the harbour")
	c.Replace(0)
	if status, _ := ada.do("POST", api+"/messages", map[string]any{"id": "1", "text": "a warning"}); status < 500 {
		t.Errorf("a reply gives %d", status)
	}
	if err := c.all[0].node.Wait(); !errors.Is(err, intake.ErrSuperseded) {
		t.Errorf("the node gives %v", err)
	}
	for _, path := range []string{"/readyz", "/api/conversations", api} {
		if status, _ := ada.do("GET", path, nil); status != 503 {
			t.Errorf("%s gives %d", path, status)
		}
	}
}

func TestADeskThatCouldNotLearnOfItsReplacementServesNoEditor(t *testing.T) {
	virtual.Test(t, testADeskThatCouldNotLearnOfItsReplacementServesNoEditor)
}

func testADeskThatCouldNotLearnOfItsReplacementServesNoEditor(t *testing.T) {
	folder := newFailingFolder(t)
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	archive := c.Rooms[0].Archive()
	c.StopNetwork()
	folder.Down.Store(true)
	testnet.Eventually(t, "the desk to reach nothing", func() bool { return c.all[0].node.CutOff() && archive.Unreadable() })
	ada.want(503, "GET", "/api/conversations", nil, "cannot tell whether it has been replaced")
	folder.Down.Store(false)
	testnet.Eventually(t, "it to reach the archive", func() bool { return !archive.Unreadable() })
	ada.want(200, "GET", "/api/conversations", nil)
}
