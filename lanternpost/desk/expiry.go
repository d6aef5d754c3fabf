package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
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
	d.checks.logins.Clear()
	defer d.foldedFindings.Clear()
	d.guessers.prune(d.now())
	today, counted := d.date()
	if !counted {
		return errNoDate
	}
	signInTime := earlier(today, d.now())
	return errors.Join(
		d.evictLoiterers(ctx),
		d.expireConversations(ctx, today),
		d.expireStaff(ctx, loginPrefix, signInTime),
		d.expireStaff(ctx, invitationPrefix, signInTime),
		d.expirePlaces(ctx, today),
		d.room.Blur(ctx, today.Add(-sharpFor)),
		d.redactAudit(ctx, today),
	)
}

var errNoDate = errors.New("the clocks have not agreed since this desk started, so it deletes nothing for its age: set its clock and the authorities' with NTP, and see that they are up")

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// stamp returns the date for a record. Sign-ins, codes and invitations go by the network's time instead.
func (d *Desk) stamp() time.Time {
	date, _ := d.date()
	return date
}

func (d *Desk) evictLoiterers(ctx context.Context) error {
	before, err := d.datedBefore(ctx, loiterLimit)
	if err != nil {
		return err
	}
	return d.room.Evict(ctx, before)
}

var datedBeforeMethod = intake.Method[time.Duration, time.Time]("desk.dated-before/2")

func (d *Desk) datedBeforeHere(ctx context.Context, age time.Duration) (time.Time, error) {
	return d.datedBefore(ctx, age)
}

// expiredLines returns the key after which the audit log's lines have had their time. A line may have been dated
// by any cell, so none expires while one is silent.
func (d *Desk) expiredLines(ctx context.Context) string {
	dates, silent := fanout.Gather(ctx, d.cells, d.cells.All(), datedBeforeMethod, auditLifetime, fanout.Patience)
	if len(silent) > 0 {
		return auditKey(time.Unix(0, 0))
	}
	return auditKey(slices.MaxFunc([]time.Time{slices.MinFunc(dates, time.Time.Compare), time.Unix(0, 0)}, time.Time.Compare))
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

func (d *Desk) expireConversations(ctx context.Context, today time.Time) error {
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
	// The cards come first, since the clocks may go back at any moment, and date a new tip long ago.
	cards, _ := d.catalogue.Cards(newsroom.Place{Active: today.Add(-keep).UnixNano()})
	before, err := d.datedBefore(ctx, keep)
	if err != nil {
		return err
	}
	before = newsroom.DayOf(before) // only whole days of silence count
	idle := slices.DeleteFunc(slices.Collect(cards), func(card *newsroom.Card) bool {
		return !time.Unix(0, card.Active).Before(before) || !d.node.Owns(card.Box)
	})
	return forEach(ctx, idle, func(ctx context.Context, card *newsroom.Card) error {
		return d.expire(ctx, card.ID, time.Unix(0, card.Active+1))
	})
}

// expire is audited afterwards, since only the conversation's owner can tell whether it is still idle.
func (d *Desk) expire(ctx context.Context, id tipline.ID, idleSince time.Time) error {
	if err := d.room.Expire(ctx, id, idleSince); errors.Is(err, newsroom.ErrNotFound) {
		return nil // another node got there first
	} else if err != nil {
		return err
	}
	if kept, err := d.room.Holds(ctx, id); kept || err != nil {
		return err
	}
	return d.audit(ctx, event{Action: "expired", Conversations: []tipline.ID{id}})
}

func (d *Desk) expireStaff(ctx context.Context, prefix string, past time.Time) error {
	all, err := d.entries(ctx, prefix, "", unlimited)
	expired := slices.DeleteFunc(all, func(e intake.Entry) bool { return !past.After(decoded[login](e.Value).Expires) })
	return cmp.Or(err, forEach(ctx, expired, d.forget))
}
