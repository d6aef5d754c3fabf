package newsroom_test

import (
	"io"
	"os"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADocumentWithAReceiptOutlastsTheLossOfItsPartInTheArchive(t *testing.T) {
	virtual.Test(t, testADocumentWithAReceiptOutlastsTheLossOfItsPartInTheArchive)
}

func testADocumentWithAReceiptOutlastsTheLossOfItsPartInTheArchive(t *testing.T) {
	const size = 100_000
	folder := t.TempDir()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: archive.Mirror(newsroom.Folder(folder), newsroom.Folder(t.TempDir()))})
	s := r.Begin()
	content := upload(t, s, size)
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	download(t, r.Rooms[0], s.ID, 0, content)
	r.Stop(0)
	for _, path := range files(folder) {
		if must.Get(os.Stat(path))(t).Size() >= size {
			must.Succeed(t, os.Remove(path))
		}
	}
	r.Restart(0)
	_, stored, err := r.Rooms[0].Document(t.Context(), s.ID, 0)
	if err == nil {
		_, err = io.ReadAll(stored)
	}
	if err != nil {
		t.Fatalf("the document is gone: %v", err)
	}
	download(t, r.Rooms[0], s.ID, 0, content)
}
