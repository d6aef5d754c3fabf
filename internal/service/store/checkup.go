package store

// This file runs the node's [health.Machine]: it takes the measurements, calls the other nodes, and passes the lead on.
// withdraw.go gives the shards up.

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/peer"
)

// passLeadEvery separates two tries at passing the lead on, since each holds writes up.
const passLeadEvery = 2 * time.Second

const vitalsMethod peer.Method[health.Vitals, health.Vitals] = "wick.vitals/1"

type checkup struct {
	service   atomic.Pointer[func() []health.Trouble] // see Examine
	withdrawn atomic.Bool
	serving   atomic.Pointer[serving] // nil outside Serve
	tenure    atomic.Pointer[tenure]  // the latest
	running   sync.WaitGroup

	mu      sync.Mutex
	machine *health.Machine
	room    health.Kind // DiskShort or DiskFull, or else zero
}

type serving struct {
	since time.Time
	queue func() time.Duration // see Handler
}

func (c *checkup) with(use func(*health.Machine)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	use(c.machine)
}

// Examine adds the troubles that a service finds to the store's own. They are asked for several times a
// second, from any goroutine, so troubles must not wait.
func (s *Store) Examine(troubles func() []health.Trouble) { s.checkup.service.Store(&troubles) }

// Verdict returns all that is wrong with this node now. It never waits.
func (s *Store) Verdict() (v health.Verdict) {
	troubles := s.troubles()
	s.checkup.with(func(m *health.Machine) { v = m.Verdict(troubles) })
	return v
}

// Behind is [health.Machine.Behind]. It never waits.
func (s *Store) Behind() (behind bool) {
	s.checkup.with(func(m *health.Machine) { behind = m.Behind() })
	return behind
}

// Spared is [health.Machine.Spared]. It never waits.
func (s *Store) Spared() (spared bool) {
	s.checkup.with(func(m *health.Machine) { spared = m.Spared() })
	return spared
}

// SwallowsPackets is [health.Machine.SwallowsPackets]. It never waits.
func (s *Store) SwallowsPackets() (swallows bool) {
	s.checkup.with(func(m *health.Machine) { swallows = m.SwallowsPackets() })
	return swallows
}

// commitTime is [health.Signs.Commit]. Even a node with no shard begins a commit at each beat.
func (s *Store) commitTime() (took time.Duration) {
	serving := s.checkup.serving.Load()
	if serving == nil {
		return 0
	}
	if t := s.checkup.tenure.Load(); t != nil {
		took = time.Duration(t.took.Load())
	}
	took = max(took, time.Since(when.Latest(serving.since, s.Pulse()))-beatEvery)
	if serving.queue != nil {
		took += serving.queue()
	}
	return took
}

// troubles returns those that the machine cannot find for itself.
func (s *Store) troubles() (troubles []health.Trouble) {
	c := &s.checkup
	if service := c.service.Load(); service != nil {
		troubles = (*service)()
	}
	if err := s.replica.Trouble(); err != nil {
		troubles = append(troubles, health.Trouble{Kind: health.Shared, Why: err.Error()})
	}
	if why := s.archiver.Trouble(); why != "" {
		troubles = append(troubles, health.Trouble{Kind: health.Shared, Why: why})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = roomOnDisk(c.room, s.replica.DiskFree())
	if c.room != 0 {
		troubles = append(troubles, health.Trouble{Kind: c.room, Why: "its disk is nearly full: make room on it"})
	}
	return troubles
}

// roomOnDisk grades the room on this node's own disk, by the limits of [Store.Full] and [Store.Brimming].
func roomOnDisk(was health.Kind, free int64) health.Kind {
	// etcd's log comes and goes in large files, so trouble ends only once there is room to spare.
	const spare = limits.DiskReserve / 2
	switch {
	case free < limits.DiskReserve, was == health.DiskFull && free < limits.DiskReserve+spare:
		return health.DiskFull
	case free < 2*limits.DiskReserve, was != 0 && free < 2*limits.DiskReserve+spare:
		return health.DiskShort
	}
	return 0
}

func (s *Store) startCheckup() {
	c := &s.checkup
	c.machine = health.New(s.cfg.Address)
	vitalsMethod.Serve(s.cfg.Methods, func(_ context.Context, theirs health.Vitals) (ours health.Vitals, _ error) {
		c.with(func(m *health.Machine) {
			m.Called(theirs)
			ours = m.Vitals()
		})
		return ours, nil
	})
	c.running.Go(s.keepChecking)
}

// keepChecking has a goroutine of its own, since all else in a sick node may be waiting for a commit.
func (s *Store) keepChecking() {
	c := &s.checkup
	var calling sync.Map // has as keys the nodes to which a call is under way
	var passedAt time.Time
	for {
		// Ticks at even intervals could all fall in the part of each period in which a quota lets the process run.
		due := time.Now().Add(health.TickEvery/2 + rand.N(health.TickEvery))
		select {
		case <-time.After(time.Until(due)):
		case <-s.ctx.Done():
			return
		}
		runtime.Gosched() // to wait in the same queue as a goroutine that comes back from a sync
		peers := s.replica.OtherVoters()
		heir := s.tick(peers, time.Since(due))
		for _, address := range peers {
			if _, busy := calling.LoadOrStore(address, true); !busy {
				c.running.Go(func() {
					defer calling.Delete(address)
					s.exchangeVitals(address)
				})
			}
		}
		if heir != "" && s.replica.Leading() && time.Since(passedAt) >= passLeadEvery {
			passedAt = time.Now()
			c.running.Go(func() { s.passLead(heir) })
		}
	}
}

// tick returns the node that should lead in place of this one, if any.
func (s *Store) tick(peers []string, wait time.Duration) (heir string) {
	signs := health.Signs{Peers: peers, Sync: s.replica.SyncTime(), Wait: wait, Commit: s.commitTime(), Leading: s.replica.Leading(), Troubles: s.troubles()}
	signs.Committed, signs.Applied = s.replica.LogIndexes()
	var withdrawn bool
	var verdict health.Verdict
	s.checkup.with(func(m *health.Machine) {
		m.Tick(signs)
		s.replica.SetDistant(m.Distant())
		heir = m.Heir()
		withdrawn = m.Withdrawn()
		verdict = m.Verdict(signs.Troubles)
	})
	was := s.checkup.withdrawn.Swap(withdrawn)
	if cause, _ := verdict.Withdrawn(); withdrawn && !was {
		s.cfg.Log.Warn("giving up this node's shards", "why", cause.Why)
	} else if was && !withdrawn {
		s.cfg.Log.Info("taking this node's share of the shards again")
	}
	return heir
}

// exchangeVitals takes no detour, since it is the way itself that is being tried.
func (s *Store) exchangeVitals(address string) {
	c := &s.checkup
	ctx, cancel := context.WithTimeout(s.ctx, health.CallTimeout)
	defer cancel()
	var ours health.Vitals
	c.with(func(m *health.Machine) { ours = m.Vitals() })
	began := time.Now()
	theirs, err := vitalsMethod.Ask(ctx, s.replica.Peers().Apart(address), ours)
	if _, declined := errors.AsType[*peer.Error](err); declined {
		c.with(func(m *health.Machine) { m.Declined(address) })
	} else if err == nil && theirs.Address == address {
		took := time.Since(began)
		c.with(func(m *health.Machine) {
			m.Answered(theirs)
			m.Timed(address, took)
		})
	}
}

func (s *Store) passLead(heir string) {
	ctx, cancel := context.WithTimeout(s.ctx, passLeadEvery)
	defer cancel()
	if err := s.replica.PassLead(ctx, heir); err != nil {
		s.cfg.Log.Warn("could not pass the lead to a node that is better off", "to", heir, "why", err)
		return
	}
	s.cfg.Log.Warn("passed the lead to a node that is better off, or more central", "to", heir, "sync", s.replica.SyncTime().Round(time.Millisecond).String())
}
