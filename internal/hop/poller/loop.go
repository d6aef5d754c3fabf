package poller

import (
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/link"
)

// A Loop is what a node's one goroutine needs: the methods of a [Poller], and Wait of its [Ticker].
type Loop interface {
	Add(*link.Conn, Receiver) error
	StartTick()
	Poll() (more bool)
	Behind() time.Time
	Wait()
	Close()
}

// A Network is a [netio.Network] whose sockets are not the kernel's, and which so brings its own Loop.
type Network interface {
	NewLoop(tick time.Duration) Loop
}

// NewLoop returns a Loop with no links, whose ticks have begun.
func NewLoop(tick time.Duration) (Loop, error) {
	if network, ok := netio.Current.(Network); ok {
		return network.NewLoop(tick), nil
	}
	poller, err := New()
	if err != nil {
		return nil, err
	}
	ticker, err := NewTicker(tick)
	if err != nil {
		poller.Close()
		return nil, err
	}
	return kernelLoop{poller, ticker}, nil
}

type kernelLoop struct {
	*Poller
	*Ticker
}

func (l kernelLoop) Close() {
	l.Ticker.Close()
	l.Poller.Close()
}
