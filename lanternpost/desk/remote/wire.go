// Package remote carries a desk's [screens.Store] and [filing.Vault] over HTTP, to the editors' program.
//
// A call is a POST of its one argument, as JSON, to [Path] and the method's name. The answer is one line of JSON, with
// the value and any problem, which a document's bytes follow. The handler decides nothing: the store checks each call.
// The client trusts nothing: an answer is bounded, and cannot set a field that is the program's own word.
package remote

import (
	"context"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

// Path is where a desk serves the [Handler].
const Path = "/api/store/"

// edition follows Path. It changes when a call does, in a way that the other end could not pass over.
const edition = "2/"

const (
	// Whoever has not signed in may send strangersRequest. largestRequest fits a batch of the longest messages.
	strangersRequest = 8 << 10
	largestRequest   = 4 << 20
	largestAnswer    = 64 << 20
)

// terms are what both ends know of a method.
type terms struct {
	name string
	// open says that it needs no sign-in.
	open bool
	// repeatable says that it does no harm for two desks to serve one call, in either order.
	repeatable bool
	// impatient says that a busy desk is not asked again. That is left to the caller.
	impatient bool
	// limit is the time that a desk gives it. Zero is no limit.
	limit time.Duration
}

// A method takes a Q, and gives an A.
type method[Q, A any] terms

type none = struct{}

func open[Q, A any](name string) method[Q, A] {
	return method[Q, A]{name: name, open: true, limit: screens.Patience}
}

func once[Q, A any](name string) method[Q, A] {
	return method[Q, A]{name: name, limit: screens.Patience}
}

func repeatable[Q, A any](name string) method[Q, A] {
	return method[Q, A]{name: name, repeatable: true, limit: screens.Patience}
}

var (
	signIn        = open[screens.Credentials, screens.Login]("SignIn")
	invited       = open[string, screens.Person]("Invited")
	join          = open[screens.Joining, screens.Login]("Join")
	who           = repeatable[none, screens.Person]("Who")
	signOut       = once[none, none]("SignOut")
	people        = repeatable[none, screens.People]("People")
	invite        = once[screens.Invitation, string]("Invite")
	changeAccount = once[screens.AccountChange, none]("ChangeAccount")
	handOver      = once[screens.HandOver, screens.Tally]("HandOver")
	audit         = repeatable[screens.AuditQuery, screens.AuditPage]("Audit")
	survey        = repeatable[screens.Window, []screens.Leavings]("Survey")
	purge         = method[screens.Purge, screens.Purged]{name: "Purge"}

	list           = repeatable[screens.ListRequest, screens.Page]("List")
	look           = repeatable[screens.Looking, conversation]("Look")
	shown          = once[screens.Shown, none]("Shown")
	answering      = repeatable[screens.Target, none]("Answering")
	submit         = repeatable[screens.Submission, []int]("Submit")
	attach         = method[screens.Submission, []int]{name: "Attach", repeatable: true} // the file's bytes follow its argument
	change         = once[screens.Change, none]("ChangeSeen")
	changeSigned   = repeatable[screens.Change, none]("ChangeSigned") // its audience entry is filed once
	remove         = once[screens.Target, none]("DeleteSeen")
	bulk           = once[screens.Bulk, screens.Tally]("BulkSeen")
	document       = method[screens.Part, tipline.Document]{name: "Document", repeatable: true}
	deleteDocument = once[screens.Part, none]("DeleteDocument")
	beginExport    = repeatable[screens.Target, string]("BeginExport")
	endExport      = repeatable[exportEnd, none]("EndExport")

	keyStore      = repeatable[none, filing.KeyStore]("KeyStore")
	addToKeyStore = repeatable[filing.KeyStore, none]("AddToKeyStore")
	publishList   = repeatable[publication, none]("PublishList")
	renewList     = method[[]byte, none]{name: "RenewList", open: true, repeatable: true, limit: screens.Patience}
	logs          = repeatable[[]filing.From, []log]("Logs")
	changesNow    = repeatable[string, filing.Changes]("ChangesNow")
	// A program always has one of these open, so its short limit finds a desk that hangs.
	changes = method[string, filing.Changes]{name: "Changes", repeatable: true, limit: 2 * filing.ChangesWait}
)

type answer[A any] struct {
	Value   A
	Problem screens.Problem `json:",omitzero"`
}

// ticketHeader carries a caller's Ticket.
const ticketHeader = "Lanternpost-Ticket"

func withTicket(ctx context.Context, ticket string) context.Context {
	caller := screens.CallerOf(ctx)
	caller.Ticket = ticket
	return screens.WithCaller(ctx, caller)
}

type exportEnd struct {
	ID    tipline.ID
	Whole bool
}

type publication struct{ Signed, Personnel []byte }

// An entry has what the JSON of a [tipline.Entry] leaves out, and a desk may say.
type entry struct {
	Entry      tipline.Entry
	ID, Refers tipline.EntryID `json:",omitempty"`
	Format     tipline.Format  `json:",omitempty"`
	Delivery   wick.Delivery   `json:",omitempty"`
	Unseen     bool            `json:",omitempty"`
}

func pack(entries []tipline.Entry) (packed []entry) {
	for _, e := range entries {
		packed = append(packed, entry{e, e.EntryID, e.Refers, e.Format, e.Delivery, e.Unseen})
	}
	return packed
}

func unpack(packed []entry) (entries []tipline.Entry) {
	for _, p := range packed {
		e := p.Entry
		e.EntryID = p.ID
		e.Refers = p.Refers
		e.Format = p.Format
		e.Delivery = p.Delivery
		e.Unseen = p.Unseen
		entries = append(entries, e)
	}
	return entries
}

type conversation struct {
	Conversation screens.Conversation
	Items        []entry
}

type log struct {
	Log                filing.Log
	Entries, Documents []entry `json:",omitempty"`
}
