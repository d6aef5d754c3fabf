package screens

import (
	"errors"
	"net/http"
)

// A Problem is an error in words for an editor, which say what to do next. Two are the same if they are equal.
type Problem struct {
	Status int // HTTP's
	Text   string
}

func (p Problem) Error() string { return p.Text }

// Refusal returns a problem.
func Refusal(status int, text string) Problem { return Problem{status, text} }

// BadInput returns a problem with what the editor gave.
func BadInput(text string) Problem { return Problem{http.StatusBadRequest, text} }

// StatusUntold is that of a change to an account which is done in one cell, and not in all, or not in the archive.
const StatusUntold = http.StatusAccepted

// Untold reports whether an error has [StatusUntold].
func Untold(err error) bool {
	p, _ := errors.AsType[Problem](err)
	return p.Status == StatusUntold
}

// The problems that both the screens and a [Store] know.
var (
	ErrNoPage    = Problem{http.StatusNotFound, "There is nothing at this address. It may have been deleted, have expired, or be restricted to other editors."}
	ErrNotAdmin  = Problem{http.StatusForbidden, "This is for administrators. Ask one of them."}
	ErrChanged   = Problem{http.StatusConflict, "An editor has changed this conversation since you were shown it, or it is gone and its source has begun another. Look at it again."}
	ErrSignedOut = Problem{http.StatusUnauthorized, "You are signed out. Sign in again in another tab, then retry."}
	ErrNoNews    = Problem{http.StatusServiceUnavailable, "The desk cannot tell whether anything is new. The inbox says why."}
)
