package model

// The lease of one desk, in half seconds, with the real rule. It may stand still at any moment, for any time, even between a put
// and its listing. The restore has no proof from the authorities: it is forced, or the desk never hears them. lease_test.go has the rest.

import (
	"hash/maphash"
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/service/store/archivelog"
)

const (
	leaseTick    = archivelog.BeatEvery / 2
	leaseHorizon = 22
	// A forced restore is followed for longer.
	forcedHorizon = 36

	bothConfirm = "a write is confirmed that neither witness vouches for"
)

type stallWorld struct {
	stalls                int // how many times the cell may stand still
	restores, force       bool
	noArchives, noNetwork bool
	outwait               time.Duration
	noLease               bool // planted
}

// Times are in ticks.
type stallState struct {
	now, stalls int
	still       bool
	mustStall   bool // from the middle of this tick, before its step with the archive
	lease       archivelog.Lease

	hearing agent.Hearing

	beatAt        int
	toPut, toList bool
	putAt         int
	refused       bool

	listened, claimed int // when the restore began each, or zero
	done              bool
}

func leaseTime(tick int) time.Time { return time.Unix(0, 0).Add(time.Duration(tick) * leaseTick) }

func (w stallWorld) start() stallState {
	s := stallState{now: 1, beatAt: -1, hearing: agent.Hearing{Majority: 1}}
	if !w.noNetwork {
		s.hearing.Hear(leaseTime(0), 0)
		s.lease.Clear(leaseTime(0))
	}
	return s
}

func (w stallWorld) hash(s *stallState) uint64 { return maphash.Comparable(hashSeed, *s) }

func (w stallWorld) steps(s *stallState, to func(*stallState, step, string)) {
	if s.now == leaseHorizon && w.stalls > 1 || s.now == forcedHorizon || s.refused {
		return
	}
	for _, still := range []bool{false, true} {
		for _, begins := range []bool{false, true} {
			next := *s
			next.now++
			next.still = still
			next.mustStall = false
			if still && !s.still {
				next.stalls++
			}
			if next.stalls > w.stalls || s.mustStall && !still || begins && (!w.restores || s.listened != 0) {
				continue
			}
			if begins {
				next.listened = next.now
			}
			w.restore(&next)
			if still {
				to(&next, step{format: "the cell stands still"}, "")
				continue
			}
			for _, next.mustStall = range []bool{false, true} {
				after := next
				broken := w.run(&after)
				to(&after, step{"the cell runs at %[1]d; the claim is of %[2]d", after.now, after.claimed}, broken)
			}
		}
	}
}

func (w stallWorld) restore(s *stallState) {
	outwaited := func(since int) bool { return leaseTime(s.now).Sub(leaseTime(since)) >= w.outwait }
	switch {
	case s.listened == 0 || s.done:
	case s.claimed != 0:
		s.done = outwaited(s.claimed)
	case w.force:
		s.claimed = s.now
	case s.putAt >= s.listened: // it is refused, and may be run again
		s.listened = 0
	case outwaited(s.listened):
		s.claimed = s.now
		s.done = true
	}
}

// run confirms a write if it may, and only then takes one step with the archive, which is the worst order.
func (w stallWorld) run(s *stallState) (broken string) {
	now := leaseTime(s.now)
	if !w.noNetwork {
		s.hearing.Hear(now, 0)
	}
	holds := s.lease.Holds(0, now, s.hearing.Since(now)) || w.noLease
	switch {
	case holds && s.done:
		broken = confirmedLate
	case holds && w.noArchives && w.noNetwork:
		broken = bothConfirm
	case !holds && s.stalls == 0 && s.claimed == 0 && s.now > 8 && !(w.noArchives && w.noNetwork):
		broken = chatStops
	}
	switch {
	case w.noArchives:
	case s.mustStall:
	case s.toList:
		s.toList = false
		s.refused = s.claimed != 0
		s.lease.Renew(leaseTime(s.putAt))
	case s.toPut:
		s.toPut = false
		s.toList = true
		s.putAt = s.now
	}
	if s.now-s.beatAt >= 2 {
		s.beatAt = s.now
		s.toPut = true
	}
	return broken
}

func TestAStallOutlastsNoLease(t *testing.T) {
	const outwait = archivelog.Outwait
	for name, c := range map[string]struct {
		w      stallWorld
		broken string
	}{
		"a forced restore":                              {w: stallWorld{stalls: 1, restores: true, force: true, outwait: archivelog.OutwaitStall}},
		"a restore, with no network":                    {w: stallWorld{stalls: 3, restores: true, noNetwork: true, outwait: outwait}},
		"a forced one, with no network":                 {w: stallWorld{stalls: 3, restores: true, force: true, noNetwork: true, outwait: outwait}},
		"no archives":                                   {w: stallWorld{stalls: 2, noArchives: true}},
		"neither":                                       {w: stallWorld{stalls: 2, noArchives: true, noNetwork: true}},
		"planted: there is no lease":                    {stallWorld{noArchives: true, noNetwork: true, noLease: true}, bothConfirm},
		"planted: a forced one outwaits only the lease": {stallWorld{stalls: 1, restores: true, force: true, outwait: outwait}, confirmedLate},
		"planted: the wait is too short":                {stallWorld{stalls: 1, restores: true, noNetwork: true, outwait: archivelog.LeaseFor - 2*leaseTick}, confirmedLate},
	} {
		t.Run(name, func(t *testing.T) { expect(t, c.broken, func() verdict { return explore[stallState](c.w) }) })
	}
}
