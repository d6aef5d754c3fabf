package newsroom

// A restore begins a new era. Each conversation learns of that in its next step, and tells both of its ends.
// One that is stale may lack what was confirmed, and so takes the safe side: the desk suspends every account, and no
// codename brings back the history of a conversation that was restored, unless package goback has kept every choice.

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
)

// Restored returns when this node's cell was last restored, or zero.
func (n *Newsroom) Restored() time.Time { return n.restores.Time }

// Suspended returns the time of the last restore after which every account was to be suspended, or zero.
func (n *Newsroom) Suspended() time.Time { return n.restores.Suspended }

// era is enough of the node's to tell that there has been a restore. It is never zero.
func (n *Newsroom) era() uint32 {
	<-n.started
	return uint32(n.node.Era()) | 1
}

// catchUp tries until it has what must come before any step. It fails only if the node does, as when an archive refuses its spool.
func (n *Newsroom) catchUp() error {
	stopped := make(chan error, 1)
	go func() { stopped <- n.node.Wait() }()
	for errors.Join(n.readEra(n.ctx), n.keys.CatchUp(n.ctx)) != nil && sleep(n.ctx, minRetry) == nil {
		if len(stopped) > 0 {
			return <-stopped
		}
	}
	return nil
}

// readEra learns how the era stands, before any step is taken. The first node to see a new one saves it.
func (n *Newsroom) readEra(ctx context.Context) error {
	last, e, err := n.lastRestore(ctx)
	var amended intake.Entry
	if err == nil && last.Era != n.node.Era() {
		amended, err = n.node.Get(ctx, conversation.AmendedKey)
		err = errors.Join(err, n.endStretch(ctx, last))
	}
	if err == nil && last.Era != n.node.Era() {
		last = n.nextEra(last, conversation.AmendedTime(amended.Value))
		e.Value, _ = json.Marshal(last) // it always encodes
		err = n.node.Swap(ctx, e)
	}
	n.restores = last
	n.uncompared.Store(last.Uncompared)
	return err
}

// endStretch saves how far a stale copy had come, so that going back can tell what was deleted from what that lost.
func (n *Newsroom) endStretch(ctx context.Context, last conversation.Restores) error {
	from := n.node.Recovered()
	if last.Era == 0 || !from.Stale || from.From != last.Era {
		return nil
	}
	e, err := n.node.Get(ctx, conversation.LineKey)
	if err != nil {
		return err
	}
	e.Key = conversation.LineKey
	e.Value, _ = json.Marshal(conversation.ReadLine(e.Value).Then(conversation.Stretch{Stale: last.Stale, Until: from.Time})) // it always encodes
	return n.node.Swap(ctx, e)
}

func (n *Newsroom) nextEra(last conversation.Restores, amended time.Time) conversation.Restores {
	next := last
	next.Era = n.node.Era()
	if last.Era == 0 { // the cell is new
		return next
	}
	next.Time = latest(n.clock(), last.Time.Add(time.Millisecond)).Truncate(time.Millisecond)
	next.Uncompared = true
	// A cluster that never saved its era may itself have been stale.
	if from := n.node.Recovered(); from.Stale || from.From != 0 && from.From != last.Era && !slices.Contains(from.Earlier, last.Era) {
		next.Stale = next.Time
		next.Suspended = next.Time
		if !amended.IsZero() && amended.Equal(from.Time) && from.From == last.Era {
			return next
		}
		next.Withheld = next.Time
		n.cfg.Log.Warn("this cell was restored from a stale copy, so every account is suspended, and no codename brings back what it had: docs/restore.md says what to do")
	}
	return next
}

func (n *Newsroom) lastRestore(ctx context.Context) (last conversation.Restores, e intake.Entry, err error) {
	e, err = n.node.Get(ctx, conversation.RestoresKey)
	e.Key = conversation.RestoresKey
	if err == nil && e.Value != nil {
		err = json.Unmarshal(e.Value, &last)
	}
	return last, e, err
}

func tableOf(key string) string {
	table, _, _ := strings.Cut(key, "/")
	return table
}

// readTable calls fn for every record in the table of a key.
func (n *Newsroom) readTable(ctx context.Context, key string, fn func(intake.Record)) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	present := func(r intake.Record) {
		if r.Value != nil {
			fn(r)
		}
	}
	err := n.node.WatchLarge(reading, tableOf(key), present, stop)
	if ctx.Err() != nil || reading.Err() == nil {
		return errors.Join(errUnsure, err)
	}
	return nil
}
