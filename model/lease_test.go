package model

// The lease, in time. The log's model has none, so it shows only what a barrier confirms. This one has a cell that
// may stand still at any moment, for any time, as in a pause or with no majority, and calls the real rule.

import (
	"hash/maphash"
	"testing"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	leaseTick    = archivelog.BeatEvery / 2
	leaseHorizon = 22

	confirmedLate = "a write is confirmed after the restore's last reading"
	bothConfirm   = "a write is confirmed that neither witness vouches for"
	chatStops     = "chat stops though one witness is there"
)

type leaseWorld struct {
	stalls                 int // how many times the cell may stand still
	restores, force        bool
	noArchives, noNetwork  bool
	outwait                time.Duration
	ignoresBreaks, noLease bool // planted
}

// Times are in ticks.
type leaseState struct {
	now, stalls int
	still       bool
	mustStall   bool // from the middle of this tick, before its step with the archive
	lease       archivelog.Lease

	beatAt, looked int
	unseen, toPut  bool
	toList         bool
	putAt, renewed int
	unconfirmed    int // beats since the last that was
	refused        bool

	listened, claimed int // when the restore began each, or zero
	done              bool
}

func leaseTime(tick int) time.Time { return time.Unix(0, 0).Add(time.Duration(tick) * leaseTick) }

func (w leaseWorld) start() leaseState { return leaseState{now: 1, beatAt: -1, renewed: -leaseHorizon} }

func (w leaseWorld) hash(s *leaseState) uint64 { return maphash.Comparable(hashSeed, *s) }

func (w leaseWorld) steps(s *leaseState, to func(*leaseState, step, string)) {
	if s.now == leaseHorizon || s.refused {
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

func (w leaseWorld) restore(s *leaseState) {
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
func (w leaseWorld) run(s *leaseState) (broken string) {
	now := leaseTime(s.now)
	if s.unseen {
		s.lease.Beat(leaseTime(s.looked), now)
	}
	s.unseen = false
	s.looked = s.now
	left := leaseTime(s.renewed).Add(archivelog.LeaseFor).Sub(now)
	s.lease.Take(archivelog.Grant{Left: left, Down: s.unconfirmed >= 3 || w.ignoresBreaks}, now)
	holds := s.lease.Holds(now, !w.noNetwork) || w.noLease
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
		s.renewed = s.putAt
		s.unconfirmed = 0
	case s.toPut:
		s.toPut = false
		s.toList = true
		s.putAt = s.now
	}
	if s.now-s.beatAt >= 2 {
		s.beatAt = s.now
		s.unseen = true
		s.toPut = true
		s.unconfirmed++
	}
	return broken
}

func TestOnlyALeaseConfirms(t *testing.T) {
	const outwait = archivelog.Outwait
	for name, c := range map[string]struct {
		w      leaseWorld
		broken string
	}{
		"a restore":                        {w: leaseWorld{stalls: 1, restores: true, outwait: outwait}},
		"a forced restore":                 {w: leaseWorld{stalls: 1, restores: true, force: true, outwait: outwait}},
		"a restore, with no network":       {w: leaseWorld{stalls: 3, restores: true, noNetwork: true, outwait: outwait}},
		"a forced one, with no network":    {w: leaseWorld{stalls: 3, restores: true, force: true, noNetwork: true, outwait: outwait}},
		"no archives":                      {w: leaseWorld{stalls: 2, noArchives: true}},
		"neither":                          {w: leaseWorld{stalls: 2, noArchives: true, noNetwork: true}},
		"planted: there is no lease":       {leaseWorld{noArchives: true, noNetwork: true, noLease: true}, bothConfirm},
		"planted: the network always does": {leaseWorld{stalls: 1, restores: true, outwait: outwait, ignoresBreaks: true}, confirmedLate},
		"planted: the wait is too short":   {leaseWorld{stalls: 1, restores: true, outwait: archivelog.LeaseFor - leaseTick}, confirmedLate},
		// A cell that stutters cannot be told from one whose archives are slow, and so goes by the network.
		"the limit: it stalls, and again": {leaseWorld{stalls: 3, restores: true, outwait: outwait}, confirmedLate},
	} {
		t.Run(name, func(t *testing.T) { expect(t, c.broken, func() verdict { return explore[leaseState](c.w) }) })
	}
}
