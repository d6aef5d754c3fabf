package editor

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

var errPlain = conflict(`This conversation is from before sealing, and its source has no key yet, so the desks can read a reply. To send it all the same, add "plain": true.`)

// errCannotTell refuses an audience entry that the source could not open. It would then believe no signer whom that entry names.
var errCannotTell = conflict("You cannot open anything of this source's, so it could not be told of a change of readers. Ask a colleague to share the past with you first, or ask the safe.")

// Submit seals messages, and has a desk file them. That is one call, unless the index is behind.
func (p *Program) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	if len(s.Messages) > filing.MaxBatch {
		return nil, worded(http.StatusBadRequest, filing.ErrLargeBatch)
	}
	if s.Content != nil {
		return p.submitFile(ctx, s)
	}
	var positions []int
	for lookFirst := true; ; {
		more, err := p.submit(ctx, s, lookFirst)
		positions = append(positions, more...)
		s.Messages = s.Messages[len(more):]
		if err != screens.ErrIDTaken && err != errMayRepeat || len(s.Messages) == 0 {
			return positions, err
		}
		repeated, failure := p.findRepeat(ctx, s.ID, s.Messages[0])
		lookFirst = failure == nil
		if failure != nil && err == errMayRepeat {
			continue // a desk takes it, or refuses it and audits that
		}
		if failure == nil {
			failure = p.auditRepeat(ctx, s.Target, s.Messages[0], repeated)
		}
		if failure != nil {
			return positions, failure
		}
		positions = append(positions, repeated)
		s.Messages = s.Messages[1:]
		if len(s.Messages) == 0 {
			return positions, nil
		}
	}
}

// submit gives errMayRepeat, and sends nothing, if it is to look first and the first message may be a repeat that a desk would refuse.
func (p *Program) submit(ctx context.Context, s screens.Submission, lookFirst bool) ([]int, error) {
	return p.write(ctx, s.Target, p.backlog.vouchesFor(s.ID), func(k *keyring, c *conversation) (batch, error) {
		b := batch{Submission: screens.Submission{Target: s.Target, Messages: slices.Clone(s.Messages), Content: s.Content, Queued: s.Queued}}
		if !c.plain(k) || slices.ContainsFunc(s.Messages, func(m filing.Message) bool { return m.Note }) {
			err := p.checkWriter(k, c)
			if err == nil && lookFirst && len(s.Messages) > 0 && p.mayRepeat(k, c, s.Messages[0]) {
				err = errMayRepeat
			}
			return b, err
		}
		b.Plain = true
		if !s.Plain {
			return b, errPlain
		}
		return b, nil
	})
}

// A batch is some messages on their way to a desk.
type batch struct {
	screens.Submission
	// change, if set, is what the messages sign. The desk makes it in the same commit.
	change *screens.Change
	// only, if set, are the readers for whom the messages are shares.
	only   []sealing.Identity
	sealed []sealing.Sealed
}

func kindOf(m filing.Message) lanternpost.Kind {
	if m.Note {
		return lanternpost.Note
	}
	return cmp.Or(m.Kind, lanternpost.FromEditor)
}

// A drafter says what to write in a conversation as it stands.
type drafter func(*keyring, *conversation) (batch, error)

// write seals the batch that draft returns, unless that is Plain, and submits it. If the index is trusted, the conversation
// is fetched only if that fails without.
func (p *Program) write(ctx context.Context, t screens.Target, trusted bool, draft drafter) (positions []int, err error) {
	if _, err := p.reader(ctx); err != nil {
		return nil, err
	}
	held, release := p.hold(t.ID)
	defer release()
	endTurn := func() {}
	defer func() { endTurn() }()
	for range 4 {
		endTurn()
		if err := held.writing.take(ctx); err != nil {
			return nil, err
		}
		endTurn = sync.OnceFunc(held.writing.give)
		var b batch
		b, err = p.prepare(ctx, t, trusted, draft)
		if err != nil {
			return nil, err
		}
		if b.Content != nil { // a file may take many minutes. What is written meanwhile stands to it as a colleague's reply would.
			endTurn()
		}
		positions, err = p.send(ctx, b)
		p.with(t.ID, func(c *conversation) error { // it is held, and so need not be read
			c.filed(p.keyring.Load(), b, positions)
			return nil
		})
		if err != screens.ErrChanged {
			break
		}
		trusted = false // a colleague has just changed who may read
	}
	return positions, err
}

func (p *Program) prepare(ctx context.Context, t screens.Target, trusted bool, draft drafter) (b batch, err error) {
	seal := func(c *conversation) (err error) {
		k := p.keyring.Load()
		if !c.listed {
			return screens.ErrNoPage
		}
		b, err = draft(k, c)
		if err := cmp.Or(c.check(t), err); err != nil || b.Plain || len(b.Messages) == 0 {
			return err
		}
		if b.Messages[0].Kind == lanternpost.Audience && c.row.Keyed && c.thread.Source == (sealing.Identity{}) {
			return errCannotTell
		}
		for i := range b.Messages {
			if b.Messages[0].Kind != lanternpost.Audience { // that is held to the conversation's version
				b.Messages[i].Known = new(len(c.items))
			}
		}
		return b.seal(&k.Trust, p.me, c.thread)
	}
	if trusted && !p.owesRestore(t.ID) && p.with(t.ID, seal) == nil {
		return b, nil
	}
	for range 3 { // each fetch puts back some of what a restore has lost, and the source must have its audience before a reply
		err = p.catchUp(ctx, t.ID)
		if err != nil {
			return b, err
		}
		if !p.owesRestore(t.ID) {
			break
		}
	}
	err = p.with(t.ID, seal)
	return b, err
}

// owesRestore reports that the program has audience entries or shares to put back, or has yet to fetch enough to tell.
func (p *Program) owesRestore(id lanternpost.ID) (owes bool) {
	p.with(id, func(c *conversation) error { // a failure meets the next read too
		owes = len(c.lacking()) > 0 || c.outcome() == partial
		return nil
	})
	return owes
}

// seal puts a sealed body in the place of each message's text.
func (b *batch) seal(t *sealing.Trust, me *sealing.Keys, thread *sealing.Thread) (err error) {
	plain := make([]sealing.Entry, len(b.Messages))
	for i, m := range b.Messages {
		kind := kindOf(m).Sealed()
		plain[i] = sealing.Entry{ID: me.EntryID(b.ID, kind, m.ID, m.Text), Kind: kind, Body: m.Text}
	}
	if b.Content != nil {
		var content bytes.Buffer
		if _, err := io.Copy(&content, b.Content()); err != nil {
			return err
		}
		plain[0] = me.Attach(b.ID, b.Messages[0].ID, string(b.Messages[0].Text), content.Bytes())
		b.Content = func() io.Reader { return bytes.NewReader(content.Bytes()) }
	}
	b.sealed, err = thread.Only(b.only...).Seal(t, plain...)
	for i, s := range b.sealed {
		m := &b.Messages[i]
		m.Entry = lanternpost.EntryID(s.Entry.ID)
		m.Text = s.Entry.Body
		if unshown(m.Kind) {
			m.ID = idOf(m.Entry)
		}
	}
	return worded(http.StatusConflict, err)
}

// send gives a sealed batch to a desk. The positions of a change's messages are not known, and are given as -1.
func (p *Program) send(ctx context.Context, b batch) (positions []int, err error) {
	if b.change == nil {
		return p.submitInBatches(ctx, b.Submission)
	}
	change := *b.change
	change.Target = b.Target
	change.Editors = nil
	change.Signed = b.Messages
	err = p.desks.Change(ctx, change)
	if err != nil && !screens.Untold(err) {
		return nil, err
	}
	return slices.Repeat([]int{-1}, len(b.Messages)), err
}

// submitInBatches returns no more positions than there are messages, and with no error no fewer.
func (p *Program) submitInBatches(ctx context.Context, s screens.Submission) (positions []int, err error) {
	var untold error // the messages are filed, so the rest must follow
	for some := range slices.Chunk(s.Messages, filing.MaxBatch) {
		s.Messages = some
		more, err := p.desks.Submit(ctx, s)
		if screens.Untold(err) {
			untold = err
			err = nil
		}
		positions = append(positions, more[:min(len(more), len(some))]...)
		if err != nil || len(more) < len(some) {
			return positions, cmp.Or(err, errSilent)
		}
		s.Seen = filing.Seen{} // an audience entry has changed it
	}
	return positions, untold
}

func (p *Program) submitAll(ctx context.Context, s screens.Submission) error {
	_, err := p.submitInBatches(ctx, s)
	return err
}

// filed notes which of a batch's entries a desk has taken. The next entry follows those, and an audience holds from now, whatever
// the desk shows later. They become items once they are fetched, since after a retry the desk has an earlier sealing.
func (c *conversation) filed(k *keyring, b batch, positions []int) {
	for i, position := range positions[:min(len(positions), len(b.sealed))] {
		s := b.sealed[i]
		kind := kindOf(b.Messages[i])
		fetched := position >= 0 && position < len(c.items) && c.items[position].Name == s.Letter.Name
		switch {
		case fetched:
			continue
		case unshown(kind):
			c.thread.Take(&k.Trust, s.Letter)
			c.keepCopy(copied{kind, b.Messages[i].Entry, s.Letter.Serial, s.Entry.Body})
			c.touch(len(c.items))
		default:
			c.thread.Follow(s.Entry.TravelsAs(), s.Letter.Name, s.Letter.Parents)
		}
		if c.sent == nil {
			c.sent = map[int]sealing.Sealed{}
		}
		c.sent[position] = s
	}
}

// checkSource refuses a target that names another source's fingerprint. A desk cannot, since it knows none.
func (p *Program) checkSource(ctx context.Context, t screens.Target) error {
	if t.Fingerprint == (lanternpost.ID{}) {
		return nil
	}
	if _, err := p.reader(ctx); err != nil {
		return err
	}
	if err := p.catchUp(ctx, t.ID); err != nil {
		return err
	}
	return p.with(t.ID, func(c *conversation) error { return c.check(t) })
}

// Shown implements [screens.Store].
func (p *Program) Shown(ctx context.Context, s screens.Shown) error {
	defer p.refresh(ctx, s.ID)
	return p.desks.Shown(ctx, s)
}

// Answering implements [screens.Store].
func (p *Program) Answering(ctx context.Context, t screens.Target) error {
	if err := p.checkSource(ctx, t); err != nil {
		return err
	}
	return p.desks.Answering(ctx, t)
}

// Change implements [screens.Store].
func (p *Program) Change(ctx context.Context, c screens.Change) error {
	if err := p.checkSource(ctx, c.Target); err != nil {
		return err
	}
	defer p.refresh(ctx, c.ID)
	if c.Editors != nil {
		err := p.restrict(ctx, c)
		if err != errAsAsked {
			return err
		}
		c.Editors = nil // its version is old, so the desk takes it only if the rest is so already too
		c.Restricted = true
	}
	return p.desks.Change(ctx, c)
}

// Delete implements [screens.Store].
func (p *Program) Delete(ctx context.Context, t screens.Target) error {
	if err := p.checkSource(ctx, t); err != nil {
		return err
	}
	defer p.refresh(ctx, t.ID)
	return p.desks.Delete(ctx, t)
}

// Bulk implements [screens.Store].
func (p *Program) Bulk(ctx context.Context, b screens.Bulk) (screens.Tally, error) {
	var ids []lanternpost.ID
	for _, pick := range b.Picks {
		ids = append(ids, pick.ID)
	}
	defer p.refresh(ctx, ids...)
	return p.desks.Bulk(ctx, b)
}
