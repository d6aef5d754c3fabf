package agent

// A service sees which view its sessions go by. So if it could have some gateways publish a view that
// others do not, or do so sooner, it would learn whose sources they are. Hence editions are made in pulses:
//
//	          the pulse ends          half a pulse on                  a pulse on
//	opinions signed by then ──▶ the other authorities pass them on ──▶ every gateway counts them
//
// When an opinion counts depends on the time that it bears, and not on the way that it took. And no
// authority's own word to a gateway counts while the others pass it on, so it cannot tell two gateways two things.
// A gateway that starts waits for them to. And what it has had to take in another way, it hands back to be passed on.

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
)

const (
	// Pulse is twice the time that an opinion has for each of its two links.
	Pulse = 250 * time.Millisecond
	// overdueAfter is how long a gateway waits for what a pulse should have brought, before it does without.
	overdueAfter = 8 * Pulse
	// turnAfter an epoch has begun, the opinions that authorities sign for it should have been counted.
	turnAfter = 3 * Pulse
	// handBackEvery is less often than an authority reads a node's updates.
	handBackEvery = 15 * time.Second
)

// A Waitlist holds each opinion back until Lag after the end of the pulse in which it was signed. One that
// comes later waits for the same moment in another pulse. Its methods take the network's time.
type Waitlist struct {
	Lag time.Duration
	Due directory.Opinions // the last that were released

	added   directory.Opinions
	waiting []heldBack
}

type heldBack struct {
	opinion *directory.Opinion
	until   time.Time
}

// Add takes those of opinions that are new.
func (r *Waitlist) Add(now time.Time, opinions directory.Opinions) {
	for seat, o := range opinions {
		if o == nil || o.Same(r.added[seat]) {
			continue
		}
		r.added[seat] = o
		signed := min(o.Signed, now.Add(Pulse).UnixMicro()) // a wrong clock must not hold news up for long
		signed = max(signed, now.Add(-r.Lag).UnixMicro())
		r.waiting = append(r.waiting, heldBack{o, when.OnBeat(time.UnixMicro(signed), Pulse).Add(r.Lag)})
	}
}

// Release moves to Due those whose time has come, and returns the time of the next, or zero.
func (r *Waitlist) Release(now time.Time) (next time.Time) {
	r.waiting = slices.DeleteFunc(r.waiting, func(h heldBack) bool {
		clockWentBack := h.until.Sub(now) > r.Lag+2*Pulse
		if now.Before(h.until) && !clockWentBack {
			next = when.Earliest(next, h.until)
			return false
		}
		r.Due[h.opinion.Seat] = h.opinion
		return true
	})
	return next
}

// A press works out what a gateway is to publish, which is a little behind what it believes.
type press struct {
	follower *directory.Follower
	links    [limits.Authorities]Waitlist // all that each authority sends: its own opinions, and those that it passes on
	overdue  Waitlist                     // each authority's own, once the others should long have passed them on
	believed Waitlist                     // the gateway's own follower's, for when the authorities are away

	began      time.Time                     // its first advance
	started    bool                          // it no longer waits for what is passed on
	handedBack [limits.Authorities]time.Time // when it last did, to each
}

func newPress(n *directory.Network) *press {
	p := &press{follower: directory.NewFollower(n), overdue: Waitlist{Lag: overdueAfter}}
	p.started = len(n.Authorities) <= n.Majority() // no majority could pass on another's opinion
	for seat := range p.links {
		p.links[seat].Lag = Pulse
	}
	return p
}

// hear takes a Book from its authority's own link.
func (p *press) hear(now time.Time, b *Book) {
	p.release(now) // so that nothing piles up at a node that has no View yet
	own := b.Bulletin().Opinions
	p.links[b.Opinion.Seat].Add(now, own)
	p.links[b.Opinion.Seat].Add(now, b.Passed)
	p.overdue.Add(now, own)
}

func (p *press) release(now time.Time) (next time.Time) {
	p.overdue.Release(now)
	next = p.believed.Release(now)
	for seat := range p.links {
		next = when.Earliest(next, p.links[seat].Release(now))
	}
	return next
}

// advance counts the opinions that are due, given all that the gateway believes and the seats that it
// hears. It returns when more will be due, or zero.
func (p *press) advance(now time.Time, n *directory.Network, held directory.Bulletin, heard []int) (next time.Time) {
	p.began = cmp.Or(p.began, now)
	p.started = p.started || now.Sub(p.began).Abs() >= overdueAfter
	if p.started && len(heard) < n.Majority() {
		p.believed.Add(now, held.Opinions) // which gossip has brought
	}
	next = p.release(now)
	p.follower.Add(now, directory.Bulletin{Replacements: held.Replacements, Opinions: p.believed.Due})
	for from := range n.Authorities {
		p.follower.Add(now, directory.Bulletin{Opinions: p.takenFrom(from, n, heard, bulkLimit(n, held.Opinions))})
	}

	rest := directory.Bulletin{Notices: held.Notices}
	turnAt := n.Start(n.Epoch(now)).Add(turnAfter)
	switch v := p.follower.View(); {
	case !p.started:
		next = when.Earliest(next, p.began.Add(overdueAfter))
	case v == nil, n.Epoch(v.Began()) < n.Epoch(now.Add(-turnAfter)):
		rest.Opinions = held.Opinions // which the gateway has itself turned to this epoch
	case now.Before(turnAt):
		next = when.Earliest(next, turnAt)
	}
	p.follower.Add(now, rest)
	return next
}

// takenFrom returns those of the opinions due from one authority's link that count.
func (p *press) takenFrom(from int, n *directory.Network, heard []int, limit int64) directory.Opinions {
	taken := p.links[from].Due
	others := slices.DeleteFunc(slices.Clone(heard), func(seat int) bool { return seat == from })
	if !p.started || bulk(taken[from]) > limit || p.passOn(n, others) {
		taken[from] = nil
	}
	for seat, o := range taken {
		if turned(o) || bulk(o) > 2*limit { // an honest one passes on nothing near that, so gateways cannot differ over it
			taken[seat] = nil
		}
	}
	return taken
}

// passOn reports whether some authorities are a majority, and each passes on the others' opinions.
func (p *press) passOn(n *directory.Network, seats []int) bool {
	for _, from := range seats {
		for _, seat := range seats {
			passed := p.links[from].Due[seat]
			said := p.overdue.Due[seat]
			if passed == nil || said != nil && passed.Signed < said.Signed {
				return false
			}
		}
	}
	return len(seats) >= n.Majority()
}

// handBack returns, for each authority that is heard, the opinions that have counted here and are later than those
// that it passes on. They may be a tale for this gateway alone. Its sources cannot be made to forget it, so all must hear it.
func (p *press) handBack(now time.Time, heard []int) (owed [limits.Authorities]directory.Opinions) {
	for _, to := range heard {
		passed := p.links[to].added
		if passed[to] == nil || now.Sub(p.handedBack[to]).Abs() < handBackEvery {
			continue
		}
		for seat, o := range p.follower.Held().Opinions {
			if o != nil && seat != to && !turned(o) && o.After(passed[seat]) {
				owed[to][seat] = o
				p.handedBack[to] = now
			}
		}
	}
	return owed
}
