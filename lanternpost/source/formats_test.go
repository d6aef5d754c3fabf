package source

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[settings](t, "settings", settingsFormat)
}

// This holds the stretching of a codename still too.
func TestGoldenSettingsFile(t *testing.T) {
	t.Parallel()
	const codename = "not a codename that anybody has"
	dir := t.TempDir()
	path := filepath.Join(dir, settingsFile)
	for _, sample := range golden.Samples(t, "settings-file", settingsFormat, func() []byte {
		must.Succeed(t, settings{Folder: "first"}.save(dir, newSettingsKey(codename)))
		return must.Get(os.ReadFile(path))(t)
	}) {
		must.Succeed(t, os.WriteFile(path, sample, 0o600))
		if s, _, err := loadSettings(dir, by(codename)); s.Folder != "first" {
			t.Errorf("the settings are %+v, %v", s, err)
		}
	}
}
