package wicktest_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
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

// A new module follows library.md's commands, with this checkout's last commit. It then compiles that page's test and this package's own, and runs the
// quick ones. The programs of each way to install then carry a message and its reply.
func TestAnotherModuleFollowsTheReadme(t *testing.T) {
	if _, err := os.Stat("../.git"); err != nil || testing.Short() {
		t.Skip("it needs git's history, and compiles Wick once more")
	}
	t.Parallel()
	parent := t.TempDir()
	run := func(dir, script string, env ...string) string {
		shell := exec.CommandContext(t.Context(), "sh", "-ec", script)
		shell.Dir = dir
		shell.Env = append(shell.Environ(), env...)
		shell.Stderr = t.Output()
		output, err := shell.Output()
		t.Logf("%s", output)
		must.Succeed(t, err)
		return strings.TrimSpace(string(output))
	}
	run("..", "make goproxy MODULE="+parent+"/goproxy")
	host := httptest.NewServer(http.FileServer(http.Dir(parent)))
	defer host.Close()

	module := filepath.Join(parent, "shop")
	own := must.Get(os.ReadFile("wicktest_test.go"))(t)
	must.Succeed(t, os.Mkdir(module, 0o700))
	for name, text := range map[string][]byte{
		"readme_test.go": []byte(fenced(t, "go", "wicktest.Start")),
		"copied_test.go": bytes.Replace(own, []byte("package wicktest_test"), []byte("package shop"), 1),
	} {
		must.Succeed(t, os.WriteFile(filepath.Join(module, name), text, 0o600))
	}
	// The other modules come from this machine's cache, which is left as it was.
	run("..", "go mod download && go list -m all >/dev/null")
	script := "go mod init example.com/shop\n" + fenced(t, "sh", "go get") + "go test -count 1 -vet off -v -run 'Shop|Literal|Loss'\n! grep replace go.mod\n"
	run(module, script, "WICK="+host.URL+"/goproxy", "GOBIN="+parent+"/by-proxy", "GOWORK=off", "GOSUMDB=off", "GOMODCACHE="+parent+"/cache",
		"GOPROXY=file://"+run(".", "go env GOMODCACHE")+"/cache/download", "GOFLAGS=-modcacherw "+run(".", "go env GOFLAGS"))
	run(parent, fenced(t, "sh", "git clone"), "WICK_GIT=file://"+must.Get(filepath.Abs(".."))(t), "GOBIN="+parent+"/by-git", "GOWORK=off")

	for _, programs := range []string{"by-proxy", "by-git"} {
		t.Run(programs, func(t *testing.T) { askThrough(t, filepath.Join(parent, programs)) })
	}
}

// askThrough has the wick and the wick-connect in a folder carry one request.
func askThrough(t *testing.T, programs string) {
	s := testservice.New(t, testnet.Options{}, intake.Config{})
	file := filepath.Join(t.TempDir(), "intake.toml")
	must.Succeed(t, os.WriteFile(file, must.Get(toml.Marshal(s.Configs[0]))(t), 0o600))
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, "the reply to "+r.URL.Path) }))
	defer web.Close()
	listen := loopback.Address()
	for _, line := range [][]string{
		{"wick", "serve", file, "--to", web.Listener.Addr().String(), "--local-is-untrusted"},
		{"wick-connect", s.Address.String(), "--network", s.Net.NetworkFile, "--listen", listen, "--dir", "none", "--proxy", "none"},
	} {
		program := exec.Command(filepath.Join(programs, line[0]), line[1:]...)
		program.Stderr = t.Output()
		must.Succeed(t, program.Start())
		defer program.Wait()
		defer program.Process.Kill()
	}
	client := http.Client{Transport: new(http.Transport), Timeout: testservice.Patience}
	testnet.Eventually(t, "the reply", func() bool {
		response, err := client.Get("http://" + listen + "/message")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body)
		return string(reply) == "the reply to /message"
	})
}
