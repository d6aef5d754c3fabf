package peer

import "errors"

// A Code is the number under which an error travels. A number is never given another meaning, and
// one that a node does not know is taken for [Failed].
type Code int

const (
	Failed    Code = 1 // for a reason that only the text tells
	NotReady  Code = 2 // the node is starting or stopping: ask another
	NoMethod  Code = 3 // the node does not serve the method, or not yet: ask another
	NotOwner  Code = 4 // the shard is not this node's: ask its next owner
	TooLarge  Code = 5 // the request or the answer exceeds MaxBody
	NoSession Code = 6
	HasData   Code = 7 // a restore was refused
	Late      Code = 8 // a Gate refused the ticket, and the text is its stamp
)

var (
	ErrNotReady = &Error{NotReady, "this node is starting or stopping"}
	ErrTooLarge = &Error{TooLarge, "too much for one call between nodes"}
)

// An Error is a node's considered answer, as opposed to a failure to reach it.
type Error struct {
	Code Code
	Text string
}

func (e *Error) Error() string { return e.Text }

// Is matches by number, so that errors.Is works on an error that has come from another node.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code && e.Code != Failed
}

// numbered returns err as it travels: with its whole text, and the number of the Error that it wraps.
func numbered(err error) *Error {
	code := Failed
	if e, ok := errors.AsType[*Error](err); ok {
		code = e.Code
	}
	return &Error{code, err.Error()}
}

// Settled reports whether a call with this outcome is over. If not, another node may do better.
func Settled(err error) bool {
	e, answered := errors.AsType[*Error](err)
	if !answered {
		return err == nil
	}
	return e.Code != NotReady && e.Code != NoMethod && e.Code != NotOwner
}
