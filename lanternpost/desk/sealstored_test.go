package desk

import (
	"net/http"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestSealingTellsOfSearchesThatABackupMayBringBack(t *testing.T) {
	virtual.Test(t, testSealingTellsOfSearchesThatABackupMayBringBack)
}

func testSealingTellsOfSearchesThatABackupMayBringBack(t *testing.T) {
	folder := newsroom.Folder(t.TempDir())
	c := openCellsOn(t, 1, 1, folder)
	ctx := t.Context()
	d := c.all[0]
	ada := c.program("ada", true)
	ada.want(200, "GET", "/?q=harbour", nil)
	ada.await("/api/audit", "harbour", true)
	if !must.Get(d.foldAudit(ctx, c.now().Add(time.Second), len(must.Get(d.entries(ctx, auditPrefix, "", unlimited))(t))))(t) {
		t.Fatal("nothing was folded")
	}
	backup := newsroom.Folder(t.TempDir())
	must.Get(archive.BackUp(ctx, backup, folder))(t)
	must.Succeed(t, folder.Delete(ctx, must.Get(d.bundles(ctx))(t)[0].Key.Name()))

	c.seal(true, map[uint16][]string{0: {"ada"}})
	operator := Operator{URL: c.urls[0], Key: Key{1}, Client: http.DefaultClient}
	if done := must.Get(operator.SealStored(ctx))(t); done.LostBundles != 1 {
		t.Errorf("with the bundle lost it has done %+v", done)
	}
	must.Get(rig.CopyAll(ctx, folder, backup))(t)
	if done := must.Get(operator.SealStored(ctx))(t); done.LostBundles != 0 {
		t.Errorf("with the bundle back it has done %+v", done)
	}
	ada.lack("/api/audit", "harbour")
}
