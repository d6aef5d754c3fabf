package format

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

var samples = []Frame{
	Hello{Version: 1, Return: true, Proof: Proof{1, 2, 3}},
	Hello{Version: 9},
	Hello{Version: 1, Revocations: 300},
	Text("hello"),
	Text(bytes.Repeat([]byte{0xff}, MaxText)),
	Offer{Seq: 7, Size: MaxDocument, Hash: [32]byte{9}, Name: "minutes.pdf"},
	Receipt{Verified},
	Past{Editor: true, Time: time.Unix(1800000000, 0), Text: bytes.Repeat([]byte("x"), MaxText)},
	Past{Time: time.Unix(1800000000, 0), Document: &Offer{Size: 1, Name: "a"}, Verdict: Damaged},
	Welcome{Known: true},
	Gap{Before: [3]uint32{1, 2, 3}},
	Elsewhere{Cell: 7},
	Offer{Size: MaxSealed, Name: "minutes.pdf", Sealed: true},
	Past{Time: time.Unix(1800000000, 0), Document: &Offer{Seq: 3, Sealed: true}, Verdict: Verified, Deleted: true},
	Welcome{Known: true, NoHistory: true},
	NoHistory,
	Void,
}

func TestFramesDecodeOnlyWhenWhole(t *testing.T) {
	for _, want := range samples {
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
		"empty text":           Encode(Text{}),
		"long text":            Encode(Text(make([]byte, MaxText+1))),
		"long, not yet whole":  {kindText, 0xff, 0xff},
		"large document":       Encode(Offer{Size: MaxDocument + 1}),
		"large and sealed":     Encode(Offer{Size: MaxSealed + 1, Sealed: true}),
		"unknown choice":       Encode(Void + 1),
		"long name":            Encode(Offer{Name: string(make([]byte, MaxName+1))}),
		"receipt with no word": Encode(Receipt{Unfinished}),
		"unknown kind":         {99, 0, 0},
	} {
		if _, _, err := Decode(b); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAHelloNeedsNoCountBeforeAnyRevocation(t *testing.T) {
	frame, _, err := Decode(append([]byte{kindHello, 0, 34, 1, 0}, make([]byte, len(Proof{}))...))
	if frame != (Hello{Version: 1}) {
		t.Errorf("got %+v, %v", frame, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, s := range samples {
		f.Add(Encode(s))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		frame, n, _ := Decode(b)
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
