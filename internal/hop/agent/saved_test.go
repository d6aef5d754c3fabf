package agent

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

func TestEveryNodeMayRestartAtOnceWithNoAuthority(t *testing.T) {
	o := newOutage(t)
	text := encodeBooks(o.gateway.books)
	for _, n := range o.nodes {
		o.restart(n)
	}
	for _, g := range o.gateways {
		g.recall(must.Get(decodeBooks(o.network, text))(t))
	}
	for range 3 {
		o.pass(time.Hour)
		o.gossip()
		o.gossip()
		o.gossip()
		o.usable("a relay", o.relay)
	}
}

// Whatever the file says, it gives the next epoch the authorities' keys, or none.
// Each fuzzing process draws its own keys, so an input is an edit of that process's file. It may replace all of it.
func FuzzSavedBooks(f *testing.F) {
	o := newOutage(f)
	sound := encodeBooks(o.gateway.books)
	f.Add(uint(0), uint(0), []byte{})
	next := o.network.Epoch(o.now) + 1
	f.Fuzz(func(t *testing.T, at, cut uint, insert []byte) {
		at %= uint(len(sound))
		text := slices.Concat(sound[:at], insert, sound[at+min(cut, uint(len(sound))-at):])
		held, _ := decodeBooks(o.network, text)
		for seat, b := range held {
			if b == nil {
				continue
			}
			turned := b.at(o.network, next).Opinion
			if turned.Epoch == next && !turned.Same(o.gateway.books[seat].at(o.network, next).Opinion) {
				t.Error("it has other keys")
			}
		}
	})
}
