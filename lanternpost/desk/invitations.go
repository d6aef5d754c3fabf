package desk

// The invitations that administrators make are noted among the staff, so that they can be listed and cancelled.
// A note is not needed to use one: the operator's have none.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/wick/lanternpost/desk/screens"
)

// An invitationNote expires, ends and merges as a [login] does, and so has the same names for those fields.
type invitationNote struct {
	invitation
	By      string // an editor's ID
	Expires time.Time
	Ended   bool `json:",omitempty"`
}

// Key names the invitation in a form, and is of no use in its place.
func (n invitationNote) Key() string { return fmt.Sprintf("%s.%d", n.Name, n.Issued.UnixMicro()) }

// cancelled is also true while its maker is no administrator, who could otherwise keep a way back in.
func (n invitationNote) cancelled(r roster) bool {
	return n.Ended || n.By != "" && !(r.has(n.By) && r[screens.NameOf(n.By)].Admin)
}

func (d *Desk) noteKey(inv invitation) string {
	return fmt.Sprintf(invitationPrefix+"%x", d.cfg.Key.sign("invitation note", []byte(invitationNote{invitation: inv}.Key()))[:16])
}

// invite returns the path of a new invitation, once that is noted.
func (d *Desk) invite(v *visit, asked screens.Invitation) (string, error) {
	inv := invitation{asked.Name, asked.Admin, d.latest().Truncate(time.Microsecond).UTC()}
	path, err := d.cfg.Key.Invite(inv.Name, inv.Admin, inv.Issued)
	if err != nil {
		return "", err
	}
	action := "invited an editor"
	if inv.Admin {
		action = "invited an administrator"
	}
	if err := d.record(v, action, inv.Name); err != nil {
		return "", err
	}
	note := invitationNote{invitation: inv, By: v.editor.ID(), Expires: inv.Issued.Add(inviteLifetime)}
	if err := d.publishOver(v.ctx, d.noteKey(inv), note); err != nil {
		return "", err
	}
	return path, nil
}

// openInvitations returns the notes of those that can still be used, the latest first.
func (d *Desk) openInvitations(ctx context.Context, r roster) (open []invitationNote, err error) {
	entries, err := d.entries(ctx, invitationPrefix, "", unlimited)
	for _, e := range entries {
		n := decoded[invitationNote](e.Value)
		if e.Key == d.noteKey(n.invitation) && !n.cancelled(r) && d.latest().Before(n.Expires) && n.Issued.After(r[n.Name].Changed) {
			open = append(open, n)
		}
	}
	slices.SortFunc(open, func(a, b invitationNote) int { return b.Issued.Compare(a.Issued) })
	return open, err
}

func (d *Desk) cancelInvitation(v *visit, key string) error {
	r, err := d.roster(v.ctx)
	if err != nil {
		return err
	}
	open, err := d.openInvitations(v.ctx, r)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(open, func(n invitationNote) bool { return n.Key() == key })
	if i < 0 {
		return screens.BadInput("That invitation is no longer open. If it has been used, remove the account.")
	}
	note := open[i]
	note.Ended = true
	if err := d.record(v, "cancelled an invitation", note.Name); err != nil {
		return err
	}
	return d.void(v.ctx, d.noteKey(note.invitation), note)
}
