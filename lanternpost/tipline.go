package lanternpost

import "example.org/wick/lanternpost/tipline"

// Both ends of the tip line have these types, which package [example.org/wick/lanternpost/tipline] describes.
type (
	ID       = tipline.ID
	Masthead = tipline.Masthead
	Sealing  = tipline.Sealing

	Entry    = tipline.Entry
	EntryID  = tipline.EntryID
	Kind     = tipline.Kind
	Format   = tipline.Format
	Standing = tipline.Standing

	Document = tipline.Document
	Hash     = tipline.Hash
	Verdict  = tipline.Verdict
)

// The values of those types, and their limits.
const (
	MaxText       = tipline.MaxText
	MaxName       = tipline.MaxName
	MaxDocument   = tipline.MaxDocument
	MaxAttachment = tipline.MaxAttachment
	MaxRecipients = tipline.MaxRecipients

	FromSource  = tipline.FromSource
	FromEditor  = tipline.FromEditor
	Upload      = tipline.Upload
	Note        = tipline.Note
	Lost        = tipline.Lost
	Unavailable = tipline.Unavailable
	Audience    = tipline.Audience
	Share       = tipline.Share

	Plain      = tipline.Plain
	SealedBody = tipline.SealedBody
	StoredBody = tipline.StoredBody

	Waiting     = tipline.Waiting
	Arrived     = tipline.Arrived
	Settled     = tipline.Settled
	Failed      = tipline.Failed
	Undelivered = tipline.Undelivered
	Forgotten   = tipline.Forgotten
	Unconfirmed = tipline.Unconfirmed
	Doubtful    = tipline.Doubtful
	Uncertain   = tipline.Uncertain
	Held        = tipline.Held

	Unfinished = tipline.Unfinished
	Verified   = tipline.Verified
	Damaged    = tipline.Damaged
	Declined   = tipline.Declined
)

// ParseMasthead reads a card's content. An empty one gives the zero Masthead.
func ParseMasthead(card []byte) (Masthead, error) { return tipline.ParseMasthead(card) }

// CheckText returns an error unless text can be sent as one message.
func CheckText(text []byte) error { return tipline.CheckText(text) }
