package convert

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
)

// printTo is for tests that are not parallel.
func printTo(t *testing.T, file *os.File) {
	was := os.Stdout
	os.Stdout = file
	t.Cleanup(func() {
		os.Stdout = was
		file.Close()
	})
}

// A node may have other such folders, with older data, and their names give only the day.
func TestTheFolderOfTheOriginalIsNamed(t *testing.T) {
	w := fixture.Open(t, fixture.Level6)
	w.KeepBucketDown() // which does not stop a conversion
	output := filepath.Join(t.TempDir(), "output")
	printTo(t, must.Get(os.Create(output))(t))
	must.Succeed(t, (&spoolCmd{deskOf(w, 0)}).Run(t.Context()))
	said := must.Get(os.ReadFile(output))(t)
	folder := regexp.MustCompile(`\S*set-aside-[\d-]+`).Find(said)
	if _, err := os.Stat(filepath.Join(string(folder), "member")); err != nil {
		t.Errorf("the original is not where %q says: %v", said, err)
	}
}

func TestNothingIsConvertedIfItsFindingsCannotBePrinted(t *testing.T) {
	w := fixture.Open(t, fixture.Level5)
	w.StartBucket()
	printTo(t, must.Get(os.Open(os.DevNull))(t)) // which is not open for writing
	c := &backupCmd{deskOf(w, 0), w.Path("backup"), w.Path("copy")}
	expectRefusal(t, c.Run(t.Context()), "printing")
	if _, err := os.Stat(c.Copy); err == nil {
		t.Error("the copy is in place")
	}
}
