package source

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
	"example.org/wick/lanternpost"
)

// A removal outlasts a power cut only once the folder that had the name is synced.
func TestErasingOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	if slowdisk.Apart(t) {
		return
	}
	dir := writeTree(t, map[string]string{"holiday.jpg": ""}) // so the folder itself stays
	must.Succeed(t, settings{}.save(dir, new(settingsSalt).key(lanternpost.Secret{})))
	synced := must.Get(disk.Synced(func() { must.Succeed(t, New(dir, nil).Erase()) }))(t)
	if !slowdisk.Among(synced, dir) {
		t.Error("the removal of the settings is not synced")
	}
}

var disk slowdisk.Disk
