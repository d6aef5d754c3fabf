package source

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

func writeTree(t *testing.T, files map[string]string) (dir string) {
	dir = filepath.Join(t.TempDir(), "Quill")
	for name, content := range files {
		must.Succeed(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	return dir
}

func TestABundleHasOnlyWhatWasShown(t *testing.T) {
	dir := writeTree(t, map[string]string{"Quill.PDF": "one", "Quill's/from A.Quill": "two", ".git/config": "secret", "~$draft.docx": "secret"})
	must.Succeed(t, os.Symlink(".git/config", filepath.Join(dir, "link")))
	d := must.Get(OpenBundle(t.Context(), []string{dir + "/."}))(t)
	defer d.Close()
	packed := must.Get(io.ReadAll(d.reader(func() {})))(t)
	if int64(len(packed)) != d.Size || bytes.Contains(bytes.ToLower(packed), []byte("quill")) || bytes.Contains(packed, []byte("secret")) {
		t.Errorf("it is packed as %q", bytes.ReplaceAll(packed, []byte{0}, nil))
	}
	got := append(d.Skipped, d.Name, d.SentAs(0), d.SentAs(1), must.Get(d.WithOwnNames())(t).SentAs(1))
	want := []string{"Quill/.git", "Quill/link", "Quill/~$draft.docx", "2-files.bundle.tar", "folder-1/folder-2/document-1", "folder-1/document-2.pdf", "Quill/Quill.PDF"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}

	changed := filepath.Join(dir, "Quill.PDF")
	before := must.Get(os.Stat(changed))(t).ModTime()
	must.Succeed(t, errors.Join(os.WriteFile(changed, []byte("uno"), 0o600), os.Chtimes(changed, before, before)))
	if _, err := io.ReadAll(d.reader(func() {})); err == nil || !strings.Contains(err.Error(), "Quill/Quill.PDF has changed") {
		t.Errorf("a changed file gave %v", err)
	}
}

func TestWhatABundleRefuses(t *testing.T) {
	codename := lanternpost.NewCodename()
	c := New(t.TempDir(), nil)
	c.codename.Store(&codename)
	open := func(files map[string]string) (*Document, error) {
		return OpenBundle(t.Context(), []string{writeTree(t, files)})
	}
	noted := must.Get(open(map[string]string{"a": "1", "note": string(codename)}))(t)
	named := must.Get(open(map[string]string{string(codename) + "/a": "1"}))(t)
	for d, goes := range map[*Document]bool{noted: false, named: true, must.Get(named.WithOwnNames())(t): false} {
		if err := c.checkDocument(t.Context(), d, d.Name); (err == nil) != goes {
			t.Errorf("%s gave %v", d.SentAs(0), err)
		}
	}
	if _, err := open(map[string]string{".only": ""}); err != errNoFiles {
		t.Errorf("no files gave %v", err)
	}
	dir := writeTree(t, map[string]string{"a": "", "b": "1"})
	must.Succeed(t, os.Truncate(filepath.Join(dir, "a"), lanternpost.MaxDocument))
	if _, err := OpenBundle(t.Context(), []string{dir}); err != lanternpost.ErrTooLarge {
		t.Errorf("too much gave %v", err)
	}
}

func TestStagedDocumentsShareAFileUntilTheLastIsClosed(t *testing.T) {
	dir := t.TempDir()
	stager := New(dir, nil).NewStager()
	first := must.Get(stager.Stage("a", strings.NewReader("first")))(t)
	second := must.Get(stager.Stage("b", strings.NewReader("second")))(t)
	stager.Close()
	first.Close()
	first.Close()
	if got := must.Get(io.ReadAll(second.reader(func() {})))(t); string(got) != "second" || len(must.Get(os.ReadDir(dir))(t)) != 1 {
		t.Errorf("the second is %q", got)
	}
	second.Close()
	if left := must.Get(os.ReadDir(dir))(t); len(left) > 0 {
		t.Error("it left", left)
	}
}

func TestTheForecastFollowsThePacing(t *testing.T) {
	for want, view := range map[string]*View{"6 hours": {}, "42 minutes": {Fast: true}, "5 days": {Constant: true}} {
		long := view.Forecast(words.English, &Document{Size: 2e9})
		short := view.Forecast(words.English, &Document{Size: 1e5})
		if !strings.Contains(long.Time, want) || long.Risk == "" || short.Risk != "" {
			t.Errorf("want %s: %+v, and %+v", want, long, short)
		}
	}
}

// FAT and exFAT number a file afresh whenever it comes back into the kernel's cache.
func TestAFileThatHasOnlyANewNumberHasNotChanged(t *testing.T) {
	t.Parallel()
	dir := writeTree(t, map[string]string{"a": "text"})
	twin := writeTree(t, map[string]string{"a": "text"}) + "/a"
	d := must.Get(OpenBundle(t.Context(), []string{dir}))(t)
	defer d.Close()
	written := must.Get(os.Stat(dir + "/a"))(t).ModTime()
	must.Succeed(t, errors.Join(os.Chtimes(twin, written, written), os.Rename(twin, dir+"/a")))
	must.Get(io.ReadAll(d.reader(func() {})))(t)
}

func TestADisksOwnLostAndFoundIsLeftOut(t *testing.T) {
	t.Parallel()
	dir := writeTree(t, map[string]string{"a": "text"})
	must.Succeed(t, os.Mkdir(dir+"/lost+found", 0))
	d, err := OpenBundle(t.Context(), []string{dir})
	if err != nil { // as for any user but root
		t.Fatal("lost+found is not left out:", err)
	}
	defer d.Close()
	if !slices.Equal(d.Skipped, []string{"Quill/lost+found"}) {
		t.Errorf("lost+found is not left out and listed: the list is %q", d.Skipped)
	}
}

func TestANeutralNameIsNotTakenForTheCodename(t *testing.T) {
	t.Parallel()
	codename := must.Get(lanternpost.ParseCodename("abacus document abdomen abide ability ablaze able"))(t)
	c := New(t.TempDir(), nil)
	c.codename.Store(&codename)
	dir := writeTree(t, map[string]string{"a.txt": "one", "survey.shp": "two"})
	d := must.Get(OpenBundle(t.Context(), []string{dir + "/a.txt", dir + "/survey.shp"}))(t)
	defer d.Close()
	must.Succeed(t, c.checkDocument(t.Context(), d, d.Name))
}
