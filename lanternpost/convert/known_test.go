package convert

import (
	"os"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestABackupThatWasCopiedWithoutItsPartsIsNotCalledRestorable(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "2012", "is converted with no word") {
		return
	}
	w := fixture.Open(t, fixture.Level6)
	must.Succeed(t, os.RemoveAll(w.Path("backup", archiveBackup)))
	if (&backupCmd{deskOf(w, 0), w.Path("backup"), w.Path("copy")}).Run(t.Context()) == nil {
		t.Error("a backup that lacks every document is converted with no word of that")
	}
}
