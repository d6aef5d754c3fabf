package desk

import (
	"cmp"

	"example.org/wick/lanternpost/desk/screens"
)

// invitee returns the account that an invitation would set up.
func (d *Desk) invitee(v *visit, invitation string) (screens.Person, error) {
	inv, err := d.invited(v.ctx, invitation)
	if err != nil {
		return screens.Person{}, err
	}
	// The ID of one who follows a removed account is drawn again when they join. Either way it is nobody's yet.
	next := inv.old.successor()
	next.Name = inv.Name
	return screens.Person{ID: next.ID(), Name: inv.Name, Version: inv.old.Version()}, nil
}

func (d *Desk) join(v *visit, j screens.Joining) (screens.Login, error) {
	inv, err := d.invited(v.ctx, j.Invitation)
	if err != nil {
		return screens.Login{}, err
	}
	v.accountVersion = j.Version
	enrolled := d.enrol(v, inv, j.Passphrase, j.Secret, j.Code)
	if enrolled != nil && !screens.Untold(enrolled) {
		return screens.Login{}, enrolled
	}
	l, err := d.admit(v)
	return l, cmp.Or(err, enrolled)
}

func (d *Desk) administer(v *visit, c screens.AccountChange) error {
	v.accountVersion = c.Version
	switch c.Do {
	case "remove":
		return d.remove(v, c.Of)
	case "promote", "demote":
		return d.setRole(v, c.Of, c.Do == "promote")
	case "settle":
		return d.settle(v, c.Of)
	case "cancel":
		return d.cancelInvitation(v, c.Of)
	}
	return screens.ErrNoPage
}

func (d *Desk) people(v *visit, _ none) (p screens.People, err error) {
	r, err := d.roster(v.ctx)
	if err != nil {
		return p, err
	}
	open, err := d.openInvitations(v.ctx, r)
	if err != nil {
		return p, err
	}
	for _, n := range open {
		p.Invitations = append(p.Invitations, screens.Invitation{Name: n.Name, Admin: n.Admin, Issued: n.Issued, By: n.By, Key: n.Key()})
	}
	p.Roster = screens.Roster{}
	for name, a := range r {
		person := a.shown()
		person.Admin = a.Admin
		person.Suspended = a.Suspended()
		person.LastLogin = a.LastLogin
		person.Version = a.Version()
		p.Roster[name] = person
	}
	audiences, silent := d.audiences(v.ctx)
	p.Stranded = r.strandings(audiences)
	p.Silent = silent
	p.SourceAddress = d.node.Address().String()
	p.Reminders = d.dispatches(v.ctx)
	return p, nil
}
