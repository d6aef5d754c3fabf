package wick_test

// These tests hold every package that another module can import to two rules.

import (
	"bytes"
	"encoding/json"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// A listed is what `go list` says of a package.
type listed struct {
	ImportPath, Name, Dir string
	GoFiles, Deps         []string
	Export                string // the file in which the compiler describes it
	DepOnly               bool   // it is not in this module
}

func listPackages(t *testing.T) map[string]listed {
	list := exec.Command("go", "list", "-export", "-deps", "-json=ImportPath,Name,Dir,GoFiles,Deps,Export,DepOnly", "./...")
	list.Stderr = os.Stderr
	packages := make(map[string]listed)
	for decoder := json.NewDecoder(bytes.NewReader(must.Get(list.Output())(t))); decoder.More(); {
		var p listed
		must.Succeed(t, decoder.Decode(&p))
		packages[p.ImportPath] = p
	}
	return packages
}

func isInternal(path string) bool { return slices.Contains(strings.Split(path, "/"), "internal") }

func (p listed) isPublic() bool {
	return !p.DepOnly && !isInternal(p.ImportPath) && p.Name != "main" && len(p.GoFiles) > 0
}

// Another module cannot name an internal type, and its documentation is not published.
func TestNothingPublicShowsAnInternalType(t *testing.T) {
	packages := listPackages(t)
	loader := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(packages[path].Export)
	})
	for path, p := range packages {
		if !p.isPublic() {
			continue
		}
		scope := must.Get(loader.Import(path))(t).Scope()
		for _, name := range scope.Names() {
			checkDeclaration(t, p.Name+"."+name, scope.Lookup(name))
		}
	}
}

func checkDeclaration(t *testing.T, where string, declared types.Object) {
	if !declared.Exported() {
		return
	}
	checkType(t, where, declared.Type())
	if _, isType := declared.(*types.TypeName); !isType {
		return
	}
	checkType(t, where, declared.Type().Underlying())
	for method := range types.NewMethodSet(types.NewPointer(declared.Type())).Methods() {
		checkDeclaration(t, where+"."+method.Obj().Name(), method.Obj())
	}
}

// checkType looks through all that it takes to spell a type.
func checkType(t *testing.T, where string, shown types.Type) {
	switch shown := types.Unalias(shown).(type) {
	case *types.Named:
		if from := shown.Obj().Pkg(); from != nil && isInternal(from.Path()) {
			t.Errorf("%s shows %v", where, shown)
		}
		for argument := range shown.TypeArgs().Types() {
			checkType(t, where, argument)
		}
	case *types.Map:
		checkType(t, where, shown.Key())
		checkType(t, where, shown.Elem())
	case interface{ Elem() types.Type }: // a pointer, slice, array or channel
		checkType(t, where, shown.Elem())
	case *types.Signature:
		checkType(t, where, shown.Params())
		checkType(t, where, shown.Results())
	case *types.Tuple:
		for v := range shown.Variables() {
			checkType(t, where, v.Type())
		}
	case *types.Struct:
		for field := range shown.Fields() {
			if field.Exported() || field.Embedded() {
				checkType(t, where+"."+field.Name(), field.Type())
			}
		}
	case *types.Interface:
		for method := range shown.Methods() {
			checkDeclaration(t, where+"."+method.Name(), method)
		}
	}
}

// processWide matches the calls that change something for the whole process.
var processWide = regexp.MustCompile(`\b(` + strings.Join([]string{
	`debug\.Set(GCPercent|MemoryLimit|MaxStack|MaxThreads|Traceback|CrashOutput)`,
	`runtime\.(GOMAXPROCS\([^0]|SetDefaultGOMAXPROCS|Set\w+Profile)`,
	`slog\.Set\w+\(`,
	`log\.Set\w+\(`,
	`os\.(Setenv|Unsetenv|Clearenv|Chdir)`,
	`signal\.(Notify|Ignore|Reset)`,
	`(syscall|unix)\.(Umask|Setrlimit|Setpriority|Prctl|Mlockall)`,
	`prometheus\.(Must)?Register\(`,
	`http\.Handle(Func)?\(`,
}, "|") + `)`)

// The process is its host's. Only programs may steer the collector, catch signals and the like.
func TestTheLibraryChangesNoSettingOfTheProcess(t *testing.T) {
	packages := listPackages(t)
	linked := make(map[string]bool)
	for path, p := range packages {
		if p.isPublic() {
			linked[path] = true
			for _, dependency := range p.Deps {
				linked[dependency] = !packages[dependency].DepOnly
			}
		}
	}
	for path, p := range packages {
		if !linked[path] {
			continue
		}
		for _, name := range p.GoFiles {
			text := must.Get(os.ReadFile(filepath.Join(p.Dir, name)))(t)
			if call := processWide.Find(text); call != nil {
				t.Errorf("the library links %s/%s, which calls %s", path, name, call)
			}
		}
	}

	// The programs that run an intake node rely on steering it, for their bound on memory.
	for _, program := range []string{"wick", "lanternpost-desk", "wick-lab"} {
		if !slices.Contains(packages["example.org/wick/cmd/"+program].Deps, "example.org/wick/internal/command/garbage") {
			t.Errorf("%s no longer bounds its garbage", program)
		}
	}
}
