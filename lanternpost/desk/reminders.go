package desk

// A reminder goes out once for the whole newsroom. The hour after its time is cut into turns of a
// minute, which go round the cells. In a cell's turn, its nodes ask all cells whether it has been sent.
// If not, the one node that wins a claim in the cell's store tries, and tells all cells how it went.
// So a dead node or cell, or one that cannot reach the mail server, costs a minute.
//
// No mail server takes part in our commits. If a node dies just after sending, or cells are cut
// apart, a second copy goes out: that is better than none.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/remind"
)

const (
	reminderTurn  = time.Minute
	reminderTurns = 60
	// sendingTime is the part of a turn in which a reminder may be sent. The rest is for telling of it.
	sendingTime = reminderTurn * 2 / 3
	// sharingTime is how long the cells have to say whether it has been sent.
	sharingTime = sendingTime / 4
	// remindEvery is how often a node looks, on average. It varies, so that no node always wins the claim.
	remindEvery = 2 * time.Second
)

// Reminders says when and how editors are told to look at the desk.
type Reminders struct {
	Schedule remind.Schedule
	Channels []remind.Channel
	// Desk is the address that a reminder gives.
	Desk string

	mailed delivery // only the mail's goroutine uses it
}

// A dispatch is how one channel's latest reminder stands. It is part of the staff, of which every cell has a copy.
type dispatch struct {
	Channel string
	Due     time.Time
	Turn    int  // the latest that was claimed, from 1
	Tried   bool // in that turn
	Sent    bool
	// Failure is that of the latest try, until the next has an outcome.
	Failure string
}

// rank puts the dispatch that knows more last.
func (a dispatch) rank(b dispatch) int {
	return cmp.Or(a.Due.Compare(b.Due), compareBools(a.Sent, b.Sent), cmp.Compare(a.Turn, b.Turn), compareBools(a.Tried, b.Tried))
}

// keepReminding looks after one channel until ctx ends.
func (d *Desk) keepReminding(ctx context.Context, channel remind.Channel) error {
	for ctx.Err() == nil {
		d.remind(ctx, channel)
		when.Sleep(ctx, remindEvery/2+rand.N(remindEvery))
	}
	return nil
}

// remind sends the reminder if that falls to this node now.
func (d *Desk) remind(ctx context.Context, channel remind.Channel) {
	ctx, cancel := context.WithTimeout(ctx, reminderTurn)
	defer cancel()
	began := time.Now()
	now := d.now()
	due := d.cfg.Reminders.Schedule.Latest(now)
	claim := dispatch{Channel: channel.Name(), Due: due, Turn: 1 + int(now.Sub(due)/reminderTurn)}
	left := sendingTime - now.Sub(due)%reminderTurn
	e, open := d.openTo(ctx, claim)
	if !open || !d.mayClaim(due, decoded[dispatch](e.Value)) || !d.hasTurn(claim.Turn) || left < sendingTime/2 {
		return
	}
	d.fetchStaff(ctx, d.cells.Insisting(), sharingTime) // to take a slow cell for a dead one sends a second copy
	e, open = d.openTo(ctx, claim)
	claim.Failure = decoded[dispatch](e.Value).Failure
	if !open || d.publish(ctx, e, claim) != nil {
		return // the turn is another node's, or nobody's
	}

	// The deadline also stops a node that was paused from sending in another's turn.
	sending, stop := context.WithDeadline(ctx, began.Add(left))
	defer stop()
	reminder := remind.Reminder{Due: due, Desk: d.cfg.Reminders.Desk, Warning: d.listWarning(), Reached: d.cfg.Reminders.reachedBy(channel, due)}
	sent, err := channel.Send(sending, reminder)
	outcome := dispatch{Channel: claim.Channel, Due: due, Turn: claim.Turn, Tried: true, Sent: sent}
	if err != nil {
		outcome.Failure = err.Error()
		d.cfg.Log.Error("a reminder failed", "channel", channel.Name(), "err", err)
	}
	telling, stop := context.WithTimeout(context.WithoutCancel(ctx), reminderTurn-sendingTime) // even if the node is stopping
	defer stop()
	d.publishOver(telling, e.Key, outcome) // if that fails, a second copy goes out
}

// A delivery is whom this node has sent one reminder to. Another node that tries again sends those a second copy.
type delivery struct {
	due     time.Time
	reached map[string]bool
}

// reachedBy returns this node's record of a reminder's recipients. Only mail has several.
func (r *Reminders) reachedBy(channel remind.Channel, due time.Time) map[string]bool {
	if channel.Name() != (remind.Mail{}).Name() {
		return nil
	}
	if !r.mailed.due.Equal(due) {
		r.mailed = delivery{due, map[string]bool{}}
	}
	return r.mailed.reached
}

// mayClaim lets a clock that has not been checked go only one reminder on. A claim by one that is
// ahead would hold back all reminders until its time.
func (d *Desk) mayClaim(due time.Time, latest dispatch) bool {
	_, synchronised := d.clockError()
	return synchronised || !d.cfg.Reminders.Schedule.Latest(due.Add(-time.Second)).After(latest.Due)
}

// openTo reports whether this cell's copy leaves a claim to be made. It keeps the metric up to date.
func (d *Desk) openTo(ctx context.Context, claim dispatch) (e intake.Entry, open bool) {
	latest, e, err := load[dispatch](ctx, d, reminderPrefix+claim.Channel)
	if err != nil {
		return e, false
	}
	failing := 0.0
	if latest.Failure != "" {
		failing = 1
	}
	d.reminderFailing.WithLabelValues(claim.Channel).Set(failing)
	return e, claim.rank(latest) > 0
}

func (d *Desk) hasTurn(turn int) bool {
	cells := d.cells.All()
	slices.Sort(cells)
	return turn <= reminderTurns && cells[(turn-1)%len(cells)] == d.node.Cell()
}

// dispatches returns how each channel stands, for the pages.
func (d *Desk) dispatches(ctx context.Context) (all []screens.Reminder) {
	for _, channel := range d.cfg.Reminders.Channels {
		latest, _, _ := load[dispatch](ctx, d, reminderPrefix+channel.Name()) // what else the page reads fails too
		if !d.mayClaim(d.cfg.Reminders.Schedule.Latest(d.now()), latest) {
			latest.Failure = "this desk sends none until it has checked its clock with most of the authorities"
		}
		all = append(all, screens.Reminder{Channel: channel.Name(), Due: latest.Due, Sent: latest.Sent, Failure: latest.Failure})
	}
	return all
}
