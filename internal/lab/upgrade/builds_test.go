//go:build linux

package upgrade

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
)

// from tries an upgrade from any commit; there is no gain to measure. It is off because the last release is what people upgrade from.
// Use it after a change of format, while there is no release. See journal/upgrades.md.
var from = flag.String("from", "", "a commit to upgrade from, in place of the last release")

// releaseFile names the latest release. The commit that changes it is that release.
const releaseFile = "testdata/release"

var root, _ = filepath.Abs("../../..")

var programs = []string{"wick", "wick-node", "lanternpost", "lanternpost-desk"}

// A build is one release's programs.
type build struct{ release, dir, source string }

func (b build) program(name string) string { return filepath.Join(b.dir, name) }

func output(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	cmd.Stderr = t.Output()
	return string(must.Get(cmd.Output())(t))
}

func compile(t *testing.T, release, source string, changed map[string]string) build {
	b := build{release, t.TempDir(), source}
	args := []string{"-buildvcs=false", "-ldflags", "-s -X example.org/wick/internal/base/version.release=" + release}
	for _, name := range programs {
		args = append(args, "./cmd/"+name)
	}
	must.Succeed(t, child.Build(source, b.dir, changed, args...))
	for _, name := range programs {
		if said := output(t, source, b.program(name), "--version"); said != name+" "+release+"\n" {
			t.Errorf("%s --version says %q", name, said)
		}
	}
	return b
}

func buildThis(t *testing.T) build { return compile(t, "this", root, nil) }

// buildPrevious builds the latest release before this commit, or skips the test if there is none.
func buildPrevious(t *testing.T) build {
	commit := *from
	if commit == "" {
		commit = previousRelease(t)
	}
	return buildCommit(t, commit)
}

func buildCommit(t *testing.T, commit string) build {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skip("this copy has no history that holds", commit)
	}
	source := t.TempDir()
	archive := filepath.Join(t.TempDir(), "source.tar")
	output(t, root, "git", "archive", "-o", archive, commit)
	output(t, source, "tar", "-xf", archive)
	return compile(t, "previous", source, nil)
}

func previousRelease(t *testing.T) (commit string) {
	found, err := exec.Command("git", "log", "-1", "--format=%H", "HEAD^", "--", releaseFile).Output()
	commit = strings.TrimSpace(string(found))
	if err != nil || commit == "" {
		t.Skip("this copy has no history that holds an earlier release")
	}
	if strings.TrimSpace(output(t, ".", "git", "show", commit+":./"+releaseFile)) == "none" {
		t.Skip("nothing has been released yet")
	}
	return commit
}

// buildNext builds a rehearsal of the next release: this one, with later versions of some formats.
func buildNext(t *testing.T) build {
	o := overlay{t: t, files: map[string]string{}}
	o.raise("internal/service/store/replica/level.go", "spool")
	o.replace("internal/service/store/replica/kv.go", ") Seal(", ") sealAsBefore(")
	o.replace("internal/service/store/replica/kv.go", ") decode(", ") decodeAsBefore(")
	o.add("internal/service/store/replica", "replica.go")

	o.replace("lanternpost/newsroom/submit.go", "submitMethod.Ask(", "n.submitMethod().Ask(")
	o.replace("lanternpost/newsroom/newsroom.go", "submitMethod.Serve(", "nextSubmitMethod.Serve(n.node, n.takeSubmission); submitMethod.Serve(")
	o.add("lanternpost/newsroom", "newsroom.go")

	o.replace("internal/network/link/link.go", "NextProtos: append(protocols, ", "NextProtos: append(offerNext(protocols), ")
	o.add("internal/network/link", "link.go")
	o.raise("internal/protocol/session/handshake.go", "session protocol")
	o.replace("lanternpost/internal/format/frame.go", "Newest: Version}", "Newest: Version + 1}")
	o.raise("lanternpost/internal/device/model.go", "source's folder")
	return compile(t, "next", root, o.files)
}

// buildRetiring builds a release that no longer speaks any session protocol that this one does.
func buildRetiring(t *testing.T) build {
	const file = "internal/protocol/session/handshake.go"
	o := overlay{t: t, files: map[string]string{}}
	o.replace(file, "var protocolFormat = ", "var protocolFormat = version.Format{Oldest: 200, Newest: 200}\nvar _ = ")
	return compile(t, "retiring", root, o.files)
}

// An overlay is changes to the source that only one build sees.
type overlay struct {
	t     *testing.T
	files map[string]string // their texts, by their absolute paths
}

func (o overlay) text(path string) string {
	if text, changed := o.files[filepath.Join(root, path)]; changed {
		return text
	}
	return string(must.Get(os.ReadFile(filepath.Join(root, path)))(o.t))
}

func (o overlay) replace(path, old, new string) {
	text := o.text(path)
	if strings.Count(text, old) != 1 {
		o.t.Fatalf("the rehearsal no longer fits: %s must have %q exactly once", path, old)
	}
	o.files[filepath.Join(root, path)] = strings.Replace(text, old, new, 1)
}

// raise adds one to a format's newest version.
func (o overlay) raise(path, format string) {
	found := regexp.MustCompile(`(Name: "` + format + `",.* Newest: )(\d+)`).FindStringSubmatch(o.text(path))
	if found == nil {
		o.t.Fatalf("the rehearsal no longer fits: %s does not declare the format %q", path, format)
	}
	newest := must.Get(strconv.Atoi(found[2]))(o.t)
	o.replace(path, found[0], fmt.Sprint(found[1], newest+1))
}

// add puts one of the files of testdata/next in a package.
func (o overlay) add(pkg, file string) {
	o.files[filepath.Join(root, pkg, "rehearsal.go")] = string(must.Get(os.ReadFile(filepath.Join("testdata", "next", file)))(o.t))
}
