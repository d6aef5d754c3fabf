//go:build linux

package upgrade

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
)

var root, _ = filepath.Abs("../../..")

var programs = []string{"wick", "wick-convert", "wick-node", "lanternpost", "lanternpost-desk"}

// A build is one release's programs.
type build struct{ release, dir string }

func (b build) program(name string) string { return filepath.Join(b.dir, name) }

func output(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	cmd.Stderr = t.Output()
	return string(must.Get(cmd.Output())(t))
}

func compile(t *testing.T, release, dir string, changed map[string]string, programs ...string) build {
	b := build{release, dir}
	args := []string{"-buildvcs=false", "-ldflags", "-s -X example.org/wick/internal/base/version.release=" + release}
	for _, name := range programs {
		args = append(args, "./cmd/"+name)
	}
	must.Succeed(t, child.Build(root, b.dir, changed, args...))
	for _, name := range programs {
		if said := output(t, root, b.program(name), "--version"); said != name+" "+release+"\n" {
			t.Errorf("%s --version says %q", name, said)
		}
	}
	return b
}

// this is built once, for all the tests.
var this struct {
	once sync.Once
	dir  string
}

func TestMain(m *testing.M) {
	var err error
	this.dir, err = os.MkdirTemp("", "upgrade")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(this.dir)
	m.Run()
}

func buildThis(t *testing.T) build {
	this.once.Do(func() { compile(t, "this", this.dir, nil, append(programs, "lanternpost-editor")...) })
	return build{"this", this.dir}
}

// buildNext builds a rehearsal of the next release: this one, with later versions of all but the spool's level.
func buildNext(t *testing.T) build {
	o := overlay{t: t, files: map[string]string{}}
	o.replace("internal/network/link/link.go", "NextProtos: append(protocols, ", "NextProtos: append(offerNext(protocols), ")
	o.add("internal/network/link", "link.go")
	o.raise("internal/protocol/session/handshake.go", "session protocol")
	o.raise("lanternpost/internal/device/model.go", "source's folder")
	return compile(t, "next", t.TempDir(), o.files, "wick", "wick-node", "lanternpost", "lanternpost-desk")
}

// buildNextLevel builds a rehearsal of a release whose spool has the next level.
func buildNextLevel(t *testing.T) build {
	o := overlay{t: t, files: map[string]string{}}
	o.replace("internal/service/peer/level.go", "\tLevel = ", "\tLevel = 1 + ")
	return compile(t, "next-level", t.TempDir(), o.files, "wick", "wick-convert", "lanternpost-desk")
}

// buildRetiring builds a release that no longer speaks any session protocol that this one does.
func buildRetiring(t *testing.T) build {
	const file = "internal/protocol/session/handshake.go"
	o := overlay{t: t, files: map[string]string{}}
	o.replace(file, "var protocolFormat = ", "var protocolFormat = version.Format{Oldest: 200, Newest: 200}\nvar _ = ")
	return compile(t, "retiring", t.TempDir(), o.files, "wick", "wick-node", "lanternpost-desk")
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
