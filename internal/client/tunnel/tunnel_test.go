package tunnel

import (
	"context"
	"errors"
	"net"
	"testing"

	"example.org/wick/internal/network/link"
)

// It is the race detector that sees this fail.
func TestARequestThatIsGivenUpRacesWithNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		ours, theirs := net.Pipe()
		if err := SOCKS(ctx, ours, nil, "tcp", "gateway.example:443"); !errors.Is(err, link.ErrProxyNoPassage) {
			t.Errorf("it gave %v", err)
		}
		theirs.Close()
	}
}
