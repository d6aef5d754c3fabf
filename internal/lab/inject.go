package lab

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/rigs/slowdisk"
)

// An injector does to one node's packets and sockets what the scenario says.
// What it does is a function of the time alone, so it needs nobody to tell it,
// and is right again at once after a restart.
type injector struct {
	network scenario.Network
	role    string
	zero    time.Time
	strikes []scenario.Strike // those on this node
	meter   *record.Meter

	hits      func(*scenario.Strike) bool // tells of those that are undecided
	fail      func(error)                 // ends the process, if it cannot do its part
	partition partition
	disk      slowdisk.Disk
}

// weather is what one node suffers at one instant.
type weather struct {
	loss, duplicate float64
	linkDelay       time.Duration
	silent          bool          // it drops every packet
	replayAfter     time.Duration // zero if it does not replay
}

func (j *injector) weatherAt(t time.Time) weather {
	w := weather{linkDelay: j.network.LinkDelay}
	if j.role == scenario.Relay || j.role == scenario.Gateway {
		w.loss = j.network.Loss
		w.duplicate = j.network.Duplicate
	}
	for i := range j.strikes {
		s := &j.strikes[i]
		if !inForce(s, t.Sub(j.zero)) {
			continue
		}
		if s.Undecided {
			w.silent = w.silent || j.partition.cut.Load()
			continue
		}
		switch s.Do {
		case scenario.Isolate, scenario.Blackhole:
			w.silent = true
		case scenario.Replay:
			w.replayAfter = max(s.After, time.Nanosecond)
		case scenario.Degrade:
			override(&w.loss, s.Loss)
			override(&w.duplicate, s.Duplicate)
			override(&w.linkDelay, s.LinkDelay)
		}
	}
	return w
}

func inForce(s *scenario.Strike, at time.Duration) bool { return s.At <= at && at < s.Undo() }

func override[T any](v, with *T) {
	if with != nil {
		*v = *with
	}
}

// crossing draws the time that a packet spends on one link.
func (j *injector) crossing(w weather) time.Duration {
	return w.linkDelay + rand.N(j.network.LinkJitter+1)
}

// in loses packets, and delays them by the link that they came over. Moving
// the time of arrival costs the node no timer: it has to hold the packet anyway.
func (j *injector) in(next node.Sink) node.Sink {
	return func(p *node.Packet) {
		w := j.weatherAt(p.Arrived)
		if w.silent || rand.Float64() < w.loss {
			j.meter.Add(record.Sample{DroppedByFault: 1})
			return
		}
		p.Arrived = p.Arrived.Add(j.crossing(w))
		next(p)
	}
}

// out sees a packet before its hold, so it asks what will be in force after it.
func (j *injector) out(next node.Sink) node.Sink {
	return func(p *node.Packet) {
		w := j.weatherAt(p.Due)
		if w.silent {
			j.meter.Add(record.Sample{DroppedByFault: 1})
			return
		}
		if j.role == scenario.Gateway && p.Final {
			// A source has no way in for the lab to wrap, so its link is added here.
			p.Due = p.Due.Add(j.crossing(w))
		}
		next(p)
		if rand.Float64() < w.duplicate {
			next(p)
		}
		if w.replayAfter > 0 {
			p.Due = p.Due.Add(w.replayAfter)
			next(p)
		}
	}
}

// hooks puts the injector around a node, and counts its overload, until ctx ends.
func (j *injector) hooks(ctx context.Context) node.Hooks {
	h := node.Hooks{In: j.in, Out: j.out, Counters: new(node.Counters)}
	go func() {
		for counted := int64(0); ctx.Err() == nil; <-when.Beat(time.Second) {
			n := h.Counters.Dropped[node.DropOverload].Load()
			j.meter.Add(record.Sample{DroppedByOverload: int(n - counted)})
			counted = n
		}
	}()

	if slices.ContainsFunc(j.strikes, func(s scenario.Strike) bool { return s.Do == scenario.Isolate }) {
		h.Dial = j.partition.dial
		h.Listen = j.partition.listen
	}
	go follow(ctx, j.zero, j.strikes, j.hits, j.suffer)
	return h
}

// suffer begins or ends a strike on the node's sockets or its disk.
func (j *injector) suffer(s *scenario.Strike, on bool) {
	switch s.Do {
	case scenario.Isolate:
		j.partition.cut.Store(on)
	case scenario.Slow:
		var delay time.Duration
		if on {
			delay = s.SyncDelay
		}
		if err := j.disk.Set(delay); err != nil {
			j.fail(err)
		}
	}
}

// follow calls do when each of one target's strikes begins, and when it is
// undone. They never overlap. It passes over those that were undone before it
// was called, which happens when a host has been restarted, and those that are undecided and hit another.
func follow(ctx context.Context, zero time.Time, strikes []scenario.Strike, hits func(*scenario.Strike) bool, do func(s *scenario.Strike, on bool)) {
	called := time.Since(zero)
	for i := range strikes {
		s := &strikes[i]
		if s.Undo() <= called {
			continue
		}
		if !sleepUntil(ctx, zero.Add(s.At)) {
			return
		}
		if s.Undecided && !hits(s) {
			continue
		}
		do(s, true)
		if s.Undo() == scenario.Never || !sleepUntil(ctx, zero.Add(s.Undo())) {
			return
		}
		do(s, false)
	}
}

// strikesOn picks out the strikes on one node or source.
func strikesOn(name string, strikes []scenario.Strike) []scenario.Strike {
	return slices.DeleteFunc(slices.Clone(strikes), func(s scenario.Strike) bool { return !slices.Contains(s.Nodes, name) })
}
