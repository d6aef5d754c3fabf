package screens

import (
	"io"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// A ListRequest asks for a [Page].
type ListRequest struct {
	Query Query
	// Limit is up to [MaxBulk]. Zero asks for no rows, but for all that is around them, and for the Roster.
	Limit int
	// Counted asks for Counts, Labels and Stranded, and Inbox for Drawn, Reminders and Elsewhere.
	Counted, Inbox bool
	// Searched tells the audit log that the editors' program has made a search.
	Searched bool `json:",omitempty"`
}

// A Page is some conversations, the latest first.
type Page struct {
	Rows []Row
	// Next is a cursor, if there may be more: see [CursorOf]. All conversations up to it have been looked at.
	Next   string
	Counts map[string]int // by the key of each of the [Views]
	Labels map[string]int // see [LabelCounts]
	// Stranded counts the conversations that no editor can see.
	Stranded int
	Gaps
	// Restored is the last day on which a cell came back from a backup, if that was lately.
	Restored time.Time `json:",omitzero"`
	// Drawn is the desk's date. It keeps "all that match" from reaching what came after the editor looked.
	Drawn     time.Time `json:",omitzero"`
	Reminders []Reminder
	// Elsewhere is as [Query.Elsewhere] gives it.
	Elsewhere []View `json:",omitempty"`
	Roster    Roster `json:",omitempty"`

	// Warnings, News and Progress are the editors' program's own word. News tells of changes of keys, which are no faults.
	Warnings []string `json:"-"`
	News     []string `json:"-"`
	Progress Progress `json:"-"`
}

// Progress says how many conversations the editors' program has caught up with. It is zero once that is all.
type Progress struct{ Done, Total int }

// A Row is what a list shows of a conversation.
type Row struct {
	filing.Summary
	// Fingerprint is the source's, and Team the name of the team that it chose. Only the editors' program knows them.
	Fingerprint tipline.ID `json:"-"`
	Team        string     `json:"-"`
	TeamNumber  uint16     `json:"-"`
	// Closed says that the program has no key to some of it.
	Closed bool `json:"-"`
}

// A Target is the conversation that a call is about.
type Target struct {
	ID tipline.ID
	// Seen, unless it is zero, is what the editor was shown.
	Seen filing.Seen `json:"Version,omitzero"`
	// Fingerprint, unless it is zero, is the source's that the editor was shown. The editors' program refuses any other.
	Fingerprint tipline.ID `json:"-"`
}

// A Part is one entry of a conversation.
type Part struct {
	Target
	Position int
	// Trial asks of a document only whether its start can be had. Its reader may then give nothing.
	Trial bool `json:"-"`
}

// Looking asks for a [Conversation].
type Looking struct {
	Target
	// From is the position of the first entry. If it is negative, they are the last.
	From int
	// Long asks for entries until they have [LongBytes] of text, in place of [ThreadSize] of them.
	Long bool `json:",omitempty"`
	// Wait first waits for news of the conversation, for up to a second.
	Wait bool `json:",omitempty"`
	// Details asks for Roster, Known and Expires.
	Details bool `json:",omitempty"`
}

// A Conversation is a stretch of one, at one instant.
type Conversation struct {
	Row
	Status Status
	// Answering lists the other editors who are writing a reply.
	Answering []string `json:",omitempty"`
	// Items are the entries from the position From on, with none left out. The screens pass over the kinds that are not shown.
	From  int
	Items []tipline.Entry `json:"-"`

	Roster  Roster         `json:",omitempty"`
	Known   map[string]int `json:",omitempty"` // labels to suggest
	Expires time.Time      `json:",omitzero"`

	// Reading is set by the editors' program alone.
	Reading Reading `json:"-"`
}

// Status is what editors are told of a source's session: see [wick.Status].
type Status struct {
	State  wick.State
	Reason string    `json:",omitempty"`
	Heard  time.Time `json:",omitzero"`
	Away   bool      `json:",omitempty"`
	Stock  int
}

// Reading says who can open a conversation, by its verified entries.
type Reading struct {
	// Audience has the IDs of the editors to whom it is sealed. With none, that is all of its team.
	Audience []string
	// Plain says that it is from before sealing, and that its source has no key yet.
	Plain bool
	// Warnings stand above the box for a reply.
	Warnings []string
}

// Shown says that the editor has seen so many entries, or is [filing.OnlyOpened].
type Shown struct {
	Target
	Read int
}

// A Submission is one note or some replies, or what the editors' program files beside them. The desk sets their Author.
type Submission struct {
	Target
	Messages []filing.Message
	// Content, if set, makes the one message the offer of a file, and its text that file's name. It returns the bytes from their
	// start. A desk calls it only once. The call then takes as long as its context allows.
	Content func() io.Reader `json:"-"`
	// Plain says that the editor knows that the source has no key, and that a reply goes unsealed.
	Plain bool `json:",omitempty"`
	// Queued says that the caller batches what has queued. It is told at once that a desk is busy, so that its next try can have more.
	Queued bool `json:"-"`
	// FromSafe tells the audit log that the messages are the safe's answer.
	FromSafe bool `json:",omitempty"`
	// Repeats, if set, is the position at which the editor's program has found the one message, which then has no text.
	// The desk audits it as any repeat, and files nothing.
	Repeats *int `json:",omitempty"`
}

// Unseen, as the argument of "spam", has that hold whatever the source has added since the editor looked.
const Unseen = "unseen"

// An Act is something that an editor does to one conversation or many.
type Act struct {
	// Do is "read", "unread", "spam", "unspam", "assign", "label" or "unlabel". In a [Bulk] it may be "delete".
	Do       string
	Argument string `json:",omitempty"`
}

// A Change is one edit to how a conversation is filed.
type Change struct {
	Target
	Acts []Act
	// Editors, if set, restricts it to them. An empty list, which must not be nil, opens it to all.
	Editors *[]string `json:",omitempty"`
	// Signed takes the place of Editors between the editors' program and a desk: see [filing.Change].
	Signed []filing.Message `json:",omitempty"`
	// Restricted says that the readers which were asked for are so already. The desk answers as it does to a restriction.
	Restricted bool `json:",omitempty"`
	// ShareStored has the editors' program give newcomers the entries that the desk sealed, too.
	ShareStored bool `json:"-"`
	// Length, if set, keeps "read" to what the conversation had at that length.
	Length *int `json:",omitempty"`
	// Script says that editors may be given by name.
	Script bool `json:",omitempty"`
}

// A Pick is a conversation that an editor has chosen, with what the page showed of it. It is deleted only
// if that is still so, or a tip that came meanwhile would go unseen.
type Pick struct {
	ID tipline.ID
	filing.Seen
	// Spare is as in [filing.Grounds].
	Spare bool `json:",omitempty"`
}

// A Bulk is one act on up to [MaxBulk] conversations.
type Bulk struct {
	Act
	Picks []Pick
}

// A Tally counts what came of an act on several conversations.
type Tally struct {
	Done int
	// Aside counts those among them that a deletion has only set aside.
	Aside  int `json:",omitempty"`
	Missed map[Miss]int
}

// A Miss is a reason for which an act has not reached a conversation, as it is in the inbox's address.
type Miss string

// The misses.
const (
	MissChanged Miss = "kept"
	MissGone    Miss = "gone"
	MissFull    Miss = "full"
	MissUnknown Miss = "unanswered"
)
