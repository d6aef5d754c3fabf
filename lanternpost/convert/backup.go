package convert

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/archive"
)

// partialSuffix names the copy until it is whole.
const partialSuffix = ".being-converted"

// These are in the folder that `lanternpost-desk backup` writes.
const (
	spoolBackup   = "spool.backup"
	archiveBackup = "archive"
	deletedList   = "deleted"
)

type backupCmd struct {
	nodeArgs
	Backup string `arg:"" help:"A file from wick cluster backup or salvage, or a folder from lanternpost-desk backup."`
	Copy   string `arg:"" help:"A new name, for the converted backup. A newsroom's is a folder."`
}

func (c *backupCmd) Run(ctx context.Context) error {
	n, err := c.load()
	if err != nil {
		return err
	}
	original, err := os.Stat(c.Backup)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(c.Copy); err == nil {
		return fmt.Errorf("%s exists: choose another name. If this command made it, it is whole", c.Copy)
	}
	partial := filepath.Clean(c.Copy) + partialSuffix
	if err := durable.RemoveAll(partial); err != nil {
		return err
	}
	defer durable.RemoveAll(partial)
	convert := n.convertFile
	if original.IsDir() {
		convert = n.convertFolder
	} else if n.desk != nil {
		convert = n.convertToFolder
	}
	if err := convert(ctx, c.Backup, partial); err != nil {
		return fmt.Errorf("%s: %w", c.Backup, err)
	}
	if err := durable.Rename(partial, filepath.Clean(c.Copy)); err != nil {
		return err
	}
	fmt.Printf("Wrote %s, which this release can restore. %s is as it was.\n", c.Copy, c.Backup)
	return nil
}

// convertFile takes the backup of one cell, or the zip file of several.
func (n *node) convertFile(ctx context.Context, from, to string) error {
	return create(to, func(out io.Writer) error {
		return rewrite.Backup(n.intake, from, out, func(w *rewrite.Rewrite) error { return n.convert(ctx, w) })
	})
}

func create(path string, write func(io.Writer) error) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(out), out.Sync(), out.Close())
}

// convertFolder takes a newsroom's backup.
func (n *node) convertFolder(ctx context.Context, from, to string) error {
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	kept := archive.Folder(filepath.Join(from, archiveBackup))
	if slices.ContainsFunc(files, func(file fs.DirEntry) bool { return file.Name() == archiveBackup }) {
		n.memos.Kept = kept
	}
	n.memos.Spent, err = spentMemos(from)
	if err != nil {
		return err
	}
	if err := n.convertToFolder(ctx, filepath.Join(from, spoolBackup), to); err != nil {
		return err
	}
	for _, file := range files {
		switch name := file.Name(); name {
		case spoolBackup, deletedList, "lost+found":
		case archiveBackup:
			err = copyTree(ctx, filepath.Join(from, name), filepath.Join(to, name))
		default:
			fmt.Printf("%s is left out. If it is another backup of the spool, and is wanted, convert it by itself.\n", filepath.Join(from, name))
		}
		if err != nil {
			return err
		}
	}
	if n.desk == nil {
		return durable.SyncDir(to)
	}
	return errors.Join(n.checkParts(ctx, filepath.Join(to, spoolBackup), kept), durable.SyncDir(to))
}

// convertToFolder makes a newsroom's backup of a spool's, with word of the memos that it has acted on.
func (n *node) convertToFolder(ctx context.Context, from, to string) error {
	if err := durable.Mkdir(to, 0o700); err != nil {
		return err
	}
	if err := n.convertFile(ctx, from, filepath.Join(to, spoolBackup)); err != nil {
		return err
	}
	return errors.Join(durable.Create(filepath.Join(to, archive.HeededFile), n.memos.Digest(), 0o600), durable.SyncDir(to))
}

// checkParts reads every document and history that a converted spool refers to, in the backup's copy.
func (n *node) checkParts(ctx context.Context, spool string, kept archive.Archive) error {
	if n.OldArchive != "" { // those of level 1 have just been copied
		return nil
	}
	needed, err := archive.Needed(n.intake, spool, archive.KeptBy)
	if err == nil {
		err = archive.Verify(ctx, kept, needed...)
	}
	switch {
	case !errors.Is(err, archive.ErrLost):
		return err
	case n.AcceptLoss:
		_, err = fmt.Printf("The backup lacks these parts of documents and history:\n%v\n", err)
		return err
	}
	return fmt.Errorf("it lacks these parts of documents and history. Copy the whole folder. Only if they are lost for good, or are in the newsroom's own folder or bucket, add --accept-loss:\n%w", err)
}

// spentMemos returns the names that the archive had lost before a folder's spool was saved. Its list names that spool by its hash.
func spentMemos(folder string) (map[string]bool, error) {
	list, err := os.ReadFile(filepath.Join(folder, deletedList))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	digits, unread := hashOf(filepath.Join(folder, spoolBackup))
	if err := errors.Join(err, unread); err != nil || !bytes.Contains(list, digits) {
		return nil, err
	}
	spent := map[string]bool{}
	for name := range strings.FieldsSeq(string(list)) {
		spent[name] = true
	}
	return spent, nil
}

func hashOf(path string) (digits []byte, err error) {
	sum := sha256.New()
	err = copyFrom(path)(sum)
	return fmt.Appendf(nil, "%x", sum.Sum(nil)), err
}

func copyFrom(path string) func(io.Writer) error {
	return func(out io.Writer) error {
		in, err := os.Open(path)
		if err != nil {
			return err
		}
		defer in.Close()
		_, err = io.Copy(out, in)
		return err
	}
}

// copyTree copies an archive, whose parts need no change. No part is ever changed in place, so on one disk the two share them.
func copyTree(ctx context.Context, from, to string) error {
	var folders []string
	err := fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		original := filepath.Join(from, name)
		copied := filepath.Join(to, name)
		switch {
		case err != nil || ctx.Err() != nil:
			return errors.Join(err, ctx.Err())
		case entry.IsDir():
			folders = append(folders, copied)
			return durable.Mkdir(copied, 0o700)
		case os.Link(original, copied) == nil:
			return nil
		}
		return create(copied, copyFrom(original))
	})
	for _, folder := range folders {
		err = errors.Join(err, durable.SyncDir(folder))
	}
	return err
}
