package editor

// A desk knows a repeated message by its entry's ID, which depends on the folder that sealed it. So it refuses one that was
// first sent through another folder, or before the newsroom sealed. Only a program can see that the texts are the same.

import (
	"bytes"
	"context"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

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
		if !it.is(first) || it.Kind != kindOf(m) || !bytes.Equal(c.text(it), m.Text) {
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
