package migrate

// At level 1 a part had no checksum, and a folder had each document's parts at its top. Later archives need no change.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/service/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

const (
	// maxRewriting is how many documents are rewritten at once.
	maxRewriting = 16
	// waiverName is what an operator puts in the archive, to say that its missing parts are lost for good.
	waiverName = "accept-loss"
)

// An Archive is the newsroom's. One with neither a Folder nor an Object is left as it is.
type Archive struct {
	Put func(ctx context.Context, name string, n int, part []byte) error
	Get func(ctx context.Context, name string, n int) ([]byte, error)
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
	spooled, deleting, err := survey(w)
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxRewriting)
	for r, err := range w.Table("document") {
		if err != nil || ctx.Err() != nil {
			return errors.Join(g.Wait(), err, context.Cause(ctx))
		}
		if d, _ := conversation.DecodeDocument(r.Value); d.Parts != nil && d.Parts.Archived { // one that cannot be read names no parts
			due := func(from int64) bool {
				return d.Document.Verdict == lanternpost.Verified && !deleting[r.Session] && !spooled[conversation.PartKey(d.Parts.Name, from)]
			}
			g.Go(func() error { return a.rewriteDocument(ctx, &d, due) })
		}
	}
	return g.Wait()
}

// survey returns the keys of the parts that are in the spool, and the conversations that are being deleted.
func survey(w *rewrite.Rewrite) (spooled map[string]bool, deleting map[rewrite.ID]bool, err error) {
	spooled = map[string]bool{}
	for r, err := range w.Table("part") {
		if err != nil {
			return nil, nil, err
		}
		spooled[r.Key] = true
	}
	deleting = map[rewrite.ID]bool{}
	for r, err := range w.Table("head") {
		if err != nil {
			return nil, nil, err
		}
		if h, _ := conversation.DecodeHead(r.Value); h.Stage == conversation.Deleting {
			deleting[r.Session] = true
		}
	}
	return spooled, deleting, nil
}

// checkRewritten fails unless a part is there in its new form. Nothing would rewrite one that turned up later.
func (a *Archive) checkRewritten(ctx context.Context, name string, number int) error {
	_, err := a.Get(ctx, name, number)
	if err == nil {
		return nil
	}
	if _, unwaived := a.read(ctx, waiverName, 0); unwaived == nil {
		return nil
	}
	return fmt.Errorf("a document's part, %s/%d, is not in the folder or bucket: see that it is the right one, and is mounted. "+
		"Only if what is missing is lost for good, put any file there at %s/0: %w", name, number, waiverName, err)
}

// rewriteDocument passes over a part that does not open, which has been rewritten or has rotted. due says which must be there.
func (a *Archive) rewriteDocument(ctx context.Context, d *conversation.Document, due func(from int64) bool) error {
	name := d.Parts.Name
	for from := int64(0); from < d.Document.Saved; from += int64(d.ArchivedSize(from)) {
		number := conversation.PartNumber(from, d.ArchivedSize(from))
		sealed, err := a.read(ctx, name, number)
		missing := errors.Is(err, fs.ErrNotExist)
		if missing && !due(from) {
			continue
		}
		if missing {
			err = a.checkRewritten(ctx, name, number)
		}
		if err != nil {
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
	return durable.RemoveAll(filepath.Join(a.Folder, name))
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
