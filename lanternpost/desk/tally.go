package desk

// An action on several conversations goes on past those that refuse it, and then says what came of each.

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

// A miss is a reason for which an action has not reached a conversation.
type miss struct {
	key   string // in the inbox's address
	cause error
	words string
}

var (
	missChanged = miss{"kept", newsroom.ErrChanged, "kept, because a source or an editor has done something there since it was shown"}
	missUnknown = miss{"unanswered", nil, "no answer came, so that may or may not be done"}

	misses = []miss{
		missChanged,
		{"gone", newsroom.ErrNotFound, "deleted already, or restricted to other editors"},
		{"full", newsroom.ErrManyLabels, "no room for another label"},
		missUnknown,
	}
)

func missOf(err error) miss {
	for _, m := range misses {
		if errors.Is(err, m.cause) {
			return m
		}
	}
	return missUnknown
}

// A tally counts what came of an action.
type tally struct {
	mu      sync.Mutex
	done    int
	missed  map[miss]int
	notDone []lanternpost.ID
	failure error // the latest
}

func newTally() *tally { return &tally{missed: map[miss]int{}} }

func (t *tally) add(id lanternpost.ID, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.done++
		return
	}
	t.missed[missOf(err)]++
	t.notDone = append(t.notDone, id)
	t.failure = err
}

// onEach calls fn for each pick as it was shown, and makes the tally the visit's result. It fails only
// if there is nothing to tell but one error.
func (v *visit) onEach(picks []pick, fn func(context.Context, pick) error) (*tally, error) {
	t := newTally()
	forEach(v.ctx, picks, func(ctx context.Context, p pick) error {
		t.add(p.ID, fn(newsroom.Shown(ctx, p.version), p))
		return nil
	})
	v.result = t.result()
	if t.missed[missUnknown] == len(picks) || len(picks) == 1 && t.missed[missChanged] == 0 {
		return t, t.failure
	}
	return t, nil
}

func (t *tally) result() result {
	r := result{Reason: t.reasons(), Missed: len(t.notDone)}
	switch {
	case r.Missed == 0:
		r.Outcome = outcomeDone
	case t.done > 0:
		r.Outcome = outcomePartly
		r.NotDone = t.notDone
	case t.missed[missUnknown] > 0:
		r.Outcome = outcomeUnknown
	default:
		r.Outcome = outcomeFailed
	}
	return r
}

func (t *tally) reasons() string {
	var reasons []string
	for _, m := range misses {
		if n := t.missed[m]; n > 0 {
			reasons = append(reasons, fmt.Sprintf("%s: %s", count(n, "conversation"), m.words))
		}
	}
	return strings.Join(reasons, ". ")
}

// fields returns the tally of an action, for the address of the page that tells of it.
func (t *tally) fields(action string) url.Values {
	form := url.Values{"did": {action}, "n": {strconv.Itoa(t.done)}}
	for m, n := range t.missed {
		form.Set(m.key, strconv.Itoa(n))
	}
	return form
}

// A report is a tally in words. Either part may be empty.
type report struct{ Done, Missed string }

func reportOf(form url.Values) (r report) {
	a, known := actions[form.Get("did")]
	if !known {
		return r
	}
	t := newTally()
	t.done, _ = strconv.Atoi(form.Get("n")) // what is no number counts for none
	for _, m := range misses {
		t.missed[m], _ = strconv.Atoi(form.Get(m.key))
	}
	if reasons := t.reasons(); reasons != "" {
		r.Missed = reasons + ". Look again."
	}
	r.Done = fmt.Sprintf("%s: %s.", count(t.done, "conversation"), a.done)
	return r
}
