package mixnet

import "example.org/wick/sphinx"

const (
	// MaxStubs is how many a link may have with its gateway: more than half of the largest stock.
	MaxStubs = 128

	stubSize = len(sphinx.Stub{}) + len(sphinx.Label{})
	// StubsFrameSize is the length of every FrameStubs, so that it shows a watcher nothing of the stock.
	StubsFrameSize = MaxStubs * stubSize
)

// A Stub tells a gateway what it would have learned by unwrapping a reply, had it not lost the key:
// that the reply is for this link, and its label.
type Stub struct {
	Stub  sphinx.Stub
	Label sphinx.Label
}

// StubsFrame returns the body of a FrameStubs, with as many of stubs as fit.
func StubsFrame(stubs []Stub) []byte {
	body := make([]byte, 0, StubsFrameSize)
	for _, s := range stubs[:min(len(stubs), MaxStubs)] {
		body = append(body, s.Stub[:]...)
		body = append(body, s.Label[:]...)
	}
	return body[:StubsFrameSize]
}
