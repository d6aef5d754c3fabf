package upgrade

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

var declaration = regexp.MustCompile(`(?m)^[^/\n]*version\.Format\{Name: "([^"]+)"`)

func TestEveryFormatHasARuleAndSamples(t *testing.T) {
	const root = "../../.."
	rows := strings.Split(string(must.Get(os.ReadFile(root+"/docs/upgrades.md"))(t)), "\n")
	check := func(name string) {
		for _, row := range rows {
			cells := strings.Split(row, "|")
			if len(cells) < 3 || !strings.Contains(cells[1], "**"+name+"**") {
				continue
			}
			for _, pkg := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(cells[len(cells)-2], -1) {
				if samples, _ := filepath.Glob(filepath.Join(root, pkg[1], "testdata/golden/*")); samples == nil {
					t.Errorf("%s has no samples of the format %q", pkg[1], name)
				}
			}
			return
		}
		t.Errorf("docs/upgrades.md has no row for the format %q", name)
	}
	must.Succeed(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, found := range declaration.FindAllSubmatch(must.Get(os.ReadFile(path))(t), -1) {
			check(string(found[1]))
		}
		return nil
	}))
}
