package peer

// An HTTP request costs its two nodes more than an editor's message does. So the calls to a shard's owner share one
// endless request, a pipeline. Its body has the calls, and its response has their answers, in any order.
//
// Each is a frame: a length of four bytes, the call's number, and the rest. An empty frame is a sign of life.
// If a pipeline fails or stalls, so do all its calls, and the next call opens another.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/stack"
	"example.org/wick/internal/base/wire"
)

const (
	pipelineMethod = "wick.pipeline/1"
	// PipelineLevel is the level of the spool from which every node of a cell takes pipelines.
	PipelineLevel = 5
	// maxFrame leaves room for a method's name and a ticket.
	maxFrame = MaxBody + 64<<10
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

// A frameQueue gathers one direction's frames, so that those of one moment share a write.
type frameQueue struct {
	wake   chan struct{}
	mu     sync.Mutex
	frames []byte
}

func newFrameQueue() *frameQueue { return &frameQueue{wake: make(chan struct{}, 1)} }

func (f *frameQueue) add(appendFrame func([]byte) []byte) {
	f.mu.Lock()
	start := len(f.frames)
	f.frames = appendFrame(append(f.frames, 0, 0, 0, 0))
	binary.BigEndian.PutUint32(f.frames[start:], uint32(len(f.frames)-start-4))
	f.mu.Unlock()
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// writeTo runs until ctx ends, or a write fails.
func (f *frameQueue) writeTo(ctx context.Context, w io.Writer) error {
	var frames []byte
	for beat := time.Tick(checkIdleAfter); ctx.Err() == nil; {
		spare := frames[:0]
		f.mu.Lock()
		frames = f.frames
		f.frames = spare
		f.mu.Unlock()
		if len(frames) > 0 {
			if _, err := w.Write(frames); err != nil {
				return err
			}
		}
		if cap(frames) > requestBuffer {
			frames = nil
		}
		select {
		case <-f.wake:
		case <-beat:
			f.add(func(b []byte) []byte { return b })
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// readFrames gives take each frame that is not empty, to keep, until either fails.
func readFrames(from io.Reader, take func([]byte) error) error {
	var length [4]byte
	for r := bufio.NewReader(from); ; {
		if _, err := io.ReadFull(r, length[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(length[:])
		if size > maxFrame {
			return errFrameTooLong
		}
		frame := make([]byte, size)
		_, err := io.ReadFull(r, frame)
		if err == nil && size > 0 {
			err = take(frame)
		}
		if err != nil {
			return err
		}
	}
}

// servePipeline answers each call on a goroutine of its own.
func (mux *Mux) servePipeline(w http.ResponseWriter, req *http.Request) {
	control := http.NewResponseController(w)
	if control.EnableFullDuplex() != nil {
		return
	}
	answers := newFrameQueue()
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, end := context.WithCancel(req.Context())
	defer end()
	writer.Go(func() { answers.writeTo(ctx, &streamWriter{w: w}) }) // after a failure the caller hears nothing, and hangs up

	var running sync.Map // what cancels each call, by its number
	readFrames(stallingBody{req.Body, control}, func(frame []byte) error {
		q, err := parseRequest(frame)
		if err != nil {
			return err
		}
		if q.method == "" {
			if cancel, ok := running.Load(q.number); ok {
				cancel.(context.CancelFunc)()
			}
			return nil
		}
		ctx, cancel := context.WithCancel(ctx)
		running.Store(q.number, cancel)
		go func() {
			defer cancel()
			defer running.Delete(q.number)
			answers.add(mux.answer(ctx, q).append)
		}()
		return nil
	})
}

// A stallingBody fails a read that stalls.
type stallingBody struct {
	io.Reader
	control *http.ResponseController
}

func (b stallingBody) Read(p []byte) (int, error) {
	b.control.SetReadDeadline(time.Now().Add(StallTimeout))
	return b.Reader.Read(p)
}

// answer contains a panic as net/http does: the node runs on, and the caller tries again.
func (mux *Mux) answer(ctx context.Context, q request) (a *response) {
	stack.Grow()
	defer func() {
		if cause := recover(); cause != nil {
			a = &response{q.number, NotReady, fmt.Appendf(nil, "%s met a bug, which you should report: panic: %v", q.method, cause)}
		}
	}()
	if q.ticket != nil {
		ctx = context.WithValue(ctx, ticketKey{}, *q.ticket)
	}
	body, err := mux.Send(ctx, q.method, q.body)
	if err != nil {
		e := numbered(err)
		return &response{q.number, e.Code, []byte(e.Text[:min(len(e.Text), maxErrorText)])}
	}
	return &response{number: q.number, body: body}
}

// A pipeline is the calling end of one.
type pipeline struct {
	ctx     context.Context // ends when it has failed
	calls   *frameQueue
	numbers atomic.Uint64
	waiting sync.Map // a chan response for each call, by its number
}

// Pipelined returns the cheapest way to a node for many small calls. A long call holds up those behind it.
func (p *Client) Pipelined(address string) Send {
	return func(ctx context.Context, method string, body []byte) ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		a, err := p.pipelineTo(address).call(ctx, method, body)
		if err == nil && a.code != 0 {
			return nil, errorFrom(address, a.code, a.body)
		}
		return a.body, err
	}
}

// pipelineTo opens a pipeline, unless there is one that works. It does not wait.
func (p *Client) pipelineTo(address string) *pipeline {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.pipelines[address]; l != nil && l.ctx.Err() == nil {
		return l
	}
	ctx, fail := context.WithCancelCause(p.open)
	l := &pipeline{ctx: ctx, calls: newFrameQueue()}
	p.pipelines[address] = l
	calls, w := io.Pipe()
	go func() { w.CloseWithError(l.calls.writeTo(ctx, w)) }() // a failure ends the response too
	go func() {
		defer calls.Close()
		answers, err := route{p.Streams, address}.post(ctx, pipelineMethod, calls)
		if err == nil {
			defer answers.Close()
			err = readFrames(answers, l.take)
		}
		fail(err)
	}()
	return l
}

func (l *pipeline) call(ctx context.Context, method string, body []byte) (response, error) {
	q := request{number: l.numbers.Add(1), method: method, body: body}
	if t, has := ticketOf(ctx); has {
		q.ticket = &t
	}
	answered := make(chan response, 1)
	l.waiting.Store(q.number, answered)
	defer l.waiting.Delete(q.number)
	l.calls.add(q.append)
	select {
	case a := <-answered:
		return a, nil
	case <-l.ctx.Done():
		// Not wrapped, or a refusal of the pipeline would pass for the call's answer.
		return response{}, fmt.Errorf("the calls to another node have failed: %v", context.Cause(l.ctx))
	case <-ctx.Done():
		l.calls.add((&request{number: q.number}).append)
		return response{}, ctx.Err()
	}
}

func (l *pipeline) take(frame []byte) error {
	a, err := parseResponse(frame)
	if answered, ok := l.waiting.LoadAndDelete(a.number); ok && err == nil {
		answered.(chan response) <- a
	}
	return err
}
