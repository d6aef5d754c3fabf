package conversation

import (
	"bytes"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
)

// These are the spool's levels. The archive keeps pages of any.
var (
	since3 = version.Format{Name: "spool", Oldest: 3, Newest: 7}
	since5 = version.Format{Name: "spool", Oldest: 5, Newest: 7}
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[Head](t, "head", since5)
	golden.Record[Visit](t, "visit", since5)
	golden.Record[Document](t, "document", since3)
}

// A field that is missing from a type's list would be dropped in silence.
func TestGoldenHead(t *testing.T) {
	for i, sample := range golden.Samples(t, "stored-head", since5, new(golden.Filled[Head]()).Encode) {
		h := golden.Filled[Head]()
		if i == 0 { // level 5 has none of these
			h.ReadTo = nil
			h.Aside = false
			h.Refiled = false
			h.Guessed = false
			h.FiledMessage = false
			h.FiledDocument = false
			h.Poll = nil
			h.PreviewOwed = false
			h.Handed = Handed{}
		}
		if got := must.Get(DecodeHead(sample))(t); !reflect.DeepEqual(got, h) {
			t.Errorf("the head is %+v", got)
		}
		if !bytes.Equal(h.Encode(), sample) {
			t.Error("a head is not written as its level has it")
		}
		if _, err := DecodeHead(sample[:len(sample)-1]); err == nil {
			t.Error("a head that is cut short is read")
		}
	}
}

func TestGoldenPage(t *testing.T) {
	p := golden.Filled[Page]()
	for i, sample := range golden.Samples(t, "page", version.Format{Oldest: 3, Newest: 5}, p.Encode) {
		want := golden.Filled[Page]()
		if since3.Oldest+i < 5 {
			want.Runs[0].Header = Header{}
		}
		if got := must.Get(DecodePage(sample))(t); !reflect.DeepEqual(got, want) {
			t.Errorf("the page is %+v", got)
		}
	}
}

func TestAnEarlierHeadIsNotMisread(t *testing.T) {
	if _, err := DecodeHead(append([]byte{16}, make([]byte, 60)...)); err != ErrOldHead {
		t.Errorf("it gives %v", err)
	}
}

func TestAHeadWithATotalBelowZeroCanStillBeRead(t *testing.T) {
	h := Head{Stage: Live, Stored: -1}
	if got := must.Get(DecodeHead(h.Encode()))(t); got.Stage != Live || got.Stored != 0 {
		t.Errorf("the head is %+v", got)
	}
}

func TestAMarkOfLevelFourStillFindsItsMessage(t *testing.T) {
	m := Message{ID: "1", Text: []byte("thanks")}
	var s Step
	wanted := s.markOf(m)
	sum := crc32.ChecksumIEEE(m.Text)
	s.Recent = slices.Concat(wanted.id[:], []byte{0x80, 0, 0, 0, byte(sum >> 24), byte(sum >> 16), byte(sum >> 8), byte(sum), 0, 0, 0, 7})
	if position, err := s.findMessage(m, wanted); position != 7 || err != ErrCompare {
		t.Errorf("a retry gives %d, %v", position, err)
	}
	for _, other := range []Message{{ID: "1", Text: []byte("other")}, {ID: "1", Text: m.Text, Note: true}} {
		if _, err := s.findMessage(other, s.markOf(other)); err != filing.ErrIDTaken {
			t.Errorf("%+v gives %v", other, err)
		}
	}
}

func TestAStateCoversOnlyWhatWasBothSentAndAsked(t *testing.T) {
	sent := format.Span{First: 10, Count: 5}
	for want, ask := range map[format.Span]format.Ask{
		{}:                    {{First: 1, Count: 9}, {First: 15, Count: 9}},
		sent:                  {{First: 1, Count: 99}},
		{First: 10, Count: 2}: {{First: 8, Count: 4}},
		{First: 12, Count: 3}: {{First: 14, Count: 9}, {First: 12, Count: 1}},
	} {
		if got := overlap(sent, ask); got != want {
			t.Errorf("%v gives %v", ask, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(new(golden.Filled[Head]()).Encode())
	f.Add(new(golden.Filled[Page]()).Encode())
	f.Fuzz(func(t *testing.T, stored []byte) {
		if h, err := DecodeHead(stored); err == nil {
			if again := must.Get(DecodeHead(h.Encode()))(t); !bytes.Equal(again.Encode(), h.Encode()) {
				t.Errorf("%+v comes back as %+v", h, again)
			}
		}
		if p, err := DecodePage(stored); err == nil {
			if again := must.Get(DecodePage(p.Encode()))(t); !reflect.DeepEqual(again, p) {
				t.Errorf("%+v comes back as %+v", p, again)
			}
		}
		DecodeDocument(stored)
		DecodeVisit(stored)
		DecodePointers(stored)
	})
}
