// Package tether times the upkeep of a source's links: when to ping one, and when to dial it again.
// It is given only times and functions to call, so it knows no address, gateway or packet.
package tether

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// The pause before dialling again doubles from minRedial, and is then promptRedial, which is about what a
	// restarted gateway needs for its thousands of handshakes. They must come spread over that time: if they all began
	// together, all would end together, at the last. So a source's links take their pauses one after the other.
	minRedial    = 250 * time.Millisecond
	promptRedial = 3 * time.Second
	// The few sources that had a reply within talkingWithin of losing a link are likely to have another waiting, and go first.
	talkingWithin = 4 * time.Second
	talkingRedial = time.Second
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

// Redials are one source's.
type Redials struct {
	ahead   chan struct{}  // holds a token for the link that has its head start
	paused  chan time.Time // holds when a link last ended a pause, unless one is pausing
	replied atomic.Pointer[time.Time]
}

// NewRedials returns those of a source that has yet to dial.
func NewRedials() *Redials {
	r := &Redials{ahead: make(chan struct{}, 1), paused: make(chan time.Time, 1)}
	r.paused <- time.Time{}
	return r
}

// Replied notes a reply that a watcher of the link could see too.
func (r *Redials) Replied(now time.Time) { r.replied.Store(&now) }

// Keep keeps one link up until ctx ends. connect returns the function that serves the link until it
// breaks, or nil if it has made none. failed is called after either.
func (r *Redials) Keep(ctx context.Context, connect func(context.Context) (serve func()), failed func()) {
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
		r.wait(ctx, pause, lost)
		if ctx.Err() != nil {
			return
		}
		pause = min(2*pause, talkingRedial)
	}
}

// wait takes the pause before the next attempt.
func (r *Redials) wait(ctx context.Context, pause time.Duration, lost time.Time) {
	replied := r.replied.Load()
	switch {
	case time.Since(lost) > promptFor:
		when.Sleep(ctx, about(slowRedial))
	case pause < talkingRedial || replied != nil && replied.Sub(lost).Abs() < talkingWithin:
		when.Sleep(ctx, about(pause))
	default:
		r.waitInTurn(ctx)
	}
}

// waitInTurn lets the source make one attempt each promptRedial. The first is at any time within that, since all lost their links together.
func (r *Redials) waitInTurn(ctx context.Context) {
	select {
	case last := <-r.paused:
		pause := promptRedial*3/4 + rand.N(promptRedial/2)
		if time.Since(last) > promptRedial {
			pause = rand.N(promptRedial)
		}
		when.Sleep(ctx, pause)
		r.paused <- time.Now()
	case <-ctx.Done():
	}
}

func about(pause time.Duration) time.Duration { return pause/2 + rand.N(pause) }

// inTurn calls connect, once the source's other link has had its head start.
func (r *Redials) inTurn(ctx context.Context, connect func(context.Context) func()) (serve func()) {
	select {
	case r.ahead <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	began := time.Now()
	timer := time.AfterFunc(longestAttempt, func() { <-r.ahead })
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
