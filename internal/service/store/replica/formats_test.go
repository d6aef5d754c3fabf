package replica

import (
	"bytes"
	"slices"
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
		var entries []Entry
		im := must.Get(ReadBackupImage(cfg, bytes.NewReader(sample), func(e Entry) { entries = append(entries, e) }))(t)
		var converted bytes.Buffer
		must.Succeed(t, im.WriteBackup(&converted, slices.Values(entries)))
		must.Succeed(t, Restore(patient(t), cfg, &converted))
		expectTip(t, start(t, cfg)...)
	}
}
