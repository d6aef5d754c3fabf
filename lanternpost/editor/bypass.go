package editor

// An authority can publish a list that the desks hold back. But only the desks can store the wraps of its new team keys, and
// without those one laptop would have the only key to new tips. So such a list goes out already expired: its removals hold,
// and sources seal to the safe alone. The same list, in date, follows through the desks once they have the wraps.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// signedList returns this folder's latest list, for an authority's operator to publish.
func (p *Program) signedList(ctx context.Context) ([]byte, error) {
	s := p.folder.secrets()
	if !s.enrols() || s.Own.Signed == nil {
		return nil, errNotEnroller
	}
	if s.Card.DelegatedSerial >= s.Own.Serial || p.desksHaveOwn(ctx, s) {
		return s.Own.Signed, nil
	}
	return p.issueExpired(ctx, func(*revision) error { return nil })
}

// desksHaveOwn reports that the desks show the folder's own list, its personnel, and every wrap.
func (p *Program) desksHaveOwn(ctx context.Context, s *secrets) bool {
	ctx, cancel := context.WithTimeout(ctx, viewWait)
	defer cancel()
	store, err := p.desks.KeyStore(ctx)
	return err == nil && bytes.Equal(store.List, s.Own.Signed) && !slices.ContainsFunc(s.Wraps, setOf(store.Wraps).add)
}

// issueExpired issues a revision, and returns an expired copy of it, with the serial before.
func (p *Program) issueExpired(ctx context.Context, edit func(*revision) error) ([]byte, error) {
	var r *revision
	serial, err := p.issue(ctx, func() (_ *revision, err error) {
		r, err = p.latest(filing.KeyStore{})
		if err != nil {
			return nil, err
		}
		r.serial++
		return r, edit(r)
	})
	if err != nil {
		return nil, err
	}
	s := p.folder.secrets()
	published, err := sealing.ParseList(s.Verified.List)
	if err != nil {
		published = firstRevision().list
	}
	expire(r.list, published, p.keyring.Load().Began)
	text, err := r.list.Marshal()
	if err != nil {
		return nil, local(err)
	}
	return wick.SignDelegated(s.signer(), serial-1, text), nil
}

// expire ends a list at a time. It leaves out the teams that the published list lacks, since no desk has a record of their numbers.
func expire(list, published *sealing.List, at time.Time) {
	isNew := func(number uint16) bool {
		_, found := published.Team(number)
		return !found
	}
	list.Expires = at
	list.Teams = slices.DeleteFunc(list.Teams, func(t sealing.Team) bool { return isNew(t.Number) })
	for i, editor := range list.Editors {
		list.Editors[i].Teams = slices.DeleteFunc(editor.Teams, isNew)
	}
}
