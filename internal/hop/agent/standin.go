package agent

// This file is when a node gives notice, and when a gateway countersigns. outage.go says when the
// authorities count as away, and gossip.go has the links that carry all this.

import (
	"slices"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

const (
	// countersignEvery holds a node to the six generations a minute that the authorities
	// allow, since each wakes every source.
	countersignEvery = 10 * time.Second
	// A notice that is not certified within noticePatience may be for a generation that has left the View before.
	noticePatience = 3 * countersignEvery
	// maxOpen bounds the notices of one node that a gateway has countersigned, and that are not certified.
	maxOpen = 4
)

// A standIn is a keeper's part in standing in for the authorities.
type standIn struct {
	outage bool // this node has been hearing no majority of the authorities
	unfit  bool // it wants to stay out of the View

	own *directory.Notice // this node's last, for as long as it stands

	files    map[link.Key]*file // at a gateway every node's, and elsewhere only intake nodes'
	departed map[stay]time.Time // at a gateway: when each left the View
}

// A file is what is known of one node's notices that are not certified.
type file struct {
	latest *directory.Notice   // unless this node has countersigned it
	open   []*directory.Notice // that it has countersigned, in that order
	signed time.Time           // when it last did
}

// A stay is one generation of one node.
type stay struct {
	node       sphinx.NodeID
	generation directory.Generation
}

// overhear takes what another node has passed on. All of it proves itself.
func (k *keeper) overhear(now time.Time, b directory.Bulletin) {
	k.now = now
	networkTime := k.clock.At(now)
	b.Opinions = withoutBulky(k.network, b.Opinions)
	for seat, o := range b.Opinions {
		// Any node can turn opinions to the next epoch. Passed to one gateway, they would mark its sources.
		if o != nil && k.view != nil && o.Epoch > k.network.Epoch(networkTime) {
			b.Opinions[seat] = nil
		}
	}
	k.follower.Add(networkTime, b)
	for _, n := range b.Notices {
		// One from the future would outlast the authorities' return.
		if n.Made.Sub(networkTime) < clockWrong {
			k.file(n)
		}
	}
}

// needsNotice reports whether only the gateways can bring this node into the View.
func (k *keeper) needsNotice() bool {
	if !k.outage || k.unfit || k.follower.Tally() == nil {
		return false
	}
	signed := k.follower.Tally().View
	self, known := signed.Lookup(k.identity.Key())
	e := signed.Entry(self.ID)
	earlierRun := k.ring.Lacks(k.network.Epoch(signed.Began()), e.Key) // which drew the same generation
	return known && (!e.Status.Listed() || e.Generation != k.ring.Generation() || earlierRun)
}

// startsAfresh reports whether the node needs a notice, and a new generation to give it for. Its
// present one may have been in the View and left, unknown to it, and gateways would refuse that.
func (k *keeper) startsAfresh(epoch directory.Epoch) bool {
	if !k.needsNotice() {
		return false
	}
	if k.own == nil {
		return true
	}
	if !k.own.Stands(k.follower.Tally()) {
		// The authorities have signed since. If only this node is cut off from them, they will again and again.
		return k.now.Sub(k.born) >= countersignEvery
	}
	certified := k.follower.Notice(k.identity.Key())
	if certified == nil || certified.Generation != k.ring.Generation() {
		return k.now.Sub(k.born) >= noticePatience
	}
	return certified.Key(epoch) == directory.MixingKey{}
}

// lists reports whether the View, or the authorities' part of it, has this node under a generation.
func (k *keeper) lists(generation directory.Generation) bool {
	if k.view == nil {
		return false
	}
	self, known := k.view.Lookup(k.identity.Key())
	return known && (k.view.Entry(self.ID).Generation == generation || k.follower.Tally().View.Entry(self.ID).Generation == generation)
}

// giveNotice signs a notice if the node needs one: for a new generation, and then once an epoch.
func (k *keeper) giveNotice(epoch directory.Epoch) {
	if !k.needsNotice() {
		return
	}
	certified := k.follower.Notice(k.identity.Key())
	if k.own != nil && k.own.Generation == k.ring.Generation() && k.own.Key(epoch+1) != (directory.MixingKey{}) {
		if certified == nil || !certified.After(k.own) {
			return
		}
	}
	// It must be the latest word on this node, even if this machine's clock is a little behind.
	if k.made.Before(k.follower.Tally().Signed) {
		k.made = k.follower.Tally().Signed
	}
	if certified != nil && k.made.Before(certified.Made) {
		k.made = certified.Made
	}
	d := k.ring.Descriptor(k.stamp())
	d.Keys = d.Keys[:len(k.ring.Live(epoch))]
	d.Sign(k.network, k.identity)
	k.own, _ = k.network.VerifyNotice(d) // it has just been signed
	k.file(k.own)
}

// file notes a notice, or more signatures for it.
func (k *keeper) file(n *directory.Notice) {
	t := k.follower.Tally()
	if t == nil || !k.undecided(n) {
		return
	}
	atGateway := t.View.IsGateway(k.identity.Key())
	if node, _ := t.View.Lookup(n.Identity); !atGateway && node.Tier != directory.IntakeTier {
		return
	}
	f := k.files[n.Identity]
	if f == nil {
		f = new(file)
		k.files[n.Identity] = f
	}
	for i, open := range f.open {
		if n.Same(open) {
			f.open[i] = open.Joined(t.View, n)
			return
		}
	}
	if n.Same(f.latest) {
		n = f.latest.Joined(t.View, n)
	} else {
		n = n.Joined(t.View, nil)
	}
	// A notice that is halfway there is countersigned at once, latest or not. Otherwise a node could
	// stop one just short of a majority, and a dishonest gateway complete it for a chosen few sources.
	// This is the second step of Bracha's reliable broadcast.
	if atGateway && 2*len(n.Approvals()) >= t.View.GatewayMajority() && k.mayCountersign(n) {
		k.countersign(f, n)
	} else if f.latest == nil || !f.latest.After(n) {
		f.latest = n
	}
}

// undecided reports whether n would change anything if it were certified.
func (k *keeper) undecided(n *directory.Notice) bool {
	return n.Stands(k.follower.Tally()) && n.After(k.follower.Notice(n.Identity))
}

// mayCountersign applies the authorities' rules, as far as a gateway can.
func (k *keeper) mayCountersign(n *directory.Notice) bool {
	signed := k.follower.Tally().View
	node, _ := signed.Lookup(n.Identity)
	if _, departed := k.departed[stay{node.ID, n.Generation}]; departed || !k.outage {
		return false
	}
	// Gateways send no probes, so a node that was found silent waits, unless there is no other.
	e := signed.Entry(node.ID)
	suspect := e.Strikes > 0 && e.Status != directory.Working
	return !suspect || node.Tier == directory.IntakeTier || len(signed.Nodes(node.Tier)) == 0
}

func (k *keeper) countersign(f *file, n *directory.Notice) {
	if f.latest != nil && !f.latest.After(n) {
		f.latest = nil
	}
	f.open = append(f.open, n.Countersigned(k.identity))
	f.open = f.open[max(0, len(f.open)-maxOpen):]
	f.signed = k.now
}

// review countersigns the notices that are due, and closes those that are decided.
func (k *keeper) review(t *turn) {
	pause := min(countersignEvery, k.network.KeyLifetime/2)
	for identity, f := range k.files {
		if f.latest != nil && !k.undecided(f.latest) {
			f.latest = nil
		}
		due := f.signed.Add(pause)
		if f.latest != nil && k.now.Before(due) {
			t.wakeBy(due)
		} else if f.latest != nil && k.mayCountersign(f.latest) {
			k.countersign(f, f.latest)
		}
		k.follower.Add(k.clock.At(k.now), directory.Bulletin{Notices: f.open})
		f.open = slices.DeleteFunc(f.open, func(n *directory.Notice) bool { return !k.undecided(n) })
		if f.latest == nil && len(f.open) == 0 && !k.now.Before(f.signed.Add(pause)) {
			delete(k.files, identity)
		}
	}
}

// noteDepartures remembers the generations that leave the View, for as long as blocks that
// name them could work. As with the authorities, they must never come back.
func (k *keeper) noteDepartures(old, next *directory.View) {
	for s, at := range k.departed {
		if k.now.Sub(at) > 3*k.network.KeyLifetime {
			delete(k.departed, s)
		}
	}
	for _, node := range old.Roster() {
		e := old.Entry(node.ID)
		after := next.Entry(e.ID)
		if e.Status.Listed() && (!after.Status.Listed() || after.Generation != e.Generation) {
			k.departed[stay{e.ID, e.Generation}] = k.now
		}
	}
}

// bulletin returns what this node has to pass on to others. Relays pass on the
// certified notices too, since all the gateways may have restarted and forgotten them.
func (k *keeper) bulletin() directory.Bulletin {
	b := k.follower.Held()
	if k.own != nil && k.undecided(k.own) {
		b.Notices = append(b.Notices, k.own)
	}
	if k.view == nil || len(k.files) == 0 {
		return b
	}
	for _, node := range k.view.Roster() {
		f := k.files[node.Identity]
		switch {
		case f == nil:
		case k.view.IsGateway(k.identity.Key()):
			b.Notices = append(b.Notices, f.open...)
		case f.latest != nil && node.Identity != k.identity.Key() && k.undecided(f.latest):
			b.Notices = append(b.Notices, f.latest) // an intake node's, which has no link to a gateway
		}
	}
	return b
}
