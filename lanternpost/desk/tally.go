package desk

// An action on several conversations goes on past those that refuse it, and then says what came of each.

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
)

func missOf(err error) screens.Miss {
	switch {
	case errors.Is(err, newsroom.ErrChanged), errors.Is(err, screens.ErrUnseen):
		return screens.MissChanged
	case errors.Is(err, newsroom.ErrNotFound):
		return screens.MissGone
	case errors.Is(err, newsroom.ErrManyLabels):
		return screens.MissFull
	}
	return screens.MissUnknown
}

// A tally counts what came of an action.
type tally struct {
	mu sync.Mutex
	screens.Tally
	notDone []tipline.ID
	failure error // the latest
}

func newTally() *tally { return &tally{Tally: screens.Tally{Missed: map[screens.Miss]int{}}} }

// add counts a conversation, which the action sets aside or not.
func (t *tally) add(id tipline.ID, aside bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && aside {
		t.Aside++
	}
	if err == nil {
		t.Done++
		return
	}
	t.Missed[missOf(err)]++
	t.notDone = append(t.notDone, id)
	t.failure = err
}

// onEach calls fn for each pick as it was shown, and makes the tally the visit's result. It fails only
// if there is nothing to tell but one error.
func (v *visit) onEach(picks []screens.Pick, fn func(context.Context, screens.Pick) error) (screens.Tally, error) {
	t := newTally()
	forEach(v.ctx, picks, func(ctx context.Context, p screens.Pick) error {
		t.add(p.ID, p.SetsAside(), fn(newsroom.Saw(ctx, p.Seen), p))
		return nil
	})
	v.result = t.result()
	if t.Missed[screens.MissUnknown] == len(picks) || len(picks) == 1 && t.Missed[screens.MissChanged] == 0 {
		return t.Tally, t.failure
	}
	return t.Tally, nil
}

func (t *tally) result() result {
	r := result{Reason: t.Reasons(), Missed: len(t.notDone)}
	switch {
	case r.Missed == 0:
		r.Outcome = screens.OutcomeDone
	case t.Done > 0:
		r.Outcome = screens.OutcomePartly
		r.NotDone = t.notDone
	case t.Missed[screens.MissUnknown] > 0:
		r.Outcome = screens.OutcomeUnknown
	default:
		r.Outcome = screens.OutcomeFailed
	}
	return r
}

// deletionWords are those of the audit log, for a deletion that may only set aside.
func deletionWords(picks []screens.Pick) (action, detail string) {
	switch empty := len(picks) - screens.CountAside(picks); empty {
	case len(picks):
		return deletion.Done(), ""
	case 0:
		return screens.SetAside, ""
	default:
		return screens.SetAside, fmt.Sprintf("and deleted %d that had nothing from their sources", empty)
	}
}
