package editor

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestAFullRecordStillTakesEveryRemoval(t *testing.T) {
	t.Parallel()
	trust := &sealing.Trust{Recovery: sealing.NewSeed().Keys().Identity(), Began: time.Now()}
	s := &secrets{Enrolment: sealing.NewSeed()}
	hire := func(r *revision) {
		name := fmt.Sprint("editor", len(r.personnel.Editors))
		r.add(sealing.Person{Account: name, Name: name, Identity: sealing.NewSeed().Keys().Identity()}, []uint16{0})
	}
	r := firstRevision()
	hire(r)
	r.personnel.Keys = make([]sealing.TeamKey, (sealing.MaxPersonnel-roomToRemove)/(len(encoded(sealing.TeamKey{}))+1)-20)
	var last edition
	for {
		next, err := r.sign(trust, s, trust.Recovery)
		if err == errHistoryFull {
			break
		}
		must.Succeed(t, err)
		last = next
		r = must.Get(following(last))(t)
		hire(r)
	}
	for range last.Serial { // each list has added an editor
		r = must.Get(following(last))(t)
		r.remove(r.present()[0])
		last = must.Get(r.sign(trust, s, trust.Recovery))(t)
	}
	if last.Serial < 6 || len(last.Personnel) > sealing.MaxPersonnel {
		t.Errorf("list %d has personnel of %d bytes", last.Serial, len(last.Personnel))
	}
}

func TestAnAccountThatHasStoredAllItMayCanStillRemove(t *testing.T) {
	virtual.Test(t, testAnAccountThatHasStoredAllItMayCanStillRemove)
}

func testAnAccountThatHasStoredAllItMayCanStillRemove(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	for size := 1000; size > 0; {
		wraps := make([]filing.Wrap, size)
		for i := range wraps {
			rand.Read(wraps[i].Key[:])
		}
		if mara.desks.AddToKeyStore(mara.context(), filing.KeyStore{Wraps: wraps}) != nil {
			size /= 2
		}
	}
	mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
	s := w.tip(0, "after")
	lena.reads(s, "after")
	if got := omar.opens(s); got != nil {
		t.Errorf("a removed key opens %q", got)
	}
}
