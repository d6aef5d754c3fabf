package newsroom

// A restore takes the spool back to before whatever was chosen since its backup. The archive is not taken back.
// So what must not be undone leaves a memo there, which a restored cluster heeds before it lets anyone in.
//
// conversation/memo.go has those of a conversation. A source's choice also leaves a decision, for any earlier
// conversation of its codename: see decision.go. doubt.go is for memos that may be lost.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// OnRestore sets what heeds the caller's own memos. [Newsroom.Watch] calls it after a restore, until it succeeds.
func (n *Newsroom) OnRestore(heed func(context.Context) error) { n.heedOwn.Store(&heed) }

// MemosWait reports that the cell has been restored, and has yet to heed all memos.
func (n *Newsroom) MemosWait(ctx context.Context) (bool, error) {
	if n.heeded.Load() || !n.HasArchive() {
		return false, nil
	}
	last, err := n.node.Get(ctx, checkedKey)
	if err == nil && last.Value == nil { // the cluster is new, or a salvage has lost that
		last, err = n.node.Get(ctx, archive.MarkedKey)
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
	if err := n.doubtGaps(ctx); err != nil {
		return err
	}
	if err := n.keys.HeedArchive(ctx); err != nil {
		return err
	}
	if heed := n.heedOwn.Load(); heed != nil {
		if err := (*heed)(ctx); err != nil {
			return err
		}
	}
	late, err := n.lateDecisions(ctx)
	for _, decisions := range late {
		err = cmp.Or(n.heedDecisions(ctx, decisions), err)
	}
	if err != nil {
		return err
	}
	names, err := n.archive.Memos(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	listed := func(key conversation.Key) (bool, error) { return names[key.MemoName()], nil }
	read := func(key conversation.Key) ([][]byte, error) {
		if !names[key.MemoName()] {
			return nil, nil
		}
		return n.archive.ReadMemoParts(ctx, Key(key))
	}
	heads, err := n.liveHeads(ctx)
	for box, h := range heads {
		keys, _ := h.key.Lineage(listed) // a list does not fail
		err = cmp.Or(n.heedForSource(ctx, box, h, listed, read), n.heedRestriction(ctx, box, keys, read), err)
	}
	return cmp.Or(err, n.heedShreddings(ctx, heads, names, listed, read))
}

// A memoHead is as much of a head as memos go by.
type memoHead struct {
	key    conversation.Key
	chosen []format.Option
}

func memoHeadOf(h *head) memoHead {
	return memoHead{h.Key, slices.DeleteFunc(slices.Clone(conversation.Options), func(o format.Option) bool { return !h.HasChosen(o) })}
}

func (n *Newsroom) liveHeads(ctx context.Context) (map[wick.SessionID]memoHead, error) {
	heads := map[wick.SessionID]memoHead{}
	err := n.readTable(ctx, conversation.HeadKey, func(r intake.Record) {
		if h, _ := conversation.DecodeHead(r.Value); h.Stage == conversation.Live { // one that cannot be read is shown to nobody
			heads[r.Session] = memoHeadOf(&h)
		}
	})
	return heads, err
}

// heedBeforeReturn heeds the memos of a conversation that a source is about to return to, if they may still wait.
// An archive with no mark may be gone for good, and so keeps no source waiting: see [Newsroom.doubted].
func (n *Newsroom) heedBeforeReturn(ctx context.Context, p conversation.Pointer, h *head) error {
	wait, err := n.MemosWait(ctx)
	if !wait {
		return err
	}
	err = n.heedForSource(ctx, p.Box, memoHeadOf(h), func(key conversation.Key) (bool, error) {
		_, found, err := n.archive.FindMemo(ctx, key.MemoName())
		return found, err
	}, func(key conversation.Key) ([][]byte, error) { return n.archive.ReadMemoParts(ctx, Key(key)) })
	if errors.Is(err, ErrOtherArchive) {
		return nil
	}
	if err != nil {
		return err
	}
	late, err := n.lateDecisions(ctx)
	if err != nil && !errors.Is(err, ErrOtherArchive) {
		return err
	}
	return n.heedDecisions(ctx, late[p.Name])
}

// A memoReader returns what the parts of a memo hold. One that was never left has none.
type memoReader func(conversation.Key) ([][]byte, error)

// of returns the parts of all that an act has left for a conversation's key.
func (read memoReader) of(keys conversation.Lineage, act conversation.Act) (parts [][]byte, err error) {
	for _, key := range keys.MemoKeys(act) {
		some, err := read(key)
		if err != nil {
			return nil, err
		}
		parts = append(parts, some...)
	}
	return parts, nil
}

// deletions returns those of a conversation or a document that no earlier restore has settled, and whether there are any.
func (n *Newsroom) deletions(ctx context.Context, read memoReader, keys conversation.Lineage, act conversation.Act) (ds conversation.Deletions, found bool, err error) {
	parts, err := read.of(keys, act)
	if len(parts) == 0 {
		return ds, false, err
	}
	last, _, err := n.lastRestore(ctx)
	ds, found = conversation.ReadDeletions(parts, last.Settled)
	return ds, found && err == nil, err
}

// heedForSource does again those acts that take a conversation from its codename, if they have left a memo.
func (n *Newsroom) heedForSource(ctx context.Context, box wick.SessionID, h memoHead, exists func(conversation.Key) (bool, error), read memoReader) error {
	keys, err := h.key.Lineage(exists)
	if err != nil {
		return err
	}
	ds, deleted, err := n.deletions(ctx, read, keys, conversation.ActDelete)
	if deleted {
		err = unlessAbsent(callDeleteAgain.tell(ctx, n, box, ds)) // it may stay, and then its choices count
	}
	done := func(act conversation.Act) (found bool) {
		for _, key := range keys.MemoKeys(act) {
			if err == nil && !found {
				found, err = exists(key)
			}
		}
		return found && err == nil
	}
	for _, choice := range conversation.Options {
		if !slices.Contains(h.chosen, choice) && done(conversation.ActChoose(choice)) {
			err = unlessAbsent(callChoose.tell(ctx, n, box, choice))
		}
	}
	return err
}

func (n *Newsroom) heedRestriction(ctx context.Context, box wick.SessionID, keys conversation.Lineage, read memoReader) error {
	parts, err := read.of(keys, conversation.ActRestrict)
	if len(parts) == 0 {
		return err
	}
	return unlessAbsent(callRestrictAgain.tell(ctx, n, box, conversation.LatestRestriction(parts)))
}

func (n *Newsroom) heedShreddings(ctx context.Context, heads map[wick.SessionID]memoHead, names map[string]bool, exists func(conversation.Key) (bool, error), read memoReader) error {
	keysOf := func(box wick.SessionID) conversation.Lineage {
		keys, _ := heads[box].key.Lineage(exists) // it goes by the names, and so does not fail
		return keys
	}
	type document struct {
		box      wick.SessionID
		position int
	}
	acts := map[document]conversation.Act{}
	failure := n.readTable(ctx, conversation.DocumentTable, func(r intake.Record) {
		d, _ := conversation.DecodeDocument(r.Value) // one that cannot be read has no parts
		listed := func(key conversation.Key) bool { return names[key.MemoName()] }
		if d.Parts != nil && slices.ContainsFunc(keysOf(r.Session).MemoKeys(conversation.ActShred(&d)), listed) {
			acts[document{r.Session, d.Position}] = conversation.ActShred(&d)
		}
	})
	for d, act := range acts {
		ds, deleted, err := n.deletions(ctx, read, keysOf(d.box), act)
		if deleted {
			err = unlessAbsent(callShredAgain.tell(ctx, n, d.box, conversation.Shredding{Position: d.position, Deletions: ds}))
		}
		failure = cmp.Or(err, failure)
	}
	return failure
}

// repeatMemos leaves again the memos of all that the cell's conversations still show.
func (n *Newsroom) repeatMemos(ctx context.Context) error {
	heads, err := n.liveHeads(ctx)
	if err != nil || len(heads) == 0 {
		return err
	}
	memos := map[string][]byte{}
	repeat := func(box wick.SessionID, act conversation.Act, part []byte) {
		if key := heads[box].key; key != (conversation.Key{}) {
			memos[key.MemoKey(act).MemoName()] = part
		}
	}
	for box, h := range heads {
		for _, choice := range h.chosen {
			repeat(box, conversation.ActChoose(choice), nil)
		}
	}
	restrictions := n.readTable(ctx, conversation.RestrictionKey, func(r intake.Record) {
		if r.Key == conversation.RestrictionKey && json.Valid(r.Value) { // an earlier release's sealing cuts it short
			repeat(r.Session, conversation.ActRestrict, heads[r.Session].key.SealMemo(conversation.ActRestrict, r.Value))
		}
	})
	for name, part := range memos {
		if part == nil {
			err = n.archive.Put(ctx, name, 0, nil)
		} else {
			err = n.archive.AddToMemo(ctx, name, part)
		}
		if err != nil {
			return err
		}
	}
	return restrictions
}

// mendRestrictions puts each conversation's last restriction in the place of any in its memo that cannot be read.
// Those are no later, and would hide it at every restore. One that is kept to [conversation.Salvaged] may not know its last.
func (n *Newsroom) mendRestrictions(ctx context.Context) error {
	records := map[wick.SessionID][]byte{}
	err := n.readTable(ctx, conversation.RestrictionKey, func(r intake.Record) {
		if r.Key == conversation.RestrictionKey && json.Valid(r.Value) {
			records[r.Session] = slices.Clone(r.Value)
		}
	})
	if err != nil {
		return err
	}
	for box, record := range records {
		h, err := n.savedHead(ctx, box)
		if err == nil && h.Stage == conversation.Live && !slices.Contains(h.Editors, conversation.Salvaged) {
			err = n.archive.MendMemo(ctx, h.Key.MemoKey(conversation.ActRestrict).MemoName(), h.Key.SealMemo(conversation.ActRestrict, record))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AwaitMemos returns once editors may be shown the cell's conversations, which after a restore is when the memos are
// heeded. It needs [Newsroom.Watch].
func (n *Newsroom) AwaitMemos(ctx context.Context) error {
	for n.replaying.Load() {
		if sleep(ctx, askAgain) != nil {
			return errors.Join(ErrArchive, ctx.Err())
		}
	}
	return nil
}
