package filing

import (
	"errors"
	"fmt"
	"time"
)

const (
	// MaxName is the most bytes in an id, a label or an editor's name.
	MaxName = 64
	// MaxBatch of the longest messages are well within one write to the store.
	MaxBatch = 16
	// MaxEditors is the most that a conversation can be restricted to, and MaxLabels the most labels that it can have.
	// Both keep its head small.
	MaxEditors = 16
	MaxLabels  = 12
)

// Busy refuses a reply for now, because others are queueing. Nothing was saved.
type Busy struct{ RetryAfter time.Duration }

func (b Busy) Error() string {
	return fmt.Sprintf("the newsroom has more replies than it can deliver: send this again in %v", b.RetryAfter.Round(time.Second))
}

// The newsroom's refusals. Test for them with [errors.Is].
var (
	// ErrNotFound means that there is no such conversation or document.
	ErrNotFound = errors.New("not found: it may have been deleted")
	// ErrChanged refuses a request whose conversation is no longer as its editor was shown it.
	ErrChanged = errors.New("the conversation has changed since it was shown: look at it again")
	// ErrIDTaken refuses a message whose ID another text has.
	ErrIDTaken = errors.New("another message in this conversation has that id: send this one under a new id")
	// ErrShutOut refuses an assignee whom the conversation does not admit.
	ErrShutOut = errors.New("the conversation is restricted to other editors: add this one to them first, or to the team that its source chose")
	// ErrDamaged means that a document was not received whole, or has been altered since.
	ErrDamaged = errors.New("the document is incomplete or does not match its hash: ask the source to send it again")

	ErrManyLabels  = fmt.Errorf("a conversation takes up to %d labels: remove one first", MaxLabels)
	ErrManyEditors = fmt.Errorf("a conversation can be restricted to %d editors at most: name fewer", MaxEditors)
	ErrLongName    = fmt.Errorf("an id, a label or a name holds up to %d bytes: shorten it", MaxName)
	ErrLargeBatch  = fmt.Errorf("a batch holds up to %d messages: send the rest once these are saved", MaxBatch)
	ErrManyLogs    = fmt.Errorf("one request takes up to %d conversations: ask for fewer", MaxLogs)

	// ErrSealed refuses a plain message in a sealed newsroom, unless it is a reply to a source that has no key.
	ErrSealed = errors.New("this newsroom seals its messages: send this one through lanternpost-editor")
	// ErrTooSoon refuses a note or a change of readers while [Summary.AwaitsFirstEntry].
	ErrTooSoon = errors.New("this source has yet to write, and its first message says which team reads: add notes and restrictions after that")
	// ErrBadSeal refuses a sealed message whose kind, ID or body cannot be right.
	ErrBadSeal = errors.New("that is not a sealed entry: get the latest lanternpost-editor")
	// ErrBadKeys refuses what does not belong in the [KeyStore]. It comes with the reason.
	ErrBadKeys = errors.New("the newsroom does not take those keys")
)
