package desk

// A restore would bring back the accounts and logins that have ended since its backup. So the archive has one
// more copy of the staff, in a memo that all cells share, and a restored cell merges that before it lets anyone in.
// The copy has no secrets and no login that works, so it can only shut out.
//
// Each change is a part of its own, so two at once both last. Part 0 sums the others up. It may lack some of them,
// and only spares a running desk the reading of them all.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

var errMemoWaits = screens.Refusal(http.StatusServiceUnavailable, "This desk has been restored from a backup, and lets nobody in until it has read who was removed since, and what was deleted or restricted. "+
	"That is kept with the documents, in a place that is down. Try again; if this goes on, tell your operator.")

var errNoMemo = screens.Refusal(screens.StatusUntold, "That is done, but a restore from a backup would undo it, until the place where documents are kept works again. "+
	"The desk then saves it there by itself. Tell your operator.")

var errUnrecorded = screens.Refusal(screens.StatusUntold, "That is done, but a restore from a backup would undo it. The place where documents are kept is down, "+
	"or waits for `take-over` after a restore. The desk then saves it there by itself. Tell your operator.")

// confirmed makes a deletion or a restriction, and returns nil only if no restore could undo that.
func (v *visit) confirmed(act func() error) error {
	var unrecorded func() bool
	v.ctx, unrecorded = newsroom.Recording(v.ctx)
	if err := act(); err != nil || !unrecorded() {
		return err
	}
	return errUnrecorded
}

func (k Key) forMemo() newsroom.Key { return newsroom.Key(k.sign("memo", nil)) }

// MemoName is that of the editors' memo in the archive. A restore must never put an earlier copy of it there.
func (k Key) MemoName() string { return k.forMemo().Name() + "-memo" }

// ending returns a value that outranks all that came before an entry's own, and not that itself. It is nil if there is no need of one.
func (d *Desk) ending(key string, value []byte) []byte {
	switch {
	case strings.HasPrefix(key, accountPrefix):
		return encoded(decoded[account](value).withoutSecrets())
	case expires(key):
		noted := strings.HasPrefix(key, invitationPrefix) // only its note ties an invitation to its maker
		if l := decoded[login](value); (l.Ended || noted) && d.now().Before(l.Expires) {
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

// endings merges some copies, and keeps of them only what shuts out.
func (d *Desk) endings(copies ...staff) staff {
	all := staff{}
	for _, one := range copies {
		for key, value := range one {
			if ending := d.ending(key, value); ending != nil {
				all[key] = mergeValues(key, all[key], ending)
			}
		}
	}
	return all
}

// readWholeMemo merges every part, and those from before each revocation. It reports whether there are any, and all are sound.
func (d *Desk) readWholeMemo(ctx context.Context) (memo staff, whole bool, err error) {
	var copies []staff
	for _, key := range append([][32]byte{d.cfg.Key}, d.cfg.RevokedKeys...) {
		parts, err := d.room.Archive().ReadMemoParts(ctx, Key(key).forMemo())
		if err != nil {
			return nil, false, err
		}
		for _, part := range parts {
			copies = append(copies, decoded[staff](part))
		}
	}
	damaged := slices.ContainsFunc(copies, func(one staff) bool { return one == nil })
	return d.endings(copies...), len(copies) > 0 && !damaged, nil
}

// updateMemo adds to the memo what it may lack of this cell's copy.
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
	all := d.endings(old, here)
	news := maps.Clone(all)
	maps.DeleteFunc(news, func(key string, value []byte) bool { return bytes.Equal(value, old[key]) })
	if len(news) == 0 {
		return nil
	}
	key := d.cfg.Key.forMemo()
	if err := d.room.Archive().AddToMemo(ctx, d.cfg.Key.MemoName(), key.Seal(encoded(news))); err != nil {
		return err
	}
	d.room.Archive().WriteMemo(ctx, key, encoded(all)) // if that fails, the news are only added again
	return nil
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

// heedMemo merges the memo into this cell's copy, if that has been restored since it last did. If it may not be whole, see suspend.go.
// An archive with no mark may be gone for good, and so counts as having none, though the memo is still heeded if it comes back.
func (d *Desk) heedMemo(ctx context.Context) error {
	if d.memoHeeded.Load() {
		return nil
	}
	wait, err := d.room.MemosWait(ctx)
	if err != nil {
		return err
	}
	doubted, unread := d.room.InDoubt(ctx)
	if unread != nil && !errors.Is(unread, newsroom.ErrOtherArchive) {
		return unread
	}
	restored, err := d.restoredSince(ctx, wait || doubted)
	if err != nil {
		return err
	}
	var memo staff
	whole := false
	if wait || restored && d.room.HasArchive() {
		memo, whole, unread = d.readWholeMemo(ctx)
	}
	if unread != nil && !errors.Is(unread, newsroom.ErrOtherArchive) {
		return unread
	}
	if _, err := d.merge(ctx, memo); err != nil {
		return err
	}
	forgotten := restored && (doubted || !whole)
	if err := d.noteEra(ctx, forgotten); err != nil && restored { // or a full spool would keep editors out
		return err
	}
	if err := d.suspendAccounts(ctx); err != nil {
		return err
	}
	d.memoHeeded.Store(unread == nil)
	return unread
}

// awaitMemo is heedMemo, before someone is let in. It waits for the conversations' memos too.
func (d *Desk) awaitMemo(ctx context.Context) error {
	err := d.heedMemo(ctx)
	if err == nil || errors.Is(err, newsroom.ErrOtherArchive) {
		err = d.room.AwaitMemos(ctx)
	}
	if errors.Is(err, newsroom.ErrArchive) {
		return errMemoWaits
	}
	return err
}
