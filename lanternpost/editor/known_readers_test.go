package editor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

// withEarlierSource returns a newsroom that has begun to seal, where omar is the team Legal, and a source from before that, who is away.
func withEarlierSource(t *testing.T) (mara, omar *laptop, s *rig.Source) {
	w := inCells(t, 1)
	s = w.tip(0, "an old tip")
	s.Close()
	mara = w.laptop("mara").join()
	w.converted = newsroom.DayOf(time.Now())
	w.name(mara)
	omar = mara.awaitReady().hire("omar", true)
	mara.staff("Legal", "omar")
	return mara, omar, s
}

// inCells is unsealed with a stand-in for the authority, which publishes a list sooner.
func inCells(t *testing.T, cells int) *world {
	return unsealedOn(t, func(t testing.TB, cfg newsroom.Config) *rig.Rig { return rig.StartCells(t, cells, 1, cfg) })
}

func (w *world) chooses(s *rig.Source, team uint16) {
	w.until("<nil>", func() string { return fmt.Sprint(s.ChooseTeam(w.t.Context(), team)) })
}

func TestAnEarlierRestrictedSourceReachesTheTeamThatTheyChoose(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1202", "the chosen team is not shown the tip") {
		return
	}
	mara, omar, s := withEarlierSource(t)
	mara.restrict(s, "mara")
	s.Resume()
	mara.chooses(s, 1)
	mara.say(s, "for the lawyers")
	status, _, err := omar.try("GET", path(s), nil)
	must.Succeed(t, err)
	if status == 404 {
		t.Fatal("the chosen team is not shown the tip")
	}
	omar.lists("q=lawyers", "for the lawyers")
}

func TestAnEarlierSourcesDocumentIsKeptToItsTeam(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1203", "an editor outside the team fetches the document") {
		return
	}
	mara, omar, s := withEarlierSource(t)
	s.Resume()
	mara.chooses(s, 1)
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	mara.say(s)
	part := screens.Part{Target: screens.Target{ID: s.ID}, Position: len(mara.history(s)) - 1}
	_, content, err := omar.desks.Document(omar.context(), part)
	must.Succeed(t, err)
	content.Close()
	_, content, err = mara.desks.Document(mara.context(), part)
	if err == nil {
		content.Close()
		t.Fatal("an editor outside the team fetches the document")
	}
	if err != screens.ErrNoPage {
		t.Errorf("the desk gives %v", err)
	}
}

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
