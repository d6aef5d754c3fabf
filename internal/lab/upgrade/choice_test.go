//go:build linux

package upgrade

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
)

func TestAnEarlierReleasesBackupKeepsAChoiceOfALaterConversation(t *testing.T) {
	t.Parallel()
	w := openStored(t, 4, fixture.Level4)
	w.convertSpools(t)
	source := w.Sources["answered"]
	var ann *fixture.Editor
	w.Eventually("a sign-in", func() (err error) {
		ann, err = w.TrySignIn("ann")
		return err
	})
	w.Eventually("the deletion", func() error {
		read, err := ann.Read(source.ID)
		if err != nil {
			return err
		}
		return ann.Ask("DELETE", "/api/conversations/"+source.ID+"?version="+read.Version, nil, nil)
	})
	d := w.Chat(w.Folder("answered"), source.Codename)
	d.Await("Type /reconnect")
	d.Type("/reconnect")
	d.Await("no conversation under")
	d.Type("anew")
	d.Await("Saved by the newsroom: “anew")
	d.Type("/nohistory", "yes", "after the choice")
	d.Await("Saved by the newsroom: “after the choice")
	must.Succeed(t, d.Kill())

	w.StopDesks()
	w.restoreWith(t, "--go-back")
	d = w.Chat(t.TempDir(), source.Codename)
	d.Await("Connected to the newsroom")
	d.Type("back again")
	d.Await("Saved by the newsroom: “back again")
	if screen := d.Screen(); strings.Contains(screen, "the first tip of answered") {
		t.Errorf("a history that was withheld has come back:\n%s", screen)
	}
}
