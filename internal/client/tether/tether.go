// Package tether times the upkeep of a source's links: when to ping one, and when to dial it again.
// It is given only times and functions to call, so it knows no address, gateway or packet.
package tether

import (
	"context"
	"math/rand/v2"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// The pause before dialling again doubles from minRedial to promptRedial, which is about what a
	// restarted gateway needs for its thousands of handshakes. The jitter spreads them over that time.
	minRedial    = 250 * time.Millisecond
	promptRedial = 2 * time.Second
	// Once a gateway has been away for promptFor it is not just restarting, and the pause is slowRedial.
	promptFor  = time.Minute
	slowRedial = 4 * time.Second

	// When all gateways restart, their handshakes take seconds, and one link is nearly as good as two.
	// So a link that is dialled again has a head start on the other, of so many times as long as it
	// took to connect. Most sources then have their first link before the second links crowd in.
	headStartFactor  = 8
	longestHeadStart = 8 * time.Second
	// longestAttempt is how long it holds the other up if it has not connected yet.
	longestAttempt = 4 * time.Second
)

// Redials are one source's. The channel holds a token for the link that has its head start.
type Redials chan struct{}

// NewRedials returns those of a source that has yet to dial.
func NewRedials() Redials { return make(Redials, 1) }

// Keep keeps one link up until ctx ends. connect returns the function that serves the link until it
// breaks, or nil if it has made none. failed is called after either.
func (r Redials) Keep(ctx context.Context, connect func(context.Context) (serve func()), failed func()) {
	pause := minRedial
	lost := time.Now()
	for serve := connect(ctx); ; serve = r.inTurn(ctx, connect) {
		began := time.Now()
		if serve != nil {
			serve()
		}
		if time.Since(began) > slowRedial { // a link that breaks at once counts as a failure
			pause = minRedial
			lost = time.Now()
		}
		failed()
		when.Sleep(ctx, pause/2+rand.N(pause))
		if ctx.Err() != nil {
			return
		}
		pause = min(2*pause, promptRedial)
		if time.Since(lost) > promptFor {
			pause = slowRedial
		}
	}
}

// inTurn calls connect, once the source's other link has had its head start.
func (r Redials) inTurn(ctx context.Context, connect func(context.Context) func()) (serve func()) {
	select {
	case r <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	began := time.Now()
	timer := time.AfterFunc(longestAttempt, func() { <-r })
	serve = connect(ctx)

	var headStart time.Duration // a failure earns none
	took := time.Since(began)
	if serve != nil {
		headStart = min(headStartFactor*took, longestHeadStart)
	}
	running := timer.Stop()
	if running {
		timer.Reset(headStart - took)
	}
	return serve
}
