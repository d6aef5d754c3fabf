package desk

import (
	"bytes"
	"context"
	"net/http"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// A vault is the newsroom's, for editors who have signed in. Their programs fetch all that they may see, so
// that has no line in the audit log. A person's reading has.
type vault struct{ *Desk }

func (d vault) KeyStore(ctx context.Context) (filing.KeyStore, error) {
	return answer(ctx, d.Desk, editors, func(v *visit, _ none) (filing.KeyStore, error) { return d.room.KeyStore(v.ctx) }, none{})
}

func (d vault) AddToKeyStore(ctx context.Context, more filing.KeyStore) error {
	return perform(ctx, d.Desk, editors, func(v *visit, more filing.KeyStore) error {
		action := "stored keys for editors"
		if len(more.Wraps) == 0 && len(more.Applicants) > 0 {
			action = "left an identity to be enrolled"
		}
		store, err := d.room.KeyStore(v.ctx)
		if err != nil {
			return err
		}
		if err := d.record(v, action, describeWraps(store, more.Wraps)); err != nil {
			return err
		}
		return d.room.AddToKeyStore(v.ctx, more)
	}, more)
}

// PublishList is for any editor, since the list is signed, and any program puts it back after a restore.
func (d vault) PublishList(ctx context.Context, signed, personnel []byte) error {
	return perform(ctx, d.Desk, editors, func(v *visit, _ none) error {
		store, err := d.room.KeyStore(v.ctx)
		if err != nil {
			return err
		}
		next := filing.KeyStore{List: signed, Personnel: [][]byte{personnel}}
		if len(signed) == 0 || !bytes.Equal(signed, store.List) { // a repeat changes nothing
			if err := d.record(v, "published a key list", describeList(keyListOf(store), keyListOf(next))); err != nil {
				return err
			}
		}
		return d.confirmed(v, func() error { return d.room.PublishList(v.ctx, signed, personnel) })
	}, none{})
}

func (d vault) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	return answer(ctx, d.Desk, editors, func(v *visit, cursor string) (filing.Changes, error) { return d.room.Changes(v.ctx, cursor) }, cursor)
}

func (d vault) ChangesNow(ctx context.Context, cursor string) (filing.Changes, error) {
	return answer(ctx, d.Desk, editors, func(v *visit, cursor string) (filing.Changes, error) { return d.room.ChangesNow(v.ctx, cursor) }, cursor)
}

func (d vault) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	return answer(ctx, d.Desk, editors, func(v *visit, wanted []filing.From) ([]filing.Log, error) {
		if !d.room.Sealed() { // or it would be a way to read with no line in the audit log
			return nil, errUnsealed
		}
		return d.room.Logs(v.ctx, wanted)
	}, wanted)
}

var errUnsealed = screens.Refusal(http.StatusConflict, "This newsroom does not seal its messages yet. Until it does, read them at the desk.")
