package archive

// Parts whose keys are gone can stay in an archive that was put back, or restored to, and no desk would remove them.
// A sweep removes whatever no spool names. A name is in the spool before its first part is put, but for what
// [Client.Keep] stores, which is named a moment after. So the archive must be listed first, and the spools read later.

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
)

// ownName matches the names of documents and segments, and nothing else that a bucket is likely to have.
var ownName = regexp.MustCompile(`^[A-Z2-7]{24,26}$`)

// Unnamed returns those of an archive's names that a backup of every cell's spool knows nothing of. It passes over
// marks, and whatever no desk has put there. kept is as for [Needed].
func Unnamed(listed map[string]bool, cfg intake.Config, backup string, kept func(intake.Entry) Key) (unnamed []string, err error) {
	named := map[string]bool{}
	var unread error
	err = intake.ReadBackup(cfg, backup, func(r intake.Record) {
		if r.Key == conversation.HeadKey {
			h, err := conversation.DecodeHead(r.Value)
			named[h.Key.Name()] = true
			named[h.Key.StoredKey().Name()] = true
			unread = errors.Join(unread, err)
		}
		if name, isChore := strings.CutPrefix(r.Key, conversation.ChoreTable); isChore && conversation.Chore(r.Value) == conversation.ChoreReserve {
			named[name] = true
		}
		if strings.HasPrefix(r.Key, conversation.DocumentTable) {
			d, err := conversation.DecodeDocument(r.Value)
			if d.Parts != nil {
				named[d.Parts.Name] = true
			}
			unread = errors.Join(unread, err)
		}
	}, func(e intake.Entry) { named[kept(e).Name()] = true })
	if err := errors.Join(err, unread); err != nil {
		return nil, err
	}
	for name := range listed {
		if ownName.MatchString(name) && !named[name] {
			unnamed = append(unnamed, name)
		}
	}
	return unnamed, nil
}

// Sweep removes what [Unnamed] has returned.
func Sweep(ctx context.Context, a Archive, names []string) error {
	g, removing := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, name := range names {
		g.Go(func() error { return timed{a}.Delete(removing, name) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	_, err := findMark(ctx, a) // or the parts are elsewhere, as when a disk is not mounted
	return err
}
