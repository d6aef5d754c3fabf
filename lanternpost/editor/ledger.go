package editor

// Whom each entry was meant for, by signed entries alone. Editors' programs and the safe share keys by this one rule.
//
// A desk can show a history with an audience that a shut-out editor has signed. So an audience counts for an entry only if
// that entry was written under it, or if its signer had the entry, and so could have passed it on anyway.

import (
	"maps"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

// A ledger is what one conversation's signed entries say of who has had which.
type ledger struct {
	trust  *sealing.Trust
	people map[sealing.KeyID]sealing.Person
	// shared has the keys to which each entry has been shared.
	shared    map[sealing.Shared][]sealing.KeyID
	audiences []signedAudience
}

type signedAudience struct {
	sealing.Audience
	digest sealing.Name
	signer sealing.Person
}

func newLedger(t *sealing.Trust, items []item) *ledger {
	l := &ledger{trust: t, people: map[sealing.KeyID]sealing.Person{}, shared: map[sealing.Shared][]sealing.KeyID{}}
	for _, person := range t.Personnel.Editors {
		l.people[person.Identity.Key().ID()] = person
	}
	for _, it := range items {
		switch {
		case !it.signed():
		case it.Kind == lanternpost.Share:
			for _, key := range sealing.ParseShare(it.Text) {
				l.shared[key] = append(l.shared[key], it.Recipients...)
			}
		case it.Kind == lanternpost.Audience:
			signer, _ := t.Personnel.Person(it.Signer)
			l.add(sealing.Audience{Serial: it.Serial, Team: it.Team, Named: sealing.ParseAudience(it.Text)}, signer)
		}
	}
	return l
}

func (l *ledger) add(a sealing.Audience, signer sealing.Person) {
	l.audiences = append(l.audiences, signedAudience{a, a.Digest(), signer})
}

// holders returns the keys to which an entry has been sealed or shared.
func (l *ledger) holders(it *item) []sealing.KeyID {
	return slices.Concat(it.Recipients, l.shared[it.Shared])
}

// has reports that an entry has been sealed or shared to an editor, or to one of their teams.
func (l *ledger) has(it *item, editor sealing.Identity) bool {
	holders := l.holders(it)
	return slices.Contains(holders, editor.Key().ID()) || sealedToTeamOf(l.trust, editor, holders)
}

// teamHas reports that an entry has been sealed or shared to a team, or to all editors.
func (l *ledger) teamHas(it *item, team uint16) bool {
	holders := l.holders(it)
	return slices.ContainsFunc(l.trust.Personnel.Keys, func(key sealing.TeamKey) bool {
		return (key.Team == team || key.Team == 0) && slices.Contains(holders, key.Key.ID())
	})
}

// A grant is whom an entry was meant for.
type grant struct {
	keys     map[sealing.KeyID]bool
	accounts map[string]bool
	// teams have the digests of the audiences that gave it to their whole team.
	teams map[sealing.Name]uint16
}

func (l *ledger) grantOf(it *item) grant {
	g := grant{map[sealing.KeyID]bool{}, map[string]bool{}, map[sealing.Name]uint16{}}
	holders := l.holders(it)
	give := func(id sealing.KeyID) {
		g.keys[id] = true
		if person, known := l.people[id]; known {
			g.accounts[person.Account] = true
		}
	}
	for _, id := range holders {
		give(id)
	}
	// A desk may have brought an unsigned entry from another conversation. A share only shows a new key what its account has had.
	if !it.signed() || it.Kind == lanternpost.Share {
		return g
	}
	for _, a := range l.audiences {
		signer := a.signer.Identity
		// A key that has gone may be a thief's, and counts only for what it has had itself.
		present := l.trust.List.Member(signer.Fingerprint(), 0)
		mayPassOn := slices.Contains(holders, signer.Key().ID()) || present && (g.keys[signer.Key().ID()] || g.toTeamOf(l.trust, signer))
		if writtenUnder := a.digest == it.Under && a.Serial > 0; !writtenUnder && !(a.Serial > it.Serial && mayPassOn) {
			continue
		}
		for _, editor := range a.Named {
			give(editor.Key().ID())
		}
		if len(a.Named) == 0 {
			g.teams[a.digest] = a.Team
		}
	}
	return g
}

func (g grant) toTeamOf(t *sealing.Trust, editor sealing.Identity) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(g.teams)), func(team uint16) bool { return t.List.Member(editor.Fingerprint(), team) })
}

func sealedToTeamOf(t *sealing.Trust, editor sealing.Identity, recipients []sealing.KeyID) bool {
	listed, _ := t.List.Editor(editor.Fingerprint())
	return slices.ContainsFunc(t.Personnel.Keys, func(key sealing.TeamKey) bool {
		return slices.Contains(listed.Teams, key.Team) && slices.Contains(recipients, key.Key.ID())
	})
}
