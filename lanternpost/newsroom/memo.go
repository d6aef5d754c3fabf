package newsroom

// A restore takes the spool back to before whatever was chosen since its backup. The archive is not taken back.
// So what must not be undone leaves a memo there, which a restored cluster heeds before it lets anyone in.
//
// A source's choice leaves an empty one. Its name follows from the conversation's key, and so says nothing of a codename,
// and nothing at all once the conversation is deleted. It outlives that, since a restore brings the conversation back.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
)

const memoSuffix = "-memo"

// choices are in the order in which they are heeded.
var choices = []format.Choice{format.NoHistory, format.Void}

// memoKey returns the key of the memo that a choice leaves.
func (k Key) memoKey(choice format.Choice) Key {
	return sha256.Sum256(fmt.Appendf(nil, "lanternpost 1 choice %d %x", choice, k[:]))
}

func (k Key) memoName() string { return k.Name() + memoSuffix }

// ReadMemo returns what WriteMemo was last given with a key. That is nothing if it never was, or the memo is damaged.
func (n *Newsroom) ReadMemo(ctx context.Context, key Key) ([]byte, error) {
	sealed, _, err := n.findMemo(ctx, key.memoName())
	plain, _ := (*format.DocumentKey)(&key).Open(0, sealed)
	return plain, err
}

// WriteMemo replaces a memo of the caller's own. It is not read back, since another node may be writing it too.
func (n *Newsroom) WriteMemo(ctx context.Context, key Key, plain []byte) error {
	return n.archive(ctx, func(ctx context.Context, a Archive) error {
		return a.Put(ctx, key.memoName(), 0, (*format.DocumentKey)(&key).Seal(0, plain))
	})
}

func (n *Newsroom) findMemo(ctx context.Context, name string) (sealed []byte, found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	err = n.archive(ctx, func(ctx context.Context, a Archive) (err error) {
		sealed, err = a.Get(ctx, name, 0)
		if errors.Is(err, fs.ErrNotExist) { // perhaps with all the rest, as when a disk is not mounted
			_, err = n.checkMark(ctx)
			return err
		}
		found = err == nil || errors.Is(err, ErrLost)
		if found {
			return nil
		}
		return err
	})
	return sealed, found, err
}

// OnRestore sets what heeds the caller's own memos. [Newsroom.Watch] calls it after a restore, until it succeeds.
func (n *Newsroom) OnRestore(heed func(context.Context) error) { n.heedOwn.Store(&heed) }

// MemosWait reports that the cell has been restored, and has yet to heed all memos.
func (n *Newsroom) MemosWait(ctx context.Context) (bool, error) {
	if n.heeded.Load() || !n.HasArchive() {
		return false, nil
	}
	last, err := n.node.Get(ctx, checkedKey)
	if err == nil && last.Value == nil { // the cluster is new, or a salvage has lost that
		last, err = n.node.Get(ctx, markedKey)
	}
	if err != nil || last.Value != nil && string(last.Value) != n.noteText() {
		return err == nil, err
	}
	n.heeded.Store(true)
	return false, nil
}

// heedMemos heeds them all, if they wait.
func (n *Newsroom) heedMemos(ctx context.Context) error {
	wait, err := n.MemosWait(ctx)
	if !wait {
		return err
	}
	if heed := n.heedOwn.Load(); heed != nil {
		if err := (*heed)(ctx); err != nil {
			return err
		}
	}
	names, err := n.listMemos(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	listed := func(name string) (bool, error) { return names[name], nil }
	cards, whole := n.catalogue.Cards(Top)
	if !whole {
		return errUnsure
	}
	for seen := range cards {
		if card := n.catalogue.Card(seen.ID); card != nil { // a return may have moved it since
			err = cmp.Or(n.heedChoices(ctx, card.Session, listed), err)
		}
	}
	if n.catalogue.isReading() {
		return errUnsure
	}
	return err
}

func (n *Newsroom) listMemos(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	for part, err := range (impatient{n.cfg.Archive}).Parts(ctx) {
		if err != nil {
			return nil, err
		}
		if strings.HasSuffix(part.Name, memoSuffix) {
			names[part.Name] = true
		}
	}
	_, err := n.checkMark(ctx)
	return names, err
}

// heedBeforeReturn heeds the memos of a session that a return is about to take over from, if they may still wait.
// An archive with no mark may be gone for good, and so keeps no source waiting.
func (n *Newsroom) heedBeforeReturn(ctx context.Context, session wick.SessionID) error {
	wait, err := n.MemosWait(ctx)
	if !wait {
		return err
	}
	err = n.heedChoices(ctx, session, func(name string) (bool, error) {
		_, found, err := n.findMemo(ctx, name)
		return found, err
	})
	if errors.Is(err, ErrOtherArchive) || errors.Is(err, errPassing) {
		return nil
	}
	return err
}

// errPassing means that a conversation is being deleted, or is on its way to another session, which is to heed its memos.
var errPassing = errors.New("a conversation is leaving its session")

// heedChoices makes again the choices of a session's source that have left a memo.
func (n *Newsroom) heedChoices(ctx context.Context, session wick.SessionID, exists func(name string) (bool, error)) error {
	h, err := n.savedHead(ctx, session)
	if err == nil && !h.holding() {
		return errPassing
	}
	if err != nil || h.Key == (Key{}) {
		return err
	}
	for _, choice := range choices {
		found, err := exists(h.Key.memoKey(choice).memoName())
		if found && !h.hasChosen(choice) {
			err = n.chooseAgain(ctx, session, choice)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Newsroom) chooseAgain(ctx context.Context, session wick.SessionID, choice format.Choice) error {
	taken, err := callChoose.ask(ctx, n, session, choice)
	if unlessAbsent(err) == nil && !taken {
		return errPassing
	}
	return err
}

func (s *step) chooseAgain(choice format.Choice) (taken bool, err error) {
	if s.filing() {
		s.choose(choice)
	}
	return s.filing(), nil
}
