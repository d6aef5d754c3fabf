package conversation

// A conversation's records are in one box of the spool, and never move. At most one session is attached to the box.
//
//	head/                  the Head
//	log/<end>, log/open    Pages of entries
//	document/<position>    a Document
//	part/<name>/<offset>   a document's bytes, until the archive has them
//	id/<number>            the Marks of editors' messages that no longer fit the head
//	id/sent                likewise, the spans of the source's messages' IDs
//	id/documents           each document's ID and position
//	id/withheld            the Withholdings
//	id/audiences           copies of the latest audience entries
//	id/activity            a format.Activity, once the source has returned
//	chore/<name>           a Chore
//
// A session keeps two records of its own, until it is over: own/visit, a Visit, and own/ask, what its source has asked.
// A Pointer, in a shared entry, leads from a codename to a box.

import (
	"fmt"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
	"example.org/wick/lanternpost/tipline"
)

// The records' keys, and their tables' prefixes.
const (
	HeadKey       = "head/"
	LogTable      = "log/"
	OpenKey       = LogTable + "open" // sorts after the key of every full page
	DocumentTable = "document/"
	PartTable     = "part/"
	IDTable       = "id/"
	ChoreTable    = "chore/"
	VisitKey      = "own/visit"

	sentKey      = IDTable + "sent"
	documentsKey = IDTable + "documents"
	audiencesKey = IDTable + "audiences"
	activityKey  = IDTable + "activity"
	askKey       = "own/ask"
	VoidingKey   = "own/voiding" // is there while a return whose hello has Void waits for its answer
)

// PackTables are those of the records that conversations share keys for, once they have no session.
var PackTables = []string{"head", "log", "id", "document"}

// PageKey names the full page that ends at a position. Keys sort as positions do.
func PageKey(end int) string { return fmt.Sprintf("%s%08x", LogTable, end) }

// DocumentKey names the record of the document whose entry is at a position.
func DocumentKey(position int) string { return fmt.Sprintf("%s%08x", DocumentTable, position) }

// PartPrefix begins the keys of a document's parts.
func PartPrefix(name string) string { return PartTable + name + "/" }

// PartKey names the record of the part that starts at an offset.
func PartKey(name string, from int64) string { return fmt.Sprintf("%s%08x", PartPrefix(name), from) }

func marksKey(record int) string { return fmt.Sprintf("%s%x", IDTable, record) }

// A Summary is the part of a head that editors are shown.
type Summary = filing.Summary

// A Stage is where a conversation is in its life.
//
//	Absent → Claiming → Live → Deleting → Absent
//	            └→ Absent, if its codename has another
type Stage uint8

// The stages.
const (
	Absent   Stage = iota // there is no head
	Claiming              // it waits for its codename's pointer, and files nothing
	Live
	Deleting // its records and documents are being removed
)

// The Head is the one record that says where a conversation stands.
type Head struct {
	Summary
	Stage Stage
	// Lookup is the key of its codename. It is zero once no pointer has that.
	Lookup tipline.ID `json:",omitzero"`
	// Era is the cell's, as of the last step. It changes at a restore.
	Era uint32

	// Old entries lose their time of day: see blur.go. Sharp is the first day whose times can still be read, or
	// zero if none can, and Clock is that day's key. Stamped is the last day that has any.
	// No entry before position Blurred has one.
	Sharp, Stamped time.Time `json:",omitzero"`
	Clock          ClockKey
	Blurred        int `json:",omitempty"`

	// Key seals the Segments, in which the oldest entries are: see fold.go. Unfolded is about the size of the rest.
	Key      Key
	Seals    []Seal    `json:",omitempty"` // later keys
	Segments []Segment `json:",omitempty"`
	Unfolded int       `json:",omitempty"`

	// Weight is the size of each side's messages, as their limit counts it, and Stored that of the documents.
	Weight [tipline.Upload]int64
	Stored int64 `json:",omitempty"`
	// Shredded rises with each deletion, so that indexes drop a name. It counts one for each of the source's documents
	// that has been deleted or cancelled, and [shreddedFile] for each of the editors' files.
	Shredded int `json:",omitempty"`

	// Sent has the IDs of the source's latest messages. SentMoved more spans are in their own record.
	Sent      []format.Span `json:",omitempty"`
	SentMoved int           `json:",omitempty"`
	// Recent has the marks of the editors' latest messages: see marks.go.
	Recent []byte `json:",omitempty"`
	// Out tracks the replies. Only its count of those that are saved outlasts a session.
	Out ledger.Outbox
	// Handed takes in every reply that went to a device with no lasting disk, and any between them.
	Handed Handed `json:",omitzero"`
	// Unseen is set by a voiding.
	Unseen *Unseen `json:",omitempty"`
	// Unmarked has the Changed of each editor's last "Mark unread", or assignment by a colleague, in nanoseconds.
	Unmarked map[string]int `json:",omitempty"`
	// Returned is when the source last came back.
	Returned time.Time `json:",omitzero"`

	// Spoken says that a sealed message of the source's is filed.
	Spoken bool `json:",omitempty"`
	// AudienceEnd is the position after the last audience entry, and PlainEnd after the last that is in the clear.
	AudienceEnd, PlainEnd int `json:",omitempty"`
	// Converted says that plain entries have been encrypted: see stored.go.
	Converted bool  `json:",omitempty"`
	Masks     Masks `json:",omitzero"`

	Attachment
}

// Masks are the keys of the source's wraps: see wraps.go. Each is zero until it is needed, and once it is erased.
type Masks struct {
	// History gives the key of every message, document and reply. Either choice erases it.
	History Key
	// Unsaved is at the first reply that the source has not saved, or before.
	Unsaved   ReplyKey
	Audiences Key
}

// A ReplyKey is the key of the reply with some number, from which every later one's follows.
type ReplyKey struct {
	Seq int
	Key Key
}

// An Attachment is what a head knows of its latest session.
type Attachment struct {
	Session wick.SessionID
	Chat    wick.StreamID
	// The conversation had Replay entries when the session came. Replayed of them were replies, and Fresh of those saved.
	Replay, Replayed, Fresh int `json:",omitempty"`
	// Owed says that a returning source has yet to save that history, the states that it asked for, and the
	// welcome. Told counts the spans and documents that have been looked at for the states. Once the welcome is
	// written, Welcome is where on the chat it ends.
	Owed    bool  `json:",omitempty"`
	Told    int   `json:",omitempty"`
	Welcome int64 `json:",omitempty"`
	// PreviewOwed says that the history is long, and waits for its newest entries to go ahead of it.
	PreviewOwed bool `json:",omitempty"`
	// Unavailable says that the history goes on without what is folded, since the archive is down.
	Unavailable bool `json:",omitempty"`
	// Withheld says that the session was sent no history. One that has itself chosen [format.NoHistory] has had it all.
	Withheld bool `json:",omitempty"`
	// Search is as in [format.Hello].
	Search bool `json:",omitempty"`
	// FiledMessage and FiledDocument say that the session has brought one, whole.
	FiledMessage, FiledDocument bool         `json:",omitempty"`
	Poll                        *PendingPoll `json:",omitempty"`
	// Notices are frames that wait for the welcome, or for room.
	Notices []byte   `json:",omitempty"`
	Uploads []Upload `json:",omitempty"`
	Unused  Unused   `json:"-"`
}

// A PendingPoll is a [format.Poll], and how many replies there were when it came.
type PendingPoll struct {
	Number  uint32
	Replies int
}

// Unused keeps three places in a stored head.
type Unused struct {
	A, B int64
	C    int
}

// Handed are the replies whose numbers are at least From, and below To.
type Handed struct{ From, To int }

// Unseen are the replies that a source was not shown before it voided its codename: those that have at
// least this position and this number.
type Unseen struct{ Position, Seq int }

// An Upload is a document that is arriving.
type Upload struct {
	Stream   wick.StreamID
	Position int
	Size     int64
	Left     int64 // bytes not yet taken off the stream
	Archived bool  `json:",omitempty"` // as in its parts
	Cuts     int   `json:",omitempty"` // how many its parts have
	// Revocations is how many there had been when its parts' key was drawn.
	Revocations int `json:",omitempty"`
}

// A Key seals some segments, and gives them their name in the archive. Forgetting it erases them,
// wherever copies may linger.
type Key [32]byte

// A ClockKey masks the times of one conversation's entries on one day.
type ClockKey [16]byte

// A Segment is a page in the archive. It begins where the one before it ends.
type Segment struct {
	End int
	Sum uint32 // of its content
}

// A Seal is the key of a conversation's segments from an index on. Whoever stole the spool has the earlier ones, so
// each revocation brings another.
type Seal struct {
	From, Revocations int
	Key               Key
}

// A Page is runs that follow each other, from a position.
type Page struct {
	From int
	Runs []Run
}

// A Run is one entry, or a source's messages that arrived together, and whose IDs follow each other. So what a source
// costs follows the packets that it sends, however many messages it packs into each.
type Run struct {
	Kind       tipline.Kind
	Seq        int // of the first
	Day        int
	Hour       int64    // the time of day, masked: see blur.go
	ID, Author string   // as an editor gave them
	Texts      [][]byte // one body for each entry; a document's is empty
	Header              // of the first; a document's is whole only in its own record
}

// A Header is what the rules read of an entry, beside its kind and its length.
type Header struct {
	// Entry is zero in what was filed before the spool's level 5, whose IDs are derived.
	Entry  format.EntryID    `json:",omitempty"`
	Refers format.EntryID    `json:",omitempty"`
	Format format.BodyFormat `json:",omitempty"`
}

// A Document is all that is known of one. It has no Time, which only its place in the log has.
// If its name is not plain, that is its Text.
type Document struct {
	tipline.Entry
	Header Header `json:",omitzero"`
	// Original is [format.File.Original].
	Original tipline.Hash `json:",omitzero"`
	Parts    *Parts       `json:",omitempty"` // nil once it is deleted
}

// Parts says where a document's bytes are. They are encrypted and stored in runs of at most
// [format.PartSize], called parts.
type Parts struct {
	Name string // random
	Key  format.DocumentKey
	// Earlier has the keys of the first parts, if a revocation came while the document was arriving.
	Earlier []EarlierKey `json:",omitempty"`
	// Archived says that they belong in the archive. Each part then ends at a multiple of
	// PartSize, at one of the Cuts, or with the document.
	Archived bool    `json:",omitempty"`
	Cuts     []int64 `json:",omitempty"`
	// Spool is the box whose records hold them: all of them if there is no archive, and otherwise those that it has
	// yet to take. That is the conversation's own, unless they arrived before the spool's level 5.
	Spool wick.SessionID `json:",omitzero"`
	// Hashing is SHA-256's state after the parts so far.
	Hashing []byte `json:",omitempty"`
	// Era is the cell's when the document was last offered. Revocations is as in its last Upload.
	Era         uint32 `json:",omitempty"`
	Revocations int    `json:",omitempty"`
}

// An EarlierKey opens the parts that start before an offset.
type EarlierKey struct {
	Before int64
	Key    format.DocumentKey
}

// A Chore is what a name still needs of the archive: one of these, or else a [Sweep].
type Chore string

const (
	// ChoreMove takes the parts that are in the box.
	ChoreMove Chore = "move"
	// ChoreConfirm waits until the archives have the commit that noted it.
	ChoreConfirm Chore = "confirm"
	// ChoreReserve keeps the parts of an editor's file while they are put. It becomes a [Sweep] unless they are filed in time.
	ChoreReserve Chore = "reserve"
)

// RestoresKey is the shared entry that has a cell's [Restores].
const RestoresKey = "conversation-restored"

// Restores say how a cell came to its present era.
type Restores struct {
	Era uint64
	// Time is that of the last restore, or zero.
	Time time.Time `json:",omitzero"`
	// Uncompared says that the other cells have yet to be shown what came back.
	Uncompared bool `json:",omitempty"`
	// Stale is that of the last which may lack what was confirmed. Such a one has Withheld every history and Suspended
	// every account, unless wick-convert or the log could tell what had been taken away since.
	Stale, Withheld, Suspended time.Time `json:",omitzero"`
}

// A Visit is a session that has no conversation.
type Visit struct {
	Stage  VisitStage
	Opened time.Time
	Chat   wick.StreamID
	// Lookup and Known are from a return's hello.
	Lookup tipline.ID     `json:",omitzero"`
	Known  wick.SessionID `json:",omitzero"`
	// Behind is the open session that had the conversation when this one was last sent a probe. Probe is where
	// on the chat that ends, or zero once the source has saved it.
	Behind wick.SessionID `json:",omitzero"`
	Probe  int64          `json:",omitempty"`
}

// A VisitStage is how far a session has got towards a conversation.
type VisitStage uint8

// The stages of a visit.
const (
	Mute       VisitStage = iota // its source has not said hello
	Returning                    // it has, and waits for its conversation
	TurnedAway                   // it has been told that there is none here
)

// A Pointer leads to a box from a name: a head's Lookup, or an ID that is not the box's own. It counts only if
// the head has that name. A shared entry holds several, each as its name and then its box.
type Pointer struct {
	Name tipline.ID
	Box  wick.SessionID
}
