package editor

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestAChosenTeamIsNotShownNotesThatWereKeptFromIt(t *testing.T) {
	virtual.Test(t, testAChosenTeamIsNotShownNotesThatWereKeptFromIt)
}

func testAChosenTeamIsNotShownNotesThatWereKeptFromIt(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	mara.staff("Courts", "mara", "omar")
	k := omar.program.keyring.Load()
	omar.stop() // or his program fetches the note while it is still his
	s := w.tip(0)
	mara.call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "not for omar", "note": true})
	mara.restrict(s, "mara")
	w.chooses(s, 1)
	w.say(s, "tip")
	omar.start()
	omar.reads(s, "no_key", "tip")
	thread := sealing.NewThread(omar.program.me, sealing.Editor, s.ID, func(id sealing.KeyID) *sealing.Keys { return k.teams[id] })
	note := must.Get(omar.desks.Logs(omar.context(), []filing.From{{ID: s.ID}}))(t)[0].Entries[0]
	if text := thread.Unseal(&k.Trust, note.Travelled()).Text; text != nil {
		t.Errorf("the desk gives omar %q", text)
	}
	mara.reads(s, "not for omar", "tip")
	mara.restrict(s, "mara", "omar")
	omar.reads(s, "not for omar", "tip")
}
