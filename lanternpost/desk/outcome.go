package desk

// Every line of the audit log has an outcome. An action's line is saved before the action is taken, with none. Afterwards
// a copy that has the outcome is saved under the next key, and readers are shown only that. So no line is ever overwritten,
// and the outcome of one that has no copy is unknown.
//
// A message's line is saved in the message's own commit, and so says at once that it is done. Only a failure adds a copy.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/tipline"
)

// outcomeMark ends the key of a copy.
const outcomeMark = "-"

// A result is what came of an action.
type result struct {
	Outcome string `json:"outcome,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// Missed counts the conversations that an action on several is not known to have reached. NotDone names them.
	Missed  int          `json:"missed,omitempty"`
	NotDone []tipline.ID `json:"not_done,omitempty"`
}

func resultOf(p screens.Problem) result {
	reason, _, _ := strings.Cut(p.Text, ". ") // the rest is advice
	r := result{Reason: strings.TrimSuffix(reason, ".")}
	switch {
	case p == screens.Problem{}:
		r.Outcome = screens.OutcomeDone
	case p.Status == screens.StatusUntold:
		r.Outcome = screens.OutcomePartly
	case p.Status < http.StatusInternalServerError:
		r.Outcome = screens.OutcomeFailed
	default:
		r.Outcome = screens.OutcomeUnknown
	}
	return r
}

func partlyTaken(messages int) result {
	return result{Outcome: screens.OutcomePartly, Reason: fmt.Sprintf("%d of them were taken", messages)}
}

// repeatWords are the detail of a line whose messages were filed already.
const repeatWords = "tried again, and filed once"

// partlyTakenLine gives a batch's line that result, in the batch's own commit. If no message was new, it says so.
func partlyTakenLine(line []byte, messages int) []byte {
	e := decoded[event](line)
	if messages > 0 {
		e.result = partlyTaken(messages)
	} else if e.Action == actionReply || e.Action == actionNote {
		e.Detail = repeatWords
	}
	return encoded(e)
}

// record notes what the visit's editor is about to do. The line gets its outcome when the visit ends.
func (d *Desk) record(v *visit, action, detail string, ids ...tipline.ID) error {
	line := d.auditLine(v.event(action, detail, ids...))
	err := d.saveLine(v.ctx, line)
	if err == nil {
		v.attempts = append(v.attempts, line)
	}
	return err
}

// conclude puts a visit's error into words. It saves the outcome of all that the visit has recorded: its own result if it has
// set one, or else that of the error.
func (d *Desk) conclude(v *visit, err error) error {
	var p screens.Problem
	if err != nil {
		p = d.explain(err)
		err = p
	}
	r := v.result
	if r.Outcome == "" {
		r = resultOf(p)
	}
	if r.Outcome == screens.OutcomeUnknown && v.onlyReads {
		r.Outcome = screens.OutcomeFailed // nothing can be read late
	}
	d.saveOutcome(v.ctx, r, v.attempts...)
	v.attempts = nil
	return err
}

// saveOutcome does so even if the editor has hung up. If it fails, the log says "unknown".
func (d *Desk) saveOutcome(ctx context.Context, r result, lines ...intake.Entry) {
	if len(lines) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), outcomePatience)
	defer cancel()
	err := forEach(ctx, lines, func(ctx context.Context, line intake.Entry) error { return d.saveLine(ctx, copyWith(r, line)) })
	if err != nil {
		d.cfg.Log.Warn("the audit log lacks the outcome of an action", "outcome", r.Outcome, "err", err)
	}
}

func copyWith(r result, line intake.Entry) intake.Entry {
	e := decoded[event](line.Value)
	e.result = r
	return intake.Entry{Key: line.Key + outcomeMark, Value: encoded(e)}
}

// saveOutcomeLater is for a message whose request has been cut short. That happens when a cell is overloaded or down, and then to
// thousands at once. So their lines wait in memory, and take a few commits at a time.
func (d *Desk) saveOutcomeLater(line intake.Entry) {
	select {
	case d.lateLines <- copyWith(result{Outcome: screens.OutcomeUnknown, Reason: "The request was cut short"}, line):
	default:
		d.complaints.Do(func() {
			d.cfg.Log.Warn("the audit log lacks replies that were cut short and not saved, since too many wait for their lines")
		})
	}
}

// keepSavingLateLines tries each until it is saved, or ctx ends.
func (d *Desk) keepSavingLateLines(ctx context.Context) error {
	for {
		select {
		case line := <-d.lateLines:
			for ctx.Err() == nil && d.saveLine(ctx, line) != nil {
				when.Sleep(ctx, outcomePatience)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// withOutcomes makes one event of each line and its copy. The events are in the order of their keys.
func withOutcomes(lines []event) []event {
	events := []event{}
	for _, e := range lines {
		e.Outcome = cmp.Or(e.Outcome, screens.OutcomeUnknown)
		last := len(events) - 1
		switch {
		case last < 0 || e.key != events[last].key+outcomeMark:
			events = append(events, e)
		case events[last].Outcome != screens.OutcomeDone || e.Outcome == screens.OutcomePartly: // a commit knows better than a desk that got no answer
			events[last] = e
		}
	}
	return events
}
