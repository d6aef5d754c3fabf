//go:build linux

package upgrade

import (
	"errors"
	"maps"
	"net/http"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/peer"
)

// goOn has a source of the story write and be answered, from a folder. Nothing that was there may come again at either end.
func goOn(t *testing.T, w stored, ann *fixture.Editor, name, folder string, shownOnce ...string) (screen string) {
	t.Helper()
	source := w.Sources[name]
	before := must.Get(ann.Read(source.ID))(t)
	d := w.Chat(folder, source.Codename)
	defer d.Kill()
	d.Await("Connected to the newsroom")
	if w.Sealed && name == "withheld" { // with no history, it cannot tell whom it has written to
		d.Await("Choose who is to read")
		d.Type("/to 0")
	}
	d.Type("still here, says " + name)
	ann.AwaitText(source.ID, "still here, says "+name)
	reply := "so are we, " + name
	ann.Reply(source.ID, reply)
	d.Await(reply)
	ann.AwaitSaved(source.ID, reply)

	after := must.Get(ann.Read(source.ID))(t)
	if after.Length != before.Length+2 {
		t.Errorf("%s had %d entries, and after two more has %d", name, before.Length, after.Length)
	}
	for _, entry := range after.Entries {
		if entry.Kind == "editor" && entry.Delivery != "saved" {
			t.Errorf("%q is %s", entry.Text, entry.Delivery)
		}
	}
	screen = d.Screen()
	for _, text := range shownOnce {
		if count := strings.Count(screen, "│ "+text+"\n"); count != 1 {
			t.Errorf("%s was shown %q %d times:\n%s", name, text, count, screen)
		}
	}
	return screen
}

// someGoOn tries an old folder, and an old codename on a new device.
func someGoOn(t *testing.T, w stored, ann *fixture.Editor) {
	goOn(t, w, ann, "long", w.Folder("long"), "the first tip of long", "question 0", "question 19", "a reply that waits for long")
	goOn(t, w, ann, "answered", t.TempDir(), "the first tip of answered", "a reply that waits for answered")
	if !w.restored || w.level == peer.Level { // a restore from a whole log is not stale
		if screen := goOn(t, w, ann, "withheld", t.TempDir(), "a reply that waits for withheld"); strings.Contains(screen, "no return may show") {
			t.Errorf("a history that was withheld has come back:\n%s", screen)
		}
		return
	}
	// Its source may have read the waiting reply since the backup, so the codename brings back not even that.
	d := w.Chat(t.TempDir(), w.Sources["withheld"].Codename)
	defer d.Kill()
	d.Await("Connected to the newsroom")
	ann.Reply(w.Sources["withheld"].ID, "a later reply")
	d.Await("a later reply")
	if screen := d.Screen(); strings.Contains(screen, "no return may show") || strings.Contains(screen, "a reply that waits") {
		t.Errorf("a history that was withheld has come back:\n%s", screen)
	}
}

func allGoOn(t *testing.T, w stored, ann *fixture.Editor) {
	someGoOn(t, w, ann)
	goOn(t, w, ann, "replaced", w.Folder("replaced"), "an answer before the return", "an answer after the return", "a message that never left replaced")
	goOn(t, w, ann, "half-returned", w.Folder("half-returned"), "the first tip of overtaken", "a reply that waits for overtaken")
	goOn(t, w, ann, "hailed", w.Folder("hailed"), "the first tip of hailed")
	if screen := goOn(t, w, ann, "held", w.Folder("held")); !strings.Contains(screen, "Received in full") {
		t.Errorf("a source is not told that its document has arrived:\n%s", screen)
	}
	if screen := goOn(t, w, ann, "uploading", w.Folder("uploading")); strings.Contains(screen, "Received in full") {
		t.Errorf("a source is told that half a document has arrived:\n%s", screen)
	}
	for _, name := range []string{"void", "deleted"} {
		d := w.Chat(t.TempDir(), w.Sources[name].Codename)
		d.Await("no conversation under")
		d.Kill()
	}
}

// sessionsGoOn is for the levels whose sessions outlast the conversion. No source has to return, and what was on its way arrives.
func sessionsGoOn(t *testing.T, w stored, ann *fixture.Editor) {
	for name, arrived := range map[string]func(fixture.Conversation) bool{
		"unsent": func(c fixture.Conversation) bool {
			_, found := c.Find("a message that never left unsent")
			return found
		},
		"uploading": func(c fixture.Conversation) bool {
			large, _ := c.Find("large.txt")
			return large.Document.Verdict == "verified"
		},
	} {
		d := w.Chat(w.Folder(name), w.Sources[name].Codename)
		defer d.Kill()
		ann.Await(w.Sources[name].ID, "what was on its way from "+name, arrived)
	}
	someGoOn(t, w, ann)
	for _, name := range []string{"long", "unsent", "uploading"} {
		if c := must.Get(ann.Read(w.Sources[name].ID))(t); c.Returns > 0 {
			t.Errorf("%s has lost its session, and has had to return", name)
		}
	}

	earlier := fingerprint(t, w.Path("backup", "spool.backup"))
	must.Get(w.Run(w.Etc(0), "lanternpost-desk", "backup", "desk.toml", w.Path("backup")))(t)
	if w.level < peer.Level && !maps.Equal(earlier, fingerprint(t, w.Path("backup", "spool.backup.kept-1"))) {
		t.Error("a new backup has replaced the only one that the earlier release can restore")
	}
}

// editorsGoOn retries replies from before the upgrade, and deletes a conversation.
func editorsGoOn(t *testing.T, w *fixture.World, ann *fixture.Editor) {
	long := must.Get(ann.Read(w.Sources["long"].ID))(t)
	for _, text := range []string{"question 0", "question 19"} { // the head has only the second's mark
		entry, _ := long.Find(text)
		if position := ann.Reply(long.ID, text); position != entry.Position {
			t.Errorf("%q was at %d, and its retry is at %d", text, entry.Position, position)
		}
		other := map[string]string{"id": fixture.MessageID(text), "text": "other words"}
		expectStatus(t, http.StatusConflict, ann.Ask("POST", "/api/conversations/"+long.ID+"/messages", other, nil))
	}
	spam := must.Get(ann.Read(w.Sources["spam"].ID))(t)
	must.Succeed(t, ann.Ask("DELETE", "/api/conversations/"+spam.ID+"?version="+spam.Version, nil, nil))
	_, err := ann.Read(w.Sources["spam"].ID)
	expectStatus(t, http.StatusNotFound, err)
}

func expectStatus(t *testing.T, status int, err error) {
	t.Helper()
	if refusal, _ := errors.AsType[fixture.Refusal](err); refusal.Status != status {
		t.Errorf("want the status %d, got %v", status, err)
	}
}
