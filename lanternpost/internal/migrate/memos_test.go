package migrate

// The fixture's memos are as its release wrote them. Each test takes a spool back to before an act, as an earlier backup would have it.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// An earlier is a fixture's backup, with a copy of its archive as the newsroom's own.
type earlier struct {
	t     *testing.T
	world *fixture.World
	live  archive.Folder
	// entries, if set, changes each cell's shared entries.
	entries func(*rewrite.Rewrite)
}

func openEarlier(t *testing.T) *earlier {
	t.Parallel()
	e := &earlier{t: t, world: fixture.Open(t, fixture.Level6), live: archive.Folder(t.TempDir())}
	must.Succeed(t, os.CopyFS(string(e.live), os.DirFS(e.world.Path("backup", "archive"))))
	return e
}

// convert changes one source's conversation first. It returns that once converted, and its cell.
func (e *earlier) convert(source string, change func(*thread)) (got *thread, cell *rewrite.Rewrite) {
	t := e.t
	for number := range fixture.Cells {
		w := cellOf(6, backedUp(t, e.world, number))
		var box rewrite.ID
		before := func(w *rewrite.Rewrite) error {
			if e.entries != nil {
				e.entries(w)
			}
			return w.EachSession(func(s *rewrite.Stored) error {
				b := &thread{s, must.Get(conversation.DecodeHead(s.Get(conversation.HeadKey)))(t)}
				if b.Head.ID.String() == e.world.Sources[source].ID {
					box = s.ID
					change(b)
					if s.Get(conversation.HeadKey) != nil {
						s.Put(conversation.HeadKey, b.Encode())
					}
				}
				return nil
			})
		}
		key := must.Get(intake.DeriveKey(filepath.Join(e.world.Etc(number), "service.key"), "lanternpost desk"))(t)
		memos := &Memos{Live: e.live, Kept: archive.Folder(e.world.Path("backup", "archive")), DeskKeys: [][32]byte{key}, Cells: fixture.Cells}
		must.Succeed(t, w.Convert(append([]rewrite.Step{{Level: 7, Do: before}}, Steps(t.Context(), new(Archive), memos)...)...))
		if box != (rewrite.ID{}) {
			cell = w
			must.Succeed(t, w.Session(box, func(s *rewrite.Stored) error {
				got = &thread{s, must.Get(conversation.DecodeHead(s.Get(conversation.HeadKey)))(t)}
				return nil
			}))
		}
	}
	return got, cell
}

// leave adds a part to the memo of an act. A nil one is empty.
func (e *earlier) leave(b *thread, act string, part any) {
	key := memoKey(b.Key.StoredKey(), act) // it has been sealed since
	var sealed []byte
	if part != nil {
		sealed = (*format.DocumentKey)(&key).Seal(0, must.Get(json.Marshal(part))(e.t))
	}
	must.Succeed(e.t, errors.Join(e.live.Delete(e.t.Context(), memoName(key)), e.live.Put(e.t.Context(), memoName(key), 0, sealed)))
}

func TestAChoiceThatCameAfterABackupIsMadeAgain(t *testing.T) {
	e := openEarlier(t)
	for name, key := range map[string]func(*thread){"by its memo": func(*thread) {}, "by its decision": func(b *thread) { b.Key[0]++ }} {
		b, cell := e.convert("withheld", func(b *thread) {
			b.NoHistory = false
			key(b)
		})
		if r := entryOf[conversation.Restores](cell, conversation.RestoresKey); !b.NoHistory || r.Stale.IsZero() || !r.Withheld.IsZero() || !r.Suspended.IsZero() {
			t.Errorf("%s, the history is withheld: %t, and the cell has %+v", name, b.NoHistory, r)
		}
	}
	if b, _ := e.convert("answered", func(b *thread) { e.leave(b, actChoose(format.Void), nil) }); !b.Void || !b.Apart || !b.Over {
		t.Errorf("after a voiding, the head is %+v", b.Summary)
	}
}

func TestADeletionIsMadeAgainOnlyOverWhatItTook(t *testing.T) {
	e := openEarlier(t)
	all := extent{Count: [3]int{999, 999, 999}}
	for name, c := range map[string]struct {
		part           func(*thread) any
		deleted, noted bool
		aside          bool
	}{
		"all":             {part: func(b *thread) any { return extent{Count: all.Count, Sent: b.Sent} }, deleted: true},
		"less":            {part: func(*thread) any { return all }, noted: true},
		"what is unknown": {part: func(*thread) any { return nil }, noted: true, aside: true},
	} {
		var notes int
		b, _ := e.convert("withheld", func(b *thread) {
			notes = b.Count[lanternpost.Note]
			e.leave(b, actDelete, c.part(b))
		})
		if c.deleted != (b.Stage == conversation.Deleting) || c.noted != (b.Count[lanternpost.Note] > notes) || b.Aside != c.aside || b.Restricted() {
			t.Errorf("if it took %s, the head is %+v", name, b.Summary)
		}
	}
	e.entries = func(w *rewrite.Rewrite) { putJSON(w, conversation.RestoresKey, restoration{Settled: now}) }
	if b, _ := e.convert("withheld", func(b *thread) { e.leave(b, actDelete, extent{Count: all.Count, Sent: b.Sent}) }); b.Stage != conversation.Live {
		t.Error("a deletion that an earlier restore undid is made again")
	}
}

func TestADocumentIsDeletedAndARestrictionMadeAgain(t *testing.T) {
	e := openEarlier(t)
	var doomed conversation.Document
	b, _ := e.convert("long", func(b *thread) {
		for _, key := range b.Keys(conversation.DocumentTable) {
			if d := must.Get(conversation.DecodeDocument(b.Get(key)))(t); d.Parts != nil {
				doomed = d
			}
		}
		e.leave(b, fmt.Sprint("document ", uint64(doomed.EntryID())), extent{Whole: []format.EntryID{doomed.EntryID()}})
		e.leave(b, actRestrict, restriction{Editors: []string{"zoe"}, Time: now})
	})
	d := must.Get(conversation.DecodeDocument(b.Get(conversation.DocumentKey(doomed.Position))))(t)
	if d.Parts != nil || b.Get(conversation.ChoreTable+doomed.Parts.Name) == nil || !slices.Equal(b.Editors, []string{"zoe"}) {
		t.Errorf("the document is %+v, and the editors are %q", d.Document, b.Editors)
	}
}

func TestWhoeverWasShutOutSinceABackupStaysOut(t *testing.T) {
	e := openEarlier(t)
	e.entries = func(w *rewrite.Rewrite) {
		for key := range w.Entries("account/") {
			putJSON(w, key, map[string]any{"Name": "as it was", "Hash": []byte{1}, "Changed": now.AddDate(-1, 0, 0)})
		}
	}
	_, cell := e.convert("long", func(*thread) {})
	for _, value := range cell.Entries("account/") {
		if bytes.Contains(value, []byte("as it was")) {
			t.Errorf("an account is %s", value)
		}
	}
}

func TestABackupWhoseMemosMayBeLostTakesTheSafeSide(t *testing.T) {
	for name, lose := range map[string]func(context.Context, archive.Folder) error{
		"it was emptied":  func(_ context.Context, live archive.Folder) error { return os.RemoveAll(string(live)) },
		"it was refilled": func(ctx context.Context, live archive.Folder) error { return live.Put(ctx, gapsName, 7, nil) },
		"a memo is gone":  func(ctx context.Context, live archive.Folder) error { return live.Delete(ctx, decisionsName) },
	} {
		t.Run(name, func(t *testing.T) {
			e := openEarlier(t)
			must.Succeed(t, lose(t.Context(), e.live))
			_, cell := e.convert("long", func(*thread) {})
			if r := entryOf[conversation.Restores](cell, conversation.RestoresKey); r.Withheld.IsZero() || r.Suspended.IsZero() {
				t.Errorf("the cell has %+v", r)
			}
		})
	}
}

func TestWhatASalvageLeftIsMendedAndHiddenIfInDoubt(t *testing.T) {
	e := openEarlier(t)
	e.entries = func(w *rewrite.Rewrite) { w.PutEntry(salvagedKey+"a", []byte("2027-01-09")) }
	sound, _ := e.convert("answered", func(*thread) {})
	if sound.Restricted() || !sound.Over {
		t.Errorf("a sound one is %+v", sound.Summary)
	}
	for name, c := range map[string]struct {
		harm          func(*thread)
		hidden, leads bool
	}{
		"its head is lost":            {func(b *thread) { b.Delete(conversation.HeadKey) }, true, true},
		"its head is behind":          {func(b *thread) { b.Entries-- }, true, true},
		"its page is lost":            {func(b *thread) { b.Delete(conversation.OpenKey) }, false, true},
		"it has lost its restriction": {func(b *thread) { b.Put(editorsKey, []byte(`["zoe"]`)) }, true, true},
	} {
		b, _ := e.convert("answered", c.harm)
		hidden := slices.Equal(b.Editors, []string{conversation.Salvaged})
		if hidden != c.hidden || b.Leads(sound.Lookup) != c.leads || b.Entries <= sound.Entries || b.Count[lanternpost.Note] <= sound.Count[lanternpost.Note] {
			t.Errorf("if %s, it is %+v", name, b.Summary)
		}
	}
}
