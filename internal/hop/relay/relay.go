// Package relay runs a relay: a hop that unwraps, holds and forwards.
//
// Package mix does the work. This one adds the relay's own cover loops, and so
// promises that the relay holds two packets or more on average, however quiet
// the network is, and that no amount of others' traffic stops its loops.
package relay

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"math"
	"time"

	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/station"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// maxTick is hidden in the holds, which count from a packet's arrival.
	maxTick = 60 * time.Millisecond

	// crowd is the mean number of packets to hold: Loopix's two, with slack.
	crowd = 2.5

	// ownCrowd of those are always its own loops, since others' packets may all be an attacker's. A
	// loop is held once in each layer, so in layers of one size the loops alone make up the crowd.
	ownCrowd = crowd / directory.Layers

	// maxLoopRate, a second, keeps a network with holds too short to hide
	// anything, as in tests, from doing little else.
	maxLoopRate = 10

	// memory is the time over which the rate of others' packets is averaged.
	memory = 5 * time.Second
)

type relay struct {
	mixer    *station.Station
	counters *node.Counters
	token    [16]byte // what its loops say, and nobody else can

	last   time.Time
	rate   float64 // of others' packets, a second
	toLoop float64 // a Poisson process's distance to its next event, in events
}

// Run runs a relay until ctx ends.
func Run(ctx context.Context, cfg node.Config, hooks node.Hooks) error {
	n, err := node.Open(cfg, hooks)
	if err != nil {
		return err
	}
	defer n.Close()
	r := &relay{counters: n.Counters, last: time.Now(), toLoop: mixnet.Rand.ExpFloat64()}
	rand.Read(r.token[:])
	r.mixer, err = station.New(n, station.Role{
		Role:  mix.Role{MaxTick: maxTick, Unwrapped: r.unwrapped, Tick: r.tick},
		Name:  "relay",
		Tiers: []int{0, 1, 2},
	})
	if err != nil {
		return err
	}
	return r.mixer.Run(ctx)
}

func (r *relay) unwrapped(p *node.Packet, result *sphinx.Result) {
	if result.Kind == sphinx.KindMessage && subtle.ConstantTimeCompare(result.Payload[:len(r.token)], r.token[:]) == 1 {
		r.counters.LoopsBack.Add(1)
		return
	}
	r.rate += 1 / memory.Seconds()
	r.mixer.Forward(p, result)
}

func (r *relay) tick(now time.Time) {
	for range r.loopsDue(now, r.mixer.View().Hold()) {
		r.loop(now)
	}
}

// loopsDue returns how many loops to send: the floor, or what makes up for the packets that others have not sent.
func (r *relay) loopsDue(now time.Time, hold time.Duration) (n int) {
	elapsed := min(now.Sub(r.last), time.Second).Seconds() // a pause is not made up for
	r.last = now
	r.rate *= math.Exp(-elapsed / memory.Seconds())
	floor := ownCrowd / hold.Seconds()
	shortfall := crowd/hold.Seconds() - r.rate
	wanted := max(floor, shortfall)
	r.toLoop -= elapsed * min(wanted, maxLoopRate)
	for ; r.toLoop <= 0; n++ {
		r.toLoop += mixnet.Rand.ExpFloat64()
	}
	return n
}

// loop sends cover round the tiers and back to this relay. It is first held here
// like any other packet.
func (r *relay) loop(now time.Time) {
	v := r.mixer.View()
	self := r.mixer.Self()
	ref, listed := v.Ref(self.ID)
	if !listed {
		return
	}
	path, err := mixnet.DrawPath(v, self.Tier+1, ref)
	if err != nil {
		return
	}
	data, err := sphinx.NewPacket(path, r.token[:])
	if err != nil {
		return
	}
	r.counters.Loops.Add(1)
	r.mixer.Send(&node.Packet{To: path[0].Ref, Arrived: now, Due: now.Add(mixnet.DrawHold(v.Hold())), Data: *data})
}
