package poller

import (
	"time"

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

// NewLoop returns a Loop with no links, whose ticks have begun. A test that swaps the network swaps this too.
var NewLoop = newKernelLoop

func newKernelLoop(tick time.Duration) (Loop, error) {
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
