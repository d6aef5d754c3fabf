package peer

// An HTTP request costs its two nodes more than an editor's message does. So busy calls share one endless request, a
// pipeline. Its body has the calls, and its response has their answers, in any order.
// If a pipeline fails or stalls, so do all its calls, and the next call opens another.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/stack"
	"example.org/wick/internal/base/when"
)

const (
	pipelineMethod = "wick.pipeline/1"
	// freightNumber is that of every call that wants no answer.
	freightNumber = 0
	// maxFreight may wait to be written. What comes behind more is dropped.
	maxFreight = 4 << 20
	// A pipeline that has not been used for closeIdleAfter is closed, since its buffers have the last messages.
	closeIdleAfter = StallTimeout
)

var errFreightDropped = errors.New("too much is waiting to be sent to that node")

// An answerer is the serving end of a pipeline.
type answerer struct {
	mux     *Mux
	ctx     context.Context
	answers *frameQueue
	crew    stack.Crew

	mu      sync.Mutex
	running map[uint64]context.CancelFunc // by the call's number
}

func (mux *Mux) servePipeline(w http.ResponseWriter, req *http.Request) {
	control := http.NewResponseController(w)
	if control.EnableFullDuplex() != nil {
		return
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, end := context.WithCancel(req.Context())
	defer end()
	a := &answerer{mux: mux, ctx: ctx, running: map[uint64]context.CancelFunc{}}
	defer a.crew.Dismiss()
	a.answers = newFrameQueue(ctx)
	control.Flush()
	writer.Go(func() { io.Copy(&streamWriter{w: w}, a.answers) }) // after a failure the caller hears nothing, and hangs up
	readFrames(stallingBody{req.Body, control}, a.take)
}

// take serves freight in its order, and each other call on a goroutine of its own.
func (a *answerer) take(frame []byte) error {
	q, err := parseRequest(frame)
	if err != nil {
		return err
	}
	if _, borrows := a.mux.borrowers.Load(q.method); !borrows || q.number != freightNumber {
		q.body = bytes.Clone(q.body)
	}
	switch {
	case q.number == freightNumber:
		a.mux.answer(a.ctx, q)
	case q.method == "":
		a.end(q.number)
	default:
		ctx := a.begin(q.number)
		a.crew.Go(func() {
			answer := a.mux.answer(ctx, q)
			a.end(q.number)
			a.answers.add(answer.append)
		})
	}
	return nil
}

func (a *answerer) begin(number uint64) context.Context {
	ctx, cancel := context.WithCancel(a.ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.running[number] = cancel
	return ctx
}

func (a *answerer) end(number uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if cancel := a.running[number]; cancel != nil {
		cancel()
		delete(a.running, number)
	}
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
	used    bool     // since closeIfIdle last looked; the Client's lock guards it
}

// A lane names a pipeline. Each kind of freight has its own, so that it holds up nothing else.
type lane struct{ address, freight string }

// Pipelined returns the cheapest way to a node for many small calls. A long call holds up those behind it.
func (p *Client) Pipelined(address string) Send {
	return func(ctx context.Context, method string, body []byte) ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		a, err := p.pipelineIn(lane{address: address}).call(ctx, method, body)
		if err == nil && a.code != 0 {
			return nil, errorFrom(address, a.code, a.body)
		}
		return a.body, err
	}
}

// Freight returns a way to a node for calls that have no answer, and may be lost. It waits for nothing.
func (p *Client) Freight(address string) Send {
	return func(_ context.Context, method string, body []byte) ([]byte, error) {
		l := p.pipelineIn(lane{address, method})
		if l.calls.size() > maxFreight {
			return nil, errFreightDropped
		}
		l.calls.add((&request{number: freightNumber, method: method, body: body}).append)
		return nil, nil
	}
}

// pipelineIn opens a pipeline, unless the lane has one that works. It does not wait.
func (p *Client) pipelineIn(name lane) *pipeline {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.pipelines[name]; l != nil && l.ctx.Err() == nil {
		l.used = true
		return l
	}
	ctx, fail := context.WithCancelCause(p.open)
	l := &pipeline{ctx: ctx, calls: newFrameQueue(ctx), used: true}
	p.pipelines[name] = l
	go p.closeIfIdle(name, l, fail)
	go func() {
		// net/http reports no failure while it waits for more of the body.
		opening := time.AfterFunc(StallTimeout, func() { fail(context.DeadlineExceeded) })
		answers, err := route{p.pipes, name.address}.post(ctx, pipelineMethod, l.calls)
		opening.Stop()
		if err == nil {
			defer answers.Close()
			err = readFrames(answers, l.take)
		}
		fail(err)
	}()
	return l
}

// closeIfIdle also forgets the pipeline once it has ended.
func (p *Client) closeIfIdle(name lane, l *pipeline, end context.CancelCauseFunc) {
	for ; l.ctx.Err() == nil; when.Sleep(l.ctx, closeIdleAfter) {
		p.mu.Lock()
		for range l.waiting.Range {
			l.used = true
			break
		}
		if !l.used {
			end(nil)
		}
		l.used = false
		p.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pipelines[name] == l {
		delete(p.pipelines, name)
	}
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
		a.body = bytes.Clone(a.body)
		answered.(chan response) <- a
	}
	return err
}
