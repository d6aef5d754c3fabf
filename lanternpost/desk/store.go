package desk

import (
	"context"
	"io"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/tipline"
)

// All that the screens and the editors' programs can ask of a desk, and who may. [screens.Store] says what each call does.

func (d *Desk) Who(ctx context.Context) (screens.Person, error) {
	who := editors
	if screens.CallerOf(ctx).Operator {
		who = operators
	}
	return answer(ctx, d, who, func(v *visit, _ none) (screens.Person, error) { return v.person(), nil }, none{})
}

// Masthead is public.
func (d *Desk) Masthead(context.Context) (tipline.Masthead, error) { return d.room.Masthead() }

func (d *Desk) SignIn(ctx context.Context, c screens.Credentials) (screens.Login, error) {
	return answer(ctx, d, anyone, d.signIn, c)
}

func (d *Desk) SignOut(ctx context.Context) error {
	return perform(ctx, d, editors, d.signOut, none{})
}

func (d *Desk) Invited(ctx context.Context, invitation string) (screens.Person, error) {
	return answer(ctx, d, anyone, d.invitee, invitation)
}

func (d *Desk) Join(ctx context.Context, j screens.Joining) (screens.Login, error) {
	return answer(ctx, d, anyone, d.join, j)
}

func (d *Desk) People(ctx context.Context) (screens.People, error) {
	return answer(ctx, d, admins, d.people, none{})
}

func (d *Desk) Invite(ctx context.Context, i screens.Invitation) (string, error) {
	return answer(ctx, d, admins, d.invite, i)
}

func (d *Desk) ChangeAccount(ctx context.Context, a screens.AccountChange) error {
	return perform(ctx, d, admins, d.administer, a)
}

func (d *Desk) HandOver(ctx context.Context, h screens.HandOver) (screens.Tally, error) {
	return answer(ctx, d, admins, d.reassign, h)
}

func (d *Desk) Audit(ctx context.Context, a screens.AuditQuery) (screens.AuditPage, error) {
	return answer(ctx, d, admins, d.readAudit, a)
}

func (d *Desk) Survey(ctx context.Context, w Window) ([]Leavings, error) {
	return answer(ctx, d, operators, d.survey, w)
}

func (d *Desk) Purge(ctx context.Context, p Purge) (Purged, error) {
	return answer(ctx, d, operators, d.purge, p)
}

func (d *Desk) List(ctx context.Context, l screens.ListRequest) (screens.Page, error) {
	return answer(ctx, d, editors, d.page, l)
}

func (d *Desk) Look(ctx context.Context, l screens.Looking) (*screens.Conversation, error) {
	return answer(ctx, d, editors, d.conversation, l)
}

func (d *Desk) Shown(ctx context.Context, s screens.Shown) error {
	return perform(ctx, d, editors, d.markShown, s)
}

func (d *Desk) Answering(ctx context.Context, t screens.Target) error {
	return perform(ctx, d, editors, d.answering, t)
}

func (d *Desk) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	return answer(ctx, d, editors, d.send, s)
}

func (d *Desk) Change(ctx context.Context, c screens.Change) error {
	return perform(ctx, d, editors, d.file, c)
}

func (d *Desk) Delete(ctx context.Context, t screens.Target) error {
	return perform(ctx, d, admins, d.deleteOne, t)
}

func (d *Desk) Bulk(ctx context.Context, b screens.Bulk) (screens.Tally, error) {
	return answer(ctx, d, editors, d.bulk, b)
}

func (d *Desk) DeleteDocument(ctx context.Context, p screens.Part) error {
	return perform(ctx, d, admins, d.deleteDocument, p)
}

func (d *Desk) Document(ctx context.Context, p screens.Part) (doc tipline.Document, content io.ReadCloser, err error) {
	v, err := d.greet(ctx, editors)
	if err == nil {
		doc, content, err = d.download(v, p)
	}
	if err != nil {
		return tipline.Document{}, nil, d.conclude(v, err)
	}
	return doc, content, nil
}

func (d *Desk) Export(ctx context.Context, t screens.Target, pack func(context.Context) error) error {
	return perform(ctx, d, editors, func(v *visit, t screens.Target) error { return d.export(v, t, pack) }, t)
}
