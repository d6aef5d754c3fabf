package lanternpost

import (
	"errors"
	"fmt"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
)

// The limits on what is sent, in bytes.
const (
	MaxText     = format.MaxText
	MaxName     = format.MaxName
	MaxDocument = format.MaxDocument
)

// Test for these with [errors.Is].
var (
	ErrEmpty    = errors.New("the message is empty: write something first")
	ErrTooLong  = fmt.Errorf("a message holds up to %d bytes: send this one in parts", MaxText)
	ErrTooLarge = errors.New("a document may be up to 500 MB: split it, and send the parts")
	ErrBadName  = fmt.Errorf("a document's name holds 1 to %d bytes: rename it", MaxName)
	ErrFull     = errors.New("this conversation holds all that one can: begin another")
	// ErrUnknown is the newsroom's answer to a return with a codename that it does not know.
	ErrUnknown = errors.New("the newsroom has no conversation under this codename: check the words and their order, or begin a new one")
	// ErrReturning means that the history is still on its way back.
	ErrReturning = errors.New("the conversation is still being brought back: wait a moment, then try again")
	// ErrVoid means that [Conversation.Void] has been asked for, so nothing may follow.
	ErrVoid = errors.New("this codename is being voided, so nothing more can be sent under it: begin another conversation")
	// ErrTooLate means that there is nothing left to cancel.
	ErrTooLate = errors.New("this document is no longer on its way, so it cannot be cancelled: ask the editors to delete it")
)

// A Kind says what an entry is.
type Kind uint8

// The kinds of entry. A note stays in the newsroom.
const (
	FromSource Kind = iota
	FromEditor
	Upload
	Note
	// These stand in for an entry that the newsroom cannot read: for good, or while its archive is down.
	Lost
	Unavailable
)

func (k Kind) String() string {
	return [...]string{"source", "editor", "document", "note", "lost", "unavailable"}[min(k, Unavailable)]
}

// An Entry is one item in a conversation's history, at either end.
type Entry struct {
	// Position is its place in this end's history. The two ends may interleave
	// the kinds differently.
	Position int
	Kind     Kind
	// Seq counts from 0 within its kind, and is the same at both ends.
	Seq int
	// Time is when this end first had it.
	Time time.Time
	// DayOnly says that the newsroom has forgotten the time of day, so Time is midnight in UTC.
	DayOnly bool `json:",omitempty"`
	// ID is the one that its sender gave, and Author is the editor who wrote it.
	// Neither leaves the sender's end.
	ID     string `json:",omitempty"`
	Author string `json:",omitempty"`
	// Text is a message's bytes, which need not be valid UTF-8.
	Text     []byte    `json:",omitempty"`
	Document *Document `json:",omitempty"`
	// Delivery says how far something sent from this end has got.
	Delivery wick.Delivery `json:"-"`
}

// A Document describes an upload.
type Document struct {
	Name string
	// Size and Hash are those of the bytes that are sent, and that an editor downloads.
	Size int64
	Hash Hash
	// Sealed says that those bytes are in the age format. At the newsroom this is the source's word.
	Sealed bool `json:",omitempty"`
	// Original is the hash of a sealed document before it was sealed. It never leaves the source.
	Original Hash `json:",omitzero"`
	// Saved is how many of its bytes the newsroom has.
	Saved   int64
	Verdict Verdict
	// Cancelled says that its source stopped it. At the source, MayHaveArrived then says that its
	// last bytes may already have left, in this session or another, so the newsroom may have all of it.
	Cancelled      bool `json:",omitempty"`
	MayHaveArrived bool `json:",omitempty"`
	// Deleted says that the newsroom no longer has its bytes, name, size or hash. A source that had those keeps them.
	Deleted bool `json:",omitempty"`
}

// A Verdict is the newsroom's receipt for a document.
type Verdict uint8

func (v Verdict) String() string {
	return [...]string{"unfinished", "verified", "damaged", "declined"}[min(v, Declined)]
}

// The verdicts.
const (
	Unfinished = Verdict(format.Unfinished) // there is no receipt yet
	Verified   = Verdict(format.Verified)   // all of it is safe, and has its hash
	Damaged    = Verdict(format.Damaged)    // it was cut short, or has another hash
	Declined   = Verdict(format.Declined)   // the conversation takes no more documents, or an editor deleted this one as it came
)

// CheckText returns an error unless text can be sent as one message.
func CheckText(text []byte) error {
	switch {
	case len(text) == 0:
		return ErrEmpty
	case len(text) > MaxText:
		return ErrTooLong
	}
	return nil
}
