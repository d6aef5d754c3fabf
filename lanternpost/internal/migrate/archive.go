package migrate

// At level 1 a part had no checksum, and a folder had each document's parts at its top. So such an archive is copied to
// a new one, and is itself only read. Later archives need no change.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// maxCopying is how many documents are copied at once.
const maxCopying = 16

// An Archive is the newsroom's. Its fields matter only at level 1.
type Archive struct {
	// Old returns a part as level 1 stored it, or [fs.ErrNotExist].
	Old func(ctx context.Context, name string, n int) ([]byte, error)
	Put func(ctx context.Context, name string, n int, part []byte) error
	// AcceptLoss has a document that is missing or has rotted reported, where it would fail the conversion.
	AcceptLoss bool
}

// copyParts stores again each part that this cell's documents have in the archive.
func (a *Archive) copyParts(ctx context.Context, w *rewrite.Rewrite) error {
	if w.From > 1 || a == nil {
		return nil
	}
	spooled, deleting, err := survey(w)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var lost []string
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for r, err := range w.Table("document") {
		if err != nil || ctx.Err() != nil {
			return errors.Join(g.Wait(), err, context.Cause(ctx))
		}
		d, _ := conversation.DecodeDocument(r.Value) // one that cannot be read names no parts
		if d.Parts == nil || !d.Parts.Archived {
			continue
		}
		due := func(from int64) bool {
			return d.Document.Verdict == lanternpost.Verified && !deleting[r.Session] && !spooled[conversation.PartKey(d.Parts.Name, from)]
		}
		id := idOf(w, r.Session)
		g.Go(func() error {
			whole, err := a.copyDocument(ctx, &d, due)
			mu.Lock()
			defer mu.Unlock()
			if !whole {
				lost = append(lost, fmt.Sprintf("Conversation %s: the old archive lacks some of its document at position %d, or has it damaged.", id, d.Position))
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	slices.Sort(lost)
	w.Findings = append(w.Findings, lost...)
	if len(lost) > 0 && !a.AcceptLoss {
		return errors.New("documents are missing from the old folder or bucket: see that it is the right one, and is mounted. Only if they are lost for good, add --accept-loss")
	}
	return nil
}

// idOf returns the ID by which editors know a box's conversation. It does not look in vaults, of which level 1 had none.
func idOf(w *rewrite.Rewrite, box rewrite.ID) lanternpost.ID {
	h, _ := conversation.DecodeHead(w.Record(box, conversation.HeadKey)) // a salvage may have lost it
	return cmp.Or(h.ID, box)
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

// copyDocument reports whether it has found every part that is due.
func (a *Archive) copyDocument(ctx context.Context, d *conversation.Document, due func(from int64) bool) (whole bool, err error) {
	whole = true
	for from := int64(0); from < d.Document.Saved; from += int64(d.ArchivedSize(from)) {
		number := conversation.PartNumber(from, d.ArchivedSize(from))
		sealed, err := a.Old(ctx, d.Parts.Name, number)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return true, err
		}
		if _, err := d.Parts.Key.Open(number, sealed); err != nil {
			whole = whole && !due(from)
			continue
		}
		if err := a.Put(ctx, d.Parts.Name, number, sealed); err != nil {
			return true, err
		}
	}
	return whole, nil
}
