package format

import (
	"reflect"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

// A session that outlasts the conversion of its spool has frames of version 4 on its streams.
func TestGoldenFrames(t *testing.T) {
	fourth := append([]Frame{Teams{0, 5}, Restriction{true, [][64]byte{{7}}}}, samples...)
	fifth := append([]Frame{Poll{7}, Activity{1, 2, 3}, Trimmed{}, State{Span{9, 1}, Fate{Offset: 5}}, Preview{Entry{ID: 1, Kind: Reply, Body: []byte("a")}}}, fourth...)
	byVersion := [][]Frame{fourth, fifth}
	for i, sample := range golden.Samples(t, "frames", version.Format{Oldest: 4, Newest: Version}, func() (b []byte) {
		for _, f := range fifth {
			b = Append(b, f)
		}
		return b
	}) {
		for _, want := range byVersion[i] {
			got, n, err := Decode(sample)
			if reflect.DeepEqual(want, samples[0]) && i == 0 {
				want = Hello{Version: 3} // of a hello that is too old, only that is read
			}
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
