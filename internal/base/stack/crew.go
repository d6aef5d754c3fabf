package stack

import "sync"

// maxIdle is about how many pieces of work wait for one commit in a surge.
const maxIdle = 256

// A Crew runs functions as the go statement does, but on goroutines that it keeps, whose stacks have grown already.
// It is ready for use when zero.
type Crew struct {
	mu        sync.Mutex
	idle      []chan func() // the last is the warmest
	dismissed bool
}

// Go has fn run, and never waits.
func (c *Crew) Go(fn func()) {
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.work(fn)
		return
	}
	next := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	next <- fn
}

func (c *Crew) work(fn func()) {
	for next := make(chan func(), 1); fn != nil; fn = <-next {
		fn()
		c.rest(next)
	}
}

func (c *Crew) rest(next chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismissed || len(c.idle) == maxIdle {
		close(next)
	} else {
		c.idle = append(c.idle, next)
	}
}

// Dismiss has each goroutine end once it is idle, now and later.
func (c *Crew) Dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, next := range c.idle {
		close(next)
	}
	c.idle = nil
	c.dismissed = true
}
