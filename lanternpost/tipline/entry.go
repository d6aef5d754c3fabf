// Package tipline has the types that both ends of the tip line share, so that a newsroom need not link a source's program.
// Package lanternpost has each under the same name.
package tipline

import (
	"errors"
	"fmt"
	"time"

	"example.org/wick/api"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// The limits on what is sent, in bytes.
const (
	MaxText     = format.MaxText
	MaxName     = format.MaxName
	MaxDocument = format.MaxDocument
	// MaxAttachment is the largest file that an editor sends.
	MaxAttachment = format.MaxAttachment
)

// Test for these with [errors.Is].
var (
	ErrEmpty   = errors.New("the message is empty: write something first")
	ErrTooLong = fmt.Errorf("a message holds up to %d bytes: send this one in parts", MaxText)
	ErrBadName = fmt.Errorf("a document's name holds 1 to %d bytes: rename it", MaxName)
	// ErrAttachmentSize refuses an editor's file. No source meets it.
	ErrAttachmentSize = errors.New("a file for a source holds 1 byte to 100 MB: send another")
	// ErrFull means that the source has written all that one conversation takes.
	ErrFull = errors.New("this conversation holds all that one can: begin another")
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
	// These are always sealed, and are not shown. An Audience says who is to read, and a Share gives them the keys of earlier entries.
	Audience
	Share
)

// A Format says how to read an entry's Text.
type Format uint8

// The formats.
const (
	Plain      = Format(format.Plain)
	SealedBody = Format(format.Sealed) // signed and encrypted by its writer
	StoredBody = Format(format.Stored) // written plain, and encrypted later by the newsroom
)

func (k Kind) String() string {
	return [...]string{"source", "editor", "document", "note", "lost", "unavailable", "audience", "share"}[min(k, Share)]
}

// An Entry is one item in a conversation's history, at either end.
type Entry struct {
	// Position is its place in this end's history. The two ends may interleave
	// the kinds differently.
	Position int
	Kind     Kind
	// EntryID is its permanent name, at both ends. Refers is that of the entry which it was sent again for, if any.
	EntryID, Refers EntryID `json:"-"`
	// Seq counts from 0 within its kind. It is the same at both ends, unless the history is withheld. A message that
	// waits for a reconnection takes the next one then. It names nothing, since a restore can give it to another entry.
	Seq int
	// Time is when this end first had it. In a history that a return has brought, it is zero if the newsroom had to guess its dates.
	Time time.Time
	// DayOnly says that the newsroom has forgotten the time of day, so Time is midnight in UTC.
	DayOnly bool `json:",omitempty"`
	// ID is the one that its sender gave, and Author is the editor who wrote it.
	// Neither leaves the sender's end.
	ID     string `json:",omitempty"`
	Author string `json:",omitempty"`
	// Format is the one in which it travelled. At the newsroom, any but Plain has its whole body in Text, even a
	// document, whose Name is then empty.
	Format Format `json:"-"`
	// Text is a message's bytes, which need not be valid UTF-8.
	Text []byte `json:",omitempty"`
	// Document is set for an Upload, and for an entry FromEditor that offers a file: an attachment.
	Document *Document `json:",omitempty"`
	// Delivery says how far something sent from this end has got.
	Delivery api.Delivery `json:"-"`
	// Unseen says, at the newsroom, that the source voided its codename without being shown this reply.
	Unseen bool `json:"-"`

	// At the source, Standing is what the newsroom's answers come to. Replaced says that a later entry was sent in its
	// place, and Kept that this device has what Conversation.Resend needs.
	Standing       Standing `json:"-"`
	Replaced, Kept bool     `json:"-"`
	// Cancellable says that Conversation.Cancel would take it.
	Cancellable bool `json:"-"`

	// At the source, Seal says how far it can be trusted. Unless that is Good it has no Text, and a document no Name.
	// Doubted is then the text, or the file's name, of a reply by someone who no longer has the conversation: show it only on request.
	Seal    sealing.Verdict `json:"-"`
	Doubted []byte          `json:"-"`
	// Order says that the newsroom has repeated or moved it, or has left out something that it follows.
	Order sealing.Flaw `json:"-"`
	// Wider says, in the editors' program, that its writer had not learnt of the conversation's restriction.
	Wider bool `json:"-"`
	// Hidden says, in the editors' program, that the source may not be shown this reply, since its writer's key has left the team.
	Hidden bool `json:"-"`
}

// An EntryID names an entry of one conversation for good. Zero names none.
type EntryID uint64

// A Standing is what a source can truly be told of an entry.
type Standing uint8

// The standings.
const (
	Waiting     Standing = iota // it goes by itself, in this session or the next
	Arrived                     // the newsroom has it; a document, whole
	Settled                     // a document that was cancelled, or that editors have deleted
	Failed                      // a document that was declined, or did not arrive whole
	Undelivered                 // the newsroom lacks it, and it was never shown as saved
	Forgotten                   // the newsroom had it, and lacks it now
	Unconfirmed                 // it was saved, and the newsroom cannot be asked whether it still has it
	Doubtful                    // the same, but the newsroom has been restored since
	Uncertain                   // it was never shown as saved, and nothing can say whether it arrived
	Held                        // another device may have sent the same, so it goes only if it is sent again
)

// Missing reports whether the person has reason to send such an entry again.
func (s Standing) Missing() bool { return s >= Failed && s != Unconfirmed }

// A Document describes an upload, or an attachment. Whoever has opened an attachment has the Size and Hash of the editor's own file.
type Document struct {
	Name string
	// Size and Hash are those of the bytes that are sent, and that an editor downloads.
	Size int64
	Hash Hash
	// Sealed says that those bytes are in the age format. At the newsroom this is the source's word.
	Sealed bool `json:",omitempty"`
	// Original is the hash of a sealed document before it was sealed. The newsroom cannot read it.
	Original Hash `json:",omitzero"`
	// Saved is how many of its bytes the newsroom has. For an attachment at the source, it is how many this device has, and
	// Verdict is Damaged if the last download failed.
	Saved   int64
	Verdict Verdict
	// Paused says, at the newsroom, that it is Unfinished and that its session has ended. It goes on when that device comes back.
	Paused bool `json:",omitempty"`
	// Cancelled says that its source stopped it. At the source, MayHaveArrived then says that its
	// last bytes may have left, and that the newsroom has not said that it has dropped them. If the verdict is Verified, it has all of it.
	Cancelled      bool `json:",omitempty"`
	MayHaveArrived bool `json:",omitempty"`
	// Deleted says that the newsroom no longer has its bytes, name, size or hash. A source that had those keeps them.
	Deleted bool `json:",omitempty"`
	// Accepted says, at the source, that the person has said yes to an attachment. Fetched says that a device has had all of it.
	Accepted bool `json:"-"`
	Fetched  bool `json:",omitempty"`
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
	Damaged    = Verdict(format.Damaged)    // it has another hash, or was cut short for good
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
