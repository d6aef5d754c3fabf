package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// sendEvery is the least time between two batches of packets to one node.
	sendEvery = 20 * time.Millisecond
	// sendTimeout abandons a batch. Its sources will have sent again by then.
	sendTimeout = time.Second
	// maxOutbox is a tenth of a second of the heaviest traffic. More is dropped.
	maxOutbox = 4 << 20
	// maxCall bounds a request and its answer.
	maxCall = 2 * MaxCommit
	// maxCallPause keeps thousands of waiting calls from swamping a node that is
	// already struggling. A change of owner cuts the pause short.
	maxCallPause = time.Second
	// packetHeader is a shard and a length.
	packetHeader = 3
)

// routes says where each shard is served. It does not change once published.
type routes struct {
	handler Handler
	local   [Shards]*Shard
	remote  [Shards]string // the owner's address
	// Each tenancy ends when its shard's route is replaced by another.
	tenancy [Shards]context.Context
	end     [Shards]context.CancelFunc
}

// publish replaces the routes. Only one goroutine at a time calls it.
func (s *Store) publish(r *routes) {
	old := s.routes.Load()
	for i := range Shards {
		if old != nil && old.local[i] == r.local[i] && old.remote[i] == r.remote[i] {
			r.tenancy[i], r.end[i] = old.tenancy[i], old.end[i]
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
			s.wg.Go(func() { s.drain(o, address) })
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
	for {
		select {
		case <-o.wake:
		case <-s.ctx.Done():
			return
		}
		next := time.Now().Add(sendEvery)
		o.mu.Lock()
		batch := o.batch
		o.batch = make([]byte, 0, len(batch))
		o.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, sendTimeout)
		if _, err := exchange(ctx, s.peers.requests, address, "packets", batch); err != nil {
			s.cfg.Log.Debug("dropped packets", "to", address, "why", err)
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

func (s *Store) servePackets(_ http.ResponseWriter, req *http.Request) {
	batch, err := readBody(req, maxOutbox)
	if err != nil {
		return
	}
	r := s.routes.Load()
	for shard, packet := range packets(batch) {
		if sh := r.owned(shard); sh != nil {
			r.handler.Packet(sh, packet)
		}
	}
}

// Call has the Handler of the shard's owner answer a request. It tries again
// across failovers until ctx ends, so the request may be handled more than once.
// An error of the Handler's own is not retried; from another node it comes back
// as its text alone.
func (s *Store) Call(ctx context.Context, shard int, request []byte) ([]byte, error) {
	if len(request) > maxCall {
		return nil, ErrTooLarge
	}
	for pause := retryEvery; ; pause = min(2*pause, maxCallPause) {
		r := s.routes.Load()
		answer, err := s.callOnce(ctx, r, shard, request)
		if !errors.Is(err, ErrLost) {
			return answer, err
		}
		select {
		case <-r.tenancy[shard].Done():
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
		}
		if s.ctx.Err() != nil {
			return nil, errStopped
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no node answered for the session: %w", ctx.Err())
		}
	}
}

func (s *Store) callOnce(ctx context.Context, r *routes, shard int, request []byte) ([]byte, error) {
	address := r.remote[shard]
	if address == "" {
		return r.answer(ctx, shard, request)
	}
	// A paused owner neither answers nor hangs up, so leave once it is replaced.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.tenancy[shard], cancel)()
	answer, err := exchange(ctx, s.peers.calls, address, "call/"+strconv.Itoa(shard), request)
	if _, refused := errors.AsType[refusal](err); err != nil && !refused {
		return nil, ErrLost
	}
	return answer, err
}

func (r *routes) answer(ctx context.Context, shard int, request []byte) ([]byte, error) {
	sh := r.owned(shard)
	if sh == nil {
		return nil, ErrLost
	}
	answer, err := r.handler.Call(ctx, sh, request)
	if len(answer) > maxCall {
		return nil, ErrTooLarge
	}
	return answer, err
}

func (s *Store) serveCall(w http.ResponseWriter, req *http.Request) {
	shard, err := strconv.Atoi(req.PathValue("shard"))
	request, readErr := readBody(req, maxCall)
	if err != nil || readErr != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	answer, err := s.routes.Load().answer(req.Context(), shard, request)
	switch {
	case errors.Is(err, ErrLost):
		w.WriteHeader(http.StatusMisdirectedRequest)
	case err != nil:
		refuse(w, err)
	default:
		w.Write(answer)
	}
}

func readBody(req *http.Request, limit int64) ([]byte, error) {
	if req.ContentLength < 0 || req.ContentLength > limit {
		return nil, ErrTooLarge
	}
	body := make([]byte, req.ContentLength)
	_, err := io.ReadFull(req.Body, body)
	return body, err
}
