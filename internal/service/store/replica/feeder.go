package replica

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A feeder is etcd's transport, but passes the appends to each follower through a feed, and lets no entry hold up a heartbeat's answer.
type feeder struct {
	*rafthttp.Transport

	mu    sync.Mutex // held while messages are queued, so that they keep their order
	term  uint64
	feeds map[uint64]*feed // by follower
}

func newFeeder(transport *rafthttp.Transport) *feeder {
	return &feeder{Transport: transport, feeds: map[uint64]*feed{}}
}

// Send never waits, like etcd's own.
func (f *feeder) Send(messages []*raftpb.Message) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, m := range messages {
		switch m.GetType() {
		case raftpb.MsgApp:
			f.Transport.Send(f.feedFor(m).offer(m))
		case raftpb.MsgProp:
			f.forward(m)
		default:
			f.Transport.Send(messages[i : i+1])
		}
	}
}

// forward sends a follower's proposal on the connection for appends, which a follower has no other use for. etcd would put
// it before the answers to the leader's heartbeats, and a leader that misses those for half a second steps down.
func (f *feeder) forward(m *raftpb.Message) {
	apart := &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Entries: m.Entries}
	apart.LogTerm = new(uint64(1)) // which raft ignores. If it equalled the term, the connection's encoder would see an append.
	select {
	case appendStream(f.Transport, m.GetTo()) <- apart:
	default:
		f.Transport.Send([]*raftpb.Message{m})
	}
}

func (f *feeder) feedFor(m *raftpb.Message) *feed {
	if m.GetTerm() != f.term {
		f.term = m.GetTerm()
		clear(f.feeds)
	}
	if f.feeds[m.GetTo()] == nil {
		f.feeds[m.GetTo()] = new(feed)
	}
	return f.feeds[m.GetTo()]
}

// hear must have each message before raft does.
func (f *feeder) hear(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp && m.GetType() != raftpb.MsgHeartbeat {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	feed := f.feeds[m.GetFrom()]
	switch {
	case m.GetTerm() > f.term: // another leads
		clear(f.feeds)
	case m.GetTerm() == f.term && feed != nil:
		f.Transport.Send(feed.hear(time.Now(), m))
	}
}

// A fedNode is etcd's raft node, and tells a feeder what the followers answer, and an inflow when an append is whole.
type fedNode struct {
	raft.Node
	feeder *feeder
	inflow *inflow
}

func (n fedNode) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgApp {
		n.inflow.partial.Store(0)
	}
	n.feeder.hear(m)
	return n.Node.Step(ctx, m)
}
