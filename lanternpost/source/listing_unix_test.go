//go:build unix

package source

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func listed(t *testing.T, chosen ...string) (lines []string) {
	d := must.Get(OpenBundle(t.Context(), chosen))(t)
	defer d.Close()
	for i, file := range d.Files {
		lines = append(lines, file.Path+" as "+d.SentAs(i))
	}
	return append(lines, d.Skipped...)
}

func TestEarlierVersionsAndTheConversationItselfAreLeftOut(t *testing.T) {
	const random = "SIL4BMPZKNTOKKWQHKGX4JBTAI"
	files := map[string]string{"settings": "a printer's", "memo.txt~": "", "#memo.txt#": "", "~WRL0001.tmp": "", "ehthumbs.db": "", "Icon\r": "",
		"ours/conversation-" + random + "/session/session": "", "ours/staged-" + random: "", "ours/settings": string(settingsFormat.Append(nil)) + settingsMark}
	got := listed(t, writeTree(t, files))
	if len(got) != len(files) || got[0] != "Quill/settings as folder-1/document-1" || strings.Contains(got[1], " as ") {
		t.Errorf("got %q", got)
	}
}

func TestEachChosenThingIsListedOnceAndApart(t *testing.T) {
	dir := writeTree(t, map[string]string{"2023/bills/a": "", "2024/bills/a": "", "bills/other": ""})
	t.Chdir(dir)
	want := []string{"bills (2)/a as folder-1/document-1", "bills/a as folder-2/document-2"}
	if got := listed(t, "2023/bills", "2024/bills", dir+"/2023/bills/a"); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	must.Succeed(t, os.Symlink("2023/bills", "short-cut"))
	t.Chdir(filepath.Join(dir, "short-cut"))
	if got := listed(t, "../bills"); got[0] != "bills/a as folder-1/document-1" {
		t.Errorf("the folder above a link has %q", got)
	}
}

// A meddler acts whenever it is asked whether to stop.
type meddler struct {
	context.Context
	act func() error
}

func (m meddler) Err() error { return m.act() }

func TestALinkThatAppearsAfterTheListingIsNotFollowed(t *testing.T) {
	dir := writeTree(t, map[string]string{"in/a": "", "secret": ""})
	swap := meddler{t.Context(), func() error { return errors.Join(os.Remove(dir+"/in/a"), os.Symlink("../secret", dir+"/in/a")) }}
	if _, err := OpenBundle(swap, []string{dir + "/in"}); err == nil || !strings.Contains(err.Error(), "in/a has changed") {
		t.Errorf("it gave %v", err)
	}
}

func TestASearchStopsWithinAFile(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	soon := meddler{ctx, func() error {
		defer cancel()
		return ctx.Err()
	}}
	if _, err := OpenBundle(soon, []string{writeTree(t, map[string]string{"a": "text"})}); err != context.Canceled {
		t.Errorf("it gave %v", err)
	}
}

func TestAFileThatIsReplacedAfterTheReviewStopsTheBundle(t *testing.T) {
	virtual.Test(t, testAFileThatIsReplacedAfterTheReviewStopsTheBundle)
}

func testAFileThatIsReplacedAfterTheReviewStopsTheBundle(t *testing.T) {
	for by, replace := range map[string]func(string) error{
		"nothing":  func(string) error { return nil },
		"a pipe":   func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"a link":   func(path string) error { return os.Symlink("b", path) },
		"a folder": func(path string) error { return os.Mkdir(path, 0o700) },
	} {
		dir := writeTree(t, map[string]string{"a": "1", "b": "1"})
		d := must.Get(OpenBundle(t.Context(), []string{dir}))(t)
		must.Succeed(t, errors.Join(os.Remove(dir+"/a"), replace(dir+"/a")))
		read := make(chan error, 1)
		go func() {
			_, err := io.ReadAll(d.reader(func() {}))
			read <- err
		}()
		select {
		case err := <-read:
			if err == nil || !strings.Contains(err.Error(), "Quill/a has changed") {
				t.Errorf("%s gave %v", by, err)
			}
		case <-time.After(10 * time.Second):
			t.Errorf("%s is still being read", by)
		}
	}
}

func TestPackingLeavesNoFileOpen(t *testing.T) {
	d := must.Get(OpenBundle(t.Context(), []string{writeTree(t, map[string]string{"a": "1", "empty": ""})}))(t)
	defer d.Close()
	must.Get(io.ReadAll(d.reader(func() {})))(t)
	for _, file := range d.Files {
		if file.content.(*localFile).open != nil {
			t.Error(file.Path, "is still open")
		}
	}
}
