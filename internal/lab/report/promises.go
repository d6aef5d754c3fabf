package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

// A Violation is one way in which a promise was broken.
type Violation struct {
	Promise  int      `json:"promise"`
	What     string   `json:"what"`
	Count    int      `json:"count"`
	Evidence []string `json:"evidence"` // a few of the cases; times count from the end of the warm-up
}

// maxEvidence keeps the report of a badly broken run readable.
const maxEvidence = 10

type breach struct {
	promise int
	what    string
}

// Every way in which a record can show a broken promise.
var (
	overCapacity = breach{1, "the intake held more blocks than its capacity"}
	spentTwice   = breach{2, "a block was spent twice"}
	openedTwice  = breach{2, "a block opened a second reply"}
	invented     = breach{3, "a message arrived that was never sent"}
	altered      = breach{3, "a message arrived changed"}
	repeated     = breach{3, "a message arrived twice"}
	disordered   = breach{3, "a message arrived out of order"}
	skipped      = breach{3, "a stream went on past a missing message"}
	ackedNotKept = breach{4, "an acknowledged message was not on the receiver's disk"}
	recvNotKept  = breach{4, "a delivered message was not on the receiver's disk"}
	stalled      = breach{5, "a stalled stream did not resume in time"}
	tooClose     = breach{6, "the intake dealt directly with a source's side of the network"}
)

type findings map[breach]*Violation

func (f findings) add(b breach, format string, args ...any) {
	v := f[b]
	if v == nil {
		v = &Violation{Promise: b.promise, What: b.what}
		f[b] = v
	}
	v.Count++
	if len(v.Evidence) < maxEvidence {
		v.Evidence = append(v.Evidence, fmt.Sprintf(format, args...))
	}
}

// check finishes what was begun as the events came in, and lists the findings.
func (l *ledger) check() []Violation {
	l.checkCapacity()
	for _, stream := range l.streams {
		l.checkDelivery(stream)
	}
	for cell, nodes := range l.Scenario.Network.CellNodes() {
		l.checkResumption(cell, l.standstills(nodes))
	}
	return l.findings.list()
}

// absorb adds what was found in another district.
func (f findings) absorb(more Violation) {
	b := breach{more.Promise, more.What}
	if f[b] == nil {
		f[b] = &Violation{Promise: b.promise, What: b.what}
	}
	v := f[b]
	v.Count += more.Count
	v.Evidence = append(v.Evidence, more.Evidence...)
	v.Evidence = v.Evidence[:min(len(v.Evidence), maxEvidence)]
}

func (f findings) list() []Violation {
	violations := []Violation{}
	for _, v := range f {
		violations = append(violations, *v)
	}
	slices.SortFunc(violations, func(a, b Violation) int {
		return cmp.Or(a.Promise-b.Promise, strings.Compare(a.What, b.What))
	})
	return violations
}

// checkCapacity is promise 1.
func (l *ledger) checkCapacity() {
	capacity := l.Scenario.Sessions.Capacity
	for _, name := range slices.Sorted(maps.Keys(l.stocks)) {
		worst := level{}
		for _, at := range l.stockLevels(name) {
			if at.held > worst.held {
				worst = at
			}
		}
		l.heldMax = max(l.heldMax, worst.held)
		if worst.held > capacity {
			l.findings.add(overCapacity, "%s: %s held %d of %d at %v", name, worst.node, worst.held, capacity, worst.t)
		}
	}
	// A clean word from the intake about itself proves nothing, but a confession does.
	for _, s := range l.samples {
		l.heldMax = max(l.heldMax, s.HeldMax)
		if s.HeldMax > capacity {
			l.findings.add(overCapacity, "the intake counted %d of %d at %v", s.HeldMax, capacity, s.t)
		}
	}
}

type level struct {
	t    moment
	node string
	held int
}

// stockLevels replays an audited session's stock, block by block.
//
// A stock lives in its owner's memory and dies with it, without a line in the
// record. So the count starts afresh when the blocks are stocked by another
// node, by one that has restarted meanwhile, or for a second time, which is the
// saved stock being loaded again.
func (l *ledger) stockLevels(session string) []level {
	changes := l.stocks[session]
	var (
		levels []level
		held   = map[string]bool{}
		gone   = map[string]moment{}
		owner  stockChange // the last gain
	)
	for i, c := range changes {
		if c.gained {
			again := slices.ContainsFunc(c.blocks, func(b string) bool { return held[b] })
			if again || c.node != owner.node || l.faults.restartedDuring(c.node, span{owner.t, c.t}) {
				clear(held)
			}
			owner = c
		}
		for _, b := range c.blocks {
			// Lines with one time have no order, so a block that came and went in it is gone.
			if left, ok := gone[b]; c.gained && !(ok && left == c.t) {
				held[b] = true
			} else if !c.gained {
				delete(held, b)
				gone[b] = c.t
			}
		}
		if i+1 == len(changes) || changes[i+1].t > c.t {
			levels = append(levels, level{c.t, owner.node, len(held)})
		}
	}
	return levels
}

// checkSpend is promise 2 at the intake.
func (l *ledger) checkSpend(e *record.Event, t moment, before block) {
	if before.spent != never {
		l.findings.add(spentTwice, "%s: block %s at %v and at %v", e.Session, e.Block, min(t, before.spent), max(t, before.spent))
	}
}

// checkOpen is promise 2 at the source.
func (l *ledger) checkOpen(e *record.Event, t moment, before block) {
	if before.opened != never {
		l.reopened++
		l.findings.add(openedTwice, "%s: block %s at %v and at %v", e.Session, e.Block, min(t, before.opened), max(t, before.opened))
	}
}

// checkDelivery is promises 3 and 4 for one stream and direction. A stream
// that merely stops short breaks neither: that is counted as undelivered.
func (l *ledger) checkDelivery(stream []*message) {
	var last *message // to have arrived
	for _, m := range stream {
		l.checkContent(m)
		l.checkSaved(m)
		if len(m.recv) == 0 {
			continue
		}
		due := 0
		if last != nil {
			due = last.seq + 1
		}
		if m.seq != due {
			l.findings.add(skipped, "%v arrived, and message %d did not", m, due)
		}
		if last != nil && m.recv[0].t < last.recv[0].t {
			l.findings.add(disordered, "%v at %v, and message %d at %v", m, m.recv[0].t, last.seq, last.recv[0].t)
		}
		last = m
	}
}

func (l *ledger) checkContent(m *message) {
	for _, s := range slices.Concat(m.recv, m.kept) {
		if m.send == nil || m.send.sha == "" {
			l.findings.add(invented, "%v, with hash %s", m, s.sha)
			break
		}
		if s.sha != m.send.sha || s.bytes != 0 && s.bytes != m.send.bytes {
			l.findings.add(altered, "%v was sent with hash %s, and arrived with %s", m, m.send.sha, s.sha)
			break
		}
	}
	if len(m.recv) > 1 {
		l.findings.add(repeated, "%v at %v and at %v", m, m.recv[0].t, m.recv[1].t)
	}
	for i, k := range m.kept {
		if slices.ContainsFunc(m.kept[:i], func(o sighting) bool { return o.node == k.node }) {
			l.findings.add(repeated, "%v is on the receiver's disk twice", m)
			break
		}
	}
}

func (l *ledger) checkSaved(m *message) {
	switch {
	case len(m.kept) > 0:
	case m.acked != never:
		l.findings.add(ackedNotKept, "%v, acknowledged at %v", m, m.acked)
	case len(m.recv) > 0:
		l.findings.add(recvNotKept, "%v, delivered at %v", m, m.recv[0].t)
	}
}

const (
	// resumeTrips bounds a resumption, counted in round trips that survive the
	// network's random loss.
	resumeTrips = 10
	// minRoundTrip stands in on a fast network, where the time goes on a quiet
	// source's slots and on the authorities' probes.
	minRoundTrip = 3 * time.Second
	// lossyHops counts the nodes that may drop a packet, there and back.
	lossyHops = 8
)

// checkResumption is promise 5, for one cell. A reverse stream that is waiting when a
// standstill ends must deliver something within the bound, unless its session
// fails openly, its source is away, or the network or the run stops first.
func (l *ledger) checkResumption(cell int, standstills []span) {
	network := &l.Scenario.Network
	trips := resumeTrips / math.Pow(1-network.Loss, lossyHops)
	bound := trips * max(network.RoundTrip(), minRoundTrip).Seconds()

	for _, stop := range standstills {
		if stop.end.seconds()+bound > l.end.seconds() {
			continue
		}
		allowed := span{stop.end, stop.end + moment(bound*float64(second))}
		if slices.ContainsFunc(standstills, allowed.overlaps) {
			continue
		}
		for _, stream := range l.streams {
			i := slices.IndexFunc(stream, func(m *message) bool { return m.send != nil && m.until >= stop.end })
			if i < 0 || l.session(stream[0].session).cell != cell {
				continue
			}
			m := stream[i]
			s := l.session(stream[i].session)
			away := slices.ContainsFunc(l.faults.byNode[m.session], func(s strike) bool { return s.overlaps(allowed) })
			if m.from == scenario.Editor && m.stream == "chat" && m.since < stop.end && m.until > allowed.end && s.failed > allowed.end && !away && !s.turnedAway() {
				l.findings.add(stalled, "%v was waiting when the network came back at %v, and still at %v", m, stop.end, allowed.end)
			}
		}
	}
}

// checkWhereabouts is promise 6. The intake's only neighbours are the first and
// last layers, the authorities and its own cluster.
func (l *ledger) checkWhereabouts(e *record.Event, t moment) {
	for _, peer := range e.Nodes {
		role := scenario.RoleOf(peer)
		if role == scenario.Source || role == scenario.Gateway || strings.HasPrefix(peer, "relay-2-") {
			l.findings.add(tooClose, "%s had a connection with %s at %v", e.Node, peer, t)
		}
	}
}
