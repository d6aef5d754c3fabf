package archive

// A node remembers the archives that have passed their guards, and where each folder's disk was mounted. A folder whose disk is away
// looks like one that was emptied, and filling it would put the second copy on the desk's own disk.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"example.org/wick/internal/base/diskroom"
	"example.org/wick/internal/base/durable"
)

// knownFile is beside the spool. It is a JSON object, from each archive's name to its mount point, which for a bucket is empty.
// A device's number would not do, since that can change at each boot.
const knownFile = "archives-known"

// mountPoint is replaced by tests, which cannot mount anything.
var mountPoint = diskroom.MountPoint

func loadKnown(dir string) (known map[string]string, _ error) {
	path := filepath.Join(dir, knownFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, unlessMissing(err)
	}
	if json.Unmarshal(text, &known) != nil {
		return nil, fmt.Errorf("%s is damaged: see that the archives' disks are mounted, and remove it", path)
	}
	return known, nil
}

func (g *guarded) wasKnown() bool {
	known, _ := loadKnown(g.node.Dir) // a file that cannot be read vouches for none
	_, was := known[g.String()]
	return was
}

// checkMounted fails on a folder that was on a disk which is no longer mounted.
func (g *guarded) checkMounted() error {
	if _, isFolder := g.Archive.(Folder); !isFolder {
		return nil
	}
	known, err := loadKnown(g.node.Dir)
	if was := known[g.String()]; was != "" && mountPoint(was) != was {
		return fmt.Errorf("its disk is no longer mounted at %s: mount that, or a new one. Only to use the folder where it now is, remove %s", was, filepath.Join(g.node.Dir, knownFile))
	}
	return err
}

// saveKnown notes those of a's copies that pass their guards, and forgets any archive that is not among a's.
func saveKnown(ctx context.Context, a Archive, dir string) error {
	before, _ := loadKnown(dir) // one that is damaged is made again
	known := map[string]string{}
	for _, one := range Copies(a) {
		g, isGuarded := one.(*guarded)
		folder, isFolder := unguarded(one).(Folder)
		mount, was := before[one.String()]
		passes := isGuarded && g.verdict.Load() == passed && g.admit(ctx) == nil
		if passes && isFolder {
			mount = mountPoint(string(folder))
		}
		if passes || was {
			known[one.String()] = mount
		}
	}
	if maps.Equal(known, before) {
		return nil
	}
	text, _ := json.Marshal(known) // text always encodes
	return durable.WriteFile(filepath.Join(dir, knownFile), text, 0o600)
}
