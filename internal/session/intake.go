package session

import (
	"bytes"
	"math"
	"time"

	"example.org/wick/internal/stream"
	"example.org/wick/internal/supply"
	"example.org/wick/internal/wire"
	"example.org/wick/sphinx"
)

const (
	// confirmWithin is how long the intake keeps a session whose source has not shown that it has
	// the keys. A source that is later than that starts again.
	confirmWithin = 45 * time.Second
	// receiptEvery spaces out the replies that carry no data, which is what keeps an upload cheap.
	receiptEvery = time.Second
	// receiptDelay lets the application's own answer, or a second packet, share a receipt.
	receiptDelay = 100 * time.Millisecond
	// intakePatience bounds the wait between tries at an absent source. Its return ends the wait.
	intakePatience = 10 * time.Minute
	// farewellFor is how long an ended session stays to tell its source. After that, a knock does.
	farewellFor = 2 * time.Minute
	// shedAfter is how long pieces that are out of order are kept for a source that has gone silent.
	shedAfter = time.Minute
	// worthless is the least that a block counts for, so that one reply cannot burn a doubtful stock.
	worthless = 0.4
)

// IntakeConfig is the same for all of a service's sessions.
type IntakeConfig struct {
	// Capacity is the most blocks held for one session: from [supply.MinCapacity] to [supply.MaxCapacity].
	Capacity int
	// BlocksPerReply, if not zero, replaces the redundancy that follows the loss and the stock.
	BlocksPerReply int
	// Trace asks for Events.
	Trace bool
}

// An Intake is the service's end of one session. Every method that takes a Network needs one.
type Intake struct {
	end
	config  *IntakeConfig
	stock   *supply.Stock
	welcome []byte // until the source has shown that it has the keys
	started time.Time

	sent    uint64 // flights of replies, which numbers them
	count   count
	drafts  []draft // for the next batch
	replies []Reply // for the next batch

	receiptAt time.Time // when a reply is owed, with or without data
	repliedAt time.Time
	trickleAt time.Time // when the next of the packets that messages could wait for go out
	cadence   cadence
	round     float64
	starved   bool
	shedAt    time.Time
}

func newIntake(now time.Time, config *IntakeConfig, id ID) *Intake {
	return &Intake{
		end:    end{Streams: stream.New(stream.Intake, pieceRoom-reportRoom), id: id, trace: config.Trace},
		config: config, stock: supply.NewStock(config.Capacity), started: now,
		round: float64(id[0])/256 - 0.5,
	}
}

// Accept opens the session that a hello asks for. It counts against the service's limit from now,
// but is of no concern to the application until it is Confirmed.
func Accept(now time.Time, net supply.Network, config *IntakeConfig, hello *Hello) (*Intake, error) {
	s := newIntake(now, config, hello.ID)
	var err error
	if s.welcome, s.keys, err = hello.welcome(); err != nil {
		return nil, err
	}
	s.life = hello.life
	s.saveSecrets()
	s.Hello(now, net, hello)
	return s, nil
}

// RestoreIntake takes a session over from its saved entries, given in the order of their keys.
func RestoreIntake(now time.Time, config *IntakeConfig, id ID, entries []Change) (*Intake, error) {
	s := newIntake(now, config, id)
	secrets := wire.NewReader(lookup(entries, keySecrets))
	s.keys.parse(secrets)
	if secrets.More() {
		s.welcome = bytes.Clone(secrets.Bytes(welcomeEncSize))
	}
	r := s.restore(entries)
	// The clock carries the numbers past those that a backup has forgotten, or the source would
	// take every snapshot for an old one.
	s.sent, s.count = max(r.Uint(), uint64(now.UnixMilli())%maxPacketNumber), count{r.Uint(), r.Uint()}
	s.emitBlocks(Stocked, s.stock.Restore(r, lookup(entries, KeyReserve)))
	if r.Err() != nil || secrets.Err() != nil {
		return nil, ErrDamaged
	}
	return s, nil
}

func (s *Intake) saveSecrets() {
	s.changes, s.dirty = append(s.changes, Change{Key: keySecrets, Value: append(s.keys.append(nil), s.welcome...)}), true
}

func (s *Intake) appendState(b []byte) []byte {
	return s.stock.AppendState(wire.AppendUints(b, s.sent, s.count.highest, s.count.arrived))
}

// Confirmed reports whether the source has shown that it has the session's keys.
func (s *Intake) Confirmed() bool { return s.welcome == nil }

// Stock returns the number of blocks held.
func (s *Intake) Stock() int { return s.stock.Len() }

// Starved reports whether, at the last Flush, something had to wait for blocks.
func (s *Intake) Starved() bool { return s.starved }

// Finished reports whether the protocol has no more use for the session, whose entries can then
// be deleted. The application may still want to read what had arrived.
func (s *Intake) Finished(now time.Time) bool {
	at := s.finishAt()
	return !at.IsZero() && !now.Before(at)
}

func (s *Intake) finishAt() time.Time {
	switch {
	case !s.Confirmed():
		return s.started.Add(confirmWithin)
	case s.cause != Running && s.peerEnded:
		return s.started.Add(farewellFor / 8)
	case s.cause != Running:
		return s.started.Add(farewellFor)
	}
	return time.Time{}
}

// Hello takes another hello for this session: a copy of the first with other blocks, or a knock.
func (s *Intake) Hello(now time.Time, net supply.Network, hello *Hello) {
	switch {
	case hello.Knock && !s.Confirmed() && !bytes.Equal(hello.offer, s.keys.check()):
		// The source has the keys of an earlier welcome, which was given up on.
		s.replies, s.dirty = append(s.replies, hello.Disown()...), true
	case !hello.Knock && !s.Confirmed():
		s.emitBlocks(Discarded, s.stock.Review(now, net))
		s.take(now, net, &hello.supply)
	}
}

// Receive takes a message from the source. tight says that memory or the spool is short: uploads
// then wait, and chat goes on.
func (s *Intake) Receive(now time.Time, net supply.Network, message []byte, tight bool) error {
	kind, _, sealed, ok := unwrap(message)
	if !ok || kind != kindForward {
		return ErrForged
	}
	p, err := parseBody(s.keys.forward.open(kind, sealed), false)
	if err != nil {
		return err
	}
	if p.life < s.life {
		s.supersede(p)
		return nil
	}
	if p.life > s.life {
		s.emitBlocks(Discarded, s.stock.Clear()) // the source has lost their credentials
		s.life, s.count, s.dirty = p.life, count{}, true
	}
	if !s.Confirmed() {
		s.welcome, s.repliedAt, s.receiptAt = nil, time.Time{}, now
		s.saveSecrets()
	}
	newest := p.number > s.count.highest
	s.count = count{max(s.count.highest, p.number), s.count.arrived + 1}

	wasRunning := s.cause == Running
	news := s.receive(now, net, p, newest, tight)
	if wasRunning && s.cause != Running {
		s.started = now
	}
	if news.Interactive || news.Bulk {
		s.shedAt = now.Add(shedAfter)
	}
	// The copies of one message arrive over a round trip or so, and one receipt answers them all.
	if news.Interactive || news.Bulk || news.Changed || p.ask && (wasRunning != (s.cause == Running) || now.Sub(s.repliedAt) > s.expected(net)) {
		s.owe(now.Add(receiptDelay))
	}
	if p.supply != nil {
		s.emitBlocks(Discarded, s.stock.Review(now, net))
		s.emitBlocks(Discarded, s.stock.Revoke(p.supply, net))
		if !p.supply.Probe || s.stock.Short() {
			s.take(now, net, p.supply)
		}
	}
	return nil
}

// supersede tells a source that runs from an old copy of its folder that a newer one has been
// used. A late packet from before a restart gets the same answer, which nobody can open.
func (s *Intake) supersede(p *body) {
	if p.supply != nil {
		plain := (&body{life: s.life}).appendHeader(nil, true)
		s.replies, s.dirty = append(s.replies, answer(s.id, p.life, p.supply, func() []byte { return s.keys.reply.seal(kindReply, s.id, nil, plain) })...), true
	}
}

// owe has a reply go out by at, or as soon after as receipts may follow each other.
func (s *Intake) owe(at time.Time) {
	s.receiptAt = earliest(s.receiptAt, latest(at, s.repliedAt.Add(receiptEvery)))
}

// take stocks a supply, which is then owed a snapshot.
func (s *Intake) take(now time.Time, net supply.Network, fresh *supply.Supply) {
	if !s.Confirmed() {
		s.owe(now)
	} else if s.owe(now.Add(receiptEvery)); s.stock.Overflows(fresh) && !s.stock.Doubted() && now.Sub(s.repliedAt) >= receiptEvery {
		// Blocks that are about to be pushed out carry the snapshot, so the stock ends up full.
		// Not after a gateway's loss, when their fate would show in what the source does next.
		for s.receiptAt = now; len(s.drafts) < minCopies && s.stock.Len() > 0; {
			s.draft(now, false)
		}
	}
	discarded, stocked := s.stock.Take(fresh, net)
	s.emitBlocks(Discarded, discarded)
	s.emitBlocks(Stocked, stocked)
	s.dirty = true
}

func (s *Intake) policy(now time.Time, net supply.Network) intakePolicy {
	return intakePolicy{
		patience: patience{net.Loss(), s.expected(net), s.heard, intakePatience},
		fixed:    s.config.BlocksPerReply, stock: s.stock.Len(), round: s.round,
		rapid: s.cadence.rapid(now, net.Hold()),
	}
}

// Flush sends what is due, and returns what is to be saved first.
func (s *Intake) Flush(now time.Time, net supply.Network) *Batch {
	wasRunning := s.cause == Running
	if s.settle(); wasRunning && s.cause != Running || s.cause != Running && s.farewell.IsZero() {
		s.started = now
	}
	if !s.shedAt.IsZero() && !now.Before(s.shedAt) {
		s.shedAt = time.Time{}
		s.Streams.Shed()
	}
	if s.Streams.Widened() {
		s.owe(now)
	}
	if at := s.farewellAt(net); !at.IsZero() && !now.Before(at) {
		s.farewell = now
		s.owe(now)
	}
	s.reply(now, net)
	s.seal()
	if s.dirty {
		if reserve := s.stock.RenewReserve(); reserve != nil {
			s.changes = append(s.changes, Change{Key: KeyReserve, Value: reserve})
		}
	}
	b := s.batch(s.appendState)
	b.Replies, s.replies = s.replies, nil
	return b
}

// farewellAt returns when to tell the source, again, that the session is over, or zero.
func (s *Intake) farewellAt(net supply.Network) time.Time {
	switch {
	case s.cause == Running || s.peerEnded && !s.farewell.IsZero():
		return time.Time{}
	case s.farewell.IsZero():
		return s.started
	}
	return s.farewell.Add(2*s.expected(net) + slack)
}

// reply spends blocks on all that is due: first what messages must have, then what they could do
// with, then bulk, and if none of that went out, a receipt.
func (s *Intake) reply(now time.Time, net supply.Network) {
	var owed stream.Backlog
	if s.cause == Running && s.Confirmed() {
		owed = s.Streams.Plan(now, s.policy(now, net))
	}
	receipts := 0
	if !s.receiptAt.IsZero() && !now.Before(s.receiptAt) {
		receipts = s.receiptCopies(net)
	}
	trickle := !now.Before(s.trickleAt)
	if s.starved = false; owed == (stream.Backlog{}) && receipts == 0 {
		s.trickleAt = time.Time{}
		return
	}
	s.emitBlocks(Discarded, s.stock.Review(now, net))

	floor := s.stock.Full() / floorShare
	sent, fresh := len(s.drafts), false
	for s.stock.Len() >= max(minCopies-sent, 1) && supply.Passable(net) {
		spare := s.stock.Len() > floor
		if !(owed.Must > 0 || spare && (trickle && owed.Want > 0 && sent < minCopies || owed.Bulk > 0) || sent < receipts || sent == 1) {
			break
		}
		load := s.draft(now, spare)
		sent, fresh = sent+1, fresh || load.Data && !load.Repair && owed.Must > 0
		if s.cause == Running {
			owed = s.Streams.Backlog()
		}
	}

	if sent > 0 {
		s.repliedAt, s.dirty = now, true
	}
	if sent > 0 || receipts > 0 {
		s.receiptAt = time.Time{} // with no blocks to send it on, the next supply brings it back
	}
	if fresh {
		s.cadence.note(now, net.Hold())
		s.round = math.Mod(s.round+0.5+math.Phi, 1) - 0.5
	}
	if sent > 0 && owed.Want > 0 {
		s.trickleAt = now.Add(net.Hold() / trickleShare)
	} else if trickle {
		s.trickleAt = time.Time{} // nothing is owed, or it waits for a supply
	}
	if s.starved = owed.Must > 0; s.starved && s.trace {
		for _, st := range s.Streams.Streams() {
			if status := st.Status(); status.Sent < status.Written && !st.ID().Bulk() {
				s.emit(Event{Kind: Starved, Stream: st.ID(), End: status.Written})
			}
		}
	}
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

// Deadline returns when Flush next has something to do, or Finished turns true, or zero for a
// quiet session. A Starved session should also be flushed when the view changes.
func (s *Intake) Deadline(now time.Time, net supply.Network) time.Time {
	next := earliest(s.receiptAt, s.trickleAt, s.shedAt, s.farewellAt(net))
	if s.cause == Running {
		next = earliest(next, s.Streams.Retry(s.policy(now, net)))
	}
	if s.Finished(now) {
		return time.Time{}
	}
	return earliest(next, s.finishAt())
}
