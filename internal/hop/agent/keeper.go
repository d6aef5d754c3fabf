package agent

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/hop/keyring"
	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
)

const (
	// An update wakes every source, so changes that come together go out
	// together. A return can wait for its companions, beyond its pulse.
	settleReturn = 2 * Pulse
	editionGap   = 3 * Pulse
	// estimateGap is the gap if only the loss estimate has changed. Where the honest
	// authorities differ by a step, a liar can move the median at will.
	estimateGap = 30 * time.Second

	// patience is how long an unlisted node waits before one authority's refusal
	// makes it start again. A liar must not keep it from ever being listed.
	patience = 3 * time.Second

	// bulkSlack lets the roster of a small network grow by dozens of nodes at once.
	bulkSlack = 4096
)

// A keeper is the state of an Agent. It does no I/O, and is told this machine's
// time. It times its waits by that, and takes epochs from the network's.
type keeper struct {
	network  *directory.Network
	identity *link.Identity
	clock    *Clock
	follower *directory.Follower
	books    [limits.Authorities]*Book // by seat
	now      time.Time                 // of the present advance
	standIn

	ring  *keyring.Ring
	born  time.Time       // when it was made
	epoch directory.Epoch // that ring was last brought to
	made  time.Time       // of the last descriptor
	view  *directory.View

	// These are a gateway's. The times are the network's, in whole pulses.
	press       *press
	edition     *Edition
	published   *directory.View
	lastPulse   time.Time
	newsAt      time.Time // of the last edition that was not a beacon
	beaconAt    time.Time
	differsFrom time.Time // when the press's view first differed from published
}

// A turn is what a keeper has to tell after it has advanced. Each part may be nil.
type turn struct {
	keys       []keyring.Key
	descriptor *directory.Descriptor
	network    *directory.Network // if an authority has been replaced
	view       *directory.View
	edition    *Edition
	handBack   [limits.Authorities]directory.Opinions // by the seat that is to be sent them
	next       time.Time                              // of the next advance, unless a Book comes first
}

func newKeeper(n *directory.Network, identity *link.Identity) *keeper {
	return &keeper{
		network: n, identity: identity, clock: NewClock(n),
		follower: directory.NewFollower(n), press: newPress(n),
		standIn: standIn{files: make(map[link.Key]*file), departed: make(map[stay]time.Time)},
	}
}

// hear takes a Book from the authority's own link, and so its latest word, whatever its clock says.
func (k *keeper) hear(now time.Time, b *Book) {
	networkTime := k.clock.At(now)
	k.follower.Add(networkTime, directory.Bulletin{Replacements: b.Replacements})
	if !b.Opinion.Seated(k.follower.Network()) {
		return
	}
	k.books[b.Opinion.Seat] = b
	if k.view == nil || k.view.IsGateway(k.identity.Key()) {
		k.press.hear(networkTime, b)
	}
}

func (k *keeper) advance(now time.Time) turn {
	k.now = now
	networkTime := k.clock.At(now)
	epoch := k.network.Epoch(networkTime)
	t := turn{next: now.Add(k.network.Start(epoch + 1).Sub(networkTime))}
	if latest := k.follower.Network(); latest != k.network {
		k.network = latest
		t.network = latest
	}
	k.follower.Add(networkTime, directory.Bulletin{Opinions: k.opinions(epoch)})
	k.takeView(&t)
	k.rotate(now, epoch, &t)
	k.giveNotice(epoch)
	if k.view != nil && k.view.IsGateway(k.identity.Key()) {
		k.review(&t)
		k.takeView(&t)
		k.publish(now, &t)
	}
	return t
}

// takeView takes the follower's View, if that is new.
func (k *keeper) takeView(t *turn) {
	v := k.follower.View()
	if v == k.view {
		return
	}
	if k.view != nil && v.IsGateway(k.identity.Key()) {
		k.noteDepartures(k.view, v)
	}
	k.view = v
	t.view = v
}

// opinions returns the seated authorities' opinions with an epoch's keys.
func (k *keeper) opinions(epoch directory.Epoch) (opinions directory.Opinions) {
	for seat, b := range k.books {
		if b == nil || !b.Opinion.Seated(k.network) {
			k.books[seat] = nil
			continue
		}
		k.books[seat] = b.at(k.network, epoch)
		opinions[seat] = k.books[seat].Opinion
	}
	return withoutBulky(k.network, opinions)
}

// withoutBulky leaves out an opinion that is twice the bulk of the majority's: a
// gateway sends each to all its sources, so a liar could swamp it.
func withoutBulky(n *directory.Network, opinions directory.Opinions) directory.Opinions {
	limit := bulkLimit(n, opinions)
	for seat, o := range opinions {
		if bulk(o) > limit {
			opinions[seat] = nil
		}
	}
	return opinions
}

func bulkLimit(n *directory.Network, opinions directory.Opinions) int64 {
	return 2*directory.Granted(n, opinions[:], bulk) + bulkSlack
}

// bulk is about what an opinion takes in an update, if it has nothing in common with a base.
func bulk(o *directory.Opinion) (size int64) {
	if o == nil {
		return 0
	}
	for i := range o.Entries {
		e := &o.Entries[i]
		size += int64(len(e.Identity) + len(e.Key) + len(e.Address) + len(e.Report.Contact) + len(e.Report.Certificate))
	}
	for _, c := range o.Charters {
		size += int64(len(c.Signed))
	}
	return size
}

func (t *turn) wakeBy(at time.Time) {
	if at.Before(t.next) {
		t.next = at
	}
}

func (k *keeper) rotate(now time.Time, epoch directory.Epoch, t *turn) {
	if k.ring != nil && (k.ended(now, t) || k.overshot(epoch) || k.startsAfresh(epoch)) {
		k.ring.Erase()
		k.ring = nil
		k.own = nil
	}
	if k.ring == nil {
		k.ring = keyring.New(epoch)
		for k.lists(k.ring.Generation()) {
			k.ring = keyring.New(epoch)
		}
		k.born = now
	} else if epoch <= k.epoch {
		return
	}
	k.epoch = epoch
	grown := k.ring.Advance(epoch, k.network.Span())
	t.keys = k.ring.Live(epoch)
	if grown {
		t.descriptor = k.ring.Descriptor(k.stamp())
		t.descriptor.Sign(k.network, k.identity)
	}
}

// stamp returns the time for a new descriptor. Others tell the later of two by it, so it never goes back.
func (k *keeper) stamp() time.Time {
	k.made = time.UnixMicro(max(k.clock.At(k.now).UnixMicro(), k.made.UnixMicro()+1))
	return k.made
}

// overshot reports whether the clock has been ahead, so that the present key is erased or was never
// made. Most authorities must bear that out, or it may be that the clock is now behind.
func (k *keeper) overshot(epoch directory.Epoch) bool {
	agree := 0
	for _, b := range k.books {
		if b != nil && k.network.Epoch(time.UnixMicro(b.Opinion.Signed)) < k.ring.First() {
			agree++
		}
	}
	return epoch < k.ring.First() && agree >= k.network.Majority()
}

// ended reports whether the node's present generation is over.
func (k *keeper) ended(now time.Time, t *turn) bool {
	if k.view == nil {
		return false
	}
	self, known := k.view.Lookup(k.identity.Key())
	if !known {
		return false
	}
	if e := k.view.Entry(self.ID); e.Generation == k.ring.Generation() && e.Status != directory.Absent {
		return e.Status == directory.Ended
	}
	// With one authority down, one refusal is enough to keep the node out.
	refused := slices.ContainsFunc(k.books[:], func(b *Book) bool {
		return b != nil && slices.ContainsFunc(b.Opinion.Entries, func(e directory.Entry) bool {
			return e.Node == self && e.Generation == k.ring.Generation() && e.Status == directory.Ended
		})
	})
	if at := k.born.Add(patience); refused && now.Before(at) {
		t.wakeBy(at)
		return false
	}
	return refused
}

// publish makes an Edition when sources have something to learn. It counts time in whole pulses, and
// from nothing that is this gateway's own, so that all gateways decide alike.
func (k *keeper) publish(now time.Time, t *turn) {
	networkTime := k.clock.At(now)
	wakeBy := func(at time.Time) { t.wakeBy(now.Add(at.Sub(networkTime))) }
	heard := k.clock.heard(now)
	k.press.started = k.press.started || k.outage // nothing is going to be passed on
	if next := k.press.advance(networkTime, k.network, k.follower.Held(), heard); !next.IsZero() {
		wakeBy(next)
	}
	t.handBack = k.press.handBack(networkTime, heard)
	view := k.press.follower.View()
	if view == nil {
		return
	}
	pulse := networkTime.Truncate(Pulse)
	due, news := k.editionDue(pulse, view)
	clockWentBack := pulse.Before(k.lastPulse)
	k.lastPulse = pulse
	if pulse.Before(due) && !clockWentBack && !k.seatsChanged() {
		wakeBy(due)
		return
	}
	k.edition = k.edition.Next(k.press.follower.Held())
	k.published = view
	if news || clockWentBack {
		k.newsAt = pulse
	}
	k.differsFrom = time.Time{}
	// The jitter keeps the gateways' beacons apart.
	k.beaconAt = pulse.Add(hoplimits.BeaconEvery - rand.N(hoplimits.BeaconEvery/5)).Truncate(Pulse)
	t.edition = k.edition
	wakeBy(k.beaconAt)
}

// editionDue returns when to publish a view, and whether that would be more than a beacon.
func (k *keeper) editionDue(pulse time.Time, view *directory.View) (due time.Time, news bool) {
	if k.published == nil {
		return pulse, false // the other gateways have published it already, and keep no gap after it
	}
	if alike(k.published, view) {
		k.differsFrom = time.Time{}
		if k.published.Loss() != view.Loss() {
			return k.newsAt.Add(estimateGap), true
		}
		return k.beaconAt, false
	}
	if len(view.Nodes(directory.GatewayTier)) > len(k.published.Nodes(directory.GatewayTier)) {
		return pulse, true // its sources may have no other
	}
	if k.differsFrom.IsZero() {
		k.differsFrom = pulse
	}
	due = k.differsFrom
	if !urgent(k.published, view) && k.published.Began().Equal(view.Began()) { // a new epoch has no companions to wait for
		due = due.Add(settleReturn)
	}
	if earliest := k.newsAt.Add(editionGap); due.Before(earliest) {
		due = earliest
	}
	return due, true
}

// seatsChanged reports whether an authority has been replaced since the last edition, or has given its first opinion.
func (k *keeper) seatsChanged() bool {
	if k.edition == nil {
		return false
	}
	for seat, o := range k.press.follower.Held().Opinions {
		if o != nil && k.edition.Opinions[seat] == nil {
			return true
		}
	}
	return len(k.edition.Replacements) < len(k.network.Replacements)
}

// alike reports whether two views have the same working nodes, keys, admissions, certificates and charters.
func alike(v, next *directory.View) bool {
	shown := func(v *directory.View) []byte {
		b := v.Charters().Append(nil, nil)
		for _, node := range v.Roster() {
			e := v.Entry(node.ID)
			e.Strikes = 0
			if e.Report.Unreached() {
				e.Report.Contact = directory.UnreachedMark
			} else if e.Tier == directory.IntakeTier { // any other's is its domain
				e.Report.Contact = ""
			}
			if e.Status == directory.Working {
				b = e.Append(b, directory.HasNode|directory.HasAssessment|directory.HasKey|directory.HasReport)
			} else if e.Tier == directory.IntakeTier {
				b = e.Append(b, directory.HasNode|directory.HasReport) // which may retire a cell
			}
		}
		return b
	}
	return v == next || v.Began().Equal(next.Began()) && bytes.Equal(shown(v), shown(next))
}

// urgent reports whether sources lose packets until they go from v to next: a
// node has left, or a tier that had none has one again.
func urgent(v, next *directory.View) bool {
	for tier := range directory.GatewayTier + 1 {
		if len(v.Nodes(tier)) == 0 && len(next.Nodes(tier)) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(v.Roster(), func(node directory.Node) bool {
		before := v.Entry(node.ID)
		after := next.Entry(node.ID)
		return before.Status == directory.Working && (after.Status != directory.Working || after.Generation != before.Generation)
	})
}
