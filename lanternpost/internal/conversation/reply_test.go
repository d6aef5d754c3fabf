package conversation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// A writtenBox is a conversation to which only notes are added.
type writtenBox struct {
	countingTx
	head      Head
	index     MarkIndex
	marksRead int
}

func newWrittenBox() *writtenBox {
	return &writtenBox{countingTx: countingTx{records: map[string][]byte{}}, head: Head{Stage: Live, Era: 1}}
}

func (b *writtenBox) Of(wick.SessionID) MarkIndex { return b.index }

func (b *writtenBox) Delete(key string) { delete(b.records, key) }

func (b *writtenBox) Get(key string) []byte {
	if isMarksKey(key) {
		b.marksRead++
	}
	return b.records[key]
}

func (b *writtenBox) step(fn func(*Step)) {
	s := &Step{Head: b.head, tx: b, world: World{Now: time.Now, Indexes: b}}
	fn(s)
	s.saveOpenPage()
	b.head = s.Head
	if s.MarkIndex != nil {
		b.index = *s.MarkIndex
	}
}

func noteOf(id int, text string) Message {
	return Message{ID: fmt.Sprint(id), Text: []byte(text), Note: true}
}

func TestMessagesThatShareAStepShareAPageThatIsWrittenOnce(t *testing.T) {
	b := newWrittenBox()
	const size = 700
	for batch := range 3 {
		b.step(func(s *Step) {
			for i := range 12 {
				must.Get(s.Accept(noteOf(12*batch+i, strings.Repeat(".", size))))(t)
			}
		})
	}
	want := []string{marksKey(0), PageKey(12), PageKey(24), PageKey(36)}
	if keys := slices.Sorted(maps.Keys(b.records)); !slices.Equal(keys, want) || b.put > 36*size*11/10 {
		t.Errorf("it has put %d bytes, under %q", b.put, keys)
	}
}

func TestEveryIDIsTakenOnceHoweverOldTheIndexOfMarksIs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	b := newWrittenBox()
	var positions []int // by id
	earlier := []MarkIndex{{}}
	for len(positions) < 2*marksPerRecord+100 {
		if random.IntN(20) == 0 { // as on a node that takes the conversation back
			earlier = append(earlier, b.index)
			b.index = earlier[random.IntN(len(earlier))]
		}
		b.step(func(s *Step) {
			if random.IntN(30) == 0 {
				s.note("this has no mark")
			}
			for range 1 + random.IntN(filing.MaxBatch) {
				positions = append(positions, must.Get(s.Accept(noteOf(len(positions), "a")))(t))
			}
			for _, id := range []int{random.IntN(len(positions)), max(len(positions)-1-random.IntN(3*maxRecent), 0)} {
				if position, err := s.Accept(noteOf(id, "a")); position != positions[id] || err != nil {
					t.Fatalf("a retry of %d, which is at %d, gave %d, %v", id, positions[id], position, err)
				}
				if _, err := s.Accept(noteOf(id, "b")); err != filing.ErrIDTaken {
					t.Fatalf("another text for %d gave %v", id, err)
				}
			}
		})
	}

	b.marksRead = 0
	for i := range 10 * maxRecent {
		b.step(func(s *Step) { must.Get(s.Accept(noteOf(len(positions)+i, "a")))(t) })
	}
	if b.marksRead > 2*10+1 { // to add to the last record, and to index it
		t.Errorf("%d new messages read %d records of marks", 10*maxRecent, b.marksRead)
	}
}

func TestAnIndexOfMarksFromBeforeARestoreIsNotUsed(t *testing.T) {
	boxes := []*writtenBox{newWrittenBox(), newWrittenBox()}
	for n, b := range boxes {
		for i := range maxRecent + 2 {
			b.step(func(s *Step) { must.Get(s.Accept(noteOf(100*n+i, "a")))(t) })
		}
	}
	boxes[0].head.Era++
	boxes[0].index = boxes[1].index
	boxes[0].step(func(s *Step) {
		if position := must.Get(s.Accept(noteOf(0, "a")))(t); position != 0 {
			t.Errorf("a retry was filed again, at %d", position)
		}
	})
}

func TestThePagesOfAStepThatFilesThousandsOfTinyMessagesCanBeSealed(t *testing.T) {
	b := newWrittenBox()
	b.step(func(s *Step) {
		for range 16 {
			s.file(Run{Kind: tipline.FromSource, Texts: slices.Repeat([][]byte{[]byte("a")}, maxRun)})
		}
	})
	const wrapping = 200
	sealer := func(e format.Entry) ([]byte, error) { return make([]byte, len(e.Body)+wrapping), nil }
	b.step(func(s *Step) {
		for key := range b.records {
			if stored, _, err := s.sealRecord(key, sealer); len(stored) < maxRun*wrapping || len(stored) > wick.MaxRecord || err != nil {
				t.Errorf("%q would take %d bytes: %v", key, len(stored), err)
			}
		}
	})
	if len(b.records) == 0 {
		t.Error("it has saved no page")
	}
}
