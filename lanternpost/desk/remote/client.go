package remote

// The methods of a Client are documented with the interfaces that they belong to.

import (
	"context"
	"io"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/tipline"
)

var _ interface {
	screens.Accounts
	screens.Conversations
	filing.Vault
	filing.Renewer
} = (*Client)(nil)

func (c *Client) Who(ctx context.Context) (screens.Person, error) {
	c.checkDesk()
	return who.call(ctx, c, none{})
}

func (c *Client) SignIn(ctx context.Context, credentials screens.Credentials) (screens.Login, error) {
	return signIn.call(ctx, c, credentials)
}

func (c *Client) SignOut(ctx context.Context) error {
	return signOut.do(ctx, c, none{})
}

func (c *Client) Invited(ctx context.Context, invitation string) (screens.Person, error) {
	return invited.call(ctx, c, invitation)
}

func (c *Client) Join(ctx context.Context, j screens.Joining) (screens.Login, error) {
	return join.call(ctx, c, j)
}

func (c *Client) People(ctx context.Context) (screens.People, error) {
	return people.call(ctx, c, none{})
}

func (c *Client) Invite(ctx context.Context, i screens.Invitation) (string, error) {
	return invite.call(ctx, c, i)
}

func (c *Client) ChangeAccount(ctx context.Context, a screens.AccountChange) error {
	return changeAccount.do(ctx, c, a)
}

func (c *Client) HandOver(ctx context.Context, h screens.HandOver) (screens.Tally, error) {
	return handOver.call(ctx, c, h)
}

func (c *Client) Audit(ctx context.Context, q screens.AuditQuery) (screens.AuditPage, error) {
	return audit.call(ctx, c, q)
}

func (c *Client) Survey(ctx context.Context, w screens.Window) ([]screens.Leavings, error) {
	return survey.call(ctx, c, w)
}

func (c *Client) Purge(ctx context.Context, p screens.Purge) (screens.Purged, error) {
	return purge.call(ctx, c, p)
}

func (c *Client) List(ctx context.Context, r screens.ListRequest) (screens.Page, error) {
	return list.call(ctx, c, r)
}

func (c *Client) Shown(ctx context.Context, s screens.Shown) error {
	return shown.do(ctx, c, s)
}

func (c *Client) Answering(ctx context.Context, t screens.Target) error {
	return answering.do(ctx, c, t)
}

func (c *Client) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	if s.Content != nil {
		return attach.call(ctx, c, s)
	}
	m := submit
	m.impatient = s.Queued
	positions, _, err := m.atEachDesk(ctx, c, func(desk string) ([]int, io.ReadCloser, error) {
		positions, err := c.SubmitTo(ctx, desk, s)
		return positions, nil, err
	})
	return positions, err
}

func (c *Client) Change(ctx context.Context, edit screens.Change) error {
	if edit.Signed != nil {
		return changeSigned.do(ctx, c, edit)
	}
	return change.do(ctx, c, edit)
}

func (c *Client) Delete(ctx context.Context, t screens.Target) error {
	return remove.do(ctx, c, t)
}

func (c *Client) Bulk(ctx context.Context, b screens.Bulk) (screens.Tally, error) {
	return bulk.call(ctx, c, b)
}

func (c *Client) DeleteDocument(ctx context.Context, p screens.Part) error {
	return deleteDocument.do(ctx, c, p)
}

func (c *Client) KeyStore(ctx context.Context) (filing.KeyStore, error) {
	return keyStore.call(ctx, c, none{})
}

func (c *Client) AddToKeyStore(ctx context.Context, more filing.KeyStore) error {
	return addToKeyStore.do(ctx, c, more)
}

func (c *Client) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	c.checkDesk()
	return changes.call(ctx, c, cursor)
}

func (c *Client) ChangesNow(ctx context.Context, cursor string) (filing.Changes, error) {
	return changesNow.call(ctx, c, cursor)
}

func (c *Client) PublishList(ctx context.Context, signed, personnel []byte) error {
	return publishList.do(ctx, c, publication{signed, personnel})
}

func (c *Client) RenewList(ctx context.Context, signed []byte) error {
	return renewList.do(ctx, c, signed)
}

func (c *Client) Look(ctx context.Context, l screens.Looking) (*screens.Conversation, error) {
	packed, err := look.call(ctx, c, l)
	if err != nil {
		return nil, err
	}
	packed.Conversation.Items = unpack(packed.Items)
	return &packed.Conversation, nil
}

// Document gives no name, which is in the document's entry. Its reader does not check the size or the hash.
func (c *Client) Document(ctx context.Context, p screens.Part) (tipline.Document, io.ReadCloser, error) {
	return document.stream(ctx, c, p)
}

func (c *Client) Export(ctx context.Context, t screens.Target, pack func(context.Context) error) error {
	ticket, err := beginExport.call(ctx, c, t)
	if err != nil {
		return err
	}
	ctx = withTicket(ctx, ticket)
	err = pack(ctx)
	endExport.do(context.WithoutCancel(ctx), c, exportEnd{t.ID, err == nil}) // if this fails, the log says "unknown"
	return err
}

func (c *Client) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	packed, err := logs.call(ctx, c, wanted)
	if err == nil && len(packed) != len(wanted) {
		err = errStore
	}
	if err != nil {
		return nil, err
	}
	all := make([]filing.Log, len(packed))
	for i, p := range packed {
		all[i] = p.Log
		all[i].Summary.ID = wanted[i].ID
		all[i].Entries = unpack(p.Entries)
		all[i].Documents = unpack(p.Documents)
	}
	return all, nil
}
