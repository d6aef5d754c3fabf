package editor

import (
	"fmt"
	"slices"
	"time"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

// warnAhead is how long before a list's end every inbox says so.
const warnAhead = 14 * 24 * time.Hour

// notices are what the page of keys says: the faults, and all of the week's news.
func (p *Program) notices(k *keyring) []string {
	notices := append(p.faults(k), p.filesOnTheirWay()...)
	for _, n := range p.folder.secrets().News {
		if n.isRecent() {
			notices = append(notices, n.String())
		}
	}
	return notices
}

func (n news) isRecent() bool { return time.Since(n.Day) < newsLasts }
func (n news) String() string { return n.Day.Format("2 Jan") + ": " + n.Text }

// unacknowledged is the news that the inbox shows.
func (p *Program) unacknowledged() (all []string) {
	for _, n := range p.folder.secrets().News {
		if n.isRecent() && n.Acknowledged != n.Text {
			all = append(all, n.String())
		}
	}
	return all
}

// Acknowledge implements [screens.Private]. Each text stands for one piece of news, since the same may have happened again since it was shown.
func (p *Program) Acknowledge(shown []string) error {
	return local(p.folder.update(func(s *secrets) {
		s.News = slices.Clone(s.News)
		for _, text := range shown {
			if i := slices.IndexFunc(s.News, func(n news) bool { return n.Acknowledged != n.Text && n.String() == text }); i >= 0 {
				s.News[i].Acknowledged = s.News[i].Text
			}
		}
	}))
}

// faults are what is wrong with the keys.
func (p *Program) faults(k *keyring) (notices []string) {
	s := p.folder.secrets()
	me := p.me.Identity()
	switch err := k.checkReader(me); {
	case err != nil:
		notices = append(notices, err.Error())
	case !k.InDate():
		notices = append(notices, errExpired.Error())
	case k.List.Expires.Sub(k.Began) < warnAhead:
		notices = append(notices, "The key list ends on "+k.List.Expires.Format("2 Jan 2006")+
			". After that, only the safe can open new tips. The administrator who has the enrolment key renews it by signing in through their program.")
	case k.lacksKey(me):
		notices = append(notices, errNoTeamKey.Error())
	}
	switch {
	case !s.enrols() || k.seen.IsZero():
	case s.Own.Serial > k.published:
		notices = append(notices, errUnpublished.Error())
	case s.usurped():
		notices = append(notices, errUsurped.Error())
	}
	return notices
}

// lacksKey reports that the present key of one of an editor's teams has not come.
func (k *keyring) lacksKey(me sealing.Identity) bool {
	return slices.ContainsFunc(k.List.Teams, func(t sealing.Team) bool {
		return k.List.Member(me.Fingerprint(), t.Number) && k.teams[t.Key.ID()] == nil
	})
}

// mismatches says where the desks' accounts and the key list differ.
func (k *keyring) mismatches(roster screens.Roster) (warnings []string) {
	enrolled := present(k.List, k.Personnel)
	for _, editor := range enrolled {
		if !roster.Has(editor.Account) {
			warnings = append(warnings, fmt.Sprintf("%s has no account, but can still open what a desk gives them. The administrator who has the enrolment key must remove them under Keys.", editor.Name))
		}
	}
	for _, person := range roster.Editors() {
		if !slices.Contains(accountsOf(enrolled), person.ID) {
			warnings = append(warnings, fmt.Sprintf("%.32s is not enrolled, and so can read nothing.", person.Name))
		}
	}
	return warnings
}
