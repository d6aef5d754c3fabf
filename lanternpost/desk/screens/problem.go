package screens

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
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

const busyWords = "The newsroom has more replies than it can deliver just now. Send this one again in %d s."

func busy(seconds int) Problem {
	return Problem{http.StatusServiceUnavailable, fmt.Sprintf(busyWords, seconds)}
}

// RetryAfter returns how long to wait, if an error is the problem of a [filing.Busy] newsroom, and otherwise zero.
func RetryAfter(err error) time.Duration {
	p, _ := errors.AsType[Problem](err)
	var seconds uint8
	fmt.Sscanf(p.Text, busyWords, &seconds)
	if p != busy(int(seconds)) {
		return 0
	}
	return time.Duration(seconds) * time.Second
}

// The problems that both the screens and a [Store] know.
var (
	ErrNoPage       = Problem{http.StatusNotFound, "There is nothing at this address. It may have been deleted, have expired, or be restricted to other editors. An old conversation also gets a new ID when its source voids the codename."}
	ErrNotAdmin     = Problem{http.StatusForbidden, "This is for administrators. Ask one of them."}
	ErrChanged      = Problem{http.StatusConflict, "An editor has changed this conversation since you were shown it, or it is gone and its source has begun another. Look at it again."}
	ErrIDTaken      = Problem{http.StatusConflict, "Another message in this conversation has that id. Send this one under a new id."}
	ErrUnseen       = Problem{http.StatusPreconditionRequired, "Nothing was done. To delete a conversation or a document, to change who may read it, or to undo how it was filed, read it first, and name its version: ?version=V."}
	ErrSignedOut    = Problem{http.StatusUnauthorized, "You are signed out. Sign in again in another tab, then retry."}
	ErrSealed       = Problem{http.StatusConflict, "This newsroom seals its messages, so its desk cannot write, search, restrict or export them. Do that through lanternpost-editor, on your own computer."}
	ErrTooSoon      = Problem{http.StatusConflict, "This source has yet to write, and its first message says which team reads. Add notes and restrictions after that."}
	ErrFileSize     = Problem{http.StatusRequestEntityTooLarge, "A file for a source holds up to 100 MB, since all of it must cross the mix network to the source's own device. Send a smaller one."}
	ErrNoID         = BadInput("Give the message an id of your own, so that a retry is delivered once.")
	ErrArchive      = Problem{http.StatusServiceUnavailable, "The place where documents are kept is down, or has lost this one. Try again; if this goes on, tell your operator."}
	ErrStoppedShort = Problem{http.StatusServiceUnavailable, "It stopped short. Try again."}
	ErrNoNews       = Problem{http.StatusServiceUnavailable, "The desk cannot tell whether anything is new. The inbox says why."}
)

// Explain turns any error into a problem. It logs one that has no words of its own.
func Explain(err error, log *slog.Logger) Problem {
	if p, ok := errors.AsType[Problem](err); ok {
		return p
	}
	if errors.Is(err, filing.ErrNotFound) {
		return ErrNoPage
	}
	if errors.Is(err, filing.ErrChanged) {
		return ErrChanged
	}
	if errors.Is(err, filing.ErrSealed) {
		return ErrSealed
	}
	if errors.Is(err, filing.ErrTooSoon) {
		return ErrTooSoon
	}
	if errors.Is(err, filing.ErrBadKeys) {
		return sentence(err)
	}
	if errors.Is(err, filing.ErrIDTaken) {
		return ErrIDTaken
	}
	if errors.Is(err, tipline.ErrAttachmentSize) {
		return ErrFileSize
	}
	if b, ok := errors.AsType[filing.Busy](err); ok {
		return busy(int(b.RetryAfter.Round(time.Second) / time.Second))
	}
	if silent, ok := errors.AsType[Silence](err); ok {
		return Problem{http.StatusServiceUnavailable, "This needs " + silent.Names() + " of the newsroom, which did not answer. It is safe to try again; if this goes on, tell your operator."}
	}
	for _, known := range []error{tipline.ErrEmpty, tipline.ErrTooLong, tipline.ErrFull, tipline.ErrBadName, filing.ErrLongName, filing.ErrManyLabels, filing.ErrLargeBatch, filing.ErrDamaged,
		filing.ErrManyEditors, filing.ErrShutOut, filing.ErrBadSeal} {
		if errors.Is(err, known) {
			return sentence(known)
		}
	}
	if !errors.Is(err, context.Canceled) {
		log.Warn("a request failed", "err", err)
	}
	return Problem{http.StatusServiceUnavailable, "The newsroom's cluster did not answer. It is safe to try again; if this goes on, tell your operator."}
}

func sentence(refusal error) Problem {
	text := refusal.Error()
	return BadInput(strings.ToUpper(text[:1]) + text[1:] + ".")
}
