package migrate

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

var commits = map[int]string{1: fixture.Level1, 2: fixture.Level2, 3: fixture.Level3, 4: fixture.Level4, 5: fixture.Level5, 6: fixture.Level6}

// now is some days after every fixture was written.
var now = time.Date(2027, 1, 20, 9, 30, 0, 0, time.UTC)

// atEachLevel is for those before level 5.
func atEachLevel(t *testing.T, test func(t *testing.T, level int, w *fixture.World)) {
	for level := 1; level < 5; level++ {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			test(t, level, fixture.Open(t, commits[level]))
		})
	}
}

func storeOf(t testing.TB, w *fixture.World, cell int) store.Config {
	return must.Get(spoolconfig.Of(must.Get(intake.LoadConfig(filepath.Join(w.Etc(cell), "intake.toml")))(t)))(t)
}

// backedUp returns what a cell has in a fixture's backup.
func backedUp(t testing.TB, w *fixture.World, cell int) (entries []store.Entry) {
	backup := must.Get(zip.OpenReader(w.Path("backup", "spool.backup")))(t)
	defer backup.Close()
	for number, file := range cells.PartsOf(&backup.Reader) {
		if int(number) == cell {
			must.Get(replica.ReadBackupImage(storeOf(t, w, cell), must.Get(file.Open())(t), func(e store.Entry) { entries = append(entries, e) }))(t)
		}
	}
	return entries
}

func cellOf(level int, entries []store.Entry) *rewrite.Rewrite {
	w := &rewrite.Rewrite{Spool: rewrite.NewMemory(), From: level, Now: now, PackTables: conversation.PackTables}
	for _, e := range entries {
		w.Spool.Put(e)
	}
	return w
}

func convert(w *rewrite.Rewrite) error {
	none := func(context.Context, string, int) ([]byte, error) { return nil, fs.ErrNotExist }
	return w.Convert(Steps(context.Background(), &Archive{Old: none, AcceptLoss: true}, new(Memos))...)
}

// A box is what the newsroom would find of a conversation.
type box struct {
	Head      conversation.Head
	Entries   []lanternpost.Entry // those that are not folded
	Documents map[int]conversation.Document
	Spooled   []byte // what its documents have in the spool, decrypted
	Marks     []byte
	Chores    []conversation.Chore
	Pointers  int
}

// boxesIn reads a converted cell, and fails if a record has no head, or a pointer leads astray.
func boxesIn(t testing.TB, w *rewrite.Rewrite) map[rewrite.ID]*box {
	t.Helper()
	m := w.Spool
	boxes := map[rewrite.ID]*box{}
	each := func(table string, fn func(*box, rewrite.Record)) {
		for r, err := range w.Table(table) {
			must.Succeed(t, err)
			if table == "head" {
				boxes[r.Session] = &box{Documents: map[int]conversation.Document{}}
			}
			if b := boxes[r.Session]; b != nil {
				fn(b, r)
			} else if table != "chore" {
				t.Fatalf("%x has %s, and no head", r.Session, r.Key)
			}
		}
	}
	each("head", func(b *box, r rewrite.Record) { b.Head = must.Get(conversation.DecodeHead(r.Value))(t) })
	each("id", func(b *box, r rewrite.Record) { b.Marks = append(b.Marks, r.Value...) })
	each("chore", func(b *box, r rewrite.Record) { b.Chores = append(b.Chores, conversation.Chore(r.Value)) })
	each("log", func(b *box, r rewrite.Record) {
		page := must.Get(conversation.DecodePage(r.Value))(t)
		if spareIn(r.Value) != nil {
			t.Fatalf("%x still has a spare", r.Session)
		}
		for position, run := range page.RunsFrom(b.Head.Folded()) {
			b.Entries = append(b.Entries, b.Head.EntriesOf(position, run)...)
		}
	})
	each("document", func(b *box, r rewrite.Record) {
		d := must.Get(conversation.DecodeDocument(r.Value))(t)
		b.Documents[d.Position] = d
		for from := int64(0); d.Parts != nil && from < d.Document.Saved; from += int64(d.ArchivedSize(from)) {
			if sealed := m.Get(fmt.Sprintf("r/part/%x/%s/%08x", d.Parts.Spool[:], d.Parts.Name, from)).Value; sealed != nil {
				b.Spooled = append(b.Spooled, must.Get(d.Parts.Open(from, sealed))(t)...)
			}
		}
	})
	salt := m.Get("e/" + conversation.SaltKey).Value
	for key, pointers := range w.Entries(conversation.PointerPrefix) {
		for _, p := range conversation.DecodePointers(pointers) {
			b := boxes[p.Box]
			if b == nil || b.Head.ID != p.Name || key != conversation.PointerKey(salt, p.Name) {
				t.Fatalf("%s has a pointer from %v that leads astray", key, p.Name)
			}
			b.Pointers++
		}
	}
	return boxes
}

// checkSound fails unless a box is as the newsroom would itself have left it, once its session was over.
func (b *box) checkSound(t testing.TB, id rewrite.ID) {
	t.Helper()
	h := &b.Head
	if b.Pointers != len(h.Names(id)) || !h.Over || len(h.Uploads) > 0 || h.Apart == (h.Lookup != lanternpost.ID{}) && h.Stage == conversation.Live {
		t.Fatalf("%x has %d pointers, and the head %+v", id, b.Pointers, h)
	}
	if h.Stage == conversation.Deleting {
		return
	}
	next := h.Folded()
	for _, e := range b.Entries {
		if e.Position == next {
			next++
		}
	}
	if next != h.Entries || len(b.Documents) != h.Count[lanternpost.Upload] {
		t.Fatalf("%x should have %d entries and %d documents, and has %d and %d", id, h.Entries, h.Count[lanternpost.Upload], next, len(b.Documents))
	}
	for _, d := range b.Documents {
		if d.Document.Verdict == lanternpost.Unfinished {
			t.Fatalf("%x has a document with no verdict", id)
		}
	}
}

// withText returns the box whose last entry has a text or a name.
func withText(boxes map[rewrite.ID]*box, text string) (rewrite.ID, *box) {
	for id, b := range boxes {
		if bytes.Equal(b.Head.Preview, []byte(text)) {
			return id, b
		}
	}
	return rewrite.ID{}, nil
}
