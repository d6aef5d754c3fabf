package wicktest_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// fenced returns the first block of library.md that is in a language and contains some text.
func fenced(t *testing.T, language, containing string) string {
	readme := must.Get(os.ReadFile("../docs/library.md"))(t)
	block := regexp.MustCompile("```" + language + "\n([^`]*" + regexp.QuoteMeta(containing) + "[^`]*)```").FindSubmatch(readme)
	if block == nil {
		t.Fatalf("library.md has no block with %q", containing)
	}
	return string(block[1])
}

// A new module follows library.md's commands. It then compiles that page's test and this package's own, and runs the quick ones.
func TestAnotherModuleFollowsTheReadme(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles Wick once more")
	}
	t.Parallel()
	parent := t.TempDir()
	must.Succeed(t, os.Symlink(must.Get(filepath.Abs(".."))(t), filepath.Join(parent, "wick")))
	module := filepath.Join(parent, "shop")
	own := must.Get(os.ReadFile("wicktest_test.go"))(t)
	must.Succeed(t, os.Mkdir(module, 0o700))
	for name, text := range map[string][]byte{
		"go.sum":         must.Get(os.ReadFile("../go.sum"))(t), // so that no database of checksums is asked
		"readme_test.go": []byte(fenced(t, "go", "wicktest.Start")),
		"copied_test.go": bytes.Replace(own, []byte("package wicktest_test"), []byte("package shop"), 1),
	} {
		must.Succeed(t, os.WriteFile(filepath.Join(module, name), text, 0o600))
	}

	script := "go mod init example.com/shop\n" + fenced(t, "sh", "go mod edit") + "go test -count 1 -vet off -v -run 'Shop|Literal|Loss'\n"
	shell := exec.CommandContext(t.Context(), "sh", "-exc", script)
	shell.Dir = module
	shell.Env = append(shell.Environ(), "GOWORK=off")
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	must.Succeed(t, err)
}
