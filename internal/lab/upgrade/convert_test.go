//go:build linux

package upgrade

import (
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

// convertWithKills kills the converter later and later, until it ends by itself or done says so. It calls check after
// each run, and returns what the last one printed.
func convertWithKills(t *testing.T, b build, dir string, check func() (done bool), args ...string) string {
	t.Helper()
	life := 4 * time.Millisecond
	for kills := 0; ; kills++ {
		life += life / 4
		ctx, cancel := context.WithTimeout(t.Context(), life)
		cmd := exec.CommandContext(ctx, b.program("wick-convert"), args...)
		cmd.Dir = dir
		said, err := cmd.CombinedOutput()
		killed := ctx.Err() != nil
		cancel()
		if err != nil && (!killed || life > patience) {
			t.Fatalf("after %d kills, the converter says: %v\n%s", kills, err, said)
		}
		if check() || err == nil {
			t.Logf("after %d kills: %s", kills, said)
			return string(said)
		}
	}
}

// convertSpoolWithKills fails the test unless the original is whole after every kill, where it was or set aside.
func convertSpoolWithKills(t *testing.T, b build, dir, spool string, args ...string) string {
	t.Helper()
	original := fingerprint(t, filepath.Join(spool, "member"))
	isOriginal := func(member string) bool {
		_, err := os.Stat(member)
		return err == nil && maps.Equal(original, fingerprint(t, member))
	}
	check := func() bool {
		places := must.Get(filepath.Glob(filepath.Join(spool, "set-aside-*", "member")))(t)
		if !slices.ContainsFunc(append(places, filepath.Join(spool, "member")), isOriginal) {
			t.Fatal("the converter has changed the original")
		}
		return false
	}
	return convertWithKills(t, b, dir, check, append([]string{"spool"}, args...)...)
}

// convertBackupWithKills does the same for a backup, and returns the copy.
func convertBackupWithKills(t *testing.T, b build, dir, file, backup string, flags ...string) string {
	t.Helper()
	original := fingerprint(t, backup)
	converted := filepath.Join(t.TempDir(), "converted")
	check := func() bool {
		if !maps.Equal(original, fingerprint(t, backup)) {
			t.Fatal("the converter has changed the original")
		}
		_, err := os.Stat(converted)
		return err == nil
	}
	convertWithKills(t, b, dir, check, append([]string{"backup", file, backup, converted}, flags...)...)
	return converted
}
