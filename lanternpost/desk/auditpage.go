package desk

// Reading the audit log, as a page or as JSON.

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost"
)

// An auditFilter picks lines. It looks only at what the reader is shown, and so tells nothing more.
type auditFilter struct {
	Editor       string // a name
	Action       string // any part of one
	Outcome      string
	Conversation string
}

func auditFilterOf(form url.Values) auditFilter {
	field := func(name string) string { return strings.ToLower(strings.TrimSpace(form.Get(name))) }
	return auditFilter{field("editor"), field("action"), field("outcome"), field("conversation")}
}

func (f auditFilter) takes(e event) bool {
	named := func(id lanternpost.ID) bool { return id.String() == f.Conversation }
	return e.Action == actionGap || strings.Contains(e.Action, f.Action) &&
		(f.Editor == "" || f.Editor == nameOf(e.Editor)) &&
		(f.Outcome == "" || f.Outcome == e.Outcome) &&
		(f.Conversation == "" || slices.ContainsFunc(e.Conversations, named))
}

// URL returns the address of the page that starts after a cursor.
func (f auditFilter) URL(after string) string {
	form := url.Values{}
	for name, value := range map[string]string{"editor": f.Editor, "action": f.Action, "outcome": f.Outcome, "conversation": f.Conversation, "after": after} {
		if value != "" {
			form.Set(name, value)
		}
	}
	return "/audit?" + form.Encode()
}

type auditPage struct {
	auditFilter
	auditRest
	Events []event
	Roster roster
}

// readAudit returns the next lines that the visit's filter takes. It goes through the log for as long as a page of a search may.
func (d *Desk) readAudit(v *visit) (p auditPage, err error) {
	d.auditGuesses(v.ctx)
	form := v.r.URL.Query()
	p.auditFilter = auditFilterOf(form)
	p.Next = form.Get("after")
	for deadline := time.Now().Add(searchTime); ; {
		events, rest, err := d.eventsFor(v, p.Next)
		if err != nil {
			return p, err
		}
		events = slices.DeleteFunc(events, func(e event) bool { return !p.takes(e) })
		if len(p.Events)+len(events) > auditPageSize {
			return p, nil
		}
		p.Events = append(p.Events, events...)
		p.auditRest = rest
		if p.Next == "" || len(p.Silent) > 0 || len(p.Events) >= auditPageSize/2 || time.Now().After(deadline) {
			return p, nil
		}
	}
}

// BeginsDay reports that a line is the first of a day's lines that have lost their time, and with it their order.
func (p auditPage) BeginsDay(i int) bool {
	e := p.Events[i]
	return e.DayOnly && (i == 0 || !p.Events[i-1].DayOnly || !p.Events[i-1].Time.Equal(e.Time))
}

// Who returns whoever acted.
func (p auditPage) Who(e event) string {
	if e.Editor == "" && e.Action == actionGuess {
		return "unknown name"
	}
	return cmp.Or(p.Roster.Credit(e.Editor), "the desk")
}

// Reached counts the conversations on which a line's action was taken.
func (e event) Reached() int { return len(e.Conversations) + e.Deleted + e.Withheld - e.Missed }

func (d *Desk) auditPage(v *visit) error {
	p, err := d.readAudit(v)
	if err == nil {
		p.Roster, err = d.roster(v.ctx)
	}
	if err != nil {
		return err
	}
	return d.render(v, "audit", page{Title: "Audit log", Data: p})
}

type eventJSON struct {
	event
	Editor   string `json:"editor,omitempty"`
	EditorID string `json:"editor_id,omitempty"`
}

func (d *Desk) apiAudit(v *visit) error {
	p, err := d.readAudit(v)
	if err != nil {
		return err
	}
	list := make([]eventJSON, len(p.Events))
	for i, e := range p.Events {
		list[i] = eventJSON{e, nameOf(e.Editor), e.Editor}
	}
	return v.json(http.StatusOK, naming(p.Silent, map[string]any{"events": list, "next": p.Next}))
}
