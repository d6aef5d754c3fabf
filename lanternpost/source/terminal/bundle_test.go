package terminal

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func writeFiles(t *testing.T, names ...string) (dir string) {
	dir = filepath.Join(t.TempDir(), "[my] leak")
	for _, name := range names {
		must.Succeed(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte("%PDF-1.4 /Author(Ada)"), 0o600))
	}
	return dir
}

func TestABundleTakesOneAnswer(t *testing.T) {
	virtual.Test(t, testABundleTakesOneAnswer)
}

func testABundleTakesOneAnswer(t *testing.T) {
	dir := writeFiles(t, "a.pdf", "b.pdf", "sub/c.pdf", ".DS_Store", "~$a.pdf")
	v := begin(t, rig.Start(t, 1, 0, newsroom.Config{}), filepath.Join(t.TempDir(), "folder"))
	v.noteCodename()
	v.say("/send "+dir, "no", "/bundle --keep-names "+dir, "yes", "/send '"+dir+"/*.pdf'", "yes", "/send '"+dir+"/a.pdf' '"+dir+"/b.pdf'", "no", "no")
	for _, text := range []string{
		"folder-1/folder-2/document-3.pdf", ".DS_Store", "Author: Ada (in 3 files", "about 5 seconds", "under neutral names?", "was not sent",
		"→ [my] leak/sub/c.pdf", "with their own names", "left out", "~$a.pdf", "2 files", "under that name?", "under that name?",
	} {
		v.expect(text)
	}
	must.Succeed(t, v.end())
}

func TestAPatternPassesOverHiddenFilesAndLinks(t *testing.T) {
	dir := writeFiles(t, "a/x.pdf", "a/.y.pdf", ".b/x.pdf")
	must.Succeed(t, os.Symlink(".b", filepath.Join(dir, "c")))
	for pattern, want := range map[string]string{"*/*.pdf": "a/x.pdf", ".b/*": ".b/x.pdf", "*.doc": "*.doc"} {
		if got, _ := expand([]string{filepath.Join(dir, pattern)}); !slices.Equal(got, []string{filepath.Join(dir, want)}) {
			t.Errorf("%s gave %q", pattern, got)
		}
	}
}
