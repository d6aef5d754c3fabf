package editor

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

type byAPerson struct{}

// lateKeys can keep the key store from all calls but a person's.
type lateKeys struct {
	Desks
	late atomic.Bool
}

func (l *lateKeys) KeyStore(ctx context.Context) (filing.KeyStore, error) {
	if l.late.Load() && ctx.Value(byAPerson{}) == nil {
		return filing.KeyStore{}, errSilent
	}
	return l.Desks.KeyStore(ctx)
}

func TestNothingIsClosedForWantOfKeysThatAreDue(t *testing.T) {
	virtual.Test(t, testNothingIsClosedForWantOfKeysThatAreDue)
}

func testNothingIsClosedForWantOfKeysThatAreDue(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "tip")
	omar := mara.hire("omar", false)
	desks := &lateKeys{Desks: omar.desks.Desks}
	omar.restartWith(desks)
	omar.awaitReady()
	desks.late.Store(true)
	mara.hire("lena", false)
	mara.reply(s, "under the new key")
	shown := must.Get(omar.program.Look(context.WithValue(omar.context(), byAPerson{}, true), screens.Looking{Target: screens.Target{ID: s.ID}}))(t)
	if seal := shown.Items[1].Seal; seal != sealing.Verified {
		t.Errorf("a reply under a key that is on its way shows as %v", seal)
	}
}

func TestTheNewsOfAKeyEndsWithItsRemoval(t *testing.T) {
	story := newStory(t)
	s := &secrets{}
	for _, do := range []string{"enrol", "remove"} {
		s.Verified = story.enroller.Verified
		story.revise(deed{do: do, who: "omar"})
		s.announce(story.trust.List, story.trust.Personnel, story.laptops["mara"].Identity().Fingerprint())
	}
	if len(s.News) != 1 || !strings.Contains(s.News[0].Text, "has left since") {
		t.Errorf("the inbox says %v", s.News)
	}
}

// nextList returns the folder's latest list with an edit, signed as the next.
func (l *laptop) nextList(edit func(*sealing.List)) edition {
	s := l.folder.secrets()
	e := s.Own
	list := must.Get(sealing.ParseList(e.List))(l.t)
	edit(list)
	e.Serial++
	e.List = must.Get(list.Marshal())(l.t)
	e.Signed = wick.SignDelegated(s.signer(), e.Serial, e.List)
	return e
}

func TestAListIsRenewedWithNoSignInUnlessAnAccountHasGone(t *testing.T) {
	virtual.Test(t, testAListIsRenewedWithNoSignInUnlessAnAccountHasGone)
}

func testAListIsRenewedWithNoSignInUnlessAnAccountHasGone(t *testing.T) {
	w, mara := sealed(t)
	mara.hire("omar", false)
	mara.restartWith(mara.desks.Desks) // which forgets the sign-in
	p := mara.program
	old := mara.nextList(func(list *sealing.List) { list.Expires = time.Now().Add(72 * time.Hour) })
	must.Succeed(t, p.revising.take(t.Context()))
	must.Succeed(t, p.learn(nil, func(s *secrets) { s.Own = old }))
	must.Succeed(t, w.Rooms[0].PublishList(t.Context(), old.Signed, old.Personnel))
	p.revising.give()
	w.until("<nil> true", func() string {
		return fmt.Sprint(p.renewSignedOut(t.Context()), p.keyring.Load().published > old.Serial)
	})

	changed := mara.nextList(func(list *sealing.List) { list.Editors = list.Editors[:1] })
	if mara.desks.RenewList(t.Context(), changed.Signed) == nil {
		t.Error("a list of other editors is taken with no sign-in")
	}
	must.Succeed(t, mara.desks.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	if mara.desks.RenewList(t.Context(), mara.nextList(func(*sealing.List) {}).Signed) == nil {
		t.Error("the key of a removed account is renewed")
	}
}
