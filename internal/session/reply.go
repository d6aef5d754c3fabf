package session

import (
	"math"
	"time"

	"example.org/wick/internal/stream"
	"example.org/wick/internal/supply"
	"example.org/wick/internal/when"
	"example.org/wick/sphinx"
)

// This file is how the intake spends its blocks. policy.go says how many a message deserves.

// worthless is the least that a block counts for, so that one reply cannot burn a doubtful stock.
const worthless = 0.4

// reply spends blocks on all that is due, and sets the timers for what is not.
func (s *Intake) reply(now time.Time, net supply.Network) {
	var owed stream.Backlog
	if s.cause == Running && s.Confirmed() {
		owed = s.Streams.Plan(now, s.policy(now, net))
	}
	receipts := 0
	if when.Due(s.receiptAt, now) {
		receipts = s.receiptCopies(net)
	}
	if owed == (stream.Backlog{}) && receipts == 0 {
		s.starved, s.trickleAt = false, time.Time{}
		return
	}

	s.review(now, net)
	if supply.Passable(net) {
		owed = s.spend(now, net, owed, receipts)
	}
	sent := len(s.drafts) > 0
	if sent {
		s.repliedAt, s.dirty = now, true
	}
	if sent || receipts > 0 {
		s.receiptAt = time.Time{} // with no blocks to send it on, the next supply brings it back
	}
	if sent && owed.Want > 0 {
		s.trickleAt = now.Add(net.Hold() / trickleShare)
	} else if when.Due(s.trickleAt, now) {
		s.trickleAt = time.Time{} // nothing is owed, or it waits for a supply
	}
	if s.starved = owed.Must > 0; s.starved {
		s.emitStarved()
	}
}

// spend drafts replies for as long as there is a reason and a block, and returns what is still owed.
func (s *Intake) spend(now time.Time, net supply.Network, owed stream.Backlog, receipts int) stream.Backlog {
	floor, trickled, fresh := s.stock.Full()/floorShare, s.trickled(now, net), false
	for s.stock.Len() >= max(minCopies-len(s.drafts), 1) {
		sent, spare := len(s.drafts), s.stock.Len() > floor
		trickle := owed.Want > 0 && sent < trickled
		lone := 0 < sent && sent < minCopies
		if reason := owed.Must > 0 || spare && (trickle || owed.Bulk > 0) || sent < receipts || lone; !reason {
			break
		}
		load := s.draft(now, spare)
		fresh = fresh || load.Data && !load.Repair && owed.Must > 0
		if s.cause == Running {
			owed = s.Streams.Backlog()
		}
	}
	if fresh {
		s.cadence.note(now, net.Hold())
		s.volleys++
	}
	return owed
}

// trickled returns how many of the packets that messages could wait for are due. A flush that is
// late, because commits are slow, makes up for the turns that it has missed.
func (s *Intake) trickled(now time.Time, net supply.Network) int {
	switch {
	case s.trickleAt.IsZero():
		return minCopies
	case now.Before(s.trickleAt):
		return 0
	}
	return minCopies * (1 + int(now.Sub(s.trickleAt)*trickleShare/max(net.Hold(), time.Millisecond)))
}

func (s *Intake) policy(now time.Time, net supply.Network) intakePolicy {
	return intakePolicy{
		patience: patience{net.Loss(), s.expected(net), s.heard, intakePatience},
		fixed:    s.config.BlocksPerReply, stock: s.stock.Len(), dither: s.dither(),
		rapid: s.cadence.rapid(now, net.Hold()),
	}
}

// dither is added to a number of copies before it is rounded, so that fractions come out right on
// average. Steps of the golden ratio cover [-0.5, 0.5) evenly, from a start that is random for each life.
func (s *Intake) dither() float64 {
	start := float64(s.life%lifeSalt) / lifeSalt
	return math.Mod(start+float64(s.volleys)*math.Phi, 1) - 0.5
}

// receiptCopies returns how many blocks a reply with no data gets. A lost welcome costs a source
// two round trips, so it gets more. A receipt must cost less than the source will overlook, or
// each would call for the supply that calls for the next.
func (s *Intake) receiptCopies(net supply.Network) int {
	switch {
	case s.config.BlocksPerReply > 0:
		return minCopies
	case !s.Confirmed():
		return int(math.Round(packets(1, net.Loss(), missNote)))
	}
	return max(min(int(packets(1, net.Loss(), missReceipt)), s.stock.Full()/floorShare), minCopies)
}

// A draft is a reply that lacks only its snapshot.
type draft struct {
	block  sphinx.Block
	frames []byte
	ask    bool
}

// draft spends one block on one reply.
func (s *Intake) draft(now time.Time, bulk bool) stream.Load {
	pick := s.stock.Pick()
	order := stream.Order{Room: pieceRoom, Worth: max(pick.Worth, worthless), Bulk: bulk}
	if s.config.BlocksPerReply > 0 {
		order.Worth = 1
	}
	frames, load := s.fill(now, order)
	s.drafts = append(s.drafts, draft{pick.Block, frames, load.Ask})
	if s.trace {
		spent := Event{Kind: Spent, Blocks: s.life.blocks(pick.Number), Purpose: ForControl}
		if load.Repair {
			spent.Purpose = ForRepair
		} else if load.Data {
			spent.Purpose = ForData
		}
		s.emit(spent)
	}
	return load
}

// seal turns the drafts into replies. They all carry the snapshot from after the last of them, so
// whichever arrives first tells the source the whole shortfall.
func (s *Intake) seal() {
	if len(s.drafts) == 0 {
		return
	}
	s.sent++
	p := body{cause: s.cause, life: s.life, number: s.sent, count: s.count, snapshot: s.stock.Snapshot()}
	kind := byte(kindWelcome)
	if s.Confirmed() {
		kind = kindReply
	}
	for _, d := range s.drafts {
		p.ask = d.ask || s.cause != Running && !s.peerEnded
		// A snapshot of an honest source's blocks always leaves room.
		if message := s.keys.reply.seal(kind, s.id, s.welcome, append(p.appendHeader(nil, true), d.frames...)); len(message) <= sphinx.PayloadSize {
			s.replies = append(s.replies, Reply{Block: d.block, Message: message})
		}
	}
	s.drafts = nil
}
