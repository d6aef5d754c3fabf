//go:build linux

package upgrade

import (
	"bufio"
	"crypto/sha256"
	"fmt"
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

func TestUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	upgrade(t, buildPrevious(t), buildThis(t))
}

func TestUpgradeToTheNextRelease(t *testing.T) {
	t.Parallel()
	raised := upgrade(t, buildThis(t), buildNext(t))
	if !raised.spool || !raised.folder {
		t.Errorf("the rehearsal should write newer formats, and did so only of %+v", raised)
	}
}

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

// newer says which formats the later of two releases turned out to write in a later version.
type newer struct{ spool, folder bool }

// upgrade goes forward one node at a time, back, and forward again, and then finishes, all under load.
func upgrade(t *testing.T, old, new build) (raised newer) {
	s := startService(t, old, cells, nodesPerCell)
	l := startLoad(s, old)
	oldSource := l.newVisitor(old)
	newSource := l.newVisitor(new) // before its newsroom has upgraded
	l.awaitProgress()

	const last = nodesPerCell - 1
	forward := func(nodes int) {
		s.swapHops(new)
		for i := range nodes {
			s.swap(new, i, nodesPerCell+i)
			l.awaitProgress()
		}
	}
	forward(nodesPerCell)
	s.swapHops(old)
	for i := range nodesPerCell { // going back, as from a release that crashes
		s.desks[i].kill()
		s.desks[nodesPerCell+i].kill()
		s.swap(old, i, nodesPerCell+i)
		l.awaitProgress()
	}
	forward(last)
	s.swap(new, last) // one cell is done, and the other has one node to go
	_, tooEarly := s.cluster(new, "finish-upgrade")
	s.swap(old, last)
	l.awaitProgress()
	s.swap(new, last, nodesPerCell+last)

	raised.spool = strings.Contains(s.awaitWell(new), "finish-upgrade")
	if raised.spool && tooEarly == nil {
		t.Error("the upgrade was finished with a node left behind")
	}
	t.Log(must.Get(s.cluster(new, "finish-upgrade"))(t))
	if raised.spool {
		eventually(t, "nothing to be left to finish", func() error {
			if status := s.awaitWell(new); strings.Contains(status, "finish-upgrade") {
				return fmt.Errorf("the status is\n%s", status)
			}
			return nil
		})
		l.awaitProgress()
		s.expectShutOut(old, new)
	}
	l.awaitProgress()

	must.Succeed(t, oldSource.say(old, "an old program still works"))
	must.Succeed(t, oldSource.say(new, "and a new one takes up its folder"))
	raised.folder = newSource.tryOld(old)
	must.Succeed(t, newSource.say(new, "nothing was harmed"))
	oldSource.check()
	newSource.check()
	l.check()
	return raised
}

// expectShutOut tries the old build on a finished cluster's disk, on an empty one, and on its backup.
func (s *service) expectShutOut(old, new build) {
	d := s.desks[1]
	d.stop()
	before := fingerprint(s.t, d.intake.Dir)
	said, err := s.run(old, d.program, d.Args...)
	expectRefusal(s.t, "an old node", said, err)
	said, err = s.run(old, "wick", "cluster", "salvage", "--accept-loss", d.intakeFile, filepath.Join(s.dir, "salvaged"))
	expectRefusal(s.t, "an old salvage", said, err)
	if !maps.Equal(before, fingerprint(s.t, d.intake.Dir)) {
		s.t.Error("the old build changed the disk")
	}

	backup := filepath.Join(s.dir, "backup")
	must.Get(s.run(new, "wick", "cluster", "salvage", "--accept-loss", d.intakeFile, backup))(s.t)
	kept := d.intake.Dir + "-kept"
	must.Succeed(s.t, os.Rename(d.intake.Dir, kept))
	said, err = s.run(old, d.program, d.Args...)
	expectRefusal(s.t, "an old node with an empty disk", said, err)
	said, err = s.run(old, "wick", "cluster", "restore", d.intakeFile, backup)
	expectRefusal(s.t, "an old restore", said, err)
	must.Succeed(s.t, os.RemoveAll(d.intake.Dir))
	must.Succeed(s.t, os.Rename(kept, d.intake.Dir))

	d.start(new)
	s.awaitWell(new)
}

// fingerprint returns the hash of every file in a folder.
func fingerprint(t *testing.T, dir string) map[string][32]byte {
	hashes := map[string][32]byte{}
	must.Succeed(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}
