package editor

// A desk knows a repeated message by its entry's ID, which depends on the folder that sealed it. So it refuses one that was
// first sent through another folder, or before the newsroom sealed. Only a program can see that the texts are the same.

import (
	"bytes"
	"context"
	"errors"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

var errMayRepeat = errors.New("the message may be a repeat")

// mayRepeat reports that this account may have written a message's text before it had this folder. Looking for the id then
// spares the audit log a refusal. The texts of this folder and of colleagues do not count, so a stock reply costs no call.
func (p *Program) mayRepeat(k *keyring, c *conversation, m filing.Message) bool {
	if m.ID == "" {
		return false
	}
	for i := range c.items {
		it := &c.items[i]
		if it.Kind != kindOf(m) || !bytes.Equal(it.Text, m.Text) {
			continue
		}
		writer, known := k.people[it.Signer]
		if !known || writer.Account == c.account && writer.Identity != p.me.Identity() {
			return true
		}
	}
	return false
}

// auditRepeat has a desk audit a repeat that only the program could recognise. The text stays here, so nothing can be filed.
func (p *Program) auditRepeat(ctx context.Context, t screens.Target, m filing.Message, position int) error {
	return p.submitAll(ctx, screens.Submission{Target: t, Messages: []filing.Message{{ID: m.ID, Note: m.Note}}, Repeats: &position})
}

// findRepeat returns the position of the entry that has a message's id, kind and text, or else [screens.ErrIDTaken].
func (p *Program) findRepeat(ctx context.Context, id lanternpost.ID, m filing.Message) (position int, err error) {
	first, err := p.findID(ctx, id, m.ID)
	if err == nil {
		err = p.catchUp(ctx, id)
	}
	if err != nil {
		return 0, err
	}
	return first.Position, p.with(id, func(c *conversation) error {
		if first.Position >= len(c.items) {
			return errDisagrees
		}
		it := &c.items[first.Position]
		if !it.is(first) || it.File != nil || it.Kind != kindOf(m) || !bytes.Equal(c.text(it), m.Text) {
			return screens.ErrIDTaken
		}
		return nil
	})
}

// findID reads a conversation's log up to the message that has an id, since the index keeps none.
func (p *Program) findID(ctx context.Context, conversation lanternpost.ID, id string) (lanternpost.Entry, error) {
	var failure error = screens.ErrIDTaken
	for next := 0; ; {
		logs, err := p.desks.Logs(ctx, []filing.From{{ID: conversation, Position: next}})
		if err != nil {
			return lanternpost.Entry{}, err
		}
		if len(logs) != 1 || len(logs[0].Entries) == 0 {
			return lanternpost.Entry{}, errSilent
		}
		for _, e := range logs[0].Entries {
			switch {
			case e.Position != next:
				return e, errDisagrees
			case e.ID == id:
				return e, nil
			case e.Kind == lanternpost.Unavailable:
				failure = screens.ErrArchive
			}
			next++
		}
		if next >= logs[0].Summary.Entries {
			return lanternpost.Entry{}, failure
		}
	}
}
