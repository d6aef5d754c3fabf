package migrate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

func frame(kind byte, body ...[]byte) []byte {
	whole := slices.Concat(body...)
	return append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(whole))), whole...)
}

func text(words string) []byte { return frame(kindText, []byte(words)) }

func offer(number uint32, name string, content []byte) []byte {
	hash := sha256.Sum256(content)
	sizes := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, number), uint32(len(content)))
	return frame(kindOffer, sizes, hash[:], []byte(name))
}

func hello(proof format.Proof, returns byte) []byte {
	return frame(kindHello, []byte{2, returns}, proof[:])
}

// cellWith returns the entries of the level 4 cell whose conversation ends in a text, and its session.
func cellWith(t testing.TB, last string) ([]store.Entry, rewrite.ID) {
	w := fixture.Open(t, fixture.Level4)
	for cell := range fixture.Cells {
		m := cellOf(4, backedUp(t, w, cell))
		must.Succeed(t, convert(m))
		if id, b := withText(boxesIn(t, m), last); b != nil {
			return backedUp(t, w, cell), id
		}
	}
	t.Fatal("no conversation ends in", last)
	return nil, rewrite.ID{}
}

// convertWith converts a cell of level 4 as if one session's streams were otherwise. It makes the session if need be.
func convertWith(t testing.TB, entries []store.Entry, id rewrite.ID, alter func(*rewrite.Stored)) map[rewrite.ID]*box {
	t.Helper()
	m := cellOf(4, entries)
	m.Spool.Put(store.Entry{Key: fmt.Sprintf("s/%02d/%x/k", store.ShardOf(id[:]), id)})
	steps := Steps(context.Background(), nil, new(Memos))
	steps[slices.IndexFunc(steps, func(s rewrite.Step) bool { return s.Name == "rewrite sessions" })].Do = func(w *rewrite.Rewrite) error {
		return w.EndEachSession(func(stored *rewrite.Stored) error {
			if stored.ID == id {
				alter(stored)
			}
			return newSession(w, stored, true).convert()
		})
	}
	must.Succeed(t, m.Convert(steps...))
	boxes := boxesIn(t, m)
	for id, b := range boxes {
		b.checkSound(t, id)
	}
	return boxes
}

func (b *box) texts() (all []string) {
	for _, e := range b.Entries {
		all = append(all, string(e.Text))
	}
	return all
}

func TestWhatWasOnlyAcknowledgedIsFiled(t *testing.T) {
	t.Parallel()
	entries, id := cellWith(t, "the first tip of unsent")
	large := bytes.Repeat([]byte("0123456789"), 60_000)
	b := convertWith(t, entries, id, func(s *rewrite.Stored) {
		s.Streams[0].Unread = slices.Concat(text("second"), frame(kindChoice, []byte{1}), text("third"), text("cut short")[:6])
		s.Streams = append(s.Streams,
			rewrite.Stream{ID: 2, Bulk: true, Unread: append(offer(0, "whole", large), large...)},
			rewrite.Stream{ID: 6, Bulk: true, Unread: append(offer(1, "half", large), large[:9]...)},
			rewrite.Stream{ID: 10, Bulk: true, Unread: append(offer(2, "other", []byte("these")), "those"...)},
			rewrite.Stream{ID: 14, Bulk: true, Unread: offer(3, "cancelled", nil), Reset: true})
	})[id]
	if want := []string{"the first tip of unsent", "second", "third", "", "", ""}; !slices.Equal(b.texts(), want) {
		t.Errorf("the entries are %q", b.texts())
	}
	if third := b.Entries[2]; third.Seq != 2 || !third.Time.Equal(now) || b.Head.Arrived != 6 || !b.Head.NoHistory {
		t.Errorf("the third is %+v, and the head %+v", third, b.Head)
	}
	for position, want := range map[int]lanternpost.Verdict{3: lanternpost.Verified, 4: lanternpost.Damaged, 5: lanternpost.Damaged} {
		if d := b.Documents[position]; d.Document.Verdict != want || d.Seq != position-3 {
			t.Errorf("%s is %v", d.Document.Name, d.Document.Verdict)
		}
	}
	if !bytes.HasPrefix(b.Spooled, large) || !slices.Contains(b.Chores, conversation.ChoreMove) {
		t.Errorf("the spool has %d bytes of documents, and the chores %q", len(b.Spooled), b.Chores)
	}
}

func TestAnUnsavedReplyOfAWithheldHistoryIsNamedByItsPlace(t *testing.T) {
	const waiting = "a reply that waits for withheld"
	entries, id := cellWith(t, waiting)
	b := convertWith(t, entries, id, func(*rewrite.Stored) {})[id]
	if last := b.Entries[len(b.Entries)-1]; format.EntryID(last.Refers) != format.ArrivalID(id, 1, []byte(waiting)) {
		t.Errorf("it is %+v", last)
	}
}

func TestAVoidingThatWasOnlyAcknowledgedHolds(t *testing.T) {
	t.Parallel()
	entries, id := cellWith(t, "the first tip of unsent")
	b := convertWith(t, entries, id, func(s *rewrite.Stored) { s.Streams[0].Unread = frame(kindChoice, []byte{2}) })[id]
	if !b.Head.Void || b.Pointers > 0 || b.Head.ID != id {
		t.Errorf("it has %d pointers, the chores %q and the head %+v", b.Pointers, b.Chores, b.Head)
	}
}

func TestACancelledDocumentIsNotKept(t *testing.T) {
	t.Parallel()
	entries, id := cellWith(t, "held.txt")
	b := convertWith(t, entries, id, func(s *rewrite.Stored) { s.Streams[1].Reset = true })[id]
	if d := b.Documents[1]; !d.Document.Cancelled || d.Parts != nil || d.Document.Name != "" || b.Head.Preview != nil || len(b.Chores) != 1 {
		t.Errorf("it is %+v, with the chores %q", d.Document, b.Chores)
	}
}

func TestAHelloThatWasNeverReadBeginsAConversation(t *testing.T) {
	t.Parallel()
	id := rewrite.ID{1}
	proof := format.Proof{2}
	for returns, want := range []int{1, 0} {
		boxes := convertWith(t, nil, id, func(s *rewrite.Stored) {
			s.Streams = []rewrite.Stream{{Unread: append(hello(proof, byte(returns)), text("a tip")...)}}
		})
		if len(boxes) != want || want > 0 && (boxes[id].Head.Lookup != proof.ID() || boxes[id].texts()[0] != "a tip") {
			t.Errorf("a hello whose return is %d has left %+v", returns, boxes[id])
		}
	}
}

// copyOf returns a session's records under another ID.
func copyOf(entries []store.Entry, from, to rewrite.ID, tables ...string) (copied []store.Entry) {
	for _, e := range entries {
		for _, table := range tables {
			if rest, ok := strings.CutPrefix(e.Key, fmt.Sprintf("r/%s/%x", table, from)); ok {
				copied = append(copied, store.Entry{Key: fmt.Sprintf("r/%s/%x%s", table, to, rest), Value: e.Value})
			}
		}
	}
	return copied
}

func TestASecondBeginningIsKeptApart(t *testing.T) {
	t.Parallel()
	entries, first := cellWith(t, "the first tip of unsent")
	second := rewrite.ID{} // with all else equal, the lower yields
	boxes := convertWith(t, append(entries, copyOf(entries, first, second, "head", "log")...), second, func(*rewrite.Stored) {})
	texts := boxes[second].texts()
	if boxes[first].Pointers != 1 || boxes[second].Pointers != 0 || texts[0] != "the first tip of unsent" || !strings.Contains(texts[1], boxes[first].Head.ID.String()) {
		t.Errorf("the second has %q, and %+v", texts, boxes[second].Head)
	}
}

func TestACopyThatASalvageHasBroughtBackOwnsNothing(t *testing.T) {
	t.Parallel()
	entries, original := cellWith(t, "a reply that waits for long")
	entries = append(entries, store.Entry{Key: "e/wick-salvaged/a", Value: []byte("2027-01-09")})
	copied := rewrite.ID{}
	for _, tables := range [][]string{{"head", "log", "document"}, {"log", "document"}} {
		m := cellOf(4, slices.Concat(entries, copyOf(entries, original, copied, tables...)))
		must.Succeed(t, convert(m))
		boxes := boxesIn(t, m)
		kept := boxes[original]
		kept.checkSound(t, original)
		if b := boxes[copied]; b.Pointers > 0 || b.Head.Admits("ann") || b.Head.Key == kept.Head.Key || kept.Pointers != 1 || kept.Head.Restricted() {
			t.Errorf("the copy has %+v", b.Head)
		}
		for position, d := range kept.Documents {
			if d.Parts == nil || boxes[copied].Documents[position].Parts != nil {
				t.Errorf("the document at %d is not the original's alone", position)
			}
		}
	}
}

func TestAnArchiveOfLevelOneIsCopiedOrWhatItLacksIsNamed(t *testing.T) {
	t.Parallel()
	w := fixture.Open(t, fixture.Level1)
	var put atomic.Int64
	copyFrom := func(folder string, acceptLoss bool) (findings string, err error) {
		archive := &Archive{AcceptLoss: acceptLoss}
		archive.Old = func(_ context.Context, name string, n int) ([]byte, error) {
			return os.ReadFile(filepath.Join(folder, name, fmt.Sprint(n)))
		}
		archive.Put = func(_ context.Context, name string, n int, part []byte) error {
			put.Add(1)
			if was, _ := os.ReadFile(w.Path("tips", name, fmt.Sprint(n))); !bytes.Equal(part, was) {
				t.Errorf("a part of %s has changed", name)
			}
			return nil
		}
		for cell := range fixture.Cells {
			m := cellOf(1, backedUp(t, w, cell))
			err = errors.Join(err, m.Convert(Steps(t.Context(), archive, new(Memos))...))
			findings += strings.Join(m.Findings, "\n")
		}
		return findings, err
	}
	if _, err := copyFrom(t.TempDir(), false); err == nil || !strings.Contains(err.Error(), "is mounted") {
		t.Errorf("of an empty folder, the operator is told: %v", err)
	}
	if findings := must.Get(copyFrom(t.TempDir(), true))(t); !strings.Contains(findings, w.Sources["long"].ID+": the old archive lacks") {
		t.Errorf("a lost document is not named in %q", findings)
	}
	parts := must.Get(filepath.Glob(w.Path("tips", "*", "*")))(t)
	if findings := must.Get(copyFrom(w.Path("tips"), false))(t); int(put.Load()) != len(parts) || len(parts) < 5 || strings.Contains(findings, "archive") {
		t.Errorf("%d of %d parts were copied: %s", put.Load(), len(parts), findings)
	}
}

func FuzzHead(f *testing.F) {
	for level := range commits {
		for _, e := range backedUp(f, fixture.Open(f, commits[level]), 0) {
			if strings.HasPrefix(e.Key, "r/head/") {
				f.Add(uint8(level-1), e.Value)
			}
		}
	}
	f.Fuzz(func(t *testing.T, level uint8, stored []byte) {
		if h, err := decodeHead(int(level%4)+1, stored); err == nil {
			must.Get(conversation.DecodeHead(new((&session{Stored: new(rewrite.Stored)}).current(h)).Encode()))(t)
		}
	})
}

// A source could have sent anything.
func FuzzStreams(f *testing.F) {
	f.Add(slices.Concat(hello(format.Proof{}, 0), text("a"), frame(kindChoice, []byte{2})), append(offer(0, "b", []byte("c")), 'c'))
	f.Fuzz(func(t *testing.T, chat, bulk []byte) {
		convertWith(t, nil, rewrite.ID{1}, func(s *rewrite.Stored) {
			s.Streams = []rewrite.Stream{{Unread: chat}, {ID: 2, Bulk: true, Unread: bulk}}
		})
	})
}
