package filing

import (
	"context"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/tipline"
)

// A Vault is what an editors' program needs of a sealed newsroom, beside what the desk's own pages do.
// Each method acts for the context's editor.
type Vault interface {
	// KeyStore returns all of it.
	KeyStore(ctx context.Context) (KeyStore, error)
	// AddToKeyStore adds what the store lacks. It passes over personnel of which it has no list, and the List itself.
	// Wraps of the keys in that List, if it is the latest, are taken even from an account that has stored all that it may.
	AddToKeyStore(ctx context.Context, more KeyStore) error
	// PublishList saves a key list that the enrolment key has signed, with its personnel, and has the authorities publish it.
	// It does not wait for them. A list that is not the latest changes nothing.
	PublishList(ctx context.Context, signed, personnel []byte) error
	// Changes returns what has changed since a cursor. It waits up to [ChangesWait] if nothing has.
	// Any cursor that it cannot go on from, such as the empty one, begins a census.
	Changes(ctx context.Context, cursor string) (Changes, error)
	// ChangesNow does not wait for news. Each cell first learns all that it had saved when the call began.
	ChangesNow(ctx context.Context, cursor string) (Changes, error)
	// Logs returns one Log for each of up to [MaxLogs] conversations, in the same order.
	Logs(ctx context.Context, wanted []From) ([]Log, error)
}

const (
	// ChangesWait is the longest that [Vault.Changes] waits for news.
	ChangesWait = 5 * time.Second
	// MaxLogs is the most conversations in one call of [Vault.Logs].
	MaxLogs = 256
)

// A KeyStore is what the desks keep for editors' programs. Nothing in it is secret, or to be believed on a desk's word.
type KeyStore struct {
	// List is the latest key list that a desk was given, as it was signed. It may be empty after a restore.
	List []byte `json:",omitempty"`
	// Personnel has that of the List first, and then those of a few earlier lists, one of which a view may still have.
	Personnel  [][]byte    `json:",omitempty"`
	Wraps      []Wrap      `json:",omitempty"`
	Applicants []Applicant `json:",omitempty"`
}

// A Wrap is a team's seed, encrypted to one identity. Several may have the same Key and To, and not all need open.
type Wrap struct {
	Key    [8]byte  // the ID of the team's key
	To     [16]byte // a fingerprint
	Sealed []byte
}

// An Applicant is the identity that an account's program last left at the desk. It stays there after it is enrolled.
type Applicant struct {
	// Account is the editor's ID. An editor can add only their own, and any other is passed over.
	Account  string
	Identity [64]byte
	// Time is set by the newsroom.
	Time time.Time `json:",omitzero"`
}

// Changes names conversations that may have changed. [Vault.Logs] says how.
//
// A census names every conversation that the editor may see, in no useful order, over as many answers as it takes.
type Changes struct {
	Cursor  string
	Changed []Changed `json:",omitempty"`
	// Begins says that a census begins with this answer, in place of any that has not ended.
	// Ends says that it ends with this one. What no answer has named since it began is most likely gone.
	Begins, Ends bool `json:",omitempty"`
	// Silent names the cells that did not answer. No census ends until they have.
	Silent []int `json:",omitempty"`
	// Current names the cells that have no further change to tell. More says that one which answered has, or has more of a census.
	Current []wick.Cell `json:",omitempty"`
	More    bool        `json:",omitempty"`
	// Keys changes whenever the [KeyStore] does.
	Keys string
}

// Changed names one conversation.
type Changed struct {
	ID tipline.ID
	// Stamp is as in a [Log], which need not be fetched again if it has the same. It is zero if the conversation seems gone.
	Stamp uint64 `json:",omitempty"`
	// Active is as in its [Place].
	Active int64     `json:",omitempty"`
	Cell   wick.Cell `json:",omitempty"`
	// Shredded rises whenever one of its documents is deleted.
	Shredded int32 `json:",omitempty"`
}

// From asks for a conversation's summary, and its entries from a position on.
type From struct {
	ID       tipline.ID
	Position int
}

// A Log is a conversation as it is saved. Its entries have no Delivery.
type Log struct {
	// Gone says that it is deleted, or that the editor may not see it. Silent says that its cell did not answer.
	// With either, only the summary's ID is set.
	Gone, Silent bool `json:",omitempty"`
	Summary      Summary
	// Stamp is a checksum of the summary. It also changes when a document gets its verdict or is deleted.
	Stamp uint64
	// Shredded is as in [Changed].
	Shredded int32 `json:",omitempty"`
	// Entries may stop short of the summary's count, so that one answer stays small: ask for the rest.
	// One of the kind Unavailable is to be asked for again.
	Entries []tipline.Entry `json:",omitempty"`
	// Documents has the present state of those before the position that was asked for, with no Time or Text.
	Documents []tipline.Entry `json:",omitempty"`
}
