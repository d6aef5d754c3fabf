// Package device is the rules of the tip line at a source's end. It has no clock, goroutine or I/O: it is given
// frames and what the person does, keeps its records, and says what to write. Package lanternpost joins it to a session.
//
// Every entry has a permanent ID, so a device never guesses what the newsroom has. It asks, and keeps three rules.
//
//  1. An entry is saved only once the newsroom has both welcomed the session and acknowledged the entry, or has said so.
//  2. An entry that the newsroom lacks goes again by itself only if it was never shown as saved, and the conversation
//     is the one that it was written for, and no other device may have sent the same since. If the device knew of no
//     conversation, nothing must have left before. A document goes on from where the newsroom says that it stopped.
//  3. Otherwise the person decides. What they send again is a new entry, which refers to the old. Whoever has asked
//     for a voiding has decided: the messages that were then saved or on their way go before it.
//
// No entry ever leaves the log, or changes its position, though it is shown in the newsroom's order. This file has all that is stored.
package device

import (
	"encoding/hex"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// Format stands for the whole of a source's folder: its settings, these records and the outbox.
var Format = version.Format{Name: "source's folder", Newest: 6}

// The records' keys and prefixes.
const (
	headKey     = "device/"  // the Head
	entryPrefix = "entry/"   // by position: an Entry
	bodyPrefix  = "body/"    // by position: a message's or a reply's text, or an entry's body as it came until that has a good verdict
	idPrefix    = "name/"    // by an entry's ID: its position
	orderKey    = "order/"   // the Runs in which the entries up to the last return are shown, unless that is by position
	previewKey  = "preview/" // the entries that came ahead of the history, as frames, while the Head has a Preview
	labelPrefix = "id/"      // by the hash of an entry's label: its position

	keysKey       = "keys/"    // the Keys of a newsroom that seals
	namePrefix    = "signed/"  // by a sealed entry's name: its position
	doubtedPrefix = "doubted/" // by position: the text of a former editor's reply
)

// A Stage is how far the present session has got.
type Stage uint8

// The stages.
const (
	Leaving   Stage = iota // there is no session yet, or it is to be replaced; Head.Next says by what
	Beginning              // the hello is on its way, and entries may follow it
	Returning              // the history is on its way back
	Ready                  // the newsroom has welcomed the session
	Unknown                // the newsroom has no conversation under the codename
	Lapsed                 // it said so in an earlier run, perhaps to another copy of the folder, and must be asked again
)

// A Place is where a session opens.
type Place struct{ Cell, Shard uint8 }

// A Route is how to open a session.
type Route struct {
	Return bool `json:",omitempty"`
	// Cell and Shard are nil if the codename's own order of cells, and its own shard, will do.
	Cell, Shard *uint8 `json:",omitempty"`
	// Guess says that the cell is only the next to try.
	Guess bool `json:",omitempty"`
}

// The Head is the one record that says where the conversation stands.
type Head struct {
	Version int
	Stage   Stage
	Next    Route `json:",omitzero"`  // of the present session, or at the stage Leaving of the next
	Hops    int   `json:",omitempty"` // how often the newsroom has sent this return elsewhere
	// Home is where the codename began, or was last welcomed. It is saved with a beginning's hello, and so before that leaves.
	Home *Place `json:",omitempty"`
	// Conversation is the one that last welcomed this device, or zero.
	Conversation ConversationID `json:",omitzero"`
	// Converted says that the folder is from before entries had IDs.
	Converted bool `json:",omitempty"`
	// Early says that something has left in a session that was never welcomed.
	Early bool `json:",omitempty"`

	Entries int
	Count   [kinds]int   // by kind: the next Number
	Weight  [kinds]int64 // by kind: what the newsroom counts against format.MaxChat, as far as this session has shown

	// Entries before the position Held never go by themselves.
	Held int `json:",omitempty"`
	// Absent has the entries that the newsroom lacks, and Unconfirmed those of the source's on which it could not be asked.
	// Under a void codename all are Absent, and Unconfirmed has those that the newsroom had until then.
	Absent, Unconfirmed Set `json:",omitempty"`

	Chat       uint32 // the present session's stream
	Unreleased int    `json:",omitempty"` // bytes of it that are filed, and not released until the person has been shown them
	Outbox     Outbox
	Uploads    []Upload                `json:",omitempty"` // on their way, oldest first
	Kept       []Upload                `json:",omitempty"` // copies of the documents on which the person is to decide
	Downloads  []Download              `json:",omitempty"` // of the editors' files to which the person has said yes, in that order
	Cancels    []Cancel                `json:",omitempty"`
	Choices    [format.Void + 1]Choice `json:",omitzero"` // by option
	// VoidingStopped says that a voiding was given up, since it would have erased a message that awaits the choice of team.
	// It lasts until that choice, or the next voiding.
	VoidingStopped bool `json:",omitempty"`

	Polls Polls `json:",omitzero"`
	// Session is the last that was welcomed, and Activity what it was told.
	Session  SessionID       `json:",omitzero"`
	Activity format.Activity `json:",omitzero"`
	Rivals   Rivals          `json:",omitzero"`
	// Unshown is set once another device has sent or fetched something that a withheld history keeps from this one.
	Unshown *Unshown `json:",omitempty"`

	Census Census `json:",omitzero"` // at the stage Returning
	// Preview is set from when a return's newest entries come until a history is here, and is open.
	Preview *Preview `json:",omitempty"`
	// Stale says that the newsroom has denied this session under an older charter than the source's.
	Stale bool `json:",omitempty"`
	// Gap is what the last return left out, until a later one has brought it. Holed says that any return has left something out.
	Gap   *format.Gap `json:",omitempty"`
	Holed bool        `json:",omitempty"`
	// Restore is the last that the newsroom has told of.
	Restore *Restore `json:",omitempty"`
	// Denial is the newsroom's word that it has no such conversation, until a session is welcomed.
	Denial *format.Unknown `json:",omitempty"`

	// Sealing is set for good once this device has seen that the newsroom seals.
	Sealing *Sealing `json:",omitempty"`
	// Unopened is how many entries are so.
	Unopened int `json:",omitempty"`
	// Undecided says that another device may have fixed the team, and that no history has shown this one whether it has.
	Undecided bool `json:",omitempty"`
	// Teams are those that had the conversation at the last return, by the newsroom's word.
	Teams format.Teams `json:",omitempty"`
}

// Sealing is where a device stands with a newsroom that seals.
type Sealing struct {
	Thread sealing.State
	// Unsigned is the thread's, which does not store it.
	Unsigned *[]sealing.Identity `json:",omitempty"`
	// Always says that the newsroom has never run unsealed.
	Always bool `json:",omitempty"`
	// Chosen says that the thread's team is no default: the person has named it here, or a history has.
	Chosen bool `json:",omitempty"`
	// MustChoose says that the readers may not be those whom the person means, so that they are to name the team.
	MustChoose bool `json:",omitempty"`
	// Unchecked says that a folder of version 4 may have overridden the team that another device chose. A return shows that.
	Unchecked bool `json:",omitempty"`
	// NextTeam is the team that the person has named since the newsroom denied the conversation.
	NextTeam *uint16 `json:",omitempty"`
	// Introduced is whom this session's introduction was sealed to.
	Introduced Reach `json:",omitempty"`
	Query      Query `json:",omitzero"`
	// Next is the position from which entries are being opened, and Reached the furthest that it has been.
	Next, Reached int `json:",omitempty"`
	// History is how many entries there were when the last return was welcomed.
	History int `json:",omitempty"`
	// Keys is the digest of the saved keys, and Judged that of those by which bad verdicts were last reconsidered.
	Keys, Judged uint64 `json:",omitempty"`
	// The positions of the first entry with a bad verdict, and of the first message and reply that were verified.
	FirstBad, FirstMessage, FirstReply *int `json:",omitempty"`
}

// A Query is an introduction that asks for a [format.Restriction]. Each run makes one in each session, and a new key list may call for another.
type Query struct {
	Run      string
	End      int64 `json:",omitempty"` // on the chat
	Answered bool  `json:",omitempty"`
}

// A Reach says who can open an introduction.
type Reach uint8

// The reaches.
const (
	ToNobody Reach = iota
	ToRecovery
	ToEditors
)

// Keys are what the network last said of a newsroom that seals. They let a folder be read with no session.
type Keys struct {
	Digest    uint64 // differs if any verdict could
	Address   Hash
	Recovery  sealing.Identity
	Converted time.Time `json:",omitzero"`
	List      []byte
	Began     time.Time
}

// kinds is the size of an array that is indexed by the kinds that this release knows. Index 0 serves all others.
const kinds = format.Document + 1

// An Entry is one item of the log. A message's or a reply's bytes are in a record of their own.
type Entry struct {
	Position int `json:"-"`
	ID       format.EntryID
	Kind     format.Kind
	Format   format.BodyFormat `json:",omitempty"`
	Refers   format.EntryID    `json:",omitempty"`
	Number   int
	Time     time.Time
	DayOnly  bool   `json:",omitempty"`
	Label    string `json:",omitempty"` // the application's own name for it
	// Foreign says that it came in a history: it was not written in this folder.
	Foreign bool `json:",omitempty"`
	// Saved says that it has been shown as saved, whatever has become of it since.
	Saved bool `json:",omitempty"`
	// Replaced says that a later entry was sent in its place.
	Replaced bool `json:",omitempty"`
	// Held says that another device may have sent the same, so that it waits for the person.
	Held bool `json:",omitempty"`
	// Late says that it came in a history after an earlier one had left something out.
	Late bool `json:",omitempty"`
	// Covering says that a message waits until the newsroom has heard of the documents before it.
	Covering bool      `json:",omitempty"`
	Document *Document `json:",omitempty"`
	// File is that of a reply which offers one. Its name is in the reply's text, and its Verdict says how the last download went.
	File *Document `json:",omitempty"`

	// Unopened says that it has come, and has yet to be given its Verdict.
	Unopened bool            `json:",omitempty"`
	Verdict  sealing.Verdict `json:",omitempty"`
	// Name and Parents are set if it is signed.
	Name    sealing.Name   `json:",omitzero"`
	Parents []sealing.Name `json:",omitempty"`
	// Repeated says that the newsroom has sent it twice in one session.
	Repeated bool `json:",omitempty"`
}

// A Document is the part of an entry that describes a file.
type Document struct {
	Name string
	Size int64
	// Hash is that of the bytes that are sent, and Original that of a sealed document before it was sealed.
	Hash     Hash
	Original Hash `json:",omitzero"`
	Sealed   bool `json:",omitempty"`
	// Fate is the newsroom's last word on it.
	Fate format.Fate `json:",omitzero"`
	// Offered says that its offer may have left, and Gone that all its bytes may have, with no word on them since.
	Offered bool `json:",omitempty"`
	Gone    bool `json:",omitempty"`
	// Withdrawn says that the person has cancelled it on this device.
	Withdrawn bool `json:",omitempty"`
}

// A Copy is the bytes of a document, or of an editor's file, in the outbox.
type Copy struct {
	File string
	Key  format.DocumentKey
	Size int64
	// Sealing is set until the document is first offered.
	Sealing CopySealing `json:",omitzero"`
}

// A CopySealing lets a copy be sealed again, if the newsroom's keys for documents change before it leaves.
type CopySealing struct {
	Recipients Hash     // their digest, even if there were none
	FileKey    [16]byte `json:",omitzero"` // age's
}

// An Upload is a document of which there is a copy.
type Upload struct {
	Position int
	Copy
	Stream uint32
	From   int64  `json:",omitempty"` // how many of its bytes the newsroom had before this session
	Start  int64  // where the rest starts on the stream; 0 until there is one
	Run    string // of the program that opened the stream
	// Reset says that it is cancelled, and keeps its turn until the newsroom has heard, or that would count one too many.
	Reset bool `json:",omitempty"`
}

// A Download is an editor's file, of which the copy has the first Saved bytes.
type Download struct {
	Position int
	Copy
	Saved int64 `json:",omitempty"`
	// Asked says that it has a Stream in this session.
	Asked  bool   `json:",omitempty"`
	Stream uint32 `json:",omitempty"`
}

// An Outbox tracks the source's messages from the log to the newsroom's disk.
type Outbox struct {
	Next    int      `json:",omitempty"` // entries before this position need no writing in this session
	Waiting int      `json:",omitempty"` // how many later ones do
	Flight  []Flight `json:",omitempty"`
}

// A Flight is a message that is written to the chat, and not yet saved.
type Flight struct {
	Position int
	End      int64
}

// A Cancel is a cancellation that the newsroom has yet to answer.
type Cancel struct {
	Position int
	Written  bool `json:",omitempty"` // in this session
}

// A Choice is how far one of the source's choices has got.
type Choice struct {
	Wanted bool           `json:",omitempty"`
	Shown  format.EntryID `json:",omitempty"`
	End    int64          `json:",omitempty"` // on this session's chat
	// Saved says that the newsroom has it, and Lasting that no restore could undo it.
	Saved   bool `json:",omitempty"`
	Lasting bool `json:",omitempty"`
}

// A Census is what a return has said so far of the entries that this device has.
type Census struct {
	// Asked is the position from which the newsroom was asked about the source's own.
	Asked  int `json:",omitempty"`
	Listed Set `json:",omitempty"` // in the history
	Stated Set `json:",omitempty"` // by a state
	Back   Set `json:",omitempty"` // listed, and absent until then
	// Previews is how many entries have come ahead of the history.
	Previews int `json:",omitempty"`
	// Spanned is how many IDs its states have named.
	Spanned int `json:",omitempty"`
	// Restored says that it has told of a restore which is new to this device.
	Restored bool `json:",omitempty"`
	// Trimmed says that it has had a [format.Trimmed].
	Trimmed bool `json:",omitempty"`
	// Gap is what it has left out so far.
	Gap *format.Gap `json:",omitempty"`
	// Order has the Listed entries, as they came.
	Order    Runs            `json:",omitempty"`
	Activity format.Activity `json:",omitzero"`
}

// A Preview says how many entries the device Had before it came.
type Preview struct{ Had int }

// Runs are positions in the log, in some order. Each run has those from one up to another.
type Runs [][2]int

// Polls number the times that the device has asked whether replies are waiting. A hello asks that too, and its welcome answers.
type Polls struct {
	Run string // of the program, which polls when it starts
	// First is the first of this run and this session.
	First, Wanted, Written, Answered uint32
	// Entries is how many there were at the last answer.
	Entries int `json:",omitempty"`
}

// Rivals are what other devices have sent since this one was last welcomed, until it has compared them with what waits here.
type Rivals struct {
	Shown Set `json:",omitempty"` // in a history, and whole
	// Sent says, by kind, that the newsroom has told of some, and Hidden that the history may have left those out.
	Sent, Hidden [kinds]bool `json:",omitzero"`
}

// Unshown counts the returns that have found something kept from this device, and says where in the log the last did.
type Unshown struct{ Returns, Position int }

// A Restore says that the newsroom has gone back to a backup, and where in the log this device heard of that.
type Restore struct {
	format.Restored
	Position int
}

// A Set has positions in the log, as bits.
type Set []byte

// Has reports whether a position is in the set.
func (s Set) Has(position int) bool {
	return position/8 < len(s) && s[position/8]&(1<<(position%8)) != 0
}

func (s *Set) add(position int) {
	for len(*s) <= position/8 {
		*s = append(*s, 0)
	}
	(*s)[position/8] |= 1 << (position % 8)
}

func (s Set) remove(position int) {
	if s.Has(position) {
		s[position/8] &^= 1 << (position % 8)
	}
}

// A ConversationID is the newsroom's name for a conversation, and a Hash is a SHA-256. Records have both in hexadecimal.
type (
	SessionID      [16]byte
	ConversationID [16]byte
	Hash           [32]byte
)

// MarshalText implements encoding.TextMarshaler.
func (id ConversationID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ConversationID) UnmarshalText(text []byte) error { return format.Unhex(id[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return format.Unhex(h[:], text) }
