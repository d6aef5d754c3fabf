package replica

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[levels](t, "levels", SpoolFormat)
	golden.Record[report](t, "report", SpoolFormat)
	golden.Record[applicant](t, "applicant", SpoolFormat)
	golden.Record[admission](t, "admission", SpoolFormat)
}

func TestGoldenBackup(t *testing.T) {
	t.Parallel()
	for _, sample := range golden.Samples(t, "backup", backupFormat, func() []byte {
		n := start(t, lone(t))[0]
		saveTip(t, n)
		var backup bytes.Buffer
		must.Succeed(t, n.serveBackup(patient(t), &backup))
		return backup.Bytes()
	}) {
		cfg := Config{Dir: t.TempDir(), Key: testKey}
		must.Succeed(t, Restore(patient(t), cfg, bytes.NewReader(sample)))
		n := start(t, cfg)[0]
		expectTip(t, n)
		if level := must.Get(backupFormat.CheckLine(sample))(t); level < SpoolFormat.Oldest {
			expectToConvert(t, n, SpoolFormat.Newest, level)
		} else {
			expectToConvert(t, n, level, 0)
		}
	}
}
