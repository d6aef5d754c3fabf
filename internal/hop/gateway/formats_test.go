package gateway

import (
	"slices"
	"testing"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/sphinx"
)

func TestGoldenStubs(t *testing.T) {
	stubs := []mixnet.Stub{{Stub: sphinx.Stub{1}, Label: sphinx.Label{2}}}
	for _, sample := range golden.Samples(t, "stubs", link.Format, func() []byte { return mixnet.StubsFrame(stubs) }) {
		if got, _ := parseStubs(sample); !slices.Equal(got, stubs) {
			t.Errorf("the stubs are %v", got)
		}
	}
}
