package editor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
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

// setsUnheard files an audience entry as earlier releases could, with no wrap for the source.
func (l *laptop) setsUnheard(s *rig.Source, signer *sealing.Keys, role sealing.Role, team uint16) {
	b := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, FromSafe: role == sealing.Recovery}}
	k := l.program.keyring.Load()
	b.Messages = []filing.Message{audienceMessage([]sealing.Person{k.people[l.program.me.Identity().Fingerprint()]})}
	must.Succeed(l.t, l.program.with(s.ID, func(c *conversation) error {
		thread := sealing.NewThread(signer, role, s.ID, nil).With(c.thread.State)
		thread.Source = sealing.Identity{}
		thread.Team = team
		b.Messages[0].Known = new(len(c.items))
		return b.seal(&k.Trust, signer, thread)
	}))
	must.Succeed(l.t, l.program.submitAll(l.context(), b.Submission))
}

func TestTheSafeMendsAnAudienceThatTheSourceCouldNotOpen(t *testing.T) {
	for name, spoil := range map[string]func(s *rig.Source, omar *laptop){
		"an editor's": func(s *rig.Source, omar *laptop) { omar.setsUnheard(s, omar.program.me, sealing.Editor, 1) },
		"the safe's": func(s *rig.Source, omar *laptop) {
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
			spoil(s, omar)
			w.say(s, "unheard")
			omar.reads(s, "tip", "go on", "unheard")
			if !strings.Contains(omar.warnings(s), "--hand-over") {
				t.Errorf("the page does not say what to do: %s", omar.warnings(s))
			}
			omar.recover(true)
			omar.reply(s, "I have it now")
			w.hears(s, "I have it now")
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
