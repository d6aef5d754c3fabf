package newsroom_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/lanternpost/newsroom"
)

// It could tell no source that its codename is unknown.
func TestNoDeskTakesSourcesOnKeysThatDoNotListTheCells(t *testing.T) {
	dir := t.TempDir()
	root := filepath.Join(dir, "root.key")
	nodes := filepath.Join(dir, "service.key")
	must.Get(intake.NewKey(root))(t)
	secret, _, _ := strings.Cut(string(must.Get(os.ReadFile(root))(t)), "\n")
	must.Succeed(t, os.WriteFile(root, []byte(secret), 0o600)) // as an earlier release wrote it
	must.Succeed(t, intake.Certify(root, nodes, intake.Order{Add: []intake.Identity{{1}}}))
	for _, key := range []string{root, nodes} {
		_, err := newsroom.Open(t.Context(), newsroom.Config{Intake: intake.Config{Key: key}})
		if err == nil || !strings.Contains(err.Error(), "wick key cells") {
			t.Errorf("%s gives %v", key, err)
		}
	}
	must.Succeed(t, keyfile.RequireList(nodes, time.Now().AddDate(2, 0, 0))) // its certificates have run out
}
