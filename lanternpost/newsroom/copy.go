package newsroom

// This file copies an archive, for a backup, a restore or a move. None of it needs a node.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	// maxCopying is how many parts are copied at once.
	maxCopying = 32
	// maxNamed is how many lost parts a copy names.
	maxNamed = 20
)

// Needed returns the parts that a newsroom would look for in its archive, if it were restored from a backup of
// its spool. kept returns the key from [Newsroom.Keep] that a shared entry has, or none.
func Needed(cfg intake.Config, backup string, kept func(intake.Entry) Key) (needed []Part, err error) {
	parts := map[wick.SessionID][]Part{}
	documents := map[wick.SessionID][]record{}
	spooled := map[string]bool{}
	void := map[wick.SessionID]bool{} // their records are on the way out, or a copy that is not yet in use
	err = intake.ReadBackup(cfg, backup, func(r intake.Record) {
		var document record
		switch {
		case r.Key == ledger.Head:
			h, _ := decodeHead(r.Value)
			void[h.Tidy] = true
			if !h.holding() {
				void[r.Session] = true
			}
			for i, s := range h.Segments {
				parts[r.Session] = append(parts[r.Session], Part{h.Key.Name(), segmentNumber(i, s)})
			}
		case strings.HasPrefix(r.Key, partTable):
			spooled[r.Key] = true
		case strings.HasPrefix(r.Key, documentTable) && json.Unmarshal(r.Value, &document) == nil:
			if document.Parts != nil && document.Parts.Archived && document.Document.Verdict != lanternpost.Damaged {
				documents[r.Session] = append(documents[r.Session], document)
			}
		}
	}, func(e intake.Entry) {
		if key := kept(e); key != (Key{}) {
			needed = append(needed, Part{key.Name(), 0})
		}
	})
	for session, records := range documents {
		for _, r := range records {
			for from := int64(0); from < r.Document.Saved; from += int64(r.archivedSize(from)) {
				if !spooled[partKey(r.Parts.Name, from)] {
					parts[session] = append(parts[session], Part{r.Parts.Name, partNumber(from, r.archivedSize(from))})
				}
			}
		}
	}
	for session := range parts {
		if !void[session] {
			needed = append(needed, parts[session]...)
		}
	}
	return needed, err
}

// A copying is one run of [Copy].
type copying struct {
	to, from Archive
	count    atomic.Int64
	lost     chan error
}

// Copy gives one archive the parts of another that it lacks, and reads each back. Those that are needed it also
// reads if they are there already, and replaces if they have rotted. If the copy is to count as whole it gives it
// the mark too. It refuses to copy from one that has no mark. Either may be nil, for none.
//
// A part that is damaged, or is needed and nowhere, is left out. Copy then finishes the rest, and names some
// in an error that is [ErrLost].
func Copy(ctx context.Context, to, from Archive, whole bool, needed ...Part) (copied int64, err error) {
	if from == nil && len(needed) == 0 {
		return 0, nil
	}
	if to == nil {
		return 0, errors.New("there are documents or history to keep: give the desk's file a folder or a bucket")
	}
	if err := findMark(ctx, from); err != nil {
		return 0, err
	}
	c := &copying{to: to, from: from, lost: make(chan error, maxNamed)}
	err = c.all(ctx, needed)
	if err == nil {
		err = findMark(ctx, from) // or what seemed to be deleted has gone with all the rest
	}
	if err == nil && whole {
		err = putAndReadBack(ctx, to, markName, 0, markText)
	}
	if err != nil {
		return c.count.Load(), err
	}
	for len(c.lost) > 0 {
		err = errors.Join(err, <-c.lost)
	}
	return c.count.Load(), err
}

func (c *copying) all(ctx context.Context, needed []Part) error {
	seen := map[Part]bool{{markName, 0}: true}
	for part, err := range c.to.Parts(ctx) {
		if err != nil {
			return err
		}
		seen[part] = true
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, part := range needed {
		seen[part] = true
		g.Go(func() error {
			if _, err := c.to.Get(ctx, part.Name, part.Number); err == nil {
				return nil
			}
			return c.one(ctx, part, true)
		})
	}
	for part, err := range c.from.Parts(ctx) {
		if err != nil {
			return errors.Join(g.Wait(), err)
		}
		if !seen[part] {
			g.Go(func() error { return c.one(ctx, part, false) })
		}
	}
	return g.Wait()
}

func (c *copying) one(ctx context.Context, p Part, needed bool) error {
	sealed, err := c.from.Get(ctx, p.Name, p.Number)
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case missing && !needed:
		return nil // it has just been deleted
	case missing || errors.Is(err, ErrLost):
		select {
		case c.lost <- fmt.Errorf("%s/%d %w", p.Name, p.Number, ErrLost):
		default:
		}
		return nil
	case err != nil:
		return err
	}
	c.count.Add(1)
	return putAndReadBack(ctx, c.to, p.Name, p.Number, sealed)
}

// Unmark ends a move. It takes the mark off the archive that has been copied whole, so that a desk
// that is still given that one adds nothing to it. It fails if the two are the same.
func Unmark(ctx context.Context, old, successor Archive) error {
	if old == nil {
		return nil
	}
	if err := old.Delete(ctx, markName); err != nil {
		return err
	}
	err := findMark(ctx, successor)
	if errors.Is(err, ErrOtherArchive) {
		return errors.Join(errors.New("both files lead to the same folder or bucket: do not empty it"), old.Put(ctx, markName, 0, markText))
	}
	return err
}
