package editor

import (
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

func TestAFormerEditorsRestrictionOutlastsManyKeys(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1014", "the returning source has forgotten the editor") {
		return
	}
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
