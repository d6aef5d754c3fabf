// Package entry is an entry of a conversation as it travels, for programs that seal and open entries themselves
// with package sealing. docs/lanternpost.md specifies its frame.
package entry

import "time"

// An ID names an entry of one conversation for good, at both ends. Zero names none.
type ID uint64

// LegacyBit is set in the IDs of entries from before version 3 of the tip line, and in no others.
const LegacyBit = 1 << 63

// Legacy reports that the ID follows from the entry's text. The newsroom answers no question about those, since whoever had
// the codename could then test guesses at a withheld history.
func (id ID) Legacy() bool { return id&LegacyBit != 0 }

// A Kind says what an [Entry] is. A source keeps an entry of a kind that it does not know, and shows it as unreadable.
type Kind uint8

// The kinds of entry.
const (
	Message  Kind = iota + 1 // from the source
	Reply                    // from an editor
	Document                 // from the source; its body is its name
	Note                     // from an editor, for editors
	// These are always sealed, and are not shown as entries.
	Introduction // from the source, so that editors can write first
	Audience     // from an editor or the safe: who may read from now on
	Share        // from an editor or the safe, for editors: the keys of earlier entries
	// Attachment is how a Reply that has a File travels and is signed. No [Entry] has it as its Kind.
	Attachment
)

// FromSource reports whether the source writes entries of this kind.
func (k Kind) FromSource() bool { return k == Message || k == Document || k == Introduction }

// A BodyFormat says how to read an entry's body. The newsroom files a body of any format.
type BodyFormat uint8

// The formats of a body. Package sealing reads and writes all but the first.
const (
	Plain  BodyFormat = iota // the bytes as their sender gave them
	Sealed                   // signed by its writer, and then encrypted
	Stored                   // sent plain, and encrypted later by a desk
)

// An Entry is one item of a conversation. A message travels on the chat. A source's document opens a bulk
// stream, and its bytes follow. A history has all kinds, on the chat.
type Entry struct {
	ID     ID
	Kind   Kind
	Format BodyFormat
	// Refers is the entry that this one is sent again for, or zero.
	Refers ID
	// Number counts from 0 within the kind. A source gives it for documents, and the newsroom for the rest.
	// It is for showing, and names nothing. In a session whose history is withheld, replies have none.
	Number uint32
	// Time is the newsroom's, in seconds. A source leaves it zero, since its clock would tell on its owner.
	Time time.Time
	// File is set for a Document, and for a Reply that offers the source a file.
	File *File
	Body []byte
}

// TravelsAs returns the kind that is in the entry's frame, and that its writer signs.
func (e Entry) TravelsAs() Kind {
	if e.Kind == Reply && e.File != nil {
		return Attachment
	}
	return e.Kind
}

// FrameKind returns the first byte of an entry's frame.
func (Entry) FrameKind() byte { return FrameKind }

// FrameKind is that byte.
const FrameKind = 12

// A File describes a document's bytes. Of one that is deleted, only the Fate is left.
type File struct {
	Size int64
	Hash [32]byte // SHA-256
	// Sealed says that the bytes are in the age format, or for a reply under a key that is in its text. Size and Hash are then
	// those of the sealed bytes.
	Sealed bool
	// Original is opaque to the newsroom, which gives it back in a history. It lets any of the source's devices
	// recognise a file that was sealed before.
	Original [32]byte
	// From a source, Fate has only the Offset at which the bytes that follow begin.
	Fate Fate
}

// A Fate is what has become of an entry at the newsroom. A message that is filed is Verified.
type Fate struct {
	Verdict   Verdict
	Deleted   bool // its bytes, name, size and hash are gone
	Cancelled bool // its source asked for that
	// Offset is how many bytes the newsroom has of an Unfinished document whose session has ended. It goes on from there.
	Offset int64 `json:",omitempty"`
}

// A Verdict says whether a document has arrived.
type Verdict uint8

// The verdicts.
const (
	Unfinished Verdict = iota // it is arriving, or waits for its source to come back
	Verified                  // all of it is safe, and has the hash that was offered
	Damaged                   // it was cut short, or has another hash
	Declined                  // the newsroom takes no more in this conversation
)
