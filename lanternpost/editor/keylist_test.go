package editor

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestAFormerEditorsRestrictionOutlastsManyKeys(t *testing.T) {
	t.Parallel()
	trust := &sealing.Trust{Recovery: sealing.NewSeed().Keys().Identity(), Began: time.Now()}
	r := firstRevision()
	hire := func(name string) (sealing.Person, *sealing.Keys) {
		keys := sealing.NewSeed().Keys()
		person := sealing.Person{Account: name, Name: name, Identity: keys.Identity()}
		r.add(person, []uint16{0})
		return person, keys
	}
	mara, _ := hire("mara")
	omar, omarsKeys := hire("omar")
	hire("lena")
	enroller := &secrets{Enrolment: sealing.NewSeed()}
	first := must.Get(r.sign(trust, enroller, mara.Identity))(t)
	trust.List = must.Get(sealing.ParseList(first.List))(t)
	team := r.seeds[0].Seed.Keys()
	write := func(thread *sealing.Thread, kind sealing.Kind, text []byte) sealing.Entry {
		sealed := must.Get(thread.Seal(trust, sealing.Entry{ID: sealing.EntryID(kind), Kind: kind, Body: text}))(t)[0]
		thread.Take(trust, sealed.Letter)
		return sealed.Entry
	}
	codename := sealing.NewSeed().Keys()
	tip := write(sealing.NewThread(codename, sealing.Source, lanternpost.ID{}, nil), sealing.KindMessage, []byte("tip"))
	his := sealing.NewThread(omarsKeys, sealing.Editor, lanternpost.ID{1}, func(sealing.KeyID) *sealing.Keys { return team })
	his.Open(trust, tip)
	reply := write(his, sealing.KindReply, []byte("go on"))
	restriction := write(his, sealing.KindAudience, sealing.AudienceText([]sealing.Identity{mara.Identity, omar.Identity}))

	r = must.Get(following(first))(t)
	r.remove(omar)
	for i := range sealing.MaxEditors - 2 {
		passing, _ := hire(fmt.Sprint("editor", i))
		r.remove(passing)
	}
	trust.List = must.Get(sealing.ParseList(must.Get(r.sign(trust, enroller, mara.Identity))(t).List))(t)
	returned := sealing.NewThread(codename, sealing.Source, lanternpost.ID{}, nil)
	returned.Open(trust, tip)
	verdict := returned.Open(trust, reply).Verdict
	returned.Open(trust, restriction)
	if verdict != sealing.Former || !returned.Restricted() {
		t.Errorf("the returning source has forgotten the editor: his reply is %v, and his restriction holds: %t", verdict, returned.Restricted())
	}
}

func TestAKeyThatCameAndWentIsAnnounced(t *testing.T) {
	virtual.Test(t, testAKeyThatCameAndWentIsAnnounced)
}

func testAKeyThatCameAndWentIsAnnounced(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	omar := mara.hire("omar", true)
	omar.stop()
	mara.hire("kim", true)
	mara.call(204, "POST", "/api/keys/remove", object{"name": "kim"})
	omar.start()
	omar.awaits("the key is announced", func() bool { return strings.Contains(fmt.Sprint(omar.keys().Notices), "kim") })
}

func TestAnAccountThatHasStoredAllThatItMay(t *testing.T) {
	virtual.Test(t, testAnAccountThatHasStoredAllThatItMay)
}

func testAnAccountThatHasStoredAllThatItMay(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	s := w.tip(0, "tip")
	omar := w.laptop("omar").join()
	for size := 1000; size > 0; {
		var more filing.KeyStore
		for range size {
			more.Wraps = append(more.Wraps, filing.Wrap{Key: sealing.KeyID([]byte(rand.Text()))})
		}
		if mara.desks.AddToKeyStore(mara.context(), more) != nil {
			size /= 2
		}
	}
	mara.stop()
	mara.desks.Desks = wrapsFirst{mara.desks.Desks, t}
	mara.start()
	answer := mara.call(400, "POST", "/api/keys/enrol", object{"name": "omar", "code": omar.keys().Code, "earlier": true})
	if !bytes.Contains(answer, []byte("omar is enrolled, but")) {
		t.Errorf("the enrolment says %s", answer)
	}
	omar.awaitReady().reads(s, "no_key")
}

// wrapsFirst fails a test in which a list is published before the desks have its keys.
type wrapsFirst struct {
	Desks
	t *testing.T
}

func (d wrapsFirst) PublishList(ctx context.Context, signed, personnel []byte) error {
	store, err := d.KeyStore(ctx)
	if err != nil {
		return err
	}
	for _, key := range parsePersonnel(personnel).Keys {
		if len(key.Members) > 0 && !slices.ContainsFunc(store.Wraps, func(w filing.Wrap) bool { return w.Key == key.Key.ID() }) {
			d.t.Error("a list is published before its wraps are stored")
		}
	}
	return d.Desks.PublishList(ctx, signed, personnel)
}

func TestAnAccountThatIsRemovedAtADeskLosesItsKey(t *testing.T) {
	virtual.Test(t, testAnAccountThatIsRemovedAtADeskLosesItsKey)
}

func testAnAccountThatIsRemovedAtADeskLosesItsKey(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	omar := mara.hire("omar", true)
	mara.stop()
	must.Succeed(t, mara.desks.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	mara.start()
	mara.keys()
	mara.awaitReady().awaits("his key is former", func() bool {
		return !mara.program.keyring.Load().List.Member(omar.program.me.Identity().Fingerprint(), 0)
	})
}

func TestAnAccountThatADeskLacksIsNotTakenForRemoved(t *testing.T) {
	roster := screens.Roster{"omar": {ID: "omar", Removed: true}, "lena": {ID: "lena~20B"}}
	for account, want := range map[string]bool{"omar": true, "omar~A": false, "lena": true, "lena~10A": true, "lena~20A": true, "lena~30A": false, "lena~20B": false, "kim": false} {
		if wasRemoved(roster, account) != want {
			t.Errorf("%s is taken for removed: %t", account, !want)
		}
	}
}

func TestANewEnrolmentKeyUsesNoNumberOfALostList(t *testing.T) {
	s := &secrets{Enrolment: sealing.NewSeed()}
	me := sealing.Person{Account: "mara", Identity: sealing.NewSeed().Keys().Identity()}
	r := firstRevision()
	r.add(me, []uint16{0})
	s.Verified = must.Get(r.sign(&sealing.Trust{Recovery: me.Identity, Began: time.Now()}, s, me.Identity))(t)
	lost := must.Get(following(s.Verified))(t)
	lost.setTeam("Legal", []sealing.Person{me})

	next := must.Get(s.succeeding(filing.KeyStore{}, ""))(t)
	next.setTeam("Sport", []sealing.Person{me})
	if number := next.list.Teams[1].Number; number == lost.list.Teams[1].Number {
		t.Errorf("two teams have had the number %d", number)
	}
}

func TestTheAuditLogSaysWhoseKeysWereChanged(t *testing.T) {
	virtual.Test(t, testTheAuditLogSaysWhoseKeysWereChanged)
}

func testTheAuditLogSaysWhoseKeysWereChanged(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	code := mara.laptop("omar").join().keys().Code
	lines := func() (naming int) {
		for _, event := range must.Get(mara.program.Audit(mara.context(), screens.AuditQuery{}))(t).Events {
			if line := string(encoded(event)); strings.Contains(line, "mara") && strings.Contains(line, "omar") {
				naming++
			}
		}
		return naming
	}
	for _, verb := range []string{"enrol", "share", "remove"} {
		before := lines()
		mara.call(204, "POST", "/api/keys/"+verb, object{"name": "omar", "code": code})
		if lines() == before {
			t.Errorf("the audit log does not name omar for %q", verb)
		}
	}
}
