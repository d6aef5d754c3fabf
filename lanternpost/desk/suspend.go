package desk

// If a restore finds no memo, or one that may not be whole, nothing says who has been removed since its backup. So every account is suspended, and
// every earlier invitation is void. Each editor stays the same person, and comes back with a new invitation.

import (
	"context"
	"strings"
	"time"
)

const eraKey = "desk-era"

// An eraNote names the latest era whose accounts are known to be sound.
type eraNote struct {
	Era uint64 // zero in a spool from before there were memos
	// Suspended is when a restore last found no memo, if one has.
	Suspended time.Time `json:",omitzero"`
}

// restoredSince reports whether the cell has been restored since its accounts were last known to be sound. The
// newsroom's word stands in for a note that an earlier release did not leave.
func (d *Desk) restoredSince(ctx context.Context, memosWait bool) (bool, error) {
	note, e, err := load[eraNote](ctx, d, eraKey)
	if e.Value == nil {
		return memosWait, err
	}
	return note.Era != 0 && note.Era != d.node.Era(), err
}

// noteEra saves that the present era has been seen to, unless another node has.
func (d *Desk) noteEra(ctx context.Context, suspend bool) error {
	note, e, err := load[eraNote](ctx, d, eraKey)
	if err != nil || e.Value != nil && note.Era == d.node.Era() {
		return err
	}
	note.Era = d.node.Era()
	if suspend {
		note.Suspended = d.now()
	}
	e.Value = encoded(note)
	return d.swap(ctx, e)
}

// suspended returns the time before which no account or invitation is good. It is mostly zero.
func (d *Desk) suspended(ctx context.Context) (time.Time, error) {
	note, _, err := load[eraNote](ctx, d, eraKey)
	return note.Suspended, err
}

// suspendAccounts takes their secrets from the accounts that are older than the latest suspension. Any node may do so, at any time.
func (d *Desk) suspendAccounts(ctx context.Context) error {
	since, err := d.suspended(ctx)
	if err != nil || since.IsZero() {
		return err
	}
	here, err := d.staffHere(ctx)
	if err != nil {
		return err
	}
	news := staff{}
	for key, value := range here {
		if a := decoded[account](value); strings.HasPrefix(key, accountPrefix) && a.held() && a.Changed.Before(since) {
			a.changeSecretsAt(since)
			news[key] = encoded(a.withoutSecrets())
		}
	}
	if len(news) > 0 {
		d.cfg.Log.Warn("this cell was restored, and no memo says who was removed since its backup, so every account is suspended: " +
			"run `lanternpost-desk invite` for an administrator, who can then invite the others")
	}
	_, err = d.merge(ctx, news)
	return err
}
