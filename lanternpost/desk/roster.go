package desk

// An editor is a person, and a name is only what that person signs in with. Conversations and the audit log hold
// the person's ID, which outlasts any change of passphrase, and is never given to anyone else.
//
// A removal rewrites no conversation. Whatever reads one goes by the roster instead: an editor who is not on it is nobody.

import (
	"context"
	"maps"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/newsroom"
)

// ID names the person for good. The first holder of a name has the name itself.
func (a account) ID() string {
	if a.Tag == "" {
		return a.Name
	}
	return a.Name + screens.TagMark + a.Tag
}

// held reports that the name is somebody's, who may or may not be able to sign in.
func (a account) held() bool { return !a.Removed && !a.Changed.IsZero() }

// Suspended reports that the editor needs a new invitation, as after some restores, or a revocation.
func (a account) Suspended() bool { return a.held() && a.Hash == nil }

// successor returns who sets up the name's account next: the same person in the same role, unless that one was removed.
func (a account) successor() account {
	if a.Removed {
		return account{Name: a.Name, Tag: screens.NewTag(a.Removals), Removals: a.Removals, Settled: a.Settled}
	}
	return a.withoutSecrets()
}

func (a account) withoutSecrets() account {
	return account{
		Name: a.Name, Tag: a.Tag, Admin: a.Admin, Removed: a.Removed, Removals: a.Removals,
		Changed: a.Changed, Settled: a.Settled, Enrolled: a.Enrolled, Appointed: a.Appointed,
	}
}

// A roster has the latest holder of each name.
type roster map[string]account

// roster returns this cell's copy.
func (d *Desk) roster(ctx context.Context) (roster, error) {
	entries, err := d.entries(ctx, accountPrefix, "", unlimited)
	current := roster{}
	all := roster{}
	for _, e := range entries {
		a := decoded[account](e.Value)
		if e.Key == d.accountKey(a.Name) {
			current[a.Name] = a
		} else if validName.MatchString(a.Name) && a.rank(all[a.Name]) > 0 {
			// It is from before a revocation. A thief has its secrets, and may have raised its role.
			a.Admin = false
			all[a.Name] = a.withoutSecrets()
		}
	}
	maps.Copy(all, current)
	if err != nil {
		return all, err
	}
	members, err := d.room.Members(ctx)
	for name, a := range all {
		teams, enrolled := members[a.ID()]
		a.teams = teams
		a.keyless = enrolled && len(teams) == 0 || name == conversation.Salvaged && d.room.Sealed() // no signed audience names that one
		all[name] = a
	}
	return all, err
}

// shown has none of the account's secrets.
func (a account) shown() screens.Person {
	return screens.Person{ID: a.ID(), Name: a.Name, Removed: !a.held(), Teams: a.teams}
}

// shown returns what any editor may know of the others.
func (r roster) shown() screens.Roster {
	all := screens.Roster{}
	for name, a := range r {
		all[name] = a.shown()
	}
	return all
}

func (r roster) has(id string) bool {
	a := r[screens.NameOf(id)]
	return a.held() && a.ID() == id
}

// look is the newsroom's Look at the visit's conversation, without the editors who have been removed.
func (d *Desk) look(v *visit) (*newsroom.View, error) {
	view, err := d.room.Look(v.ctx, v.id)
	if err != nil || view.Assignee == "" && !view.Restricted() {
		return view, err
	}
	r, err := d.roster(v.ctx)
	view.Summary = r.shown().Summary(view.Summary)
	return view, err
}

var errNoEditor = screens.BadInput("There is no editor of that name. Choose another.")

// chosen returns the IDs of the editors that a request has chosen. The API gives names. A page gives IDs, since a
// name may pass to someone else while the page is open.
func (d *Desk) chosen(v *visit, choices ...string) ([]string, error) {
	r, err := d.roster(v.ctx)
	if err != nil {
		return nil, err
	}
	ids := []string{}
	for _, id := range choices {
		if a, named := r[id]; named && v.script {
			id = a.ID()
		}
		if !r.has(id) {
			return nil, errNoEditor
		}
		ids = append(ids, id)
	}
	return ids, nil
}
