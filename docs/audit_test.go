package docs

import (
	"bytes"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// coreLines is the trusted core's present size, rounded up. Lower it as the core shrinks: the aim is 8,000.
const coreLines = 18_900

var (
	quoted       = regexp.MustCompile("`([^`]+)`")
	alternatives = regexp.MustCompile(`^(.*)\{(.*)\}(.*)$`)
	toRead       = regexp.MustCompile(`(?m)^\| \d+ \| (.*?) \|`)
)

// section returns what audit.md has between a heading and the next.
func section(t *testing.T, title string) string {
	_, rest, found := strings.Cut(string(must.Get(os.ReadFile("audit.md"))(t)), "# "+title+"\n")
	if !found {
		t.Fatalf("audit.md has no heading %q", title)
	}
	text, _, _ := strings.Cut(rest, "\n#")
	return text
}

// named returns what text has in backquotes, with braces expanded as a shell would.
func named(text string) (names []string) {
	for _, q := range quoted.FindAllStringSubmatch(text, -1) {
		parts := alternatives.FindStringSubmatch(q[1])
		if parts == nil {
			names = append(names, q[1])
			continue
		}
		for middle := range strings.SplitSeq(parts[2], ",") {
			names = append(names, parts[1]+middle+parts[3])
		}
	}
	return names
}

// listed returns the files and packages in a section's table.
func listed(t *testing.T, title string) (names []string) {
	for _, row := range toRead.FindAllStringSubmatch(section(t, title), -1) {
		names = append(names, named(row[1])...)
	}
	if names == nil {
		t.Fatalf("audit.md lists nothing under %q", title)
	}
	return names
}

// sources returns the Go files that names stand for, for every system and without the tests.
func sources(t *testing.T, names []string) (all []string) {
	for _, pattern := range names {
		if !strings.HasSuffix(pattern, ".go") {
			pattern += "/*.go"
		}
		found := must.Get(fs.Glob(repository, pattern))(t)
		if found == nil {
			t.Errorf("audit.md lists %s, which is gone", pattern)
		}
		all = append(all, found...)
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(name string) bool { return strings.HasSuffix(name, "_test.go") })
}

func TestTheTrustedCoreKeepsItsBounds(t *testing.T) {
	leftOut := sources(t, named(section(t, "Left out")))
	core := sources(t, listed(t, "Whether a source stays anonymous"))
	core = slices.DeleteFunc(core, func(name string) bool { return slices.Contains(leftOut, name) })

	allowed := named(section(t, "What it imports"))
	for _, name := range core {
		allowed = append(allowed, path.Dir(name))
	}
	lines := 0
	for _, name := range core {
		text := must.Get(fs.ReadFile(repository, name))(t)
		lines += bytes.Count(text, []byte("\n"))
		file := must.Get(parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly))(t)
		for _, spec := range file.Imports {
			if imported := strings.Trim(spec.Path.Value, `"`); !mayImport(allowed, imported) {
				t.Errorf("%s imports %s: do without it, or tell auditors of it in audit.md", name, imported)
			}
		}
	}
	t.Logf("the trusted core has %d lines in %d files", lines, len(core))
	if lines > coreLines {
		t.Errorf("the trusted core has grown to %d lines: keep it to %d", lines, coreLines)
	}
}

// mayImport allows the standard library, and the packages that are named, ours by their folders.
func mayImport(allowed []string, imported string) bool {
	if folder, ours := strings.CutPrefix(imported, "example.org/wick"); ours {
		imported = path.Join(".", folder)
	} else if host, _, _ := strings.Cut(imported, "/"); !strings.Contains(host, ".") {
		return true
	}
	return slices.Contains(allowed, imported)
}

func TestTheCodeThatKeepsATipIsThere(t *testing.T) {
	sources(t, listed(t, "Whether a tip is kept"))
}
