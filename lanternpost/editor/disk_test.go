package editor

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
)

func TestAProgramRunsOnIfItCannotCopyItsIndex(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Succeed(t, Create(dir, folderPassphrase))
	synctest.Test(t, func(t *testing.T) {
		f := must.Get(Unlock(dir, folderPassphrase))(t)
		defer f.Close()
		p := must.Get(New(f, Config{}))(t)
		defer p.Close()
		id := lanternpost.ID{1}
		for _, log := range []filing.Log{{Summary: filing.Summary{ID: id}}, {Gone: true}} {
			must.Get(p.file(t.Context(), 1, filing.From{ID: id}, log))(t)
			must.Succeed(t, p.save())
		}
		// A folder in the copy's place stands in for a disk that has room for the index alone.
		must.Succeed(t, os.MkdirAll(filepath.Join(dir, "index.new", "taken"), 0o700))
		time.Sleep(25 * time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 3*saveEvery)
		defer cancel()
		if err := p.keepSaving(ctx); err != nil {
			t.Errorf("the program ends: %v", err)
		}
	})
}

func TestAFolderOpensAfterItsFirstStartMetAFullDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Succeed(t, Create(dir, folderPassphrase))
	must.Get(Unlock(dir, folderPassphrase))(t).Close()
	// This is what a disk with one free block leaves.
	must.Succeed(t, os.Truncate(filepath.Join(dir, "lock"), 4096))
	f, err := Unlock(dir, folderPassphrase)
	if err != nil {
		t.Fatalf("the folder stays unusable: %v", err)
	}
	f.Close()
}

func TestADeletedConversationLeavesTheFileAtOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Succeed(t, Create(dir, folderPassphrase))
	synctest.Test(t, func(t *testing.T) {
		f := must.Get(Unlock(dir, folderPassphrase))(t)
		defer f.Close()
		p := must.Get(New(f, Config{}))(t)
		defer p.Close()
		id := lanternpost.ID{1}
		const size = 500_000
		for _, log := range []filing.Log{{Summary: filing.Summary{ID: id, Labels: []string{strings.Repeat("x", size)}}}, {Gone: true}} {
			must.Get(p.file(t.Context(), 1, filing.From{ID: id}, log))(t)
			must.Succeed(t, p.save())
		}
		ctx, cancel := context.WithTimeout(t.Context(), saveEvery/2)
		defer cancel()
		must.Succeed(t, p.keepSaving(ctx))
		file := must.Get(os.ReadFile(filepath.Join(dir, "index")))(t)
		if left := len(file) - bytes.Count(file, []byte{0}); left > size/100 {
			t.Errorf("the file has %d bytes that are not zero", left)
		}
	})
}
