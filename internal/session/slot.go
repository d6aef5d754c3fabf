package session

import (
	"math"
	"time"

	"example.org/wick/internal/stream"
	"example.org/wick/internal/supply"
	"example.org/wick/internal/when"
)

// This file is what a source sends, and when. pacer.go draws the slots.

// An agenda is what the source has to send.
type agenda struct {
	streams stream.Backlog
	need    supply.Need
}

// plan works out the agenda, and sets the pace and the next deadline by it.
func (s *Source) plan(now time.Time) (a agenda) {
	s.wakeAt = time.Time{}
	if !s.connected() {
		s.pacer.pace(now, 0, uploading)
		return a
	}
	if !s.confirmed {
		s.jam.observe(now, s.Silence(now)*2/3, unloaded(s.net)) // silence may also be loss
	}
	jammed := s.jam.holds(now)
	roundTrip := s.expected(s.net)
	policy := sourcePolicy{patience{s.net.Loss(), roundTrip, s.heard, sourcePatience * roundTrip}}
	conditions := supply.Conditions{RoundTrip: roundTrip, Talking: s.talking(now), Silence: s.Silence(now), Jammed: jammed}

	s.planErrand(now)
	if s.cause == Running && s.offer == nil {
		a.streams = s.Streams.Plan(now, policy)
		a.need = s.supplier.Need(now, conditions)
		s.wakeAt = when.Earliest(s.wakeAt, s.Streams.Retry(policy), s.supplier.Changes(conditions))
		if s.receipts == 0 && s.Streams.Widened() {
			s.receipts = s.copies()
		}
	}

	backlog := max(a.streams.Want+a.streams.Bulk, float64(s.errand), float64(s.receipts))
	if a.need.Urgent {
		backlog = max(backlog, math.Ceil(float64(a.need.Blocks)/float64(BlocksPerPacket)))
	}
	ceiling := s.congestion.limit(now)
	if conditions.Silence > 4*roundTrip+2*receiptEvery {
		ceiling = talking // nobody is listening
	}
	if jammed && backlog == 0 {
		ceiling = quiet
	}
	s.pacer.pace(now, backlog, ceiling)
	return a
}

// planErrand starts a round of hellos, confirmations or farewells, if one is due.
func (s *Source) planErrand(now time.Time) {
	opening := s.cause == Running && !s.confirmed && s.puzzle == nil
	ending := s.cause != Running && !s.peerEnded
	switch {
	case !opening && !ending:
		s.errand = 0
	case s.errand > 0:
	case now.Before(s.errandAt):
		s.wakeAt = s.errandAt
	default:
		s.errand = s.copies()
	}
}

// connected reports whether a packet could get anywhere.
func (s *Source) connected() bool { return supply.Passable(s.net) && len(s.mailboxes) > 0 }

// Slot uses the slot that is due. It returns the message to send in it, or nil for cover. Flush
// afterwards, for the events.
func (s *Source) Slot(now time.Time) []byte {
	s.pacer.pass(now)
	if s.pacer.rests() || s.dirty || s.Streams.Dirty() || !s.connected() {
		return nil
	}
	a := s.plan(now)
	if s.errand > 0 {
		s.errand--
		roundTrip := s.expected(s.net)
		s.errandAt = now.Add(min(max(roundTrip*5/4+slack, s.Silence(now)/2), sourcePatience*roundTrip))
		if s.offer != nil || s.knockDue(now) {
			return s.hello(now)
		}
		return s.forward(now, a, true)
	}
	probe := s.cause == Running && s.confirmed && !now.Before(s.probeAt)
	if a == (agenda{}) && s.receipts == 0 && !probe {
		return nil
	}
	if s.knockDue(now) {
		return s.hello(now)
	}
	return s.forward(now, a, false)
}

// knockDue reports whether to ask if the service still has the session: without its keys, it
// could neither read our packets nor say so. If it has, a knock does nothing, so two never follow
// each other: a quiet source's slots could all go on them.
func (s *Source) knockDue(now time.Time) bool {
	if s.Silence(now) < 3*s.expected(s.net) || now.Before(s.knockAt) || s.knocked {
		return false
	}
	s.knocked, s.knockAt = true, now.Add(min(max(s.expected(s.net), s.Silence(now)/4), ProbeEvery))
	return true
}

func (s *Source) issue(now time.Time, count, room int, probe bool) *supply.Supply {
	fresh, issued := s.supplier.Issue(now, count, room, probe, s.mailboxes)
	if s.trace {
		for _, block := range issued {
			s.emit(Event{Kind: Issued, Blocks: s.life.blocks(block.Number), Issued: block})
		}
	}
	return fresh
}

func (s *Source) asked(now time.Time) {
	if s.askedAt.IsZero() {
		s.askedAt = now
	}
}

// hello returns a hello, or once there are keys a knock.
func (s *Source) hello(now time.Time) []byte {
	h := Hello{ID: s.id, Knock: s.offer == nil, Returning: s.returning, Challenge: s.work.challenge, Nonce: s.work.nonce, secret: s.secret, life: s.life}
	count := helloBlocks
	if h.Knock {
		h.offer, count = s.keys.check(), verdictCopies
	} else {
		h.offer = s.offer.PublicKey().Bytes()
	}
	fresh := s.issue(now, count, helloRoom, h.Knock)
	if fresh == nil {
		return nil
	}
	h.supply = *fresh
	s.asked(now)
	message, err := h.seal(s.service)
	if err != nil {
		return nil // the service's key has low order, and no hello will ever be answered
	}
	return message
}

// forward returns a packet under the session's keys.
func (s *Source) forward(now time.Time, a agenda, ask bool) []byte {
	s.sent, s.knocked = s.sent+1, false
	p := body{ask: ask, cause: s.cause, life: s.life, number: s.sent}
	if a.need.Most > 0 {
		a.need.Blocks = min(a.need.Blocks, a.need.Most)
	}
	probe := a == (agenda{}) && s.receipts == 0 && !ask
	if probe || ask && s.cause != Running {
		a.need = supply.Probe()
	}

	// A message gets the room that it needs, and the supply what is left, but for every third
	// packet. Bulk comes after both, so an upload never starves its own session's chat.
	var frames []byte
	var load stream.Load
	room := bodyRoom - maxBodyHeader
	messageFirst := a.streams.Want > 0 && s.sent%3 != 0
	if messageFirst {
		frames, load = s.fill(now, stream.Order{Room: room, Worth: 1})
	}
	if a.need.Blocks > 0 {
		const reports = 64 // room for a few streams' acknowledgements
		p.supply = s.issue(now, a.need.Blocks, room-max(len(frames), reports), probe)
	}
	if !messageFirst {
		frames, load = s.fill(now, stream.Order{Room: bodyRoom - len(p.appendHeader(nil, false)), Worth: 1, Bulk: true})
	}
	p.ask = p.ask || load.Ask

	if load.Data {
		s.talkedAt = now
		s.congestion.sent(now, s.sent)
	}
	if p.ask || p.supply != nil && !probe {
		s.asked(now)
	}
	s.receipts = max(s.receipts-1, 0)
	s.probeAt = now.Add(ProbeEvery/3 + time.Duration(s.pacer.rand.Int64N(int64(ProbeEvery*2/3))))
	return s.keys.forward.seal(kindForward, s.id, nil, append(p.appendHeader(make([]byte, 0, bodyRoom), false), frames...))
}
