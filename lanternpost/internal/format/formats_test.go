package format

import (
	"reflect"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenFrames(t *testing.T) {
	frames := []Frame{
		Hello{Version: 1, Return: true, Proof: Proof{1}}, Text("hello"), Offer{Seq: 7, Size: 9, Name: "a.pdf", Sealed: true}, Offer{Name: "b.pdf"}, Receipt{Verified},
		Past{Editor: true, Time: time.Unix(1800000000, 0), Text: Text("earlier")}, Welcome{Known: true}, Elsewhere{Cell: 7}, Void,
		Gap{Unavailable: true, Before: [3]uint32{1, 2, 3}}, Heard{7, [MaxMarks]uint64{Mark([16]byte{1}, -2), 3}},
	}
	had := []int{len(frames) - 1, len(frames)} // by version
	for i, sample := range golden.Samples(t, "frames", chatFormat, func() (b []byte) {
		for _, f := range frames {
			b = append(b, Encode(f)...)
		}
		return b
	}) {
		for _, want := range frames[:had[i]] {
			got, n, err := Decode(sample)
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%+v is read as %+v, %v", want, got, err)
			}
			sample = sample[n:]
		}
	}
}

func TestGoldenPart(t *testing.T) {
	key := DocumentKey{1}
	for _, sample := range golden.Samples(t, "part", version.Format{Newest: 1}, func() []byte { return key.Seal(3, []byte("a part")) }) {
		if part := must.Get(key.Open(3, sample))(t); string(part) != "a part" {
			t.Errorf("the part is %q", part)
		}
	}
}
