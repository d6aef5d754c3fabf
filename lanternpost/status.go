package lanternpost

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// A Status is a conversation at one instant.
type Status struct {
	// Session is its session's, and Err is what [wick.Session.Err] gives. One that is being replaced counts as opening.
	Session wick.Status
	Err     error
	// ID is what editors know the conversation by. It is zero until the newsroom has welcomed this device.
	ID ID
	// Ready says that the newsroom has welcomed this session. Unknown is set if it has said since [Open] that it has
	// no such conversation, or has ever said that the codename is void.
	Ready   bool
	Unknown *UnknownError
	// CaughtUp says that the history has every reply that the newsroom had when [Open] was called, or this session began. That is the newsroom's word.
	CaughtUp bool
	// Returning says that a return is under way.
	Returning bool
	// Lost and Unavailable say that the last return left some of the history out: because the newsroom
	// has lost it, or cannot read it just now. In that case a later return brings it.
	Lost, Unavailable bool
	// Stored says that it left out what is from before the newsroom sealed, which only editors can open now.
	Stored bool
	// Readers is nil unless the newsroom seals messages.
	Readers *Readers
	// Restored is the day on which the newsroom was last restored from a backup, if that may have cost this conversation anything.
	// RestoredAt is how many entries this device had when it was told.
	Restored   time.Time
	RestoredAt int
	// Withholding says that this device has chosen no history, or heard of that, and Withheld that the newsroom has confirmed the choice.
	Withholding, Withheld bool
	// Unshown counts the returns which have found that another device has sent or fetched something, which that choice keeps from this one.
	// UnshownAt is how many entries this device had at the last.
	Unshown, UnshownAt int
	// Voiding says that a voiding has been asked for here, and Voided that it is certain.
	Voiding, Voided bool
	// VoidingStopped says that the last voiding ended in [ErrVoidingStopped], and that no team has been chosen since.
	VoidingStopped bool
	// Cancelling has the positions of the documents whose cancellation the newsroom has yet to answer.
	Cancelling []int
}

// Status needs no network. If the session can no longer save, only Session and Err are set.
func (c *Conversation) Status(ctx context.Context) (status Status) {
	var session *wick.Session
	var unanswered bool
	err := c.look(ctx, func(d *device.Device, tx *wick.Tx) error {
		session = tx.Session()
		unanswered = d.Unanswered()
		status = statusOf(d)
		status.Readers = readersOf(d, c.trustNow(d, tx.Card()))
		status.Session = c.statusOf(tx)
		return nil
	})
	switch {
	case err != nil:
		status.Session = c.Session().Status()
		status.Err = c.Session().Err()
	case isOver(status.Session):
		status.Err = explainEnd(session.Err(), unanswered)
	}
	return status
}

func explainEnd(err error, unanswered bool) error {
	if unanswered && errors.Is(err, wick.ErrFailed) {
		return fmt.Errorf("%w: %w", ErrNotTaken, err)
	}
	return err
}

func statusOf(d *device.Device) Status {
	status := Status{
		ID: ID(d.Conversation), Ready: d.Stage == device.Ready && !d.OpeningHistory(),
		Returning: d.Returning() || d.Stage == device.Ready && d.OpeningHistory(),
		Stored:    d.Gap != nil && d.Gap.Stored,
		Lost:      d.Gap != nil && !d.Gap.Unavailable && !d.Gap.Stored, Unavailable: d.Gap != nil && d.Gap.Unavailable,
		Withheld: d.WithheldForGood(), Voiding: d.Choices[format.Void].Wanted, Voided: d.Voided(), VoidingStopped: d.VoidingStopped,
	}
	if d.Stage == device.Unknown || d.Denied() && d.Denial.Voided {
		status.Unknown = unknownError(d.Denial)
	}
	status.CaughtUp = d.CaughtUp()
	status.Withholding = d.Choices[format.NoHistory].Wanted
	if d.Unshown != nil {
		status.Unshown = d.Unshown.Returns
		status.UnshownAt = d.Unshown.Position
	}
	if d.Restore != nil {
		status.Restored = d.Restore.Day
		status.RestoredAt = d.Restore.Position
	}
	for _, cancel := range d.Cancels {
		status.Cancelling = append(status.Cancelling, cancel.Position)
	}
	return status
}

// ID returns what editors know the conversation by, once [Conversation.WaitReady] has returned nil.
func (c *Conversation) ID() ID { return c.Status(c.life).ID }

// HistoryGaps returns [Status.Lost] and [Status.Unavailable].
func (c *Conversation) HistoryGaps(ctx context.Context) (lost, unavailable bool, err error) {
	status, err := c.deviceStatus(ctx)
	return status.Lost, status.Unavailable, err
}

func (c *Conversation) deviceStatus(ctx context.Context) (status Status, err error) {
	err = c.look(ctx, func(d *device.Device, _ *wick.Tx) error {
		status = statusOf(d)
		return nil
	})
	return status, err
}
