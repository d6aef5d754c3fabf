package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// TickEvery is how often a Machine is ticked, and each other node is called. All waits are counted in ticks, so
	// a node that is itself held up blames nobody for the time that it lost.
	TickEvery = 200 * time.Millisecond

	// A node stays withdrawn for leastRest after its trouble has ended. That doubles each time, up to mostRest,
	// until it has gone for mostRest without withdrawing.
	leastRest = 10 * time.Second
	mostRest  = 10 * time.Minute
	// Once its trouble has been gone for one part in mendedShare of its rest, it is better off than a node that has it now.
	mendedShare = 4

	// resignAfter is shorter than slowAfter, since a slow leader slows every commit, and the lead costs little to move.
	resignAfter = 2 * TickEvery
)

func ticks(d time.Duration) int { return int(d / TickEvery) }

// A spell says whether something has held for most of a while. It ends once that has been absent for as long.
type spell struct {
	level int
	on    bool
}

func (s *spell) tick(holds bool, while time.Duration) {
	if holds {
		s.level = min(s.level+1, ticks(while))
	} else {
		s.level = max(s.level-1, 0)
	}
	s.on = s.level == ticks(while) || s.on && s.level > 0
}

// Signs are what a node has seen of itself since the last tick.
type Signs struct {
	Peers []string      // the addresses of the cell's other voters
	Sync  time.Duration // the quickest of its log's last few syncs
	Wait  time.Duration // how long the tick waited for a processor
	// Commit is how long its latest commit took, or the one that is under way has taken, if that is longer.
	Commit time.Duration
	// The log is committed as far as one entry, and applied as far as another.
	Committed, Applied uint64
	Leading            bool
	Troubles           []Trouble // all that the Machine cannot find for itself
}

// Vitals are what two nodes tell each other in a call.
type Vitals struct {
	Address  string
	Troubles Set           // with those that it is resting from
	Delay    time.Duration // that its disk adds to a sync
	Hears    []string      // the nodes that it knows to be running
	Farthest time.Duration `json:",omitempty"` // see distance
	Wait     time.Duration `json:",omitempty"` // of late: see leastBehind
	Mended   Set           `json:",omitempty"` // of its Troubles: see mendedShare
	TooSlow  bool          `json:",omitempty"` // see [Machine.TooSlow]

	Commit, UsualWait, LedWait time.Duration `json:",omitempty"` // see commits
}

// A Machine is one node's judgement of itself. It is not safe for concurrent use.
type Machine struct {
	address  string
	peers    peers
	delay    delay
	commits  commits
	distance distance

	found   []Trouble // by the Machine itself
	current Set       // those, and the others of the last tick

	// These cost the node only the lead.
	slowNow, unlinked, offCentre spell

	worse   [kinds]spell // another node is spared a trouble of that kind
	resting [kinds]int   // ticks for which that kind still counts against the node
	clear   [kinds]int   // ticks since it last had that kind
	rest    time.Duration
	served  int  // ticks since any did
	out     bool // it was withdrawn at the last tick
}

// New returns the Machine of the node at an address.
func New(address string) *Machine { return &Machine{address: address} }

// Tick lets one TickEvery pass.
func (m *Machine) Tick(signs Signs) {
	m.peers.tick(signs.Peers)
	slow := m.delay.tick(signs, m.peers.vitals(), m.peers.majority())
	m.slowNow.tick(slow, resignAfter)
	m.commits.tick(signs, &m.peers, m.delay.own, slow || m.delay.slower.on)
	m.found = slices.Concat(m.peers.troubles(), m.delay.troubles(), m.commits.troubles())
	m.current = 0
	for _, t := range slices.Concat(signs.Troubles, m.found) {
		m.current |= t.Kind.set()
	}

	m.unlinked.tick(m.current.has(Link) && m.peers.anyRunning(func(theirs Set) bool { return !theirs.has(Link) }), cutAfter)

	m.served++
	if m.held() != 0 {
		m.served = 0
	}
	for kind := range kinds {
		if traits[kind].patience > 0 {
			m.weigh(kind)
		}
	}
	// Rest prolongs a withdrawal, and never begins one.
	m.out = m.worseOff() && (m.out || m.held()&m.current != 0)
	m.distance.tick(&m.peers, m.against().handicap() > 0, m.commits.wait.told >= leastWait)
	m.offCentre.tick(signs.Leading && m.moreCentral() != "", offersWithin)
}

// weigh makes one kind of trouble count against the node, from when it has long been worse off for it until it has rested.
func (m *Machine) weigh(kind Kind) {
	m.clear[kind]++
	if m.current.has(kind) {
		m.clear[kind] = 0
	}
	worse := m.current.has(kind) && slices.ContainsFunc(m.peers.vitals(), func(v Vitals) bool {
		theirs := v.Troubles &^ v.Mended
		return !theirs.has(kind) && theirs>>kind < m.current>>kind
	})
	m.worse[kind].tick(worse, traits[kind].patience)
	switch {
	case worse && m.resting[kind] > 0:
		m.resting[kind] = ticks(m.rest)
	case worse && m.worse[kind].on:
		m.lengthenRest()
		m.resting[kind] = ticks(m.rest)
	case m.resting[kind] > 0:
		m.resting[kind]--
	}
}

func (m *Machine) lengthenRest() {
	switch {
	case m.held() != 0: // it has not come back since the last time
	case m.served > ticks(mostRest):
		m.rest = leastRest
	default:
		m.rest = min(max(2*m.rest, leastRest), mostRest)
	}
}

// held returns the kinds that count against the node.
func (m *Machine) held() (held Set) {
	for kind := range kinds {
		if m.resting[kind] > 0 {
			held |= kind.set()
		}
	}
	return held
}

// mended returns those of them that the node has long been clear of.
func (m *Machine) mended() (mended Set) {
	for kind := range kinds {
		if m.resting[kind] > 0 && m.clear[kind] >= ticks(m.rest/mendedShare) {
			mended |= kind.set()
		}
	}
	return mended
}

func (m *Machine) own() Set { return m.current | m.held() }

// Vitals returns what to tell the other nodes.
func (m *Machine) Vitals() Vitals {
	return Vitals{
		Address: m.address, Troubles: m.own(), Delay: m.delay.own, Hears: m.peers.running(), Farthest: m.distance.farthest,
		Wait: m.delay.lately, Mended: m.mended(), TooSlow: m.Withdrawn() && (m.delay.slower.on || m.commits.odd.on),
		Commit: m.commits.took.told, UsualWait: m.commits.wait.told, LedWait: m.commits.ledWait.wait,
	}
}

// TooSlow reports whether another node has withdrawn for being slow, and this one has not withdrawn. That node would
// need seconds to hand its shards over, so they are to be taken.
func (m *Machine) TooSlow(address string) bool {
	p := m.peers.at(address)
	return p != nil && p.tells() && p.vitals.TooSlow && !m.Withdrawn()
}

// Withdrawn reports whether the node is to have no shards. That is never so of the one that is best off.
func (m *Machine) Withdrawn() bool { return m.out && m.worseOff() }

// SwallowsPackets reports whether sources should send their packets to the other nodes alone, since this one would not
// pass them on in time. That lasts through its rest, since each return to the view wakes every source.
func (m *Machine) SwallowsPackets() bool {
	return m.Withdrawn() && (m.held().has(Stalled) || (m.held() & m.current).has(Mute))
}

// worseOff goes by the troubles that are not mended, and between equals by all.
func (m *Machine) worseOff() bool {
	own := m.own().burden()
	return m.held() != 0 && slices.ContainsFunc(m.peers.vitals(), func(v Vitals) bool {
		theirs := v.Troubles.burden()
		return cmp.Or(cmp.Compare(theirs&^v.Mended, own&^m.mended()), cmp.Compare(theirs, own)) < 0
	})
}

// Behind reports whether load would explain why this node saves nothing for a while: it waits for processors or lags in applying the log, and is not cut off.
func (m *Machine) Behind() bool {
	reached := m.peers.where(func(p *peer) bool { return p.answered > 0 && !p.untold })
	return m.delay.lately >= leastBehind && len(reached)+1 >= m.peers.majority()
}

// Excuse returns for how long load would explain that another node saves nothing: its own load, or this node's. To take
// its shards sooner would only move the load, and add that of the move.
func (m *Machine) Excuse(address string) time.Duration {
	var theirs Vitals
	if p := m.peers.at(address); p != nil && p.tells() {
		theirs = p.vitals
	}
	sicker := theirs.Troubles.burden()&^Unsaved.set() > m.own().burden()
	slower := max(theirs.UsualWait, theirs.Delay) >= slowTimes*max(m.delay.lately, leastBehind)
	switch {
	case sicker || slower:
		return 0
	case m.commits.odd.on:
		return never // it is no judge of the others
	}
	return commitTurns * max(theirs.Wait, m.delay.lately)
}

// against returns the kinds that count against the node as a leader.
func (m *Machine) against() Set {
	against := m.held()
	if m.unlinked.on {
		against |= Link.set()
	}
	if m.slowNow.on {
		against |= SlowDisk.set()
	}
	if m.commits.holdsUp.on {
		against |= Stalled.set()
	}
	return against
}

// Heir returns the node that is to have the lead if this one has it now, or nothing.
func (m *Machine) Heir() (address string) {
	best, found := m.peers.best()
	shared := best.Troubles & m.current
	switch {
	case found && best.Troubles.handicap() < (m.against()|shared).handicap():
		return best.Address
	case m.offCentre.on:
		return m.moreCentral()
	}
	return ""
}

// Verdict adds what the Machine knows to the troubles that the node has now.
func (m *Machine) Verdict(troubles []Trouble) Verdict {
	v := Verdict(slices.Concat(troubles, m.found))
	for i := range v {
		v[i].Withdrawn = m.held().has(v[i].Kind) && m.Withdrawn()
	}
	slices.SortStableFunc(v, func(a, b Trouble) int { return cmp.Compare(b.Kind, a.Kind) })
	return v
}
