package source

import (
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
	"example.org/wick/lanternpost"
)

var disk slowdisk.Disk

// A removal outlasts a power cut only once the folder that had the name is synced.
func TestErasingOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1069", "the removal of the settings is not synced") {
		return
	}
	dir := writeTree(t, map[string]string{"holiday.jpg": ""}) // so the folder itself stays
	must.Succeed(t, settings{}.save(dir, new(settingsSalt).key(lanternpost.Secret{})))
	synced := must.Get(disk.Synced(func() { must.Succeed(t, New(dir, nil).Erase()) }))(t)
	if !slowdisk.Among(synced, dir) {
		t.Error("the removal of the settings is not synced")
	}
}
