package archiver

// A recovery's side of the [archivelog.Lease]: the proof that the earlier cluster confirms no more.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

// Authorities tell a recovery about the cell that it would replace.
type Authorities interface {
	// AwaitQuiet returns nil once they prove that the cell has had a break in hearing them. It fails with
	// [archivelog.ErrAlive] if one hears the cell, or has since an earlier call, and otherwise with [archivelog.ErrUnproven].
	AwaitQuiet(context.Context) error
	// RanOn returns when they last heard the cell, if their answers put that well after an instant, and otherwise zero.
	RanOn(end time.Time) time.Time
	// EndedAt reports that they had heard the cell, and did not hear it well after an instant.
	EndedAt(end time.Time) bool
}

// checkBeforeWaiting begins the wait of [archivelog.WordLasts]. The next check fails if the authorities have heard the cell meanwhile.
func (r *recovery) checkBeforeWaiting(ctx context.Context, listings []archivelog.Listing) error {
	err := r.checkStopped(ctx, listings)
	if err == nil && r.Waiting != nil {
		r.Waiting()
	}
	return err
}

// checkStopped comes before the first claim, so that a refusal changes nothing.
func (r *recovery) checkStopped(ctx context.Context, listings []archivelog.Listing) error {
	if err := r.awaitQuiet(ctx); err != nil {
		return err
	}
	if !r.Whole && r.endsAt(r.Died) {
		if err := r.checkEnd(); err != nil {
			return err
		}
	}
	if r.Stopped || r.Authorities == nil {
		return nil
	}
	return r.checkAllClaimable(listings)
}

// checkAllClaimable fails unless the claim is sure to reach every archive that the log names. One would fence the cell, but may lose it.
func (r *recovery) checkAllClaimable(listings []archivelog.Listing) error {
	was, _ := parseRecord(r.spool.Record()) // the recovery fails for that in the end
	for _, name := range was.Archives {
		if !slices.Contains(namesOf(r.archives), name) {
			return fmt.Errorf("%w: it also wrote to %s, which will get no claim", archivelog.ErrUnproven, name)
		}
	}
	for i, in := range r.archives {
		// An earlier release's record names none, so all that can be asked of its folder is a log.
		doubted := slices.Contains(was.Archives, in.String()) || len(was.Archives) == 0 && len(listings[i].Objects) == 0
		if in.Local() && doubted && !slices.Contains(was.Folders, in.folder.Load()) {
			return fmt.Errorf("%w: nothing shows that %v is the folder which its nodes use, and not a copy", archivelog.ErrUnproven, in)
		}
	}
	return nil
}

func namesOf(archives []archive) (names []string) {
	for _, in := range archives {
		names = append(names, in.String())
	}
	return names
}

func foldersOf(archives []archive) (ids []int64) {
	for _, in := range archives {
		if id := in.folder.Load(); id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// awaitFence comes between the claim and the last reading. Only a break after the claim makes every node meet it.
// A forced recovery waits for that as well, but goes on without it once it has outwaited a stall.
func (r *recovery) awaitFence(ctx context.Context) error {
	if r.claimed == (archivelog.Era{}) || r.fenced {
		return nil
	}
	r.fenced = true
	err := r.awaitQuiet(ctx)
	if r.Mode == archivelog.Force {
		sleep(ctx, time.Until(r.claimedAt.Add(archivelog.OutwaitStall)))
	}
	if err == nil || r.Mode == archivelog.Force {
		return ctx.Err()
	}
	return fmt.Errorf("%w. The archives are claimed by now, so the cell stops when it reaches one, and needs this restore again", err)
}

func (r *recovery) awaitQuiet(ctx context.Context) error {
	if r.Authorities == nil {
		return nil
	}
	err := r.Authorities.AwaitQuiet(ctx)
	if r.Stopped && errors.Is(err, archivelog.ErrUnproven) {
		return nil
	}
	return err
}

// endsAt reports whether the log is whole, if the cell died when the operator says.
func (r *recovery) endsAt(died time.Time) bool { return !r.rules.Stale(died, r.keys.Revocations()) }

// checkEnd fails if the authorities know better than that.
func (r *recovery) checkEnd() error {
	if r.Authorities == nil {
		return nil
	}
	end := r.rules.Time()
	if heard := r.Authorities.RanOn(end); !heard.IsZero() {
		return fmt.Errorf("%w (the log ends at %s, and the authorities heard it until %s)", archivelog.ErrRanOn, end.UTC().Format(time.RFC3339), heard.UTC().Format(time.RFC3339))
	}
	return nil
}
