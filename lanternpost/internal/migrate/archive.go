package migrate

// At level 1 a part had no checksum, and a folder had each document's parts at its top. Later archives need no change.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/service/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
)

// maxRewriting is how many documents are rewritten at once.
const maxRewriting = 16

// An Archive is the newsroom's. One with neither a Folder nor an Object is left as it is.
type Archive struct {
	Put func(ctx context.Context, name string, n int, part []byte) error
	// Folder is its path, if it is one.
	Folder string
	// Object returns a part as a bucket has it, or [fs.ErrNotExist].
	Object func(ctx context.Context, name string, n int) ([]byte, error)
}

// rewriteParts stores again each part that this cell's documents have in the archive.
func (a *Archive) rewriteParts(ctx context.Context, w *rewrite.Rewrite) error {
	if w.From() > 1 || a == nil || a.Folder == "" && a.Object == nil {
		return nil
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxRewriting)
	for r, err := range w.Table("document") {
		if err != nil || ctx.Err() != nil {
			return errors.Join(g.Wait(), err, context.Cause(ctx))
		}
		if d, _ := conversation.DecodeDocument(r.Value); d.Parts != nil && d.Parts.Archived { // one that cannot be read names no parts
			g.Go(func() error { return a.rewriteDocument(ctx, &d) })
		}
	}
	return g.Wait()
}

// rewriteDocument passes over a part that is missing, or does not open. That has been rewritten, is still in the spool, or is lost.
func (a *Archive) rewriteDocument(ctx context.Context, d *conversation.Document) error {
	name := d.Parts.Name
	for from := int64(0); from < d.Document.Saved; from += int64(d.ArchivedSize(from)) {
		number := conversation.PartNumber(from, d.ArchivedSize(from))
		sealed, err := a.read(ctx, name, number)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if _, err := d.Parts.Key.Open(number, sealed); err != nil {
			continue
		}
		if err := a.Put(ctx, name, number, sealed); err != nil {
			return err
		}
	}
	if a.Folder == "" {
		return nil
	}
	return os.RemoveAll(filepath.Join(a.Folder, name))
}

func (a *Archive) read(ctx context.Context, name string, number int) ([]byte, error) {
	if a.Folder == "" {
		return a.Object(ctx, name, number)
	}
	if _, err := os.Stat(a.Folder); err != nil { // or all would pass for lost, and never be rewritten
		return nil, errors.New(err.Error())
	}
	return os.ReadFile(filepath.Join(a.Folder, name, strconv.Itoa(number)))
}
