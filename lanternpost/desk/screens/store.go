package screens

import (
	"context"
	"errors"
	"io"

	"example.org/wick/lanternpost/tipline"
)

// A Store is what the screens show and change: a desk, or the editors' program in front of one.
//
// Each call is that of the context's [Caller]. The desk checks the sign-in, the role and any restriction, and keeps the
// audit log, so nothing above this line can be a way round them. An error that is fit for an editor is a [Problem].
type Store interface {
	Accounts
	Conversations
	// Masthead is what the root has signed of the newsroom. Exports are sealed to its keys.
	Masthead(context.Context) (tipline.Masthead, error)
}

// Accounts is the part of a [Store] in which nothing is sealed.
type Accounts interface {
	// Who returns the caller, or [ErrSignedOut]. Every request begins with it.
	Who(context.Context) (Person, error)
	SignIn(context.Context, Credentials) (Login, error)
	SignOut(context.Context) error
	// Invited returns the Name and the Version of the account that an invitation would set up.
	Invited(ctx context.Context, invitation string) (Person, error)
	// Join sets it up. If it has, the login has its Editor even beside an error, and perhaps a good Token.
	Join(context.Context, Joining) (Login, error)
	People(context.Context) (People, error)
	// Invite returns the path of a new invitation.
	Invite(context.Context, Invitation) (string, error)
	ChangeAccount(context.Context, AccountChange) error
	HandOver(context.Context, HandOver) (Tally, error)
	Audit(context.Context, AuditQuery) (AuditPage, error)
	Survey(context.Context, Window) ([]Leavings, error)
	Purge(context.Context, Purge) (Purged, error)
}

// Conversations is the part of a [Store] that the editors' program seals, opens and indexes.
type Conversations interface {
	List(context.Context, ListRequest) (Page, error)
	// Look returns a stretch of a conversation, once the reading is in the audit log.
	Look(context.Context, Looking) (*Conversation, error)
	// Shown marks as read what a person has just been shown.
	Shown(context.Context, Shown) error
	// Answering lets the other editors see, for a few seconds, that this one is writing a reply.
	Answering(context.Context, Target) error
	// Submit saves messages, and returns their positions: after an error, of those that were taken.
	Submit(context.Context, Submission) ([]int, error)
	Change(context.Context, Change) error
	Delete(context.Context, Target) error
	// Bulk goes on past the conversations that refuse it.
	Bulk(context.Context, Bulk) (Tally, error)
	// Document has read the first byte before it returns. The reader works until the context ends.
	Document(context.Context, Part) (tipline.Document, io.ReadCloser, error)
	DeleteDocument(context.Context, Part) error
	// Export puts an export in the audit log, and runs pack, which calls Look and Document with the context that it is given.
	Export(ctx context.Context, t Target, pack func(context.Context) error) error
}

// ErrPackedElsewhere, from an export's pack, has a desk leave the outcome open. The context that pack was given has a
// Ticket, and a second call of Export with that gives the outcome.
var ErrPackedElsewhere = errors.New("the export is packed by an editors' program")

// A Caller is who makes a call.
type Caller struct {
	Token string
	From  string // the address, as the desk itself sees it
	// Operator lets the token be a signature by the desk's key, for a survey or a purge.
	Operator bool
	// Ticket is a desk's word that the call is part of an export: see [ErrPackedElsewhere].
	Ticket string
}

type callerKey struct{}

// WithCaller returns a context in which calls are c's.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// CallerOf returns what [WithCaller] was given, or a stranger.
func CallerOf(ctx context.Context) Caller {
	c, _ := ctx.Value(callerKey{}).(Caller)
	return c
}
