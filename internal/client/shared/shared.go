// Package shared lets a program that runs thousands of sources, as the lab does, pool what is dear for each alone.
// No shipped program does so. Each source still has its own keys, links, folder and state, and sends the same packets.
package shared

import (
	"context"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/client/port"
)

// Resources are what sources can share. A source has its own of whatever is nil.
type Resources struct {
	Timers    when.Timers
	Envelopes *port.Envelopes
	// NoBallast has a reader skip the work that only makes it as slow as a source. Its gateways could tell by the timing.
	NoBallast bool
}

type key struct{}

// With returns a context in which wick.Dial starts a source on r. That keeps them out of the public API.
func With(ctx context.Context, r Resources) context.Context { return context.WithValue(ctx, key{}, r) }

// From returns what With was given, if anything.
func From(ctx context.Context) Resources {
	r, _ := ctx.Value(key{}).(Resources)
	return r
}
