package mobile_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// bind runs gobind from a module of its own, as an app does, so that go.mod need not name it.
const bind = `
	go mod init example.com/app
	go mod edit -require example.org/wick@v0.0.0 -replace example.org/wick="$WICK"
	go get -tool golang.org/x/mobile/cmd/gobind@v0.0.0-20261202152028-1141fba19917
	go list -mod=mod -deps example.org/wick/lanternpost/mobile >/dev/null
	go tool gobind -lang=java,objc -outdir=out example.org/wick/lanternpost/mobile`

func TestItBindsAndBuildsForPhones(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the standard library twice more")
	}
	t.Parallel()
	dir := t.TempDir()
	run := func(dir, script string) {
		shell := exec.CommandContext(t.Context(), "sh", "-ec", script)
		shell.Dir = dir
		shell.Env = append(shell.Environ(), "WICK="+must.Get(filepath.Abs("../.."))(t), "GOWORK=off", "CGO_ENABLED=0")
		if said, err := shell.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, said)
		}
	}
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "go.sum"), must.Get(os.ReadFile("../../go.sum"))(t), 0o600))
	run(dir, bind)

	written := map[string]string{} // by the ending of the file's name
	must.Succeed(t, filepath.WalkDir(filepath.Join(dir, "out"), func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			written[filepath.Ext(path)] += string(must.Get(os.ReadFile(path))(t))
		}
		return err
	}))
	for ending, call := range map[string]string{".java": "native Conversation begin(", ".h": "MobileConversation* _Nullable)begin:"} {
		if skipped := regexp.MustCompile(`// skipped.*`).FindAllString(written[ending], -1); skipped != nil || !strings.Contains(written[ending], call) {
			t.Errorf("the %s files lack %q, or say %q", ending, call, skipped)
		}
	}

	run(".", "GOOS=android GOARCH=arm64 go build .\nGOOS=ios GOARCH=arm64 go build .")
}
