package editor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// takeEnrolment has the root name a fresh key of a laptop that is off, and then starts that.
func (l *laptop) takeEnrolment() {
	l.folder = must.Get(Unlock(l.dir, folderPassphrase))(l.t)
	must.Get(l.folder.EnrolmentKey(true))(l.t)
	l.name(l)
	l.folder.Close()
	watcher := l.laptop("watcher")
	l.until("true", func() string { return fmt.Sprint(watcher.folder.secrets().Card.Delegate == l.enrolment) })
	watcher.stop()
	l.start()
	l.until("true", func() string { return fmt.Sprint(l.keys().Restart) })
}

func TestANewEnrolmentKeyExtendsAListThatItsFolderNeverSaw(t *testing.T) {
	virtual.Test(t, testANewEnrolmentKeyExtendsAListThatItsFolderNeverSaw)
}

func testANewEnrolmentKeyExtendsAListThatItsFolderNeverSaw(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	omar.keys()
	omar.stop()
	lena := mara.hire("lena", true)
	mara.call(204, "POST", "/api/keys/team", object{"name": "Lena", "members": []string{"lena"}})
	open := w.tip(0, "for all")
	hers := w.tip(1, "for lena")
	mara.stop()

	omar.takeEnrolment()
	omar.call(204, "POST", "/api/keys/restart", object{"codes": object{"lena": lena.keys().Code}})
	omar.call(204, "POST", "/api/keys/team", object{"name": "Sport", "members": []string{"omar"}})
	if teams := fmt.Sprint(omar.keys().Teams[1:]); teams != fmt.Sprintf("[{1 Lena [lena]} {%d Sport [omar]}]", 2+unseenTeams) {
		t.Fatalf("the teams are %s", teams)
	}
	omar.reads(open, "for all")
	omar.reads(hers, "404")
	lena.reads(hers, "for lena")
}

func TestANewEnrolmentKeyAsksForAKeyThatItsFolderNeverSaw(t *testing.T) {
	virtual.Test(t, testANewEnrolmentKeyAsksForAKeyThatItsFolderNeverSaw)
}

func testANewEnrolmentKeyAsksForAKeyThatItsFolderNeverSaw(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	code := omar.keys().Code
	omar.stop()
	mara.stop()
	mara.takeEnrolment()
	mara.call(204, "POST", "/api/keys/restart", object{"codes": object{"omar": code}})
	s := w.tip(0, "meanwhile")
	mara.stop()

	between := fmt.Sprintf("%x", w.enrolment)
	omar.takeEnrolment()
	omar.call(400, "POST", "/api/keys/restart", object{})
	omar.call(204, "POST", "/api/keys/restart", object{"old_key": between})
	omar.reads(s, "meanwhile")
}

func TestANewEnrolmentKeyOffersNoTeamWithoutAKey(t *testing.T) {
	virtual.Test(t, testANewEnrolmentKeyOffersNoTeamWithoutAKey)
}

func testANewEnrolmentKeyOffersNoTeamWithoutAKey(t *testing.T) {
	_, mara := sealed(t)
	mara.hire("lena", true).stop()
	mara.call(204, "POST", "/api/keys/team", object{"name": "Lena", "members": []string{"lena"}})
	mara.call(204, "POST", "/api/keys/team", object{"name": "Mara", "members": []string{"mara"}})
	mara.stop()
	mara.takeEnrolment()
	mara.call(204, "POST", "/api/keys/restart", object{})
	if teams := fmt.Sprint(mara.keys().Teams[1:]); teams != "[{2 Mara [mara]}]" {
		t.Fatalf("without lena the teams are %s", teams)
	}
	mara.awaitReady().hire("lena", false)
	if teams := fmt.Sprint(mara.keys().Teams[1:]); teams != "[{2 Mara [mara]}]" {
		t.Fatalf("a seat that nobody could check has come back: the teams are %s", teams)
	}
}

func TestTheSafeOpensWhatWasSealedToAKeyThatAListHasDropped(t *testing.T) {
	virtual.Test(t, testTheSafeOpensWhatWasSealedToAKeyThatAListHasDropped)
}

func testTheSafeOpensWhatWasSealedToAKeyThatAListHasDropped(t *testing.T) {
	w, mara := sealed(t)
	stale := mara.folder.secrets().Verified
	mara.hire("omar", false).stop()
	s := w.tip(0, "meanwhile")
	must.Succeed(t, mara.program.revise(mara.context(), func(filing.KeyStore) (*revision, error) {
		stale.Serial = mara.folder.secrets().Own.Serial
		return following(stale)
	}, func(*revision, filing.KeyStore) error { return nil }))
	lena := mara.hire("lena", false)
	lena.reads(s, "no_key")
	if report := lena.recover(false); len(report.Given) != 0 || len(report.Withheld) != 1 {
		t.Errorf("unasked, the safe reports %+v", report)
	}
	lena.recover(true)
	lena.reads(s, "meanwhile")
}

func TestAListThatGoesPastTheDesksLeavesNoTipToOneLaptop(t *testing.T) {
	for name, list := range map[string]func(*laptop) []byte{
		"written": func(mara *laptop) []byte {
			return must.Get(mara.program.RemoveWithoutDesks(mara.t.Context(), "lena"))(mara.t)
		},
		"downloaded": func(mara *laptop) []byte {
			must.Get(mara.program.issue(mara.context(), func() (*revision, error) {
				r := must.Get(mara.program.latest(filing.KeyStore{}))(mara.t)
				r.setTeam("Unknown to the desks", r.present())
				return r, mara.program.strikeOff(r, "lena")
			}))(mara.t)
			return mara.call(200, "GET", "/api/keys/list", nil)
		},
	} {
		for _, lost := range []bool{true, false} {
			virtual.Run(t, fmt.Sprint(name, ", lost ", lost), func(t *testing.T) {
				w, mara := sealed(t)
				omar := mara.hire("omar", true)
				lena := mara.hire("lena", true)
				mara.desks.holding.Store(true)
				must.Succeed(t, w.Rooms[0].Node().PublishDelegated(list(mara)))
				w.until("false", func() string { return fmt.Sprint(lena.keys().Enrolled) })
				s := w.tip(0, "meanwhile")
				teams := lena.keys().Teams
				if got := lena.opens(s); got != nil || len(teams) != 1 {
					t.Errorf("the removed key opens %q, and the teams are %v", got, teams)
				}
				if lost {
					mara.stop()
					omar.stop()
					omar.takeEnrolment()
					omar.call(204, "POST", "/api/keys/restart", object{})
				} else {
					mara.desks.holding.Store(false)
					mara.program.keysDue.raise()
					w.until("false", func() string {
						return fmt.Sprint(slices.ContainsFunc(mara.keys().Notices, func(n string) bool { return strings.Contains(n, "key list") }))
					})
				}
				omar.reads(w.tip(0, "later"), "later")
				omar.awaitReady().recover(false)
				omar.reads(s, "meanwhile")
			})
		}
	}
}

func TestAnInheritedListKeepsEveryKeyThatEitherCopyHas(t *testing.T) {
	s := &secrets{Enrolment: sealing.NewSeed()}
	me := sealing.Person{Account: "mara", Identity: sealing.NewSeed().Keys().Identity()}
	next := func(r *revision, team string) edition {
		r.add(me, []uint16{0})
		r.setTeam(team, []sealing.Person{me})
		return must.Get(r.sign(&sealing.Trust{Recovery: me.Identity, Began: time.Now()}, s, me.Identity))(t)
	}
	first := next(firstRevision(), "first")
	second := next(must.Get(following(first))(t), "second")
	forgetful := firstRevision()
	forgetful.serial = second.Serial
	for name, c := range map[string]struct {
		folder, desks edition
		lastTeam      string
	}{
		"the folder is behind":    {first, second, "second"},
		"the desks were restored": {second, first, "second"},
		"a thief has begun again": {second, next(forgetful, "third"), "third"},
	} {
		s.Verified = c.folder
		r := must.Get(s.succeeding(filing.KeyStore{List: c.desks.Signed, Personnel: [][]byte{c.desks.Personnel}}, ""))(t)
		lacking := slices.Concat(keysBeyond(r.personnel, c.folder.Personnel), keysBeyond(r.personnel, c.desks.Personnel))
		if last := r.list.Teams[len(r.list.Teams)-1].Name; last != c.lastTeam || len(lacking) > 0 {
			t.Errorf("if %s, the last team is %q, and %d keys are lost", name, last, len(lacking))
		}
	}
}
