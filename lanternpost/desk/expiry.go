package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
)

func (d *Desk) keepSweeping(ctx context.Context) error {
	for tick := time.Tick(sweepEvery); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
		if err := d.sweep(ctx); err != nil && ctx.Err() == nil {
			d.cfg.Log.Warn("could not remove all that has expired, and will try again", "err", err)
		}
	}
}

// sweep removes all that has had its time. Every node does so, and none minds the others.
func (d *Desk) sweep(ctx context.Context) error {
	d.readings.Clear()
	d.checks.Clear()
	defer d.foldedFindings.Clear()
	d.guessers.prune(d.now())
	past, sure := d.surelyPast()
	if !sure {
		return nil
	}
	return errors.Join(
		d.room.Evict(ctx, past.Add(-loiterLimit)),
		d.expireConversations(ctx, newsroom.DayOf(past)), // only whole days of silence count
		d.expireStaff(ctx, loginPrefix, past),
		d.expireStaff(ctx, invitationPrefix, past),
		d.expirePlaces(ctx, past),
		d.room.Blur(ctx, past.Add(-sharpFor)),
		d.redactAudit(ctx, past),
	)
}

// surelyPast returns the earlier of this machine's time and the one that a majority of the authorities says has passed.
// A deletion cannot be undone, so it needs both: a network may have only one authority, whose clock may be ahead.
func (d *Desk) surelyPast() (past time.Time, sure bool) {
	ahead, known := d.clockError()
	earlier, _ := d.clockDoubt()
	return d.now().Add(min(ahead, -earlier)), known
}

// stamp returns the time to put on what is deleted by age: the latest that it may be.
func (d *Desk) stamp() time.Time {
	_, later := d.clockDoubt()
	return d.now().Add(later)
}

// recallTime tells the node, which may have started with a clock that is behind, how late the audit log shows it to be.
func (d *Desk) recallTime(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		if latest, err := d.lastAudited(ctx); err == nil {
			d.node.RecallTime(latest)
			break
		}
	}
	return nil
}

// lastAudited returns the time of this cell's newest line, or zero.
func (d *Desk) lastAudited(ctx context.Context) (time.Time, error) {
	lines, err := d.entries(ctx, auditPrefix, "", 1)
	if err != nil {
		return time.Time{}, err
	}
	if len(lines) > 0 {
		return timeOfKey(lines[0].Key), nil
	}
	bundles, err := d.bundles(ctx)
	if len(bundles) == 0 {
		return time.Time{}, err
	}
	return timeOfKey(bundles[0].Newest), nil
}

var keepMethod = intake.Method[fanout.None, time.Duration]("desk.keep/1")

func (d *Desk) keepHere(context.Context, fanout.None) (time.Duration, error) { return d.cfg.Keep, nil }

// compareKeeps asks the other cells for their setting. One that is down, or of an earlier release, is held to what it last said.
func (d *Desk) compareKeeps(ctx context.Context) {
	others := d.cells.Others()
	answers := fanout.Start(ctx, d.cells.Insisting(), others, keepMethod, fanout.None{}, fanout.Patience)
	for range others {
		if a := <-answers; a.Err == nil {
			d.keeps.Store(a.Cell, a.Value)
		}
	}
}

// otherKeeps returns the other cells' settings that differ from this node's.
func (d *Desk) otherKeeps() (keeps []time.Duration) {
	for _, cell := range d.cells.Others() {
		if keep, heard := d.keeps.Load(cell); heard && keep != d.cfg.Keep {
			keeps = append(keeps, keep.(time.Duration))
		}
	}
	return keeps
}

// keep is the longest of all cells' settings, since each is changed by itself and a deletion cannot be undone. Zero is for ever.
func (d *Desk) keep() time.Duration {
	all := append(d.otherKeeps(), d.cfg.Keep)
	if slices.Contains(all, 0) {
		return 0
	}
	return slices.Max(all)
}

// knowsEveryKeep fails until each other cell has given its setting, which may be the longest.
func (d *Desk) knowsEveryKeep() error {
	for _, cell := range d.cells.Others() {
		if _, heard := d.keeps.Load(cell); !heard {
			return fmt.Errorf("no conversation expires until cell %d has given its keep_days: start, upgrade or forget that cell", cell)
		}
	}
	return nil
}

func (d *Desk) expireConversations(ctx context.Context, past time.Time) error {
	if d.cfg.Keep == 0 {
		return nil
	}
	d.compareKeeps(ctx)
	if err := d.knowsEveryKeep(); err != nil {
		return err
	}
	keep := d.keep()
	if keep == 0 {
		return nil
	}
	idleSince := past.Add(-keep)
	idle, _ := d.catalogue.Cards(newsroom.Place{Active: idleSince.UnixNano()})
	own := slices.DeleteFunc(slices.Collect(idle), func(card *newsroom.Card) bool { return !d.node.Owns(card.Box) })
	return forEach(ctx, own, func(ctx context.Context, card *newsroom.Card) error { return d.expire(ctx, card.ID, idleSince) })
}

// expire is audited afterwards, since only the conversation's owner can tell whether it is still idle.
func (d *Desk) expire(ctx context.Context, id lanternpost.ID, idleSince time.Time) error {
	if err := d.room.Expire(ctx, id, idleSince); errors.Is(err, newsroom.ErrNotFound) {
		return nil // another node got there first
	} else if err != nil {
		return err
	}
	if kept, err := d.room.Holds(ctx, id); kept || err != nil {
		return err
	}
	return d.audit(ctx, event{Action: "expired", Conversations: []lanternpost.ID{id}})
}

func (d *Desk) expireStaff(ctx context.Context, prefix string, past time.Time) error {
	all, err := d.entries(ctx, prefix, "", unlimited)
	expired := slices.DeleteFunc(all, func(e intake.Entry) bool { return !past.After(decoded[login](e.Value).Expires) })
	return cmp.Or(err, forEach(ctx, expired, d.forget))
}
