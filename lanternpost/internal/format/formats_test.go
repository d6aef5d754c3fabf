package format

import (
	"reflect"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenFrames(t *testing.T) {
	byVersion := [][]Frame{samples, append([]Frame{Teams{0, 5}, Restriction{true, [][64]byte{{7}}}}, samples...)}
	for i, sample := range golden.Samples(t, "frames", chatFormat, func() (b []byte) {
		for _, f := range byVersion[Version-Oldest] {
			b = Append(b, f)
		}
		return b
	}) {
		for _, want := range byVersion[i] {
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
