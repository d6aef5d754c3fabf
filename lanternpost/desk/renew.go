package desk

import (
	"bytes"
	"context"
	"net/http"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

var errNoRenewal = screens.Refusal(http.StatusConflict, "The key list cannot be renewed as it is. The administrator who has the enrolment key must sign in through their program.")

// RenewList is for anyone, since only the enrolment key can sign one, and it lets nobody in.
func (d vault) RenewList(ctx context.Context, signed []byte) error {
	return perform(ctx, d.Desk, anyone, d.renewList, signed)
}

func (d *Desk) renewList(v *visit, signed []byte) error {
	serial, text, err := d.node.ReadDelegated(signed)
	if err != nil {
		return errNoRenewal
	}
	if serial <= d.node.Card().DelegatedSerial { // anyone can send that again, so it must cost nothing
		return nil
	}
	store, err := d.room.KeyStore(v.ctx)
	if err != nil {
		return err
	}
	latest := keyListOf(store)
	if _, _, err := d.node.ReadDelegated(store.List); err != nil || !latest.renewedBy(text) {
		return errNoRenewal
	}
	if !bytes.Equal(store.List, signed) {
		if err := d.admitRenewal(v, latest); err != nil {
			return err
		}
	}
	return d.room.PublishList(v.ctx, signed, store.Personnel[0])
}

// admitRenewal lets a list run out if it has the key of an account that is gone, since only a sign-in can remove that.
func (d *Desk) admitRenewal(v *visit, k keyList) error {
	r, err := d.roster(v.ctx)
	if err != nil {
		return err
	}
	for _, editor := range k.personnel.Editors {
		if k.list.Member(editor.Identity.Fingerprint(), readers.AllEditors) && !r.has(editor.Account) {
			return errNoRenewal
		}
	}
	return d.audit(v.ctx, event{From: v.caller.From, Action: "sent a renewal of the key list"})
}

// renewedBy reports that a text is this list, and ends no sooner.
func (k keyList) renewedBy(text []byte) bool {
	next, err := sealing.ParseList(text)
	if err != nil || next.Expires.Before(k.list.Expires) {
		return false
	}
	same := *k.list
	same.Expires = next.Expires
	want, err := same.Marshal()
	return err == nil && bytes.Equal(want, text)
}
