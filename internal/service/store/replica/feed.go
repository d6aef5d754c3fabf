package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A follower may have twice as many bytes on their way as it acknowledged in its last windowSpan: a second of a narrow
	// link. Acknowledgements that come together, from a distant node or a slow disk, double that each time.
	windowSpan  = 500 * time.Millisecond
	leastWindow = 256 << 10
	mostWindow  = 32 << 20
	// mostInAppend lets a large backlog be acknowledged as it goes.
	mostInAppend = 256 << 10
	// mostInProbe spares a new leader's first entry a round trip, and costs nothing to repeat.
	mostInProbe = 1 << 10
	// While a node's streams open, its messages take several connections, so a probe may be rejected after a later one has
	// succeeded. No rejection counts for straysFor after that. One that shows a real loss comes again at each heartbeat.
	straysFor = time.Second
)

// A feed is what one leader, in one term, has on its way to one follower. It sends each entry once, and only as fast as the
// follower takes them. It has no clock or I/O.
//
// Raft would repeat a megabyte at each heartbeat until that is answered, and otherwise send up to 512 of them ahead. The feed
// puts an empty append in place of each that it holds back. That follows the entries on the same connection, so the follower
// rejects it if they were lost, and no timer has to guess.
//
// All that it sends is an append that raft could have sent. To raft, the rest were lost or slow.
type feed struct {
	sent     position        // of the last entry that was sent or acknowledged, or zero. Its term is zero until raft names it.
	held     []*raftpb.Entry // that follow it
	template *raftpb.Message // raft's latest append, for its addresses, term and commit
	found    time.Time       // when the follower's place was

	flights  []flight // that are not acknowledged
	inFlight int
	landed   []flight // within windowSpan of the last
	lately   int      // their bytes
}

// A flight is one append.
type flight struct {
	last   uint64
	size   int
	landed time.Time
}

// offer takes an append from raft, and returns those to send.
func (f *feed) offer(m *raftpb.Message) []*raftpb.Message {
	f.template = appendLike(m, position{}, nil)
	prev := position{m.GetLogTerm(), m.GetIndex()}
	end := f.sent.Index + uint64(len(f.held))
	if prev.Index > end || prev.Index+uint64(len(m.Entries)) < f.sent.Index && f.sent.Term == 0 {
		// Where the follower's log ends is not known, or raft has yet to hear it.
		if sizeOf(m.Entries) > mostInProbe {
			m = appendLike(m, prev, nil)
		}
		return []*raftpb.Message{m}
	}
	if prev.Index == f.sent.Index {
		f.sent = prev
	}
	for _, e := range m.Entries {
		if e.GetIndex() == f.sent.Index {
			f.sent.Term = e.GetTerm()
		} else if e.GetIndex() > end {
			f.held = append(f.held, e)
		}
	}
	if due := f.release(); len(due) > 0 {
		return due
	}
	return []*raftpb.Message{appendLike(m, f.sent, nil)}
}

// hear takes the follower's answer to an append, and returns the appends for which that makes room.
func (f *feed) hear(now time.Time, answer *raftpb.Message) []*raftpb.Message {
	index := answer.GetIndex()
	if answer.GetReject() {
		if now.Sub(f.found) > straysFor { // raft goes back, and offers the entries again
			*f = feed{}
		}
		return nil
	}
	if f.sent.Index == 0 {
		f.found = now
	}
	for len(f.flights) > 0 && f.flights[0].last <= index {
		landed := f.flights[0]
		landed.landed = now
		f.flights = f.flights[1:]
		f.inFlight -= landed.size
		f.landed = append(f.landed, landed)
		f.lately += landed.size
		for now.Sub(f.landed[0].landed) > windowSpan {
			f.lately -= f.landed[0].size
			f.landed = f.landed[1:]
		}
	}
	if index > f.sent.Index+uint64(len(f.held)) {
		f.sent = position{Index: index}
		f.held = nil
	} else if index > f.sent.Index {
		f.take(int(index - f.sent.Index))
	}
	return f.release()
}

func (f *feed) release() (due []*raftpb.Message) {
	for len(f.held) > 0 && f.inFlight < min(max(2*f.lately, leastWindow), mostWindow) {
		n := 0
		size := 0
		for ; n < len(f.held) && size < mostInAppend; n++ {
			size += len(f.held[n].GetData())
		}
		prev := f.sent
		due = append(due, appendLike(f.template, prev, f.take(n)))
		f.flights = append(f.flights, flight{last: f.sent.Index, size: size})
		f.inFlight += size
	}
	return due
}

// take moves sent past the first n entries that are held, and keeps none of them alive.
func (f *feed) take(n int) []*raftpb.Entry {
	entries := slices.Clone(f.held[:n])
	clear(f.held[:n])
	f.held = f.held[n:]
	f.sent = position{entries[n-1].GetTerm(), entries[n-1].GetIndex()}
	return entries
}

func appendLike(m *raftpb.Message, prev position, entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term, Commit: m.Commit,
		LogTerm: &prev.Term, Index: &prev.Index, Entries: entries,
	}
}
