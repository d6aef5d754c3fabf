//go:build linux

package upgrade

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/must"
	"example.org/wick/lanternpost"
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

// newer says which formats the later of two releases turned out to write in a later version.
type newer struct{ spool, folder bool }

// upgrade goes forward one node at a time, back, and forward again, and then finishes, all under load.
func upgrade(t *testing.T, old, new build) (raised newer) {
	s := startService(t, old)
	l := startLoad(s, old)
	oldSource := l.newVisitor(old)
	newSource := l.newVisitor(new) // before its newsroom has upgraded
	l.awaitProgress()

	const last = nodesPerCell - 1
	roll := func(b build, nodes int) {
		s.swapHops(b)
		for i := range nodes {
			s.swap(b, i, nodesPerCell+i)
			l.awaitProgress()
		}
	}
	roll(new, nodesPerCell)
	roll(old, nodesPerCell)
	roll(new, last)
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
	said, err := s.run(old, d.program, d.args...)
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
	said, err = s.run(old, d.program, d.args...)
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

// A visitor is a source who uses the real program, in a terminal.
type visitor struct {
	*load
	folder   string
	codename lanternpost.Codename
	said     []string
}

func (v *visitor) chat(ctx context.Context, b build) *exec.Cmd {
	cmd := exec.CommandContext(ctx, b.program("lanternpost"), "--dir", v.folder, "chat", "--network", v.net.NetworkFile, "--proxy", "none", v.address.String())
	cmd.Env = []string{"LANG=en"}
	return cmd
}

// newVisitor begins a conversation. The program ends with its input, once the newsroom has all that it was given.
func (l *load) newVisitor(b build) *visitor {
	v := &visitor{load: l, folder: filepath.Join(l.t.TempDir(), "folder"), said: []string{"a first tip"}}
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	cmd := v.chat(ctx, b)
	cmd.Stderr = l.t.Output()
	keyboard := must.Get(cmd.StdinPipe())(l.t)
	screen := must.Get(cmd.StdoutPipe())(l.t)
	must.Succeed(l.t, cmd.Start())
	fmt.Fprintln(keyboard)
	for lines := bufio.NewScanner(screen); v.codename == "" && lines.Scan(); {
		v.codename, _ = lanternpost.ParseCodename(lines.Text()) // most lines are not one
	}
	fmt.Fprintf(keyboard, "\n%s\n%s\n", v.codename, v.said[0])
	keyboard.Close()
	io.Copy(io.Discard, screen)
	must.Succeed(l.t, cmd.Wait())
	return v
}

func (v *visitor) say(b build, text string) error {
	ctx, cancel := context.WithTimeout(v.t.Context(), patience)
	defer cancel()
	cmd := v.chat(ctx, b)
	cmd.Stdin = strings.NewReader(fmt.Sprintf("%s\n%s\n", v.codename, text))
	shown, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, shown)
	}
	v.said = append(v.said, text)
	return nil
}

// tryOld opens a later release's folder with an earlier one, which must either work, or refuse and change nothing.
func (v *visitor) tryOld(old build) (refused bool) {
	before := fingerprint(v.t, v.folder)
	err := v.say(old, "an old program can read this folder")
	if err == nil {
		return false
	}
	expectRefusal(v.t, "a source's old program", err.Error(), err)
	if !maps.Equal(before, fingerprint(v.t, v.folder)) {
		v.t.Error("the old program changed the folder")
	}
	return true
}

func (v *visitor) check() {
	got := v.history(v.codename.Secret(v.address.String()).ID())["source"]
	if !slices.Equal(got, v.said) {
		v.t.Errorf("a source said %q, and the newsroom has %q", v.said, got)
	}
}
