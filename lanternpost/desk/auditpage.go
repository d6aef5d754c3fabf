package desk

import (
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/tipline"
)

func (e event) matches(f screens.AuditQuery) bool {
	named := func(id tipline.ID) bool { return id.String() == f.Conversation }
	return e.Action == actionGap || strings.Contains(e.Action, f.Action) &&
		(f.Editor == "" || f.Editor == screens.NameOf(e.Editor)) &&
		(f.Outcome == "" || f.Outcome == e.Outcome) &&
		(f.Conversation == "" || slices.ContainsFunc(e.Conversations, named))
}

func (e event) shown() screens.Event {
	return screens.Event{
		Time: e.Time, Guessed: e.Guessed, From: e.From, Action: e.Action, Detail: e.Detail, Conversations: e.Conversations,
		Outcome: e.Outcome, Reason: e.Reason, Missed: e.Missed, NotDone: e.NotDone,
		Paged: e.Paged, Deleted: e.Deleted, DayOnly: e.DayOnly, Withheld: e.Withheld, Editor: screens.NameOf(e.Editor), EditorID: e.Editor,
	}
}

// readAudit returns the next lines that a query takes. It goes through the log for as long as a page of a search may.
func (d *Desk) readAudit(v *visit, q screens.AuditQuery) (p screens.AuditPage, err error) {
	d.auditGuesses(v.ctx)
	r, err := d.roster(v.ctx)
	if err != nil {
		return p, err
	}
	p.Roster = r.shown()
	p.Next = q.After
	for deadline := time.Now().Add(searchTime); ; {
		events, rest, err := d.eventsFor(v, p.Next)
		if err != nil {
			return p, err
		}
		events = slices.DeleteFunc(events, func(e event) bool { return !e.matches(q) })
		if len(p.Events)+len(events) > auditPageSize {
			return p, nil
		}
		for _, e := range events {
			p.Events = append(p.Events, e.shown())
		}
		p.Next = rest.Next
		p.Silent = rest.Silent
		if p.Next == "" || len(p.Silent) > 0 || len(p.Events) >= auditPageSize/2 || time.Now().After(deadline) {
			return p, nil
		}
	}
}
