package desk

// A restore would bring back the accounts and logins that have ended since its backup. So the archive has one
// more copy of the staff, in a memo that all cells share, and a restored cell merges that before it lets anyone in.
// The copy has no secrets and no login that works, so it can only shut out.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"strings"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

var errMemoWaits = screens.Refusal(http.StatusServiceUnavailable, "This desk has been restored from a backup, and lets nobody in until it has read who was removed since. "+
	"That is kept with the documents, in a place that is down. Try again; if this goes on, tell your operator.")

var errNoMemo = screens.Refusal(screens.StatusUntold, "That is done, but a restore from a backup would undo it, until the place where documents are kept works again. "+
	"The desk then saves it there by itself. Tell your operator.")

func (k Key) forMemo() newsroom.Key { return newsroom.Key(k.sign("memo", nil)) }

// MemoName is that of the editors' memo in the archive. A restore must never put an earlier copy of it there.
func (k Key) MemoName() string { return k.forMemo().Name() + "-memo" }

// ending returns a value that outranks all that came before an entry's own, and not that itself. It is nil if there is no need of one.
func (d *Desk) ending(key string, value []byte) []byte {
	switch {
	case strings.HasPrefix(key, accountPrefix):
		return encoded(decoded[account](value).withoutSecrets())
	case expires(key):
		if l := decoded[login](value); l.Ended && d.now().Before(l.Expires) {
			return value
		}
	}
	return nil
}

func (d *Desk) readMemo(ctx context.Context) (staff, error) {
	text, err := d.room.Archive().ReadMemo(ctx, d.cfg.Key.forMemo())
	memo := staff{}
	json.Unmarshal(text, &memo) // there may be none
	return memo, err
}

// updateMemo adds to the memo what it lacks of this cell's copy. Of two nodes that do so at once, one may undo
// the other's work, until the next time.
func (d *Desk) updateMemo(ctx context.Context) error {
	if !d.room.HasArchive() {
		return nil
	}
	old, err := d.readMemo(ctx)
	if err != nil {
		return err
	}
	here, err := d.staffHere(ctx)
	if err != nil {
		return err
	}
	memo := staff{}
	for _, one := range []staff{old, here} {
		for key, value := range one {
			if ending := d.ending(key, value); ending != nil {
				memo[key] = mergeValues(key, memo[key], ending)
			}
		}
	}
	if maps.EqualFunc(memo, old, bytes.Equal) {
		return nil
	}
	return d.room.Archive().WriteMemo(ctx, d.cfg.Key.forMemo(), encoded(memo))
}

// tryUpdatingMemo waits only as long as an editor may. If it fails, that is done later.
func (d *Desk) tryUpdatingMemo(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, memoTime)
	defer cancel()
	return d.updateMemo(ctx)
}

// keepUpdatingMemo makes up for an archive that was down, or has lost the memo. Its probe tells of any failure.
func (d *Desk) keepUpdatingMemo(ctx context.Context) error {
	return every(ctx, memoEvery, func() {
		if d.heedMemo(ctx) == nil && d.node.Leads() {
			d.updateMemo(ctx)
		}
	})
}

// heedMemo merges the memo into this cell's copy, if that has been restored since it last did. If there is none, see suspend.go.
// An archive with no mark may be gone for good, and so counts as having none, though the memo is still heeded if it comes back.
func (d *Desk) heedMemo(ctx context.Context) error {
	if d.memoHeeded.Load() {
		return nil
	}
	wait, err := d.room.MemosWait(ctx)
	if err != nil {
		return err
	}
	restored, err := d.restoredSince(ctx, wait)
	if err != nil {
		return err
	}
	var memo staff
	var unread error
	if wait || restored && d.room.HasArchive() {
		memo, unread = d.readMemo(ctx)
	}
	if unread != nil && !errors.Is(unread, newsroom.ErrOtherArchive) {
		return unread
	}
	if _, err := d.merge(ctx, memo); err != nil {
		return err
	}
	// Cells that have no archive have only each other's copies.
	forgotten := restored && len(memo) == 0 && (d.room.HasArchive() || !d.cells.Several())
	if err := d.noteEra(ctx, forgotten); err != nil && restored { // or a full spool would keep editors out
		return err
	}
	if err := d.suspendAccounts(ctx); err != nil {
		return err
	}
	d.memoHeeded.Store(unread == nil)
	return unread
}

// awaitMemo is heedMemo, before someone is let in.
func (d *Desk) awaitMemo(ctx context.Context) error {
	err := d.heedMemo(ctx)
	switch {
	case errors.Is(err, newsroom.ErrOtherArchive):
		return nil
	case errors.Is(err, newsroom.ErrArchive):
		return errMemoWaits
	}
	return err
}
