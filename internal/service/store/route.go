package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

const (
	// Under load a batch of packets leaves for each node so long before each beat, in time to be saved in that beat's group.
	sendAhead = 15 * time.Millisecond
	// readAhead is time enough to read and unwrap them before that.
	readAhead = 10 * time.Millisecond
	// sendTimeout abandons a batch. Its sources will have sent again by then.
	sendTimeout = time.Second
	// maxOutbox is a tenth of a second of the heaviest traffic. More is dropped.
	maxOutbox = 4 << 20
	// firstCallPause comes before a call is made again, and then doubles.
	firstCallPause = 20 * time.Millisecond
	// maxCallPause keeps thousands of waiting calls from swamping a node that is
	// already struggling. A change of owner cuts the pause short, and the pauses begin anew.
	maxCallPause = time.Second
	// packetHeader is a shard and a length.
	packetHeader = 3
)

// packetsMethod carries a batch: for each packet its shard, its length and its bytes.
const packetsMethod peer.Method[[]byte, peer.None] = "wick.packets/1"

// passMethod carries a call for a node that its caller cannot reach: an address and a method, each on a line, and the request.
const passMethod peer.Method[[]byte, []byte] = "wick.pass/1"

// routes says where each shard is served. It does not change once published.
type routes struct {
	handler Handler
	local   [Shards]*Shard
	remote  [Shards]string // the owner's address
	owners  [Shards]string // and its tenure, which is new after a restart
	// A shard's tenancy ends when it gets another owner, so that calls to the old one can give up.
	tenancy [Shards]context.Context
	end     [Shards]context.CancelFunc
}

// publish replaces the routes. Only one goroutine at a time calls it.
func (s *Store) publish(r *routes) {
	old := s.routes.Load()
	for i := range Shards {
		if old != nil && old.local[i] == r.local[i] && old.owners[i] == r.owners[i] {
			r.tenancy[i] = old.tenancy[i]
			r.end[i] = old.end[i]
			continue
		}
		r.tenancy[i], r.end[i] = context.WithCancel(s.ctx)
		if old != nil {
			defer old.end[i]()
		}
	}
	s.routes.Store(r)
}

// owned returns the shard if this node serves it.
func (r *routes) owned(shard int) *Shard {
	if shard < 0 || shard >= Shards || r.local[shard] == nil || r.local[shard].ctx.Err() != nil {
		return nil
	}
	return r.local[shard]
}

func (r *routes) count() (n int) {
	for shard := range Shards {
		if r.owned(shard) != nil {
			n++
		}
	}
	return n
}

// Send passes a packet of under 64 KiB to the Handler of the shard's owner, at
// most once. It neither waits for the network nor keeps the packet.
func (s *Store) Send(shard int, packet []byte) {
	r := s.routes.Load()
	if sh := r.owned(shard); sh != nil {
		r.handler.Packet(sh, packet)
	} else if address := r.remote[shard]; address != "" && len(packet) <= math.MaxUint16 {
		s.outbox(address).add(shard, packet)
	}
}

// Routed reports whether this node knows of an owner for Send to pass a shard's packets to.
func (s *Store) Routed(shard int) bool {
	r := s.routes.Load()
	return r.owned(shard) != nil || r.remote[shard] != ""
}

// An outbox gathers the packets for one node.
type outbox struct {
	wake  chan struct{}
	mu    sync.Mutex
	batch []byte
}

func (s *Store) outbox(address string) *outbox {
	s.outboxMu.Lock()
	defer s.outboxMu.Unlock()
	o := s.outboxes[address]
	if o == nil {
		o = &outbox{wake: make(chan struct{}, 1)}
		s.outboxes[address] = o
		if s.ctx.Err() == nil {
			s.drains.Go(func() { s.drain(o, address) })
		}
	}
	return o
}

func (o *outbox) add(shard int, packet []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.batch)+packetHeader+len(packet) <= maxOutbox {
		o.batch = append(binary.BigEndian.AppendUint16(append(o.batch, byte(shard)), uint16(len(packet))), packet...)
		signal(o.wake)
	}
}

func (s *Store) drain(o *outbox, address string) {
	var spare []byte // the batch before, if nothing can still be reading it
	for {
		select {
		case <-o.wake:
		case <-s.ctx.Done():
			return
		}
		next := s.nextDeparture(time.Now())
		o.mu.Lock()
		batch := o.batch
		o.batch = spare[:0]
		o.mu.Unlock()
		spare = batch
		if len(batch) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, sendTimeout)
		if _, err := packetsMethod.Ask(ctx, s.freight(address), batch); err != nil {
			s.cfg.Log.Debug("dropped packets", "to", address, "why", err)
			spare = nil
		}
		cancel()
		time.Sleep(time.Until(next))
	}
}

// packets yields each packet of a batch with its shard, up to any damage.
func packets(batch []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for rest := batch; len(rest) >= packetHeader; {
			end := packetHeader + int(binary.BigEndian.Uint16(rest[1:]))
			if end > len(rest) || !yield(int(rest[0]), rest[packetHeader:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

func (s *Store) takePackets(batch []byte) {
	r := s.routes.Load()
	for shard, packet := range packets(batch) {
		if sh := r.owned(shard); sh != nil {
			r.handler.Packet(sh, packet)
		}
	}
}

// Owner returns the way to a shard's owner, which may be this node. A method that finds that its node
// does not own the shard fails with ErrLost. The call is then made again, across failovers and until ctx
// ends, so it may be served more than once.
func (s *Store) Owner(shard int) peer.Send {
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		for pause := firstCallPause; ; {
			r := s.routes.Load()
			var answer []byte
			var err error
			if r.remote[shard] == "" {
				answer, err = s.cfg.Methods.Send(ctx, method, request)
			} else {
				answer, err = s.callRemote(ctx, r, shard, method, request)
			}
			if err == nil || peer.Settled(err) && ctx.Err() == nil {
				return answer, err
			}
			select {
			case <-r.tenancy[shard].Done():
				pause = firstCallPause // the new owner may learn of the move a moment later
			case <-time.After(pause/2 + rand.N(pause)):
				pause = min(2*pause, maxCallPause)
			case <-ctx.Done():
			}
			if s.ctx.Err() != nil {
				return nil, replica.ErrStopped
			}
			if ctx.Err() != nil {
				return nil, fmt.Errorf("no node answered for the session (%v): %w", err, ctx.Err())
			}
		}
	}
}

// OwnerAddress returns that of a shard's owner. It is empty if that is this node, or if there is none.
func (s *Store) OwnerAddress(shard int) string { return s.routes.Load().remote[shard] }

func (s *Store) callRemote(ctx context.Context, r *routes, shard int, method string, request []byte) ([]byte, error) {
	// A paused owner neither answers nor hangs up, so leave once it is replaced.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.tenancy[shard], cancel)()
	return s.way(r.remote[shard], s.replica.Peers().Pipelined)(ctx, method, request)
}

// NextPackets returns when packets are best given to Send: just in time to leave for the next beat.
func (s *Store) NextPackets(now time.Time) time.Time {
	return s.nextDeparture(now.Add(readAhead)).Add(-readAhead)
}

func (s *Store) nextDeparture(left time.Time) time.Time {
	return s.replica.NextBeat(left.Add(sendAhead)).Add(-sendAhead)
}

// freight returns the way to a node for what has no answer, and may be lost.
func (s *Store) freight(address string) peer.Send {
	if s.replica.Detour(address) != "" {
		return s.way(address, s.replica.Peers().Apart)
	}
	return s.replica.Peers().Freight(address)
}

// way returns the way to another node, which leads through a third while the link is broken.
func (s *Store) way(address string, direct func(string) peer.Send) peer.Send {
	via := s.replica.Detour(address)
	if via == "" {
		return direct(address)
	}
	return func(ctx context.Context, method string, request []byte) ([]byte, error) {
		return passMethod.Ask(ctx, direct(via), fmt.Appendf(nil, "%s\n%s\n%s", address, method, request))
	}
}

func (s *Store) passOn(ctx context.Context, call []byte) ([]byte, error) {
	address, call, _ := bytes.Cut(call, []byte("\n"))
	method, request, _ := bytes.Cut(call, []byte("\n"))
	answer, err := s.replica.Peers().Shared(string(address))(ctx, string(method), request)
	if !peer.Settled(err) {
		return nil, peer.ErrNotReady // or a failure to reach that node would pass for its answer
	}
	return answer, err
}
