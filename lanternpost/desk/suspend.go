package desk

// After a stale restore, nothing says who has been removed since. So every account is suspended, and every earlier
// invitation is void. Each editor stays the same person, and comes back with a new invitation.

import (
	"context"
	"errors"
	"strings"
	"time"

	"example.org/wick/intake"
)

const suspensionKey = "desk-suspension"

// A suspension is the latest.
type suspension struct {
	// Restore is the [newsroom.Newsroom.Suspended] that it answers.
	Restore time.Time
	// Since is the time before which no account or invitation is good.
	Since time.Time
}

// suspended returns that time. It is mostly zero.
func (d *Desk) suspended(ctx context.Context) (time.Time, error) {
	last, _, err := load[suspension](ctx, d, suspensionKey)
	return last.Since, err
}

// noteSuspension saves one for the last stale restore, unless another node has. It is later than every account, whatever the clocks say.
func (d *Desk) noteSuspension(ctx context.Context, here staff) (suspension, error) {
	last, e, err := load[suspension](ctx, d, suspensionKey)
	if err != nil || last.Restore.Equal(d.room.Suspended()) {
		return last, err
	}
	last = suspension{d.room.Suspended(), d.now()}
	for key, value := range here {
		if changed := decoded[account](value).Changed; strings.HasPrefix(key, accountPrefix) && !changed.Before(last.Since) {
			last.Since = changed.Add(time.Nanosecond)
		}
	}
	e.Value = encoded(last)
	err = d.node.Swap(ctx, e)
	if errors.Is(err, intake.ErrConflict) {
		return d.noteSuspension(ctx, here)
	}
	return last, err
}

// suspendAccounts takes their secrets from the accounts that are older than the latest suspension, before this node lets anyone in.
func (d *Desk) suspendAccounts(ctx context.Context) error {
	if d.room.Suspended().IsZero() || d.suspensionMade.Load() {
		return nil
	}
	here, err := d.staffHere(ctx)
	if err != nil {
		return err
	}
	last, err := d.noteSuspension(ctx, here)
	if err != nil {
		return err
	}
	since := last.Since
	news := staff{}
	for key, value := range here {
		if a := decoded[account](value); strings.HasPrefix(key, accountPrefix) && a.held() && a.Changed.Before(since) {
			a.changeSecretsAt(since)
			news[key] = encoded(a.withoutSecrets())
		}
	}
	if len(news) > 0 {
		d.cfg.Log.Warn("this cell was restored from a stale copy, so every account is suspended: " +
			"run `lanternpost-desk invite` for an administrator, who can then invite the others")
	}
	_, err = d.merge(ctx, news)
	d.suspensionMade.Store(err == nil)
	return err
}
