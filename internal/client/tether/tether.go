// Package tether times the upkeep of a source's links: when to ping one, and when to dial it again.
// It is given only times and functions to call, so it knows no address, gateway or packet.
package tether

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// The pause before dialling again doubles from minRedial, and is then promptRedial, which is about what a
	// restarted gateway needs for its thousands of handshakes. They must come spread over that time: if they all began
	// together, all would end together, at the last. So a source's links share one schedule.
	minRedial    = 250 * time.Millisecond
	promptRedial = 2900 * time.Millisecond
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
	begin sync.Once
	ahead chan struct{} // holds a token for the link that has its head start

	mu      sync.Mutex
	next    time.Time // for all its links
	replied time.Time
}

// Heard notes a frame. A reply on a padded link must not count, or the service could make that link's return show.
func (r *Redials) Heard(now time.Time, visibleReply bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if visibleReply {
		r.replied = now
	}
}

// Keep keeps one link up until ctx ends. connect returns the function that serves the link until it
// breaks, or nil if it has made none. failed is called after either.
func (r *Redials) Keep(ctx context.Context, connect func(context.Context) (serve func()), failed func()) {
	r.begin.Do(func() { r.ahead = make(chan struct{}, 1) })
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
		when.Sleep(ctx, r.plan(time.Now(), pause, lost))
		if ctx.Err() != nil {
			return
		}
		pause = min(2*pause, talkingRedial)
	}
}

// plan returns how long to wait before the next attempt at a link that was lost at a time.
func (r *Redials) plan(now time.Time, pause time.Duration, lost time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case now.Sub(lost) > promptFor:
		return about(slowRedial)
	case pause < talkingRedial || r.replied.Sub(lost).Abs() < talkingWithin:
		return about(pause)
	case now.Sub(r.next) > promptRedial: // all lost their links together, so the first is at any time
		r.next = now.Add(rand.N(promptRedial))
	case !now.Before(r.next):
		r.next = now.Add(promptRedial - rand.N(promptRedial/8))
	}
	return r.next.Sub(now)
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
