package unpack

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestASourcesOwnTarIsNoBundleWhateverItsName(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1093", "a sound file is left unopened") {
		return
	}
	var own bytes.Buffer
	w := tar.NewWriter(&own)
	must.Succeed(t, w.WriteHeader(&tar.Header{Name: "Viewer.bundle/Info.plist"}))
	must.Succeed(t, w.Close())
	const name = "documents/0-Viewer.bundle.tar"
	made, report, err := try(t, export(t, zip.Store, map[string][]byte{name + ".age": seal(t, key, own.Bytes())}))
	must.Succeed(t, err)
	if len(report.Unopened) > 0 {
		t.Fatalf("a sound file is left unopened: %v", report.Unopened)
	}
	if made[name] != own.String() {
		t.Error("the file is not as it was sent")
	}
}
