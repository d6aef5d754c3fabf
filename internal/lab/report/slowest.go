package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.org/wick/internal/lab/scenario"
)

// explained is how many of a run's slowest replies say where their time went.
const explained = 20

// A SlowReply is an editor's message, and its wait in parts that add up to the whole.
// The parts of one that never arrived add up to the end of the run.
type SlowReply struct {
	Session string `json:"session"`
	Seq     int    `json:"seq"`
	Since   Figure `json:"since_s"`
	Wait    Figure `json:"wait_s"`

	Desk     Figure `json:"desk_s"`      // until the request that a desk accepted was made
	Commit   Figure `json:"commit_s"`    // from then until the intake sent it, or found that it could not
	NoBlocks Figure `json:"no_blocks_s"` // the intake had none that it could use
	Dead     Figure `json:"dead_s"`      // after rounds, for their share of blocks that were already dead
	Lost     Figure `json:"lost_s"`      // after rounds, for the rest
	Crossing Figure `json:"crossing_s"`  // of the packet that completed it

	Rounds []Round `json:"rounds"`
}

// A Round is the blocks that were spent on a session's messages within one mean hold.
// The record does not say which message each carried.
type Round struct {
	After   Figure `json:"after_s"` // the start of the wait
	Blocks  int    `json:"blocks"`
	Dead    int    `json:"dead"`
	Arrived int    `json:"arrived"`
}

// Parts lists the parts of the wait, in the order of the page's columns.
func (s SlowReply) Parts() []Figure {
	return []Figure{s.Desk, s.Commit, s.NoBlocks, s.Dead, s.Lost, s.Crossing}
}

// Story puts the rounds into words.
func (s SlowReply) Story() string {
	var rounds []string
	for _, r := range s.Rounds {
		rounds = append(rounds, fmt.Sprintf("%.1f: %d/%d/%d", r.After, r.Blocks, r.Dead, r.Arrived))
	}
	return strings.Join(rounds, " · ")
}

// A turn is the intake spending a block on a session's messages, or finding that it has none.
type turn struct {
	t     moment
	block uint64
	dry   bool
}

// A route is a block's path, and when the block was made.
type route struct {
	issued moment
	nodes  []string
}

// slowestOf puts replies in order, and keeps the slowest.
func slowestOf(replies []SlowReply) []SlowReply {
	slices.SortFunc(replies, func(a, b SlowReply) int {
		return cmp.Or(cmp.Compare(b.Wait, a.Wait), strings.Compare(a.Session, b.Session), a.Seq-b.Seq)
	})
	return slices.Clone(replies[:min(len(replies), explained)])
}

func (l *ledger) explainSlowest(messages []*message) []SlowReply {
	var replies []SlowReply
	for _, m := range messages {
		replies = append(replies, SlowReply{Session: m.session, Seq: m.seq, Since: Figure(m.since.seconds()), Wait: Figure(m.wait().seconds())})
	}
	replies = slowestOf(replies)
	for i := range replies {
		s := &replies[i]
		l.explain(s, l.message(messageID{streamID{s.Session, "chat", scenario.Editor}, s.Seq}))
	}
	return replies
}

// explain walks through a message's wait, and charges each stretch to what happened last before it.
func (l *ledger) explain(s *SlowReply, m *message) {
	turns := l.turns[m.session]
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Compare(a.t, b.t) })
	end := min(m.until, l.end)
	left := end
	if last, found := l.lastPacket(m); found {
		left = min(last.spent, end)
	}

	at := m.since
	stretch := func(until moment) Figure {
		from := at
		at = max(at, min(until, left))
		return Figure((at - from).seconds())
	}
	s.Desk = stretch(m.asked)
	s.Commit = stretch(m.taken)

	var (
		dry   bool
		round *Round
		began moment // of round
	)
	charge := func(waited Figure) {
		switch {
		case dry:
			s.NoBlocks += waited
		case round == nil:
			s.Commit += waited
		default:
			dead := waited * Figure(round.Dead) / Figure(round.Blocks)
			s.Dead += dead
			s.Lost += waited - dead
		}
	}
	s.Rounds = []Round{}
	for _, next := range turns {
		if next.t > end {
			break
		}
		charge(stretch(next.t))
		dry = next.dry
		if dry || next.t < max(m.since, m.asked)-l.clockError {
			continue
		}
		if round == nil || next.t > began+after(l.Scenario.Network.MixDelay) {
			began = next.t
			s.Rounds = append(s.Rounds, Round{After: Figure((began - m.since).seconds())})
			round = &s.Rounds[len(s.Rounds)-1]
		}
		l.count(round, next)
	}
	charge(stretch(left))
	s.Crossing = Figure(between(at, end).seconds())
}

// lastPacket is the block whose opening lies nearest to a message's arrival.
func (l *ledger) lastPacket(m *message) (last block, found bool) {
	nearest := never
	for _, spend := range l.turns[m.session] {
		b := l.blocks[spend.block]
		if spend.dry || b.opened == never || m.until == never {
			continue
		}
		if apart := max(b.opened-m.until, m.until-b.opened); apart < nearest {
			last = b
			nearest = apart
		}
	}
	return last, nearest != never
}

func (l *ledger) count(r *Round, spend turn) {
	r.Blocks++
	if l.blocks[spend.block].opened != never {
		r.Arrived++
	} else if l.wasDead(spend) {
		r.Dead++
	}
}

// wasDead reports whether a node on a block's path was out of action when it was spent, or had
// lost the keys for it. A relay's keys die with its process; a gateway's restart kills no block.
func (l *ledger) wasDead(spend turn) bool {
	path := l.routes[spend.block]
	return slices.ContainsFunc(path.nodes, func(node string) bool {
		rekeyed := scenario.RoleOf(node) == scenario.Relay && l.faults.restartedDuring(node, span{path.issued, spend.t})
		return rekeyed || l.faults.downUntil(node, spend.t) > spend.t
	})
}
