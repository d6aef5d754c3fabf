package replica

// This file is how a leader keeps the in-sync set as roster.go wants it, and how a node that starts or stops waits for that.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.org/wick/internal/service/peer"
)

const (
	settleMethod peer.Method[movement, peer.None] = "wick.settle/1"

	// settleWithin covers the roll call at its most patient, and an election.
	settleWithin = 3 * time.Second
	// settleEvery is how often a leader looks whether its followers have got on.
	settleEvery = 5 * time.Millisecond
)

// A movement is a node that has just caught up, or is about to stop.
type movement struct {
	ID      uint64
	Leaving bool
}

func (k *gatekeeper) keepListing() {
	var said string
	for {
		select {
		case <-k.relistNow:
		case <-time.After(signEvery):
		case <-k.s.ctx.Done():
			return
		}
		g, err := k.refresh()
		if err != nil {
			continue
		}
		k.relist(g)
		said = k.announce(g, said)
	}
}

func (k *gatekeeper) relist(g *gate) {
	r := k.roster(g)
	if k.s.shouldEmpty(r) {
		k.s.writeSet(nil)
	}
	list := r.dueList()
	if list == nil || !k.s.served.Load() {
		return
	}
	k.relisting.Store(true)
	defer k.relisting.Store(false)
	if k.confirms(g, list) {
		k.s.writeSet(list)
	}
}

// announce logs whom writes wait for, unless that is what it last said.
func (k *gatekeeper) announce(g *gate, said string) string {
	r := k.roster(g)
	level := slog.LevelWarn
	text := "only a bare majority runs, so every write now waits for each of these nodes"
	nodes := r.listed()
	if len(r.set.IDs) == 0 {
		level = slog.LevelInfo
		text = "every write now waits only for a majority of the cluster, of which these nodes answer"
		nodes = r.those(func(v voter) bool { return v.heard })
	}
	var addresses []string
	for _, v := range nodes {
		addresses = append(addresses, v.Address)
	}
	news := fmt.Sprint(g.term, text, addresses)
	if news == said || !r.settled || len(nodes) < max(r.majority(), 2) {
		return said
	}
	k.s.cfg.Log.Log(k.s.ctx, level, text, "nodes", addresses)
	return news
}

func (k *gatekeeper) roster(g *gate) roster {
	r := roster{self: g.self}
	for _, m := range votersOf(k.s.members()) {
		last, heard := k.s.signs.lastFrom(m.Address)
		r.voters = append(r.voters, voter{member: m, heard: heard || m.ID == g.self, sick: last.Sick, unheard: last.Unheard})
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	r.set = g.sets[len(g.sets)-1]
	r.settled = len(g.sets) == 1
	for i := range r.voters {
		v := &r.voters[i]
		v.excused = g.excused[v.ID]
		v.leaving = g.leaving[v.ID]
		v.acked = g.acked[v.ID]
	}
	return r
}

// confirms reports whether a list is still due once each of its nodes has taken a new write.
func (k *gatekeeper) confirms(g *gate, list []voter) bool {
	s := k.s
	for _, v := range k.roster(g).voters {
		// The roll call has no verdict on a node that it never heard, or whose disk may be only slow.
		if !slices.Contains(idsOf(list), v.ID) && !v.leaving && !s.signs.isGone(v.Address) && s.reportFrom(v).follows() {
			return false
		}
	}
	ctx, cancel := s.within(s.ctx, max(tryFor, timeoutSyncs*s.MajoritySync()))
	defer cancel()
	before := s.voter.last().Index
	for err := s.testWrite(ctx, maxTryFor); err == nil; err = s.sleep(ctx, settleEvery) {
		now := k.roster(g).dueList()
		if !slices.Equal(idsOf(now), idsOf(list)) {
			return false
		}
		if !slices.ContainsFunc(now, func(v voter) bool { return v.ID != g.self && v.acked <= before }) {
			return true
		}
	}
	return false
}

func (s *Replica) shouldEmpty(r roster) bool {
	hasVote := func(v voter) bool {
		told := s.reportFrom(v)
		return told.follows() && told.voting()
	}
	return r.mayEmpty() && (r.outworn() || slices.ContainsFunc(r.returning(), hasVote))
}

// reportFrom returns a blank report if the node gives none in time.
func (s *Replica) reportFrom(v voter) report {
	if v.Address == s.cfg.Address {
		return report{Running: true}
	}
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	r, _ := reportMethod.Ask(ctx, s.peers.Apart(v.Address), caller{})
	return r
}

// follows reports whether a node runs under another's lead, and its disk has not hung.
func (r report) follows() bool { return r.Running && !r.Leader && !r.Hung }

// writeSet makes one try. It is safe however late it lands, since a set is an entry like any other to the gate.
func (s *Replica) writeSet(list []voter) {
	text, _ := json.Marshal(inSyncSet{IDs: idsOf(list)}) // it always encodes
	s.Try(s.ctx, maxTryFor, func(ctx context.Context) error { return s.write(ctx, sealedOp(s.aead, inSyncKey, string(text))) })
}

// awaitSettledSet gives the leader a little time to make the set fit this node's coming or going. Nothing is lost if it does not.
func (s *Replica) awaitSettledSet(leaving bool) {
	ctx, cancel := s.within(s.ctx, settleWithin)
	defer cancel()
	ask := func(ctx context.Context) (err error) {
		m := movement{uint64(s.etcd.MemberID()), leaving}
		if s.leading() {
			_, err = s.settle(ctx, m)
		} else {
			_, err = settleMethod.Ask(ctx, s.peers.Apart(s.addressOf(s.etcd.Lead())), m)
		}
		return err
	}
	for s.Ended(ctx) == nil && !s.Lone() {
		hearsMajority := s.signs.present() > len(votersOf(s.members()))/2
		if leaving && !hearsMajority {
			return
		}
		if leaving {
			s.resign()
		}
		if !hearsMajority || s.etcd.Lead() == 0 {
			s.sleep(ctx, retryEvery)
			continue
		}
		_, err := s.Try(ctx, 0, ask)
		notUpgraded := errors.Is(err, &peer.Error{Code: peer.NoMethod})
		if err == nil || notUpgraded && leaving {
			return
		}
		if notUpgraded {
			s.takeLead(ctx)
		}
	}
}

// takeLead relieves a leader that is not yet upgraded, while every node is up. That one lists them all, so the next would wait for it if it died.
func (s *Replica) takeLead(ctx context.Context) {
	unfit := func(address string) bool {
		last, heard := s.signs.lastFrom(address)
		return !heard || last.Sick || len(last.Unheard) > 0
	}
	if !s.diskIsSick() && !slices.ContainsFunc(s.otherVoters(), unfit) {
		s.etcd.MoveLeader(ctx, s.etcd.Lead(), uint64(s.etcd.MemberID())) // if it fails, the cell is as it was
	}
}

// settle is the leader's side of that.
func (s *Replica) settle(ctx context.Context, m movement) (peer.None, error) {
	k := s.keeper
	g, err := k.refresh()
	if err != nil {
		return peer.None{}, err
	}
	k.change(g, func() { g.leaving[m.ID] = m.Leaving })
	before := s.voter.last().Index
	// A node that was lost a moment ago is still heard. Only a write shows which are left.
	unsure := func(r roster) bool {
		silent := func(v voter) bool { return v.ID != g.self && v.acked <= before && !v.leaving && !r.absent(v) }
		return m.Leaving && len(r.set.IDs) == 0 && slices.ContainsFunc(r.voters, silent)
	}
	if unsure(k.roster(g)) {
		s.testWrite(ctx, tryFor)
	}
	for ; err == nil; err = s.sleep(ctx, settleEvery) {
		busy := k.relisting.Load()
		if now, _ := k.refresh(); now != g {
			return peer.None{}, errNotLeading
		}
		r := k.roster(g)
		if !busy && r.settled && (m.Leaving || r.countsOn(m.ID)) && !unsure(r) && r.dueList() == nil && !s.shouldEmpty(r) {
			break
		}
		signal(k.relistNow)
	}
	return peer.None{}, err
}
