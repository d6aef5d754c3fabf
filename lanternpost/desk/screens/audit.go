package screens

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"example.org/wick/lanternpost/search"
	"example.org/wick/lanternpost/tipline"
)

// The outcomes of a line of the audit log.
const (
	OutcomeDone    = "done"
	OutcomePartly  = "partly"
	OutcomeFailed  = "failed" // nothing was done
	OutcomeUnknown = "unknown"
)

// ActionGuess is that of a line which names no editor if the name had no account.
const ActionGuess = "failed to sign in"

func auditQueryOf(form url.Values) AuditQuery {
	field := func(name string) string { return strings.ToLower(strings.TrimSpace(form.Get(name))) }
	return AuditQuery{field("editor"), field("action"), field("outcome"), field("conversation"), form.Get("after")}
}

// URL returns the address of the page that starts after a cursor.
func (f AuditQuery) URL(after string) string {
	form := url.Values{}
	for name, value := range map[string]string{"editor": f.Editor, "action": f.Action, "outcome": f.Outcome, "conversation": f.Conversation, "after": after} {
		if value != "" {
			form.Set(name, value)
		}
	}
	return "/audit?" + form.Encode()
}

type auditPage struct {
	AuditQuery
	AuditPage
}

// BeginsDay reports that a line is the first of a day's lines that have lost their time, and with it their order.
func (p auditPage) BeginsDay(i int) bool {
	e := p.Events[i]
	return e.DayOnly && (i == 0 || !p.Events[i-1].DayOnly || !p.Events[i-1].Time.Equal(e.Time))
}

// Nickname is that of a conversation which a line names.
func (p auditPage) Nickname(id tipline.ID) string {
	return search.Nickname(cmp.Or(p.Fingerprints[id], id))
}

// Who returns whoever acted.
func (p auditPage) Who(e Event) string {
	if e.EditorID == "" && e.Action == ActionGuess {
		return "unknown name"
	}
	return cmp.Or(p.Roster.Credit(e.EditorID), "the desk")
}

// Reached counts the conversations on which a line's action was taken.
func (e Event) Reached() int { return len(e.Conversations) + e.Deleted + e.Withheld - e.Missed }

func (s *Screens) auditPage(v *visit) (err error) {
	p := auditPage{AuditQuery: auditQueryOf(v.r.URL.Query())}
	p.AuditPage, err = s.store.Audit(v.ctx, p.AuditQuery)
	if err != nil {
		return err
	}
	return s.render(v, "audit", page{Title: "Audit log", Data: p})
}

func (s *Screens) apiAudit(v *visit) error {
	p, err := s.store.Audit(v.ctx, auditQueryOf(v.r.URL.Query()))
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, naming(p.Silent, map[string]any{"events": append([]Event{}, p.Events...), "next": p.Next}))
}
