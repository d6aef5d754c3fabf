package lanternpost

import (
	"errors"
	"time"

	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/tipline"
)

// Test for these with [errors.Is].
var (
	ErrEmpty    = tipline.ErrEmpty
	ErrTooLong  = tipline.ErrTooLong
	ErrTooLarge = errors.New("a document may be up to 16 GiB, which is all that one conversation takes")
	ErrBadName  = tipline.ErrBadName
	// ErrUnsealed means that the newsroom has named no key to seal to.
	ErrUnsealed = tipline.ErrUnsealed
	// ErrNoFile means that an entry offers no file that can be fetched, or that this device does not have all of it.
	ErrNoFile = device.ErrNoFile
	// ErrFull means that the source has written all that one conversation takes.
	ErrFull = tipline.ErrFull
	// ErrUnknown is the newsroom's answer to a return with a codename that it does not know. It is never one
	// that an earlier run was given. It is an [UnknownError] where that can say more.
	ErrUnknown = device.ErrUnknown
	// ErrNotTaken comes with [wick.ErrFailed], if the session has failed before the newsroom answered its hello. An earlier release's newsroom does that.
	ErrNotTaken = errors.New("the newsroom did not take this session, and may be busy or run an earlier release: try again later")
	// ErrReturning means that the history is still on its way back, and must be awaited.
	ErrReturning = device.ErrReturning
	// ErrVoid means that the codename is void, or that [Conversation.Void] has been asked for, so nothing may follow.
	ErrVoid = device.ErrVoid
	// ErrVoidingStopped means that a voiding was given up, because a message could not go before it. Call
	// [Conversation.ChooseTeam], then [Conversation.Resend] if the message is still to go, and void again.
	ErrVoidingStopped = errors.New("the codename is not void, because a message is still unsent: choose who is to read, send it again, then void again")
	// ErrMissing means that nothing is on its way, but that an entry which was written on this device has never arrived.
	// It lasts until each such entry is sent again or cancelled.
	ErrMissing = errors.New("something that was written on this device has not arrived: look at the history, and send it again")
	// ErrTooLate means that there is nothing left to cancel.
	ErrTooLate = device.ErrTooLate
	// ErrNoCopy means that a document can be sent again only from its original.
	ErrNoCopy = device.ErrNoCopy
	// ErrChooseTeam means that this device cannot tell whom the source chose, or that the conversation's readers are
	// not those who were chosen here. Call [Conversation.ChooseTeam] first.
	ErrChooseTeam = device.ErrChooseTeam
	// ErrTeamFixed means that something has been written to another team.
	ErrTeamFixed = device.ErrTeamFixed
	// ErrOtherTeam is an [ErrTeamFixed] from a device that cannot tell which team that was.
	ErrOtherTeam = device.ErrOtherTeam
	// ErrNoSuchTeam means that a team is not among [Readers.Teams].
	ErrNoSuchTeam = device.ErrNoSuchTeam
)

// An UnknownError is [ErrUnknown], with what the newsroom has said of the cause.
type UnknownError struct {
	// Restored is the last day on which the newsroom was restored from a backup, or zero.
	Restored time.Time
	// Voided says that the codename of the conversation that this device has was voided.
	Voided bool
}

func (*UnknownError) Error() string { return ErrUnknown.Error() }
func (*UnknownError) Unwrap() error { return ErrUnknown }
