//go:build linux

package upgrade

import (
	"errors"
	"hash/crc32"
	"maps"
	"slices"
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
	stored := w.Objects()
	w.Eventually("the deletion", func() error {
		read, err := ann.Read(source.ID)
		if err != nil {
			return err
		}
		return ann.Ask("DELETE", "/api/conversations/"+source.ID+"?version="+read.Version, nil, nil)
	})
	w.Eventually("the deletion's memo", func() error {
		added := slices.DeleteFunc(slices.Collect(maps.Keys(w.Objects())), func(name string) bool {
			return stored[name] != "" || !strings.Contains(name, "-memo/")
		})
		w.Lose(added...) // so that only the choice keeps the conversation from its codename
		if len(added) == 0 {
			return errors.New("there is no new one")
		}
		return nil
	})
	d := w.Chat(w.Folder("answered"), source.Codename)
	d.Await("Type /reconnect")
	d.Type("/reconnect")
	d.Await("no conversation under")
	d.Type("anew")
	d.Await("Saved by the newsroom: “anew")
	before := memosIn(w)
	d.Type("/nohistory", "yes", "after the choice")
	d.Await("Saved by the newsroom: “after the choice")
	w.Eventually("the choice's memo", func() error {
		if len(memosIn(w)) == len(before) {
			return errors.New("there is no new one")
		}
		return nil
	})
	must.Succeed(t, d.Kill())

	w.StopDesks()
	w.restoreBackup(t)
	d = w.Chat(t.TempDir(), source.Codename)
	d.Await("Connected to the newsroom")
	d.Type("back again")
	d.Await("Saved by the newsroom: “back again")
	if screen := d.Screen(); strings.Contains(screen, "the first tip of answered") {
		t.Errorf("a history that was withheld has come back:\n%s", screen)
	}
}

func memosIn(w stored) (names []string) {
	for name, stored := range w.Objects() {
		if strings.HasSuffix(name, "-memo/0") && len(stored) == crc32.Size { // it is empty, unlike the editors'
			names = append(names, name)
		}
	}
	return names
}
