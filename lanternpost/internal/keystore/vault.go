package keystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	// maxWrap leaves room over the 80 bytes that one takes.
	maxWrap = 256
	// Each editor may give so many wraps, of so many keys, and so many of any one. The limits are each editor's
	// own, so that none can fill the store, and so keep out the keys that would remove him. Only the last limit
	// holds for the keys in the latest list, so a removal is never refused.
	maxWrapsGiven  = 40_000
	maxKeysGiven   = 4_000
	maxWrapsOfAKey = 4 * sealing.MaxEditors
)

func refusal(why error) error { return fmt.Errorf("%w: %w", filing.ErrBadKeys, why) }

// Read returns all that this cell has saved.
func (s *Store) Read(ctx context.Context) (filing.KeyStore, error) {
	here, err := s.read(ctx)
	if err != nil {
		return filing.KeyStore{}, err
	}
	return here.shown(), nil
}

// Add is [filing.Vault.AddToKeyStore]. The newsroom itself, which is no editor, may add anyone's identity.
func (s *Store) Add(ctx context.Context, editor string, more filing.KeyStore) error {
	here, err := s.read(ctx)
	if err != nil {
		return err
	}
	news, err := here.newWraps(editor, more.Wraps, s.coming(here, more.List))
	if err != nil {
		return refusal(err)
	}
	for _, a := range more.Applicants {
		key := applicantKey(a.Account)
		last := decoded[filing.Applicant](here.contents[key])
		if (editor == "" || a.Account == editor) && a.Identity != last.Identity {
			a.Time = s.node.Now().UTC()
			if !a.Time.After(last.Time) {
				a.Time = last.Time.Add(time.Nanosecond)
			}
			news[key] = encoded(a)
		}
	}
	card := s.node.Card()
	for _, personnel := range more.Personnel {
		if l := (list{Root: card.Serial, Serial: card.DelegatedSerial, Text: card.Delegated, Personnel: personnel}); s.check(l) == nil && !s.outdated(here, l) {
			news[listsKey] = encoded([]list{l})
		}
	}
	news = here.newsIn(news)
	if len(news) == 0 {
		return nil
	}
	return s.spread(ctx, news)
}

// coming returns the teams of a signed list that is about to be published, or else those of the store's latest.
func (s *Store) coming(here *snapshot, signed []byte) *Teams {
	serial, text, err := s.node.ReadDelegated(signed)
	if err != nil || s.outdated(here, list{Serial: serial, Text: text}) {
		return here.teams
	}
	keys, _ := sealing.ParseList(text) // one that is not sound has no keys
	return &Teams{List: keys}
}

// newWraps returns as items those of some wraps that the contents lack.
func (c *snapshot) newWraps(editor string, offered []filing.Wrap, latest *Teams) (contents, error) {
	known := map[string][]wrap{}
	given := map[string]int{}
	total := 0
	for key, value := range c.contents {
		if strings.HasPrefix(key, wrapsPrefix) && len(offered) > 0 {
			known[key] = decoded[[]wrap](value)
		}
		for _, w := range known[key] {
			if w.Giver == editor {
				given[key]++
				total++
			}
		}
	}
	fresh := map[string][]wrap{}
	for _, o := range offered {
		key := wrapsKey(o.Key)
		w := wrap{o.To, o.Sealed, editor}
		if _, found := slices.BinarySearchFunc(known[key], w, compareWraps); found {
			continue
		}
		fresh[key] = append(fresh[key], w)
		given[key]++
		total++
		switch {
		case len(w.Sealed) > maxWrap:
			return nil, errors.New("one is not a wrapped key")
		case (total > maxWrapsGiven || len(given) > maxKeysGiven) && !latest.has(o.Key), given[key] > maxWrapsOfAKey:
			return nil, errors.New("this account has stored all that one may, so use another")
		}
	}
	news := contents{}
	for key, wraps := range fresh {
		news[key] = encoded(distinctWraps(wraps))
	}
	return news, nil
}

func (s *Store) check(l list) error {
	if len(l.Personnel) > sealing.MaxPersonnel {
		return fmt.Errorf("the record of the editors may have %d bytes", sealing.MaxPersonnel)
	}
	keys, _, err := parse(l)
	if err == nil && keys.Address != s.node.Address() {
		return errors.New("the list is another newsroom's")
	}
	return err
}

// outdated reports that the view or the store has a later list from the present enrolment key, or the store has this one.
// A new masthead would otherwise let an old list outrank a new one.
func (s *Store) outdated(here *snapshot, l list) bool {
	saved, text, _ := s.node.ReadDelegated(here.signed) // zero if another key signed it
	return l.Serial < max(saved, s.node.Card().DelegatedSerial) || l.Serial == saved && bytes.Equal(l.Text, text)
}

// Publish is [filing.Vault.PublishList].
func (s *Store) Publish(ctx context.Context, signed, personnel []byte) (err error) {
	l := list{Root: s.node.Card().Serial, Signed: signed, Personnel: personnel}
	l.Serial, l.Text, err = s.node.ReadDelegated(signed)
	if err != nil {
		return refusal(errors.New("the list is not signed by the enrolment key that the masthead names"))
	}
	if err := s.check(l); err != nil {
		return refusal(err)
	}
	here, err := s.read(ctx)
	if err != nil {
		return err
	}
	if s.outdated(here, l) {
		return s.announce(ctx) // this may be a retry, and the first try may have been cut short
	}
	return s.spread(ctx, contents{listsKey: encoded([]list{l})})
}
