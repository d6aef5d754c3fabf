package remote

// An HTTP request costs a desk more than filing a reply does. So the slower a desk is, the further apart one editor's
// requests leave, and the submissions that wait meanwhile share the next. The desk serves them side by side,
// each as if it had come alone, and sends a line as each is done. So a conversation that must wait holds up no other.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/stack"
	"example.org/wick/internal/base/wire"
	"example.org/wick/lanternpost/desk/screens"
)

const (
	// submitEach names the call that has several submissions.
	submitEach = "SubmitEach"
	// Requests leave apart by one in gapShare of the time that a desk takes, or asks its editor to wait, up to longestGap.
	// That time is a mean over about meanOver answers.
	gapShare   = 8
	longestGap = 100 * time.Millisecond
	meanOver   = 8
	// A queue is forgotten once no request has left it for forgetAfter.
	forgetAfter = time.Minute
	// A request takes no more submissions once it has maxShared, or sharedBytes.
	maxShared   = 64
	sharedBytes = 128 << 10
	// flushAfter lets the answers that one commit brings share a write.
	flushAfter = 2 * time.Millisecond
)

// A numbered answer is to the submission at that place, counted from 1. One with no number is to the whole request.
type numbered struct {
	Number int `json:",omitempty"`
	answer[[]int]
}

// A queueName is a desk, and who calls it.
type queueName struct{ desk, token, ticket string }

// A queue has the submissions that are to share the next request.
type queue struct {
	waiting []*submission
	size    int
	gap     time.Duration
	left    time.Time   // when the last request did
	timer   *time.Timer // for the next request, or if none waits, for the queue's end
}

type submission struct {
	ctx     context.Context
	packed  []byte
	outcome chan outcome // has room for one
}

type outcome struct {
	positions []int
	err       error
}

// SubmitTo is one try of Submit, at one desk, for messages that have no file. The error is a [screens.Problem] only if the desk has answered.
func (c *Client) SubmitTo(ctx context.Context, desk string, s screens.Submission) ([]int, error) {
	caller := screens.CallerOf(ctx)
	call := &submission{ctx, packSubmission(s), make(chan outcome, 1)}
	began := time.Now()
	q := c.enqueue(queueName{desk, caller.Token, caller.Ticket}, call)
	select {
	case o := <-call.outcome:
		gap := min((time.Since(began)+screens.RetryAfter(o.err))/gapShare, longestGap)
		c.mu.Lock()
		defer c.mu.Unlock()
		q.gap += (gap - q.gap) / meanOver
		return o.positions, o.err
	case <-ctx.Done():
		return nil, stalledOr(ctx, ctx.Err())
	}
}

func (c *Client) enqueue(name queueName, call *submission) *queue {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queues[name]
	if q == nil {
		q = new(queue)
		q.timer = time.AfterFunc(forgetAfter, func() { c.attend(name, q) })
		c.queues[name] = q
	}
	if q.size+len(call.packed) > sharedBytes {
		c.release(name, q)
	}
	q.waiting = append(q.waiting, call)
	q.size += len(call.packed)
	if wait := time.Until(q.left.Add(q.gap)); wait <= 0 || len(q.waiting) == maxShared {
		c.release(name, q)
	} else {
		q.timer.Reset(wait)
	}
	return q
}

// attend is what a queue's timer does.
func (c *Client) attend(name queueName, q *queue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(q.waiting) > 0 {
		c.release(name, q)
	} else if time.Since(q.left) >= forgetAfter && c.queues[name] == q {
		delete(c.queues, name)
	}
}

// release has those that wait leave, unless their callers have gone. It needs the lock.
func (c *Client) release(name queueName, q *queue) {
	calls := slices.DeleteFunc(q.waiting, func(call *submission) bool { return call.ctx.Err() != nil })
	q.waiting = nil
	q.size = 0
	q.left = time.Now()
	q.timer.Reset(forgetAfter)
	if len(calls) == 0 {
		return
	}
	go func() {
		err := c.exchange(name.desk, calls)
		for _, call := range calls {
			if call != nil {
				call.outcome <- outcome{err: err}
			}
		}
	}()
}

// exchange makes one request. It puts nil in the place of each submission that it has answered, and fails if it leaves any other.
func (c *Client) exchange(desk string, calls []*submission) error {
	ctx, watchdog, cancel := watched(context.WithoutCancel(calls[0].ctx), submit.limit)
	defer cancel()
	var body []byte
	var wanted atomic.Int64 // once nobody waits, the desk is to drop what is left
	wanted.Store(int64(len(calls)))
	abandon := func() {
		if wanted.Add(-1) == 0 {
			cancel()
		}
	}
	unwatch := make([]func() bool, len(calls))
	for i, call := range calls {
		body = append(body, call.packed...)
		unwatch[i] = context.AfterFunc(call.ctx, abandon)
		defer unwatch[i]()
	}
	name := submitEach
	if len(calls) == 1 {
		name = submit.name
		body, _ = json.Marshal(unpackSubmission(wire.NewReader(body))) // plain structs always encode
	}
	response, err := c.post(ctx, desk, name, bytes.NewReader(body))
	if err != nil {
		return stalledOr(ctx, err)
	}
	defer response.Body.Close()
	watchdog.body = response.Body
	decoder := json.NewDecoder(io.LimitReader(watchdog, largestAnswer))
	for left := len(calls); left > 0; left-- {
		var a numbered
		if err := decoder.Decode(&a); err != nil {
			return stalledOr(ctx, err)
		}
		positions, err := a.open()
		switch {
		case len(calls) == 1:
			a.Number = 1
		case a.Number == 0 && err != nil && !screens.Untold(err):
			return err
		case a.Number < 1 || a.Number > len(calls) || calls[a.Number-1] == nil:
			return fmt.Errorf("a desk answered for submission %d, which awaited no answer", a.Number)
		}
		if left == 1 {
			io.CopyN(io.Discard, watchdog, 2) // a connection is used again only after the body's end
		}
		if unwatch[a.Number-1]() {
			abandon()
		}
		calls[a.Number-1].outcome <- outcome{positions, err}
		calls[a.Number-1] = nil
	}
	return nil
}

// submitEach serves none of the submissions unless it can read them all.
func (h handler) submitEach(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := within(r.Context(), submit.limit)
	defer cancel()
	all, err := h.readEach(w, r)
	if err != nil {
		reply(w, any(nil), err)
		return
	}
	answers := make(chan numbered, len(all))
	for i, s := range all {
		go func() {
			stack.Grow()
			answers <- h.submitOne(ctx, i+1, s)
		}()
	}
	w.Header().Set("Content-Type", answerType)
	encoder := json.NewEncoder(w)
	var flush <-chan time.Time
	for left := len(all); left > 0; {
		select {
		case a := <-answers:
			encoder.Encode(a) // it fails only if the client has gone
			left--
			if flush == nil {
				flush = time.After(flushAfter)
			}
		case <-flush:
			http.NewResponseController(w).Flush()
			flush = nil
		}
	}
}

// submitOne contains a panic, as net/http does for a request's own goroutine.
func (h handler) submitOne(ctx context.Context, number int, s screens.Submission) (a numbered) {
	defer func() {
		if cause := recover(); cause != nil {
			a = numbered{number, answerOf[[]int](nil, screens.Refusal(http.StatusServiceUnavailable, fmt.Sprintf("The desk met a bug, which you should report: %v.", cause)))}
		}
	}()
	return numbered{number, answerOf(h.store.Submit(ctx, s))}
}

func (h handler) readEach(w http.ResponseWriter, r *http.Request) (all []screens.Submission, err error) {
	text, err := h.read(w, r, submit.open)
	if err != nil {
		return nil, err
	}
	for in := wire.NewReader(text); in.More(); {
		s := unpackSubmission(in)
		if in.Err() != nil || len(all) == maxShared {
			return nil, errRequest
		}
		all = append(all, s)
	}
	return all, nil
}

// packSubmission has the texts follow the JSON as they are. Inside it they would be most of what a desk spends on reading it.
func packSubmission(s screens.Submission) []byte {
	var texts []byte
	s.Messages = slices.Clone(s.Messages)
	for i := range s.Messages {
		texts = wire.AppendBlob(texts, s.Messages[i].Text)
		s.Messages[i].Text = nil
	}
	rest, _ := json.Marshal(s) // plain structs always encode
	return append(wire.AppendBlob(nil, rest), texts...)
}

func unpackSubmission(in *wire.Reader) (s screens.Submission) {
	in.Require(json.Unmarshal(in.Blob(), &s) == nil)
	for i := range s.Messages {
		s.Messages[i].Text = in.Blob()
	}
	return s
}
