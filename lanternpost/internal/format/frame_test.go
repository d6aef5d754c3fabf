package format

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"
)

var (
	noon = time.Unix(1800000000, 0)

	samples = []Frame{
		Hello{Version: Version, Return: true, Proof: Proof{1, 2, 3}, Known: [16]byte{4}},
		Hello{Version: 9, Revocations: 300},
		Entry{ID: 1, Kind: Message, Refers: 7, Body: []byte("hello")},
		Entry{ID: LegacyID(Reply, 2, []byte("earlier")), Kind: Reply, Number: 2, Time: noon, Body: []byte("earlier")},
		Entry{ID: 2, Kind: Document, Number: 7, File: &File{Size: 500 << 20, Hash: [32]byte{9}}, Body: []byte("minutes.pdf")},
		Entry{ID: 3, Kind: Document, File: &File{Size: 500<<20 + 256<<10, Sealed: true, Original: [32]byte{5}}, Body: []byte("a")},
		Entry{ID: 4, Kind: Document, Time: noon, File: &File{Fate: Fate{Verdict: Damaged, Deleted: true, Cancelled: true}}},
		Entry{ID: 5, Kind: 99, Format: 7},
		Ask(nil), Ask{{1, 2}, {9, 65535}},
		State{Span{3, 1}, Fate{Verdict: Verified, Deleted: true}},
		Welcome{[16]byte{1}, true, 2, 3}, Unknown{7, noon, true}, Unknown{}, Elsewhere{7, 63}, Gap{Unavailable: true}, Probe{}, Restored{5, noon},
		Choice{Option: NoHistory}, Choice{Void, 8}, Cancel{2},
	}
	longest = []Frame{
		Entry{ID: 1, Kind: Message, Body: make([]byte, MaxText)},
		Entry{ID: 1, Kind: Reply, Format: 1, Body: make([]byte, MaxText+MaxWrapping)},
		Ask(slices.Repeat([]Span{{1, 1}}, MaxSpans)),
	}
)

func TestFramesDecodeOnlyWhenWhole(t *testing.T) {
	for _, want := range slices.Concat(samples, longest) {
		b := Encode(want)
		for cut := range len(b) {
			if f, _, err := Decode(b[:cut]); f != nil || err != nil {
				t.Fatalf("%T cut to %d bytes: got %v, %v", want, cut, f, err)
			}
		}
		got, n, err := Decode(append(b, "and more"...))
		if err != nil || n != len(b) || !reflect.DeepEqual(got, want) {
			t.Errorf("%T: got %d of %d bytes, %v", want, n, len(b), err)
		}
	}
}

func TestFramesBeyondTheLimits(t *testing.T) {
	for name, b := range map[string][]byte{
		"empty text":          Encode(Entry{ID: 1, Kind: Message}),
		"no ID":               Encode(Entry{Kind: Message, Body: []byte("a")}),
		"long text":           Encode(Entry{ID: 1, Kind: Message, Body: make([]byte, MaxText+1)}),
		"long, not yet whole": {kindEntry, 0xff, 0xff},
		"large document":      Encode(Entry{ID: 1, Kind: Document, File: &File{Size: MaxDocument + 1}}),
		"large and sealed":    Encode(Entry{ID: 1, Kind: Document, File: &File{Size: MaxSealed + 1, Sealed: true}}),
		"negative size":       Encode(Entry{ID: 1, Kind: Document, File: &File{Size: -1}}),
		"long name":           Encode(Entry{ID: 1, Kind: Document, File: &File{}, Body: make([]byte, MaxName+1)}),
		"far offset":          Encode(State{Span{1, 1}, Fate{Offset: MaxSealed + 1}}),
		"unknown choice":      Encode(Choice{Option: Void + 1}),
		"empty span":          Encode(Ask{{1, 0}}),
		"span that wraps":     Encode(Ask{{1<<64 - 1, 2}}),
		"many spans":          Encode(Ask(slices.Repeat([]Span{{1, 1}}, MaxSpans+1))),
		"kind of version 2":   {2, 0, 1, 'a'},
		"unknown kind":        {99, 0, 0},
	} {
		if _, _, err := Decode(b); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAnOldHelloGivesOnlyItsVersion(t *testing.T) {
	frame, _, err := Decode(append([]byte{kindHello, 0, 34, 2, 1}, bytes.Repeat([]byte{1}, len(Proof{}))...))
	if frame != (Hello{Version: 2}) {
		t.Errorf("got %+v, %v", frame, err)
	}
}

func TestSpansHaveExactlyTheirIDs(t *testing.T) {
	ids := []EntryID{9, 0, 3, 4, 3}
	for id := range EntryID(1 << 16) {
		ids = append(ids, 100+id)
	}
	want := []Span{{3, 2}, {9, 1}, {100, 65535}, {65635, 1}}
	if got := Spans(ids); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func FuzzDecode(f *testing.F) {
	for _, s := range samples {
		f.Add(Encode(s))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, n, _ := Decode(b)
		if hello, ok := frame.(Hello); ok && hello.Version < Version {
			return
		}
		if frame != nil && !bytes.Equal(Encode(frame), b[:n]) {
			t.Errorf("%x has a second encoding", b[:n])
		}
	})
}

func TestPartsAreBoundToTheirPlace(t *testing.T) {
	key := NewDocumentKey()
	other := NewDocumentKey()
	sealed := key.Seal(3, make([]byte, PartSize))
	if _, err := key.Open(3, sealed); err != nil || len(sealed) != SealedPartSize {
		t.Fatal(len(sealed), err)
	}
	if _, err := key.Open(4, sealed); err == nil {
		t.Error("a part opened in another's place")
	}
	if _, err := other.Open(3, sealed); err == nil {
		t.Error("a part opened under another document's key")
	}
}

func TestTheLargestDocumentCanBeOffered(t *testing.T) {
	frame, _, err := Decode(Encode(Entry{ID: 1, Kind: Document, File: &File{Size: MaxSealed, Sealed: true}, Body: []byte("a")}))
	if err != nil || frame.(Entry).File.Size != MaxSealed {
		t.Errorf("%+v, %v", frame, err)
	}
}
