package intake

// Readers do no work to exist, so at their owner they share nothing with sources. They have their own queues and
// memory, and one goroutine with a fixed share of the processors. They never reach the store, the door or the handler.

import (
	"bytes"
	"cmp"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.org/wick/api"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/readers"
)

const (
	// By default readers may take one part in readersMemoryShare of the machine's memory, up to defaultReadersMemory.
	readersMemoryShare   = 8
	defaultReadersMemory = 512 << 20
	// They get one processor in readersProcessors, and never more than one.
	readersProcessors = 4
	// maxReaderOpenings bounds the packets that wait for public-key work: under a second's worth, with two processors.
	maxReaderOpenings = 2048
	// maxHeldReplies bounds the flights of replies that are being held back.
	maxHeldReplies = 8192
	// longestSave bounds how long they are, since a node whose saves take longer is about to lose its shards.
	longestSave = time.Second
)

// readerQueues lead to the goroutine that serves the readers, and tell what it has done.
type readerQueues struct {
	packets  chan []byte
	saveTime atomic.Int64 // of the last commit that was timed

	count, memory, evicted, dropped, replies atomic.Int64
}

// offer never waits.
func (q *readerQueues) offer(message []byte) {
	if len(q.packets) == cap(q.packets) || !put(q.packets, bytes.Clone(message)) {
		q.dropped.Add(1)
	}
}

// put reports whether there was room.
func put[T any](queue chan<- T, v T) bool {
	select {
	case queue <- v:
		return true
	default:
		return false
	}
}

// Readers returns how many readers this node serves: see [wick.Config.Reader]. One that leaves counts for seven more minutes.
func (n *Node) Readers() int { return int(n.readers.count.Load()) }

func (c Config) readersMemory() int {
	usable := usableMemory(memlimit.FromSystem, memlimit.FromCgroup)
	return cmp.Or(int(c.ReadersMiB<<20), int(min(usable/readersMemoryShare, defaultReadersMemory)))
}

// A readerServer belongs to the readers' goroutine.
type readerServer struct {
	*Node
	table    *readers.Table
	openings chan *session.ReaderPacket
	held     int                  // flights whose hold has not passed, or that are in ready
	ready    chan []session.Reply // has room for all of those
	share    float64              // the node's, when the table was last looked through
}

// serveReaders runs until the node stops. In each beat it works for its share of the time, and leaves the rest.
func (n *Node) serveReaders() {
	s := &readerServer{Node: n, openings: make(chan *session.ReaderPacket, maxReaderOpenings), ready: make(chan []session.Reply, maxHeldReplies)}
	saveTime := func() time.Duration { return min(time.Duration(n.readers.saveTime.Load()), longestSave) }
	s.table = readers.New(readers.Config{
		Protocol: session.NewReaderConfig(n.protocol, saveTime), Memory: n.cfg.readersMemory(), QuietSlot: n.port.Network().QuietSlot, Send: s.hold,
	})
	allowance := passEvery * time.Duration(min(runtime.GOMAXPROCS(0), readersProcessors)) / readersProcessors
	for s.await() {
		began := time.Now()
		for now := began; now.Sub(began) < allowance; now = time.Now() {
			worked := s.step(now)
			if !worked {
				break
			}
		}
		s.publish()
		time.Sleep(passEvery - min(time.Since(began), allowance))
	}
}

// await waits until there is work, or the table is to be looked through. It reports false if the node has stopped.
func (s *readerServer) await() bool {
	wait := surveyEvery
	if due := s.table.Deadline(); !due.IsZero() {
		wait = min(wait, time.Until(due))
	}
	if len(s.openings) > 0 {
		wait = 0
	}
	select {
	case message := <-s.readers.packets:
		s.receive(time.Now(), message)
	case replies := <-s.ready:
		s.reply(replies)
	case <-time.After(wait):
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

// step does the most pressing piece of work, and reports whether there was any. Readers that are known come before those that are not.
func (s *readerServer) step(now time.Time) bool {
	if len(s.ready) > 0 {
		s.reply(<-s.ready)
		return true
	}
	advanced := s.table.Advance(now, s.port.View())
	switch {
	case len(s.readers.packets) > 0:
		s.receive(now, <-s.readers.packets)
	case len(s.openings) > 0:
		s.open(now, <-s.openings)
	default:
		return advanced
	}
	return true
}

func (s *readerServer) receive(now time.Time, message []byte) {
	p, err := session.ParseReader(message)
	if err != nil {
		s.counters.Drop(node.DropMalformed)
		return
	}
	taken := s.table.Receive(now, s.port.View(), p) || put(s.openings, p)
	if !taken {
		s.readers.dropped.Add(1)
	}
}

func (s *readerServer) open(now time.Time, p *session.ReaderPacket) {
	for _, key := range s.handshakeKeys() {
		if s.table.Open(now, s.port.View(), key, p) == nil {
			return
		}
	}
	s.counters.Drop(node.DropTampered)
}

func (s *readerServer) hold(replies []session.Reply, hold time.Duration) {
	if s.held == maxHeldReplies {
		s.readers.dropped.Add(int64(len(replies)))
		return
	}
	s.held++
	time.AfterFunc(hold, func() { s.ready <- replies })
}

func (s *readerServer) reply(replies []session.Reply) {
	s.held--
	for i := range replies {
		s.port.Reply(&replies[i].Block, replies[i].Message)
	}
	s.readers.replies.Add(int64(len(replies)))
}

// publish drops the readers of shards that have gone to other nodes, and brings the counts up to date.
func (s *readerServer) publish() {
	if share := s.Node.share(); share != s.share {
		s.share = share
		s.table.Keep(func(id session.ID) bool { return s.Owns(api.SessionID(id)) })
	}
	counts := s.table.Counts()
	s.readers.count.Store(int64(counts.Readers))
	s.readers.memory.Store(int64(counts.Memory))
	s.readers.evicted.Store(counts.Evicted)
}
