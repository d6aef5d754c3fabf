package desk

// An editor is a person, and a name is only what that person signs in with. Conversations and the audit log hold
// the person's ID, which outlasts any change of passphrase, and is never given to anyone else.
//
// A removal rewrites no conversation. Whatever reads one goes by the roster instead: an editor who is not on it is nobody.

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	"example.org/wick/lanternpost/newsroom"
)

const (
	// tagMark is in no name.
	tagMark   = "~"
	tagLength = 12
)

// ID names the person for good. The first holder of a name has the name itself.
func (a account) ID() string {
	if a.Tag == "" {
		return a.Name
	}
	return a.Name + tagMark + a.Tag
}

// nameOf returns the name of an editor's ID.
func nameOf(id string) string {
	name, _, _ := strings.Cut(id, tagMark)
	return name
}

func namesOf(ids []string) []string {
	names := []string{}
	for _, id := range ids {
		names = append(names, nameOf(id))
	}
	return names
}

// held reports that the name is somebody's, who may or may not be able to sign in.
func (a account) held() bool { return !a.Removed && !a.Changed.IsZero() }

// Suspended reports that the editor needs a new invitation, as after some restores, or a revocation.
func (a account) Suspended() bool { return a.held() && a.Hash == nil }

// successor returns who sets up the name's account next: the same person in the same role, unless that one was removed.
func (a account) successor() account {
	if a.Removed {
		return account{Name: a.Name, Tag: rand.Text()[:tagLength], Removals: a.Removals, Settled: a.Settled}
	}
	return a.withoutSecrets()
}

func (a account) withoutSecrets() account {
	return account{Name: a.Name, Tag: a.Tag, Admin: a.Admin, Removed: a.Removed, Removals: a.Removals, Changed: a.Changed, Settled: a.Settled}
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
	return all, err
}

// editors returns those who have not been removed, by name.
func (r roster) editors() (all []account) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if r[name].held() {
			all = append(all, r[name])
		}
	}
	return all
}

func (r roster) has(id string) bool {
	a := r[nameOf(id)]
	return a.held() && a.ID() == id
}

// Credit returns the name to show for whoever did something. It never passes one holder of a name off as another.
func (r roster) Credit(id string) string {
	if _, known := r[nameOf(id)]; known && !r.has(id) {
		return nameOf(id) + " (removed)"
	}
	return nameOf(id)
}

// filing leaves out an assignee who has been removed.
func (r roster) filing(f newsroom.Filing) newsroom.Filing {
	if !r.has(f.Assignee) {
		f.Assignee = ""
	}
	return f
}

// summary leaves out the editors who have been removed. It is for a conversation that some other editor may see.
func (r roster) summary(s newsroom.Summary) newsroom.Summary {
	if !r.has(s.Assignee) {
		s.Assignee = ""
	}
	if remaining := slices.DeleteFunc(slices.Clone(s.Editors), func(id string) bool { return !r.has(id) }); len(remaining) > 0 {
		s.Editors = remaining
	}
	return s
}

// look is the newsroom's Look at the visit's conversation, without the editors who have been removed.
func (d *Desk) look(v *visit) (*newsroom.View, error) {
	view, err := d.room.Look(v.ctx, v.id)
	if err != nil || view.Assignee == "" && !view.Restricted() {
		return view, err
	}
	r, err := d.roster(v.ctx)
	view.Summary = r.summary(view.Summary)
	return view, err
}

var errNoEditor = badInput("There is no editor of that name. Choose another.")

// chosen returns the IDs of the editors that a request has chosen. The API gives names. A page gives IDs, since a
// name may pass to someone else while the page is open.
func (d *Desk) chosen(v *visit, choices ...string) ([]string, error) {
	r, err := d.roster(v.ctx)
	if err != nil {
		return nil, err
	}
	ids := []string{}
	for _, id := range choices {
		if a, named := r[id]; named && v.api() {
			id = a.ID()
		}
		if !r.has(id) {
			return nil, errNoEditor
		}
		ids = append(ids, id)
	}
	return ids, nil
}
