package editor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/sealing"
)

func TestAnEarlierFolderSharesWhatComesLate(t *testing.T) {
	virtual.Test(t, testAnEarlierFolderSharesWhatComesLate)
}

func testAnEarlierFolderSharesWhatComesLate(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	s := w.tip(0, "tip")
	mara.restrict(s, "mara")
	late := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, Messages: []filing.Message{{ID: "late", Text: []byte("late")}}}}
	must.Succeed(t, mara.program.with(s.ID, func(c *conversation) error {
		return late.seal(&mara.program.keyring.Load().Trust, mara.program.me, c.thread)
	}))
	mara.restrict(s, "mara", "omar")
	mara.reads(s, "tip")
	must.Succeed(t, mara.program.with(s.ID, func(c *conversation) error {
		for i := range c.items { // a folder of version 1 has none of these
			c.items[i].Serial = 0
			c.items[i].Under = sealing.Name{}
			c.items[i].Team = 0
		}
		return nil
	}))
	must.Succeed(t, mara.program.submitAll(mara.context(), late.Submission))
	mara.reads(s, "tip", "late")
	time.Sleep(10 * retryAfter)
	if !slices.Contains(omar.opens(s), "late") {
		t.Error("a reader cannot open it")
	}
}

// setsUnheard files an audience entry as earlier releases could, with no wrap for the source. It names some editors, or else this one.
func (l *laptop) setsUnheard(s *rig.Source, signer *sealing.Keys, role sealing.Role, team uint16, named ...*laptop) {
	if named == nil {
		named = []*laptop{l}
	}
	l.files(s, signer, role, func(thread *sealing.Thread) {
		thread.Source = sealing.Identity{}
		thread.Team = team
	}, named...)
}

// files signs an audience entry for a thread that has been spoilt.
func (l *laptop) files(s *rig.Source, signer *sealing.Keys, role sealing.Role, spoil func(*sealing.Thread), named ...*laptop) {
	b := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, FromSafe: true}}
	var people []sealing.Person
	for _, editor := range named {
		people = append(people, editor.program.person())
	}
	b.Messages = []filing.Message{audienceMessage(people)}
	must.Succeed(l.t, l.program.catchUp(l.context(), s.ID))
	must.Succeed(l.t, l.program.with(s.ID, func(c *conversation) error {
		thread := sealing.NewThread(signer, role, s.ID, nil).With(c.thread.State)
		spoil(thread)
		b.Messages[0].Known = new(len(c.items))
		return b.seal(&l.program.keyring.Load().Trust, signer, thread)
	}))
	must.Succeed(l.t, l.program.submitAll(l.context(), b.Submission))
}

func TestTheSafeMendsAnAudienceThatTheSourceCouldNotOpen(t *testing.T) {
	for name, spoil := range map[string]func(s *rig.Source, lena, omar *laptop){
		"an editor's": func(s *rig.Source, lena, omar *laptop) { omar.setsUnheard(s, lena.program.me, sealing.Editor, 1) },
		"the safe's": func(s *rig.Source, _, omar *laptop) {
			omar.setsUnheard(s, omar.safe(true).Keys[0].Keys(), sealing.Recovery, 0)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			w, mara := sealed(t)
			lena := mara.hire("lena", true)
			omar := mara.hire("omar", true)
			mara.staff("Courts", "lena", "omar")
			s := w.tip(1, "tip")
			lena.reads(s, "tip")
			lena.restrict(s, "lena", "omar")
			lena.reply(s, "go on")
			w.hears(s, "go on")
			omar.reads(s, "tip", "go on")
			spoil(s, lena, omar)
			w.awaits("the source is warned", func() bool { return s.Status(t.Context()).Readers.Missing })
			w.say(s, "unheard")
			omar.reads(s, "tip", "go on", "unheard")
			if !strings.Contains(omar.warnings(s), "--hand-over") {
				t.Errorf("the page does not say what to do: %s", omar.warnings(s))
			}
			omar.recover(true)
			omar.reply(s, "I have it now")
			w.hears(s, "I have it now")
			if s.Status(t.Context()).Readers.Missing {
				t.Error("the source is still warned")
			}
			w.say(s, "heard")
			omar.reads(s, "tip", "go on", "unheard", "I have it now", "heard")
			must.Succeed(t, omar.program.with(s.ID, func(c *conversation) error {
				if c.thread.Team != 1 || c.items[len(c.items)-1].Wider || c.sourceMissedAudience(omar.program.keyring.Load()) {
					t.Errorf("it is team %d's, and the source has missed its audience: %v", c.thread.Team, c.sourceMissedAudience(omar.program.keyring.Load()))
				}
				return nil
			}))
		})
	}
}

func TestTheSafeTellsAnEntryWithNoDigestFromOneThatWasSealedToOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, mara := sealed(t)
		s := w.tip(0, "tip")
		mara.hire("omar", true).restrict(s, "omar")
		mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
		w.awaits("the source seals to the safe alone", func() bool { return s.Status(t.Context()).Readers.OnlyRecovery })
		w.say(s, "my name")
		omar := mara.hire("omar", true)
		omar.reads(s, "tip", "no_key")
		var asked request
		must.Succeed(t, decode(omar.call(200, "GET", "/api/keys/request", nil), &asked, &asked.Format, requestFormat))
		r := must.Get(omar.safe(false).check(asked))(t)
		must.Succeed(t, r.rewrap(asked.Wraps, nil))
		thread := sealing.NewThread(r.me, sealing.Recovery, s.ID, func(id sealing.KeyID) *sealing.Keys { return r.keys[id] })
		items := r.open(thread, asked.Conversations[0])
		items[len(items)-1].Under = sealing.Name{}
		if keys := r.sort(items, 0); len(keys.others) != 1 || keys.unnamed != 1 {
			t.Errorf("it withholds %d, of which it calls %d unnamed", len(keys.others), keys.unnamed)
		}
	})
}

func TestAProgramSignsAgainItsOwnAudienceThatTheSourceCouldNotOpen(t *testing.T) {
	for name, team := range map[string]uint16{"for the team": 1, "for all editors": 0} {
		virtual.Run(t, name, func(t *testing.T) {
			w, mara := sealed(t)
			mara.staff("Courts", "mara")
			s := w.tip(1, "tip")
			nina := mara.hire("nina", false)
			mara.staff("Courts", "mara", "nina")
			nina.reads(s, "no_key")
			time.Sleep(time.Minute) // until the source seals to the team's new key
			nina.setsUnheard(s, nina.program.me, sealing.Editor, team)
			w.say(s, "unheard")
			w.awaits("the source has heard", func() bool { return s.Status(t.Context()).Readers.Restricted })
			nina.reply(s, "go on")
			w.hears(s, "go on")
			w.say(s, "heard")
			nina.reads(s, "no_key", "unheard", "go on", "heard")
			length := len(w.history(s))
			time.Sleep(10 * retryAfter)
			must.Succeed(t, nina.program.with(s.ID, func(c *conversation) error {
				if last := c.items[len(c.items)-1]; last.Wider || last.Team != 1 || len(c.items) != length || c.thread.Audience.Serial != 2 {
					t.Errorf("the last entry is %+v, under %+v", last, c.thread.Audience)
				}
				return nil
			}))
			if warnings := nina.warnings(s); strings.Contains(warnings, "could not see") {
				t.Errorf("the page still says: %s", warnings)
			}
		})
	}
}

func TestAnAudienceThatTheSourceMissedIsMendedOnlyByAnEditorWhomItHeardOf(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, mara := sealed(t)
		lena := mara.hire("lena", true)
		omar := mara.hire("omar", true)
		s := w.tip(0, "tip")
		lena.reads(s, "tip")
		lena.restrict(s, "lena", "mara")
		mara.setsUnheard(s, lena.program.me, sealing.Editor, 0, mara, omar)
		omar.sees(s)
		time.Sleep(10 * retryAfter) // a desk can take off any wrap, so no program signs for another
		for _, l := range []*laptop{omar, mara} {
			if warnings := l.warnings(s); !strings.Contains(warnings, "have mara set") {
				t.Fatalf("before %s has set the readers, the page says: %s", l.editor, warnings)
			}
			l.restrict(s, "mara", "omar")
		}
		omar.reply(s, "go on")
		w.hears(s, "go on")
		if warnings := omar.warnings(s); strings.Contains(warnings, "could not see") {
			t.Errorf("the page still says: %s", warnings)
		}
	})
}

func TestATeamThatAnEarlierSafeDroppedIsNotWidenedAndComesBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, mara := sealed(t)
		omar := mara.hire("omar", true)
		mara.staff("Courts", "omar")
		s := w.tip(1)
		must.Get(s.Upload(t.Context(), "", "ledger", strings.NewReader("the figures")))(t)
		omar.reads(s, "ledger")
		omar.reply(s, "thanks")
		omar.files(s, omar.safe(true).Keys[0].Keys(), sealing.Recovery, func(thread *sealing.Thread) { thread.Team = 0 }, omar)
		w.awaits("the source has heard", func() bool { return s.Status(t.Context()).Readers.Restricted })
		must.Succeed(t, w.Rooms[0].DeleteDocument(t.Context(), s.ID, 0))
		if warnings := omar.warnings(s); !strings.Contains(warnings, "--hand-over") {
			t.Errorf("the page says: %s", warnings)
		}
		if status, _, _ := omar.try("PATCH", path(s)+"?version="+omar.version(s), object{"editors": []string{}}); status != 409 {
			t.Fatalf("lifting the restriction gives %d", status)
		}
		omar.recover(true)
		omar.restrict(s)
		w.awaits("the source has heard again", func() bool { return !s.Status(t.Context()).Readers.Restricted })
		w.say(s, "tip")
		if history := w.history(s); format.Team(history[len(history)-1].Text) != 1 {
			t.Error("the source seals to all editors")
		}
	})
}

func TestTheSafeHandsOverOnlyTheConversationsThatItIsToldTo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w, mara := sealed(t)
		omar := mara.hire("omar", true)
		tips := []*rig.Source{w.tip(0, "one"), w.tip(0, "two")}
		for _, s := range tips {
			omar.restrict(s, "omar")
		}
		heir := mara.heirOf("omar", "lena")
		for _, s := range tips {
			heir.sees(s)
		}
		safe := heir.safe(true)
		request := heir.call(200, "GET", "/api/keys/request", nil)
		safe.Only = []lanternpost.ID{tips[1].ID}
		_, report, err := safe.Answer(request)
		if err != nil || len(report.Given) != 1 || !strings.Contains(report.Given[0], tips[1].ID.String()) || len(report.Withheld) != 1 {
			t.Errorf("the safe reports %+v, %v", report, err)
		}
		safe.Only = []lanternpost.ID{{1}}
		if _, _, err := safe.Answer(request); err == nil {
			t.Error("it takes a conversation that the request does not have")
		}
	})
}
