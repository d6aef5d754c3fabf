package mixnet

import (
	"slices"
	"testing"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/sphinx"
)

func TestGoldenFrames(t *testing.T) {
	hello := Hello{Secret: [32]byte{1}, Padded: true, Shift: 2, Replies: 3}
	for _, sample := range golden.Samples(t, "hello", link.Format, hello.Bytes) {
		if got, ok := ParseHello(sample); !ok || got != hello {
			t.Errorf("the hello is %v", got)
		}
	}
	stubs := []Stub{{sphinx.Stub{1}, sphinx.Label{2}}}
	for _, sample := range golden.Samples(t, "stubs", link.Format, func() []byte { return StubsFrame(stubs) }) {
		if got, _ := ParseStubs(sample); !slices.Equal(got, stubs) {
			t.Errorf("the stubs are %v", got)
		}
	}
}
