package wicktest_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"example.org/wick/internal/must"
)

// fenced returns the first block of the README that is in a language and contains some text.
func fenced(t *testing.T, language, containing string) string {
	readme := must.Get(os.ReadFile("../README.md"))(t)
	block := regexp.MustCompile("```" + language + "\n([^`]*" + regexp.QuoteMeta(containing) + "[^`]*)```").FindSubmatch(readme)
	if block == nil {
		t.Fatalf("the README has no block with %q", containing)
	}
	return string(block[1])
}

// A new module follows the README's commands. It then runs the README's test, and this package's own.
func TestAnotherModuleFollowsTheReadme(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles Wick once more")
	}
	t.Parallel()
	parent := t.TempDir()
	must.Succeed(t, os.Symlink(must.Get(filepath.Abs(".."))(t), filepath.Join(parent, "wick")))
	module := filepath.Join(parent, "shop")
	for name, text := range map[string][]byte{
		"go.sum":              must.Get(os.ReadFile("../go.sum"))(t), // so that no database of checksums is asked
		"readme_test.go":      []byte(fenced(t, "go", "wicktest.Start")),
		"more/copied_test.go": must.Get(os.ReadFile("wicktest_test.go"))(t),
	} {
		path := filepath.Join(module, name)
		must.Succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must.Succeed(t, os.WriteFile(path, text, 0o600))
	}

	script := "go mod init example.com/shop\n" + fenced(t, "sh", "go mod edit") + "go test -count 1 -vet off -p 1 ./...\n"
	shell := exec.CommandContext(t.Context(), "sh", "-exc", script)
	shell.Dir = module
	shell.Env = append(shell.Environ(), "GOWORK=off")
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	must.Succeed(t, err)
}
