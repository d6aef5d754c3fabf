package mixnet

import (
	"testing"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
)

func TestGoldenFrames(t *testing.T) {
	hello := Hello{Secret: [32]byte{1}, Padded: true, Shift: 2, Replies: 3}
	for _, sample := range golden.Samples(t, "hello", link.Format, hello.Bytes) {
		if got, ok := ParseHello(sample); !ok || got != hello {
			t.Errorf("the hello is %v", got)
		}
	}
}
