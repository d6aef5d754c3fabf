package desk

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

// A heldWriter takes nothing until wait returns.
type heldWriter struct {
	taken bytes.Buffer
	wait  func()
}

func (w *heldWriter) Write(p []byte) (int, error) {
	w.wait()
	return w.taken.Write(p)
}

func TestAnExportAgreesWithItselfOnADocumentThatFinishesWhileItIsWritten(t *testing.T) {
	virtual.Test(t, testAnExportAgreesWithItselfOnADocumentThatFinishesWhileItIsWritten)
}

func testAnExportAgreesWithItselfOnADocumentThatFinishesWhileItIsWritten(t *testing.T) {
	c := openCells(t, 1, 1)
	ctx := t.Context()
	d := c.all[0]
	s := c.Begin()
	has := func(entries int) {
		testnet.Eventually(t, "the entries", func() bool {
			v, err := d.room.Look(ctx, s.ID)
			return err == nil && v.Entries == entries
		})
	}
	must.Get(s.Upload(ctx, "", "ledger.csv", strings.NewReader(strings.Repeat("a line\n", 200_000))))(t)
	has(1)
	for range 6 { // more than the zip file holds back
		s.Say(strings.Repeat("word ", 200))
	}
	has(7)
	w := &heldWriter{wait: func() { must.Succeed(t, s.WaitSent(ctx)) }}
	must.Succeed(t, d.pack(ctx, w, must.Get(d.room.Look(ctx, s.ID))(t), "ada"))
	z := must.Get(zip.NewReader(bytes.NewReader(w.taken.Bytes()), int64(w.taken.Len())))(t)
	listed := bytes.Contains(must.Get(fs.ReadFile(z, "conversation.json"))(t), []byte(`"verified"`))
	named := bytes.Contains(must.Get(fs.ReadFile(z, "conversation.txt"))(t), []byte("documents/0-ledger.csv"))
	if there := len(z.File) == 3; listed != there || named != there {
		t.Errorf("it is listed as verified: %t, and named in the text: %t, and the export has %d files", listed, named, len(z.File))
	}
}
