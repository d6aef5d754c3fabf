//go:build slowbugs

package cmd

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// It needs git and dpkg, which make test does not ask for.
func TestALaterCommitsPackageHasALaterVersion(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "Makefile"), must.Get(os.ReadFile("../Makefile"))(t), 0o600))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "CHANGELOG.md"), []byte("## Unreleased\n"), 0o600))
	earlier := "0~"
	for day := 10; day < 16; day++ {
		run := func(program string, args ...string) string {
			date := fmt.Sprintf("2026-01-%dT12:00:00Z", day) // so that the commits' hashes are always the same
			cmd := exec.CommandContext(t.Context(), program, args...)
			cmd.Dir = dir
			cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_AUTHOR_DATE=" + date, "GIT_COMMITTER_DATE=" + date}
			return string(must.Get(cmd.Output())(t))
		}
		run("git", "init")
		run("git", "-c", "user.name=Test", "-c", "user.email=test@example.org", "commit", "--allow-empty", "-m", "A change")
		version := regexp.MustCompile(` VERSION=(\S+)`).FindStringSubmatch(run("make", "--dry-run", "package", "FROM=dist/linux-amd64"))[1]
		compare := exec.Command(must.Get(exec.LookPath("dpkg"))(t), "--compare-versions", version, "gt", earlier)
		if compare.Run() != nil {
			t.Errorf("%s is not later than %s", version, earlier)
		}
		earlier = version
	}
}
