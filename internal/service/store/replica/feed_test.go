package replica

import (
	"io"
	"log"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/rigs/must"
)

// A rafter is a bare raft node of two.
type rafter struct {
	*raft.RawNode
	log *raft.MemoryStorage
}

func newRafter(t *testing.T, id uint64) rafter {
	storage := raft.NewMemoryStorage()
	storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}},
	}})
	return rafter{must.Get(raft.NewRawNode(&raft.Config{
		ID: id, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: storage, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	}))(t), storage}
}

func (r rafter) messages() (all []*raftpb.Message) {
	for r.HasReady() {
		ready := r.Ready()
		r.log.Append(ready.Entries)
		all = append(all, ready.Messages...)
		r.Advance(ready)
	}
	return all
}

// A narrowPair is a leader and its follower. Appends queue for a link, and all else arrives at once.
type narrowPair struct {
	leader, follower rafter
	feed             feed
	now              time.Time
	queue            []*raftpb.Message
	credit, sent     int64
}

func (p *narrowPair) enqueue(appends []*raftpb.Message) {
	for _, m := range appends {
		p.queue = append(p.queue, m)
		p.sent += sizeOf(m.Entries)
	}
}

func (p *narrowPair) queued() (size int64) {
	for _, m := range p.queue {
		size += sizeOf(m.Entries)
	}
	return size
}

func (p *narrowPair) tick(bytes int64) {
	p.now = p.now.Add(tickEvery)
	p.leader.Tick()
	for _, m := range p.leader.messages() {
		if m.GetType() == raftpb.MsgApp {
			p.enqueue(p.feed.offer(m))
		} else {
			p.follower.Step(m)
		}
	}
	p.credit = min(p.credit+bytes, p.queued())
	for len(p.queue) > 0 && sizeOf(p.queue[0].Entries) <= p.credit {
		p.credit -= sizeOf(p.queue[0].Entries)
		p.follower.Step(p.queue[0])
		p.queue = p.queue[1:]
	}
	for _, m := range p.follower.messages() {
		if m.GetType() == raftpb.MsgAppResp {
			p.enqueue(p.feed.hear(p.now, m))
		}
		p.leader.Step(m)
	}
}

func TestAnEntryIsSentAgainOnlyIfItWasLost(t *testing.T) {
	t.Parallel()
	const largest = 300 << 10
	data := make([]byte, largest)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := narrowPair{leader: newRafter(t, 1), follower: newRafter(t, 2)}
		p.leader.Campaign()
		p.tick(0)
		p.tick(0)
		perTick := int64(2<<10) << random.IntN(6)
		var written, lost int64
		for range 400 {
			switch random.IntN(100) {
			case 0:
				p.leader.ReportUnreachable(2) // which makes it probe, though nothing is lost
			case 1:
				lost += p.queued()
				p.queue = nil
			case 2, 3, 4, 5, 6, 7:
				size := mostInProbe + 1 + random.IntN(largest-mostInProbe)
				must.Succeed(t, p.leader.Propose(data[:size]))
				written += int64(size)
			}
			p.tick(perTick)
			if p.queued() > 20*perTick+leastWindow+4*largest {
				t.Fatalf("seed %d: %d bytes are on their way", seed, p.queued())
			}
		}
		for range written/perTick + 100 {
			p.tick(perTick)
		}
		last := must.Get(p.leader.log.LastIndex())(t)
		if committed := p.follower.Status().GetCommit(); committed != last || p.sent > written+2*lost {
			t.Fatalf("seed %d: %d of %d entries are committed. Of %d bytes, %d were lost and %d sent", seed, committed, last, written, lost, p.sent)
		}
	}
}

func TestTheWindowOpensForADistantFollowerAndForASlowDisk(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 4 * time.Second} {
		var f feed
		var entries []*raftpb.Entry
		data := make([]byte, 64<<10)
		for i := range uint64(1024) {
			entries = append(entries, &raftpb.Entry{Index: new(i + 1), Data: data})
		}
		f.offer(&raftpb.Message{Entries: entries})
		rounds := 0
		for now := (time.Time{}); len(f.held) > 0; rounds++ {
			now = now.Add(roundTrip)
			f.hear(now, &raftpb.Message{Index: new(f.sent.Index)})
		}
		if rounds > 8 {
			t.Errorf("64 MiB took %d round trips of %v", rounds, roundTrip)
		}
	}
}

func TestAProbeThatIsRejectedLateCostsNoCopy(t *testing.T) {
	var f feed
	now := time.Now()
	large := &raftpb.Message{Index: new(uint64(5)), Entries: []*raftpb.Entry{{Index: new(uint64(6)), Data: make([]byte, MaxGroup)}}}
	var sent int64
	for range 3 {
		f.hear(now, &raftpb.Message{Index: new(uint64(5))})
		sent += sizeOf(f.offer(large)[0].Entries)
		f.hear(now, &raftpb.Message{Index: new(uint64(6)), Reject: new(true)})
	}
	if sent != MaxGroup {
		t.Error("bytes sent:", sent)
	}
}
