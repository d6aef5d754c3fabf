package stall

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// grace is how long a blocking call is waited for once its context has ended, so that only one that hangs outlasts its caller.
const grace = time.Second

// abandoned has as keys the blocking calls that are no longer waited for, and have not ended.
var abandoned sync.Map

type blockingCall struct {
	queue string
	ended chan struct{}
}

// Blocking makes a call that no context can end, such as one to a disk, and abandons it if ctx ends. The call may
// still take effect then. Later calls of the same queue wait for it, so they keep their order, and stuck threads do not pile up.
func Blocking[T any](ctx context.Context, queue string, call func() (T, error)) (T, error) {
	var none, result T
	for key := range abandoned.Range {
		if earlier := key.(*blockingCall); earlier.queue == queue && !earlier.await(ctx) {
			return none, fmt.Errorf("%s has hung, and has yet to answer: %w", queue, ctx.Err())
		}
	}
	var err error
	c := &blockingCall{queue, make(chan struct{})}
	go func() {
		defer close(c.ended)
		result, err = call()
	}()
	if c.await(ctx) {
		return result, err
	}
	briefly, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	if c.await(briefly) {
		return result, err
	}
	abandoned.Store(c, nil)
	go func() {
		<-c.ended
		abandoned.Delete(c)
	}()
	return none, fmt.Errorf("%s has hung: %w", queue, ctx.Err())
}

func (c *blockingCall) await(ctx context.Context) (ended bool) {
	select {
	case <-c.ended:
		return true
	case <-ctx.Done():
		return false
	}
}
