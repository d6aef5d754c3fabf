package editor

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
)

func (l *laptop) attach(s *rig.Source, query, name string, content []byte) (status int, answer []byte) {
	status, answer, _ = l.try("POST", path(s)+"/files?"+query+"&name="+url.QueryEscape(name), content)
	return status, answer
}

func (l *laptop) attaches(s *rig.Source, id, name string, content []byte) (position int) {
	l.t.Helper()
	status, answer := l.attach(s, "as_is=true&id="+id, name, content)
	var sent struct{ Position int }
	if err := json.Unmarshal(answer, &sent); status != 200 || err != nil {
		l.t.Fatalf("%s is refused: %d %s", name, status, answer)
	}
	return sent.Position
}

// offered waits until the source's last entry is a file of which something holds.
func (w *world) offered(s *rig.Source, what string, holds func(*lanternpost.Document) bool) (e lanternpost.Entry) {
	w.t.Helper()
	w.awaits(what, func() bool {
		history := must.Get(s.History(w.t.Context()))(w.t)
		e = history[len(history)-1]
		return e.Kind == lanternpost.FromEditor && e.Document != nil && holds(e.Document)
	})
	return e
}

func named(name string) func(*lanternpost.Document) bool {
	return func(d *lanternpost.Document) bool { return d.Name == name }
}

func noise(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

func TestAFileReachesItsSourceThroughCrashesOnlyOnceWanted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := unsealedOn(t, rig.StartThin)
		mara := w.enrolling()
		s := w.Begin()
		w.say(s, "hello")
		mara.reads(s, "hello")
		content := noise(2*format.PartSize + 7)
		position := mara.attaches(s, "one", "draft.pdf", content)
		if again := mara.attaches(s, "one", "draft.pdf", content); again != position {
			t.Errorf("a retry is filed at %d, and not %d", again, position)
		}
		if status, answer := mara.attach(s, "as_is=true&id=one", "draft.pdf", noise(9)); status != 409 {
			t.Errorf("other bytes under one id give %d %s", status, answer)
		}
		_, stored, err := w.Rooms[0].Document(t.Context(), s.ID, position)
		must.Succeed(t, err)
		if e := w.history(s)[position]; bytes.Contains(must.Get(io.ReadAll(stored))(t), content[:16]) || bytes.Contains(e.Text, []byte("draft")) {
			t.Error("the desk can read the file, or its name")
		}

		offer := w.offered(s, "it is offered", named("draft.pdf"))
		time.Sleep(10 * time.Second)
		if _, _, err := s.OpenFile(t.Context(), offer.Position); err != lanternpost.ErrNoFile || lanternpost.HasOutbox(s.Config.Wick.Dir) {
			t.Fatalf("before the yes it gives %v", err)
		}
		must.Succeed(t, s.Accept(t.Context(), offer.Position))
		begun := w.offered(s, "it has begun", func(d *lanternpost.Document) bool { return d.Saved > 0 }).Document.Saved
		s.Resume()
		w.Restart(0)
		w.startDesk()
		w.offered(s, "it goes on", func(d *lanternpost.Document) bool { return d.Saved > begun })
		must.Succeed(t, s.Reconnect(t.Context()))
		done := w.offered(s, "it has come", func(d *lanternpost.Document) bool { return d.Fetched })
		_, file, err := s.OpenFile(t.Context(), offer.Position)
		must.Succeed(t, err)
		defer file.Close()
		if !bytes.Equal(must.Get(io.ReadAll(file))(t), content) || done.Document.Hash != sha256.Sum256(content) {
			t.Error("the source has other bytes")
		}
		for _, name := range must.Get(filepath.Glob(s.Config.Wick.Dir + "/outbox/*"))(t) {
			if bytes.Contains(must.Get(os.ReadFile(name))(t), content[:16]) {
				t.Error("the source's copy is in the clear")
			}
		}
		w.awaits("editors are told", func() bool { return w.history(s)[position].Document.Fetched })
		mara.reads(s, "hello", "draft.pdf")
		mara.lists("q=draft", "draft.pdf")
	})
}

func TestAFileIsRefusedOrDeletedWithItsReason(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := unsealedOn(t, rig.StartThin)
		mara := w.enrolling()
		s := w.Begin()
		w.say(s, "hello")
		mara.reads(s, "hello")
		signed := []byte("%PDF-1.4\n1 0 obj\n<< /Author (Mara Lindqvist) >>\nendobj\n")
		for _, c := range []struct {
			query, name string
			content     []byte
			status      int
			says        string
		}{
			{"id=a", "form.pdf", signed, 409, "Mara Lindqvist"},
			{"id=a", "empty.txt", []byte{}, 400, "empty"},
			{"id=a", "\u200b", []byte("x"), 400, "name"},
			{"id=a", "caf\xe9.txt", []byte("x"), 400, "UTF-8"},
			{"id=a", strings.Repeat("n", 256), []byte("x"), 400, "255"},
			{"id=", "a.txt", []byte("x"), 400, "an id"},
			{"id=a", "film.mp4", make([]byte, lanternpost.MaxAttachment+1), 413, "100 MB"},
		} {
			if status, answer := mara.attach(s, c.query, c.name, c.content); status != c.status || !strings.Contains(string(answer), c.says) {
				t.Errorf("%q gives %d %s", c.name, status, answer)
			}
		}
		mara.reads(s, "hello")

		position := mara.attaches(s, "a", "form.pdf", signed)
		offer := w.offered(s, "it is offered", named("form.pdf"))
		mara.desks.document.Store(new(string(noise(len(signed)))))
		mara.call(409, "GET", fmt.Sprint(path(s), "/documents/", position), nil)
		mara.desks.document.Store(nil)
		mara.reply(s, "sign it")
		w.hears(s, "sign it")
		w.say(s, "no")

		mara.call(204, "DELETE", fmt.Sprint(path(s), "/documents/", position, "?version=", mara.version(s)), nil)
		mara.reads(s, "hello", "document", "sign it", "no") // nothing is missing
		mara.lists("q=form")
		mara.call(404, "GET", fmt.Sprint(path(s), "/documents/", position), nil)
		w.awaits("the source is told", func() bool { return s.Accept(t.Context(), offer.Position) == lanternpost.ErrNoFile })
		history := must.Get(w.returns(s, 1).History(t.Context()))(t)
		if d := history[position].Document; !d.Deleted || d.Name != "" || slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return e.Order != 0 }) {
			t.Errorf("a new device has %+v in %+v", d, history)
		}
	})
}

func TestADeskCannotPassAReplyOffAsADeletedFile(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := unsealedOn(t, rig.StartThin)
		mara := w.enrolling()
		s := w.Begin()
		w.say(s, "hello")
		mara.reads(s, "hello")
		mara.reply(s, "who else knows?")
		w.hears(s, "who else knows?")
		w.say(s, "nobody")
		mara.reads(s, "hello", "who else knows?", "nobody")
		mara.desks.lie(func(log *filing.Log) {
			log.Entries[1].Text = nil
			log.Entries[1].Document = &lanternpost.Document{Deleted: true}
		})
		mara.reads(s, "hello", "document", "missing nobody")
	})
}
