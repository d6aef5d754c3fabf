package lanternpost

// A newsroom may have several cells, and a returning source does not know which has its
// conversation. If it has picked another it is told which, and opens a session there in place of
// the first. Nothing is lost with the first, since a source cannot write until its history is back.
// It also moves, to any other, if the cell that it picked goes down before answering.
// Each of those happens at most once. Until it has been told where to go, it also leaves for the next cell whenever it has
// waited long, since its own may be cut off from that one. With constant pacing the connections stay, so no move shows on the link.

import (
	"context"
	"time"

	"example.org/wick"
)

// farewell is how long a source waits for the wrong cell to hear that its seat is free: about two round trips.
const farewell = 3 * time.Second

// firstPatience is how long a return waits in a cell that it was not sent to. That is more than twice what joining
// takes on slow disks. It grows by a quarter at each move, in case every cell is slower still.
var firstPatience = 40 * time.Second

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
		c.limitWait(session, c.patience)
	}
	return err
}

// limitWait has a return go on to the next cell, if it is still waiting after a time.
func (c *Conversation) limitWait(session *wick.Session, patience time.Duration) {
	leave := func(s *step) error {
		status := s.tx.Status()
		switch {
		case s.Stage != returning || s.Entries > 0 || s.over || c.move.Load().directed():
		case status.Gateways == 0 || status.NextCell == session.ID().Cell():
			c.limitWait(session, patience)
		default:
			s.Stage = stranded
			s.dirty = true
			s.tx.OnSaved(func() { c.startMove(&move{from: session, first: &status.NextCell}) })
		}
		return nil
	}
	time.AfterFunc(patience, func() {
		session.Update(c.life, func(tx *wick.Tx) error { return c.step(tx, leave) }) // it fails only if the session is closed
	})
}

// A move is the replacing of a session by one in another cell.
type move struct {
	from  *wick.Session
	to    *wick.Cell // nil if any will do
	first *wick.Cell // to be tried before any other, if not nil
	done  chan struct{}
	err   error // set before done is closed
}

// directed reports whether there has been a move, and the newsroom said where to.
func (m *move) directed() bool { return m != nil && m.to != nil }

func (c *Conversation) startMove(m *move) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.move.Load()
	if c.closed || last.directed() || last != nil && last.from == m.from {
		return
	}
	dialled := c.dialled
	if last != nil {
		dialled = last.done
	}
	m.done = make(chan struct{})
	c.move.Store(m)
	c.mover.Go(func() {
		defer close(m.done)
		<-dialled // a session's first steps may come before the dial that made it has returned
		m.err = c.makeMove(m)
	})
}

func (c *Conversation) makeMove(m *move) error {
	from := c.Session()
	if from == nil {
		return wick.ErrClosed // Open has failed
	}
	ctx, cancel := context.WithTimeout(c.life, farewell)
	defer cancel()
	if m.to != nil || m.first != nil {
		from.End(ctx) // if this fails, the cell frees the seat later
	}
	from.Close()
	if err := wick.Erase(sessionDir(c.cfg.Wick.Dir)); err != nil {
		return err
	}
	c.cfg.Return = true
	c.patience += c.patience / 4
	if m.first != nil { // it may be full, or go down meanwhile
		briefly, cancel := context.WithTimeout(c.life, c.patience)
		defer cancel()
		c.cfg.Wick.Cell = m.first
		if c.dial(briefly) == nil {
			return nil
		}
	}
	c.cfg.Wick.Cell = m.to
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
