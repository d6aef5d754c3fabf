package terminal

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestChoosingATeamAndReadingAFormerEditorsReply(t *testing.T) {
	virtual.Test(t, testChoosingATeamAndReadingAFormerEditorsReply)
}

func testChoosingATeamAndReadingAFormerEditorsReply(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}})

	first := begin(t, r, t.TempDir())
	codename := first.noteCodename()
	first.expect("Encrypted for all the editors to read.")
	first.expect("/to 5")
	first.say("/to Team 5", "a tip")
	first.expect("Encrypted for team 5 to read.")
	first.expect("Saved by the newsroom")
	id := r.Find(codename)
	if got := office.Editor("cy").Read(id); !slices.Equal(got, []string{"verified: a tip"}) {
		t.Errorf("cy has %q", got)
	}
	office.Editor("cy").Write(id, lanternpost.FromEditor, "thank you")
	first.expect("│ thank you")
	first.say("/to team 5", "/to") // a script may name its team in every run
	first.expect("Encrypted for team 5 to read.")
	office.Publish(map[uint16][]string{0: {"ana"}})
	first.expect("spare key alone")
	first.say("/to 0")
	if err := first.end(); err != lanternpost.ErrTeamFixed {
		t.Errorf("a second choice gives %v", err)
	}

	second := begin(t, r, t.TempDir())
	second.say(string(codename), "yes")
	second.expect("a reply from someone who no longer")
	second.expect("/show")
	second.say("/show")
	second.expect("│ thank you")
	must.Succeed(t, second.end())
}

func TestAScriptThatWasToldOfSealingSendsNothingUnsealed(t *testing.T) {
	virtual.Test(t, testAScriptThatWasToldOfSealingSendsNothingUnsealed)
}

func testAScriptThatWasToldOfSealingSendsNothingUnsealed(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.Seal()
	document := filepath.Join(t.TempDir(), "minutes.txt")
	must.Succeed(t, os.WriteFile(document, []byte("the minutes"), 0o600))
	v := begin(t, r, t.TempDir())
	v.noteCodename()
	v.expect("Connected to the newsroom")
	r.SignMasthead(lanternpost.Masthead{Name: "The Daily Example"})
	v.expect("does not seal documents")
	v.say("/send "+document, "yes")
	if err := v.end(); err != lanternpost.ErrNotSealed {
		t.Errorf("it ends with %v", err)
	}
}
