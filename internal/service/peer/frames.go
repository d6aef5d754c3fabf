package peer

// A pipeline's calls and answers are frames: a length of four bytes, the call's number, and the rest. An empty frame is a sign of life.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/base/wire"
)

const (
	// maxFrame leaves room for a method's name and a ticket.
	maxFrame = MaxBody + 64<<10
	// keptBuffer is the largest that is used again.
	keptBuffer = 1 << 20
)

var errFrameTooLong = errors.New("a frame is too long")

// A request is the frame of a call. With no method, it says that the caller has given that call up.
type request struct {
	number uint64
	method string
	ticket *ticket
	body   []byte
}

func (q *request) append(b []byte) []byte {
	b = wire.AppendFlags(wire.AppendBlob(wire.AppendUints(b, q.number), []byte(q.method)), q.ticket != nil)
	if t := q.ticket; t != nil {
		b = wire.AppendUints(b, uint64(len(t.void)))
		for _, n := range append([]uint64{t.gate, t.page, uint64(t.until), t.call, t.try}, t.void...) {
			b = binary.BigEndian.AppendUint64(b, n)
		}
	}
	return append(b, q.body...)
}

func parseRequest(frame []byte) (q request, err error) {
	var ticketed bool
	r := wire.NewReader(frame)
	q.number = r.Uint()
	q.method = string(r.Blob())
	r.Flags(&ticketed)
	if ticketed {
		next := func() uint64 {
			var n [8]byte
			r.Fill(n[:])
			return binary.BigEndian.Uint64(n[:])
		}
		voids := r.Int(maxVoid)
		q.ticket = &ticket{gate: next(), page: next(), until: time.Duration(next()), call: next(), try: next()}
		for range voids {
			q.ticket.void = append(q.ticket.void, next())
		}
	}
	q.body = r.Rest()
	return q, r.Err()
}

// A response is the frame of an answer. Unless its code is zero, the body is an error's text.
type response struct {
	number uint64
	code   Code
	body   []byte
}

func (a *response) append(b []byte) []byte {
	return append(wire.AppendUints(b, a.number, uint64(a.code)), a.body...)
}

func parseResponse(frame []byte) (response, error) {
	r := wire.NewReader(frame)
	a := response{r.Uint(), Code(r.Uint32()), r.Rest()}
	return a, r.Err()
}

// A frameQueue gathers one direction's frames, so that many share a write.
type frameQueue struct {
	wake   chan struct{}
	mu     sync.Mutex
	frames []byte

	// These belong to the one goroutine that takes the frames.
	ctx    context.Context
	beat   <-chan time.Time
	taken  []byte
	unread []byte
}

func newFrameQueue(ctx context.Context) *frameQueue {
	return &frameQueue{wake: make(chan struct{}, 1), ctx: ctx, beat: time.Tick(checkIdleAfter)}
}

func (f *frameQueue) add(appendFrame func([]byte) []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	start := len(f.frames)
	f.frames = appendFrame(append(f.frames, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(f.frames[start:], uint32(len(f.frames)-start-4))
	if start == 0 {
		f.wake <- struct{}{} // there is room, since whoever takes the frames takes this first
	}
}

func (f *frameQueue) size() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.frames)
}

// take waits for some frames, which are valid until the next call.
func (f *frameQueue) take() ([]byte, error) {
	select {
	case <-f.wake:
		runtime.Gosched() // whatever else is ready may have a frame too
	case <-f.beat:
		f.add(func(b []byte) []byte { return b })
		<-f.wake
	case <-f.ctx.Done():
		return nil, context.Cause(f.ctx)
	}
	spare := reused(f.taken)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.taken = f.frames
	f.frames = spare
	return f.taken, nil
}

// Read makes the queue the body of a request.
func (f *frameQueue) Read(p []byte) (n int, err error) {
	if len(f.unread) == 0 {
		f.unread, err = f.take()
	}
	n = copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, err
}

func reused(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}

// readFrames lends take each frame that is not empty, until either fails.
func readFrames(from io.Reader, take func([]byte) error) error {
	var length [4]byte
	var frame []byte
	for r := bufio.NewReader(from); ; {
		if _, err := io.ReadFull(r, length[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(length[:])
		if size > maxFrame {
			return errFrameTooLong
		}
		frame = slices.Grow(reused(frame), int(size))[:size]
		_, err := io.ReadFull(r, frame)
		if err == nil && size > 0 {
			err = take(frame)
		}
		if err != nil {
			return err
		}
	}
}
