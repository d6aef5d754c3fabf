package desk

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestADeskServesNoEditorOnceAnotherClusterHasTakenOver(t *testing.T) {
	virtual.Test(t, testADeskServesNoEditorOnceAnotherClusterHasTakenOver)
}

func testADeskServesNoEditorOnceAnotherClusterHasTakenOver(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	c := openCellsOn(t, 1, 1, folder)
	d := c.all[0]
	ada := c.program("ada", true)
	must.Succeed(t, d.room.Archive().Claim(ctx))
	own := must.Get(folder.Get(ctx, "mark-0", 0))(t)
	another := append(bytes.Clone(own[:bytes.IndexByte(own, '{')]), `{"Era":7}`...)
	testnet.Eventually(t, "the desk to learn of it", func() bool {
		must.Succeed(t, folder.Put(ctx, "mark-0", 0, another)) // again, in case the desk's first probe was still writing its own
		return d.node.Superseded() != ""
	})
	ada.want(503, "GET", "/api/conversations", nil, "has been replaced")
	ada.want(503, "GET", "/readyz", nil, "has been replaced")

	must.Succeed(t, folder.Put(ctx, "mark-0", 0, own))
	testnet.Eventually(t, "it to be taken back", func() bool { return d.node.Superseded() == "" })
	ada.want(200, "GET", "/api/conversations", nil)
}

func TestADeskThatCouldNotLearnOfItsReplacementServesNoEditor(t *testing.T) {
	virtual.Test(t, testADeskThatCouldNotLearnOfItsReplacementServesNoEditor)
}

func testADeskThatCouldNotLearnOfItsReplacementServesNoEditor(t *testing.T) {
	folder := &failingFolder{Folder: newsroom.Folder(t.TempDir())}
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	archive := c.Rooms[0].Archive()
	c.StopNetwork()
	folder.down.Store(true)
	testnet.Eventually(t, "the desk to reach nothing", func() bool { return c.all[0].node.CutOff() && archive.Unreadable() })
	ada.want(503, "GET", "/api/conversations", nil, "cannot tell whether it has been replaced")
	folder.down.Store(false)
	testnet.Eventually(t, "it to reach the archive", func() bool { return !archive.Unreadable() })
	ada.want(200, "GET", "/api/conversations", nil)
}
