// Package docs has no code. Its tests keep the documents from pointing at what is gone.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

var (
	repository = os.DirFS("..")

	fenced    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	link      = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a colon would make it a URL
	heading   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	unslugged = regexp.MustCompile(`[^\pL\pN _-]`)
	testName  = regexp.MustCompile(`\b(Test|Fuzz)[A-Z]\w+`)
	// citation is a path in the repository, and then any functions in that file, each in backquotes.
	citation = regexp.MustCompile("`((?:check|cmd|docs|intake|internal|lanternpost|model|scenarios|sphinx|wicktest)/[\\w./-]+|\\w+\\.go)`((?: `\\w+`)*)")
)

// files returns the text of every file whose name ends in suffix, by its path.
func files(t *testing.T, suffix string) map[string]string {
	found := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return nil // another test may be making and removing files
		case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			found[name] = string(must.Get(fs.ReadFile(repository, name))(t))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// current returns the documents that describe the code as it is. The journal tells how it was.
func current(t *testing.T) map[string]string {
	pages := files(t, ".md")
	for name := range pages {
		if strings.HasPrefix(name, "journal/") {
			delete(pages, name)
		}
	}
	return pages
}

func exists(name string) bool {
	_, err := fs.Stat(repository, path.Clean(name))
	return err == nil
}

func hasHeading(page, anchor string) bool {
	for _, h := range heading.FindAllStringSubmatch(fenced.ReplaceAllString(page, ""), -1) {
		words := unslugged.ReplaceAllString(strings.ToLower(h[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestLinksLeadSomewhere(t *testing.T) {
	pages := files(t, ".md")
	for name, page := range pages {
		for _, l := range link.FindAllStringSubmatch(fenced.ReplaceAllString(page, ""), -1) {
			file, anchor, _ := strings.Cut(l[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if !exists(target) || anchor != "" && !hasHeading(pages[target], anchor) {
				t.Errorf("%s links to %s, which is not there", name, l[1])
			}
		}
	}
}

func TestCitedFilesAndFunctionsExist(t *testing.T) {
	code := files(t, ".go")
	for name, page := range current(t) {
		for _, c := range citation.FindAllStringSubmatch(page, -1) {
			file := c[1]
			if !exists(file) && !exists(path.Join(path.Dir(name), file)) {
				t.Errorf("%s cites %s, which is gone", name, file)
				continue
			}
			for _, function := range strings.Fields(strings.ReplaceAll(c[2], "`", "")) {
				declared := regexp.MustCompile(`(?m)^func (\(.*?\) )?` + function + `\b`)
				if !declared.MatchString(code[file]) {
					t.Errorf("%s cites %s, which is not in %s", name, function, file)
				}
			}
		}
	}
}

func TestCitedTestsExist(t *testing.T) {
	var tests strings.Builder
	for _, text := range files(t, "_test.go") {
		tests.WriteString(text)
	}
	for name, page := range current(t) {
		for _, test := range testName.FindAllString(fenced.ReplaceAllString(page, ""), -1) {
			if !strings.Contains(tests.String(), "func "+test+"(") {
				t.Errorf("%s cites %s, which is gone", name, test)
			}
		}
	}
}

func TestTheIndexListsEveryDocument(t *testing.T) {
	index := string(must.Get(os.ReadFile("README.md"))(t))
	for _, name := range must.Get(fs.Glob(repository, "docs/*.md"))(t) {
		file := path.Base(name)
		if file != "README.md" && !strings.Contains(index, "("+file+")") {
			t.Errorf("docs/README.md does not list %s", file)
		}
	}
}
