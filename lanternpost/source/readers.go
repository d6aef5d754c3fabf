package source

// What a source is told of sealing: who will read, and what its servers can.

import (
	"context"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

// ErrAmbiguousTeam is from [timeline.Readers.Find].
var ErrAmbiguousTeam = timeline.ErrAmbiguousTeam

// ChoiceMeans is said wherever a team is offered.
var ChoiceMeans = words.New("Your first message or document settles this. Other editors cannot read what you send. But the newsroom's spare key opens it too, and so could the person who manages its keys.")

// Sealing says what a newsroom's servers can read.
func Sealing(m lanternpost.Masthead) *words.Phrase {
	switch {
	case m.Sealing != nil && m.Seals():
		return words.New("Messages, documents and their names are sealed on this device. The newsroom's servers cannot read them, or answer as an editor. Documents open with keys that the newsroom keeps apart for them.")
	case m.Sealing != nil:
		return words.New("Messages, and the names of documents, are sealed on this device, so the newsroom's servers cannot read them. Documents themselves are not: whoever seizes a server could read them.")
	case m.Seals():
		return words.New("Documents are sealed on this device, so the newsroom's servers cannot open them. Messages, and the names of documents, are not: editors read them on those servers, and so could whoever seizes one.")
	}
	return words.New("This newsroom does not seal documents. Editors read your messages and documents on its servers, and so could whoever seizes one.")
}

// ToldSealed says whether the source has been told that documents are sealed. While that is so, [Client.Upload] sends none that is not.
func (c *Client) ToldSealed(sealed bool) { c.mustSeal.Store(sealed) }

// ChooseTeam takes one of [Readers.Choices]. It never begins a conversation.
func (c *Client) ChooseTeam(ctx context.Context, number uint16) error {
	o := c.unlocked()
	if o == nil {
		return ErrLocked
	}
	if unknown := o.conversation.Status(ctx).Unknown; unknown != nil && unknown.Voided {
		return ErrVoidElsewhere
	}
	return o.conversation.ChooseTeam(ctx, number)
}

// HasChoice reports whether there are [Readers.Choices].
func (c *Client) HasChoice(ctx context.Context) bool {
	o := c.unlocked()
	return o != nil && len(timeline.DescribeReaders(c.Language(), o.conversation.Status(ctx).Readers).Choices) > 0
}
