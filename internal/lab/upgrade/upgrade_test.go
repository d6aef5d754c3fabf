//go:build linux

package upgrade

import (
	"bufio"
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

const (
	cells        = 2
	nodesPerCell = 3
)

// A later release may retire what a source speaks. The source must be told, and lose nothing by it.
func TestARetiredSourceIsToldPlainly(t *testing.T) {
	t.Parallel()
	this := buildThis(t)
	s := startService(t, buildRetiring(t), 1, 1)
	v := &visitor{load: &load{service: s}, folder: filepath.Join(t.TempDir(), "folder")}
	v.begin(this, func(screen *bufio.Scanner) {
		awaitLine(t, screen, "This copy of Lanternpost is too old")
		s.swap(this, 0) // the newsroom goes back, and the same run of the program gets through
	})
	v.signIn(this)
	v.check()
}

// A release of the same level goes in one node at a time, and out again, all under load.
func TestUpgradeNodeByNode(t *testing.T) {
	t.Parallel()
	old := buildThis(t)
	new := buildNext(t)
	s := startService(t, old, cells, nodesPerCell)
	l := startLoad(s, old)
	oldSource := l.newVisitor(old)
	newSource := l.newVisitor(new) // before its newsroom has upgraded
	l.awaitProgress()

	s.swapHops(new)
	for i := range nodesPerCell {
		s.swap(new, i, nodesPerCell+i)
		l.awaitProgress()
	}
	must.Succeed(t, oldSource.say(old, "an old program still works"))
	must.Succeed(t, oldSource.say(new, "and a new one takes up its folder"))
	s.swapHops(old)
	for i := range nodesPerCell { // going back, as from a release that crashes
		s.desks[i].kill()
		s.desks[nodesPerCell+i].kill()
		s.swap(old, i, nodesPerCell+i)
		l.awaitProgress()
	}

	if !newSource.tryOld(old) {
		t.Error("the rehearsal should write a newer folder")
	}
	must.Succeed(t, newSource.say(new, "nothing was harmed"))
	oldSource.check()
	newSource.check()
	l.check()
}

// Two cells of three are killed under load, one desk after another, so that their logs differ. Every session must
// outlast the conversion, with all that either end was told is saved.
func TestUpgradeToTheNextLevel(t *testing.T) {
	t.Parallel()
	old := buildThis(t)
	new := buildNextLevel(t)
	s := startService(t, old, cells, nodesPerCell)
	l := startLoad(s, old)
	l.awaitProgress()

	first := s.desks[0]
	if said, err := s.run(new, "wick-convert", "spool", first.Args[1]); err == nil || !strings.Contains(said, "is in use") {
		t.Errorf("the converter has not refused a node that runs: %s", said)
	}
	for cell := range cells { // the other cell runs the other level meanwhile
		desks := s.desks[cell*nodesPerCell:][:nodesPerCell]
		desks[cell].kill()
		if cell == 0 {
			l.awaitProgress()
		}
		for _, d := range desks {
			d.kill()
		}
		for _, d := range desks {
			convertSpoolWithKills(t, new, s.dir, d.intake.Dir, d.Args[1])
			d.start(new)
		}
	}
	// Two desks may have started before the third was converted, whose alarm an operator must then end. The load's check shows
	// that nothing confirmed went with it.
	eventually(t, "any alarm of a disk that came late to be ended", func() error {
		for cell := range cells {
			last := s.desks[(cell+1)*nodesPerCell-1]
			os.Remove(filepath.Join(last.intake.Dir, "passed-over"))
		}
		_, err := s.cluster(new, "status")
		return err
	})
	s.awaitWell(new)
	l.awaitProgress()
	s.expectShutOut(old, new)
	l.check()
}

// expectShutOut tries the old build on a converted disk, on an empty one, and on a backup.
func (s *service) expectShutOut(old, new build) {
	d := s.desks[1]
	d.stop()
	backup := filepath.Join(s.dir, "backup")
	must.Get(s.run(new, "wick", "cluster", "salvage", "--accept-loss", d.intakeFile, backup))(s.t)
	refuses := func(what, program string, args ...string) {
		said, err := s.run(old, program, args...)
		expectRefusal(s.t, what, said, err)
	}
	before := fingerprint(s.t, d.intake.Dir)
	refuses("an old node", d.program, d.Args...)
	refuses("an old salvage", "wick", "cluster", "salvage", "--accept-loss", d.intakeFile, filepath.Join(s.dir, "salvaged"))
	refuses("an old converter", "wick-convert", "spool", d.Args[1])
	refuses("an old converter, on a backup", "wick-convert", "backup", d.Args[1], backup, filepath.Join(s.dir, "copy"))
	if !maps.Equal(before, fingerprint(s.t, d.intake.Dir)) {
		s.t.Error("the old build changed the disk")
	}

	kept := d.intake.Dir + "-kept"
	must.Succeed(s.t, os.Rename(d.intake.Dir, kept))
	refuses("an old node with an empty disk", d.program, d.Args...)
	refuses("an old restore", "wick", "cluster", "restore", d.intakeFile, backup)
	must.Succeed(s.t, os.RemoveAll(d.intake.Dir))
	must.Succeed(s.t, os.Rename(kept, d.intake.Dir))

	d.start(new)
	s.awaitWell(new)
}

// fingerprint returns the hash of every file in a folder, by its name there.
func fingerprint(t *testing.T, dir string) map[string][32]byte {
	hashes := map[string][32]byte{}
	must.Succeed(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[strings.TrimPrefix(path, dir)] = sha256.Sum256(content)
		return err
	}))
	return hashes
}
