package lanternpost

// A newsroom may have several cells, and a returning source does not know which has its
// conversation. If it has picked another it is told which, and opens a session there in place of
// the first. Nothing is lost with the first, since a source cannot write until its history is back.
// It also moves, to any other, if the cell that it picked goes down before answering.
// A return makes at most one move of each kind. With constant pacing the connections stay, so none shows on the link.

import (
	"context"
	"time"

	"example.org/wick"
)

// farewell is how long a source waits for the wrong cell to hear that its seat is free: about two round trips.
const farewell = 3 * time.Second

// dial resumes the session in the folder, or opens one.
func (c *Conversation) dial(ctx context.Context) error {
	wc := c.cfg.Wick
	wc.Dir = sessionDir(c.cfg.Wick.Dir)
	if wc.Earlier != "" {
		wc.Earlier = sessionDir(wc.Earlier)
	}
	wc.Key = c.cfg.Secret.folderKey()
	wc.Returning = c.cfg.Return
	wc.Handle = func(tx *wick.Tx) error { return c.step(tx, nil) }
	wc.HandleEarly = true // the first step writes only the hello
	session, err := wick.Dial(ctx, c.address, wc)
	if err == nil {
		c.session.Store(session)
	}
	return err
}

// A move is the replacing of a session by one in another cell.
type move struct {
	to   *wick.Cell // nil if any will do
	done chan struct{}
	err  error // set before done is closed
}

// directed reports whether there has been a move, and the newsroom said where to.
func (m *move) directed() bool { return m != nil && m.to != nil }

func (c *Conversation) startMove(to *wick.Cell) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.move.Load()
	if c.closed || last.directed() || last != nil && to == nil {
		return
	}
	dialled := c.dialled
	if last != nil {
		dialled = last.done
	}
	m := &move{to: to, done: make(chan struct{})}
	c.move.Store(m)
	c.mover.Go(func() {
		defer close(m.done)
		<-dialled // a session's first steps may come before the dial that made it has returned
		m.err = c.moveTo(to)
	})
}

func (c *Conversation) moveTo(to *wick.Cell) error {
	from := c.Session()
	if from == nil {
		return wick.ErrClosed // Open has failed
	}
	ctx, cancel := context.WithTimeout(c.life, farewell)
	defer cancel()
	if to != nil {
		from.End(ctx) // if this fails, the cell frees the seat later
	}
	from.Close()
	if err := wick.Erase(sessionDir(c.cfg.Wick.Dir)); err != nil {
		return err
	}
	c.cfg.Return = true
	c.cfg.Wick.Cell = to
	return c.dial(c.life)
}

// withSession runs fn on the conversation's session, and again if that was replaced meanwhile.
func (c *Conversation) withSession(ctx context.Context, fn func(*wick.Session) error) error {
	for {
		m := c.move.Load()
		if m != nil {
			select {
			case <-m.done:
			case <-ctx.Done():
				return ctx.Err()
			}
			if m.err != nil {
				return m.err
			}
		}
		err := fn(c.Session())
		if err == nil || c.move.Load() == m {
			return err
		}
	}
}
