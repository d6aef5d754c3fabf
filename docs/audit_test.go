package docs

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// coreLines is what an auditor can read in a long day.
const coreLines = 9_500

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

func trustedCore(t *testing.T) []string {
	return sources(t, listed(t, "Whether a source stays anonymous"))
}

func parse(t *testing.T, name string) *ast.File {
	return must.Get(parser.ParseFile(token.NewFileSet(), name, must.Get(fs.ReadFile(repository, name))(t), 0))(t)
}

func TestTheTrustedCoreKeepsItsBounds(t *testing.T) {
	core := trustedCore(t)
	allowed := named(section(t, "What it imports") + section(t, "What carries it"))
	for _, name := range core {
		allowed = append(allowed, path.Dir(name))
	}
	lines := 0
	byFolder := map[string]int{}
	for _, name := range core {
		text := must.Get(fs.ReadFile(repository, name))(t)
		lines += bytes.Count(text, []byte("\n"))
		byFolder[path.Dir(name)] += bytes.Count(text, []byte("\n"))
		for _, spec := range parse(t, name).Imports {
			if imported := strings.Trim(spec.Path.Value, `"`); !mayImport(allowed, imported) {
				t.Errorf("%s imports %s: do without it, or tell auditors of it in audit.md", name, imported)
			}
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(byFolder)) {
		t.Logf("%d lines in ./%s", byFolder[folder], folder) // make mutants reads this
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

var (
	// blindImports only compute.
	blindImports = regexp.MustCompile(`^(bytes|cmp|context|errors|fmt|io|iter|maps|regexp|slices|sort|strings|time|(crypto|encoding|hash|math|sync)(/.*)?` +
		`|golang.org/x/crypto/chacha20poly1305|github.com/klauspost/reedsolomon` +
		`|example.org/wick/(api|sphinx|internal/(base/(version|when|wire)|network/pace|protocol/(driver|limits|session|stream|supply))))$`)
	// Of any other package, blind code may name only errors, and the interfaces that a stream has.
	harmless = regexp.MustCompile(`^(\w+\.Err[A-Z]\w*|net\.(Conn|Addr))$`)
)

func TestWhatIsLeftOutIsBlind(t *testing.T) {
	_, item, _ := strings.Cut(section(t, "Left out"), "\n- `internal/protocol/")
	item, _, _ = strings.Cut("`internal/protocol/"+item, "\n")
	blind := sources(t, named(item))
	core := trustedCore(t)
	for _, name := range sources(t, []string{"*.go", "api", "internal/protocol/*"}) {
		if slices.Contains(blind, name) == slices.Contains(core, name) {
			t.Errorf("audit.md must either list %s or leave it out", name)
		}
	}
	hidden := hiddenInRoot(t, core)
	for _, name := range blind {
		file := parse(t, name)
		var sighted []string
		for _, spec := range file.Imports {
			if imported := strings.Trim(spec.Path.Value, `"`); spec.Name != nil && !blindImports.MatchString(imported) {
				t.Errorf("%s renames %s", name, imported)
			} else if !blindImports.MatchString(imported) {
				sighted = append(sighted, path.Base(imported))
			}
		}
		for node := range ast.Preorder(file) {
			if s, ok := node.(*ast.SelectorExpr); ok {
				if x, ok := s.X.(*ast.Ident); ok && slices.Contains(sighted, x.Name) && !harmless.MatchString(x.Name+"."+s.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, x.Name, s.Sel.Name)
				}
			}
			if id, ok := node.(*ast.Ident); ok && path.Dir(name) == "." && slices.Contains(hidden, id.Name) {
				t.Errorf("%s names %s, which is the trusted core's", name, id.Name)
			}
		}
	}
}

// hiddenInRoot returns the functions and the unexported types that the root package's trusted files declare.
func hiddenInRoot(t *testing.T, core []string) (names []string) {
	for _, name := range core {
		if path.Dir(name) != "." {
			continue
		}
		for node := range ast.Preorder(parse(t, name)) {
			if spec, ok := node.(*ast.TypeSpec); ok && !spec.Name.IsExported() {
				names = append(names, spec.Name.Name)
			}
			if fn, ok := node.(*ast.FuncDecl); ok && fn.Recv == nil {
				names = append(names, fn.Name.Name)
			}
		}
	}
	return names
}

func TestTheCodeThatKeepsATipIsThere(t *testing.T) {
	sources(t, listed(t, "Whether a tip is kept"))
}
