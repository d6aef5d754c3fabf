package screens

import (
	"context"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// Private is what the editors' program keeps for its editor on that computer. A desk has none.
type Private interface {
	// Stopper is [Accounts.Who], for a request to stop a bulk reply. If no desk answers soon it fails, but stops the sending for a sign-in that counted when last checked.
	Stopper(ctx context.Context, reply string) (Person, error)

	// Vet says of each conversation whether it can be sent a copy of a bulk reply.
	Vet(context.Context, []tipline.ID) ([]Recipient, error)
	// BeginBulkReply returns once the sending would outlast a crash. Given the same name again, it begins nothing.
	BeginBulkReply(name, text string, to []Recipient) (BulkReply, error)
	BulkReplies() []BulkReply
	// CloseBulkReply stops it, if it is running, and takes it off the inbox.
	CloseBulkReply(id string) error

	SavedReplies() []SavedReply
	// SaveReply adds one, or replaces the one whose name was so. The zero reply deletes that.
	SaveReply(was string, reply SavedReply) error

	// Acknowledge takes some of a [Page]'s News off the inbox.
	Acknowledge(news []string) error
}

// A Recipient is a conversation that was chosen for a bulk reply.
type Recipient struct {
	ID          tipline.ID `json:"id"`
	Fingerprint tipline.ID `json:"fingerprint,omitzero"`
	// Why, if set, is a sentence that says why it gets no copy. Perhaps says that an earlier try may have given it one.
	Why     string `json:"why,omitempty"`
	Perhaps bool   `json:"perhaps,omitempty"`
	// Seen is how the conversation stood when it was chosen, or zero if that is not known.
	Seen filing.Seen `json:"-"`
}

// A BulkReply says how far one text for many sources has got.
type BulkReply struct {
	ID    string `json:"id"`
	Text  string `json:"text"`
	Total int    `json:"total"`
	// Sent counts the copies that a desk has confirmed.
	Sent   int         `json:"sent"`
	Missed []Recipient `json:"missed,omitempty"`
	Done   bool        `json:"done"`
	Closed bool        `json:"-"`
}

// NeedsEditor reports that it is running, or has missed sources and its editor has yet to acknowledge that.
func (b BulkReply) NeedsEditor() bool { return !b.Done || len(b.Missed) > 0 && !b.Closed }

// A SavedReply is a text that an editor often sends.
type SavedReply struct{ Name, Text string }
