package intake_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/store/replica"
)

func TestACheckFailsOnWhatAStartWouldRefuse(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	must.Get(intake.CheckStart(s.Configs[0]))(t)
	s.Stop(0)
	for want, spoil := range map[string]func(*intake.Config){
		"absent.toml":   func(c *intake.Config) { c.Network = "absent.toml" },
		"cannot listen": func(c *intake.Config) { c.Listen = "192.0.2.77:4700" },
		"no_archive":    func(c *intake.Config) { c.NoArchive = false },
		"another key":   func(c *intake.Config) { c.Cell = 1 },
		"newer release": func(c *intake.Config) {
			c.Dir = t.TempDir()
			must.Succeed(t, os.Mkdir(filepath.Join(c.Dir, "member"), 0o700))
			must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, "member", "level"), []byte(replica.SpoolFormat.Line(replica.SpoolFormat.Newest+1)), 0o600))
		},
	} {
		cfg := s.Configs[0]
		spoil(&cfg)
		if _, err := intake.CheckStart(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
}
