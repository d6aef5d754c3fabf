package lanternpost

// A conversation has one folder, and one session at a time. A move replaces the session there, and keeps the records.
//
// A device that has been welcomed returns to that cell and shard. One that has only the codename tries the cells in
// the codename's own order, as its beginning did, so the first is usually right. Otherwise it is told where to go.
// Until it has been told, it leaves a cell that is down, and leaves for the next whenever it has waited long,
// since its own may be cut off from that one. With constant pacing the connections stay, so no move shows on the link.

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
)

// farewell is how long a source waits for the wrong cell to hear that its seat is free: about two round trips.
const farewell = 3 * time.Second

// firstPatience is how long a return waits in a cell that it was not sent to. That is more than twice what joining
// takes on slow disks. It grows by a quarter at each move, in case every cell is slower still.
var firstPatience = 40 * time.Second

func (c *Conversation) firstRoute() device.Route {
	return device.Route{Return: c.cfg.Return, Cell: (*uint8)(c.cfg.Wick.Cell), Guess: c.cfg.Return}
}

// resume takes up the session in the folder, or opens the one that is due. It is for whoever holds swap.
func (c *Conversation) resume(ctx context.Context) error {
	records, err := convert(c.cfg.Wick.Dir, c.cfg.Secret, nil, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return c.dial(ctx, c.firstRoute(), false)
	}
	if err != nil {
		return err
	}
	d, err := device.Load(records, c.veil)
	switch {
	case err != nil:
		return err
	case d.New():
		return c.dial(ctx, c.firstRoute(), false)
	}
	c.backlog.Store(backlogOf(d))
	return c.dial(ctx, d.Next, d.Stage == device.Leaving)
}

// dial is for whoever holds swap.
func (c *Conversation) dial(ctx context.Context, route device.Route, replace bool) error {
	wc := c.cfg.Wick
	wc.Dir = sessionDir(c.cfg.Wick.Dir)
	if wc.Earlier != "" {
		wc.Earlier = sessionDir(wc.Earlier)
	}
	wc.Key = c.cfg.Secret.folderKey()
	wc.Returning = route.Return
	wc.Replace = replace
	wc.Reader = false
	wc.Cell = (*wick.Cell)(route.Cell)
	wc.CellOrder = c.cfg.Secret.derive("cells")
	wc.Shard = (*wick.Shard)(route.Shard)
	if wc.Shard == nil {
		wc.Shard = new(wick.SessionID(c.cfg.Secret.ID()).Shard())
	}
	wc.Handle = func(tx *wick.Tx) error { return c.step(tx, nil) }
	wc.HandleEarly = true // the first step writes only the hello
	session, err := wick.Dial(ctx, c.address, wc)
	if err == nil {
		c.session.Store(session)
		c.limitWait(session, c.patience)
	}
	return err
}

// searching reports that a return has had no word from a cell which it has only picked.
func (s *step) searching() bool {
	st, _ := s.tx.Stream(wick.StreamID(s.Chat))
	picked := s.Next.Cell == nil || s.Next.Guess
	return s.Stage == device.Returning && picked && st.Received == 0 && !s.over
}

// limitWait has a session replaced, if after a time it is still waiting where that is in vain.
func (c *Conversation) limitWait(session *wick.Session, patience time.Duration) {
	look := func(s *step) error {
		if s.tx.Session() != session || s.Stage == device.Ready || s.Denied() || s.over {
			return nil
		}
		status := s.tx.Status()
		opening := s.Stage == device.Leaving && s.Next.Cell != nil
		switch {
		case s.Stale:
			s.leave(s.Next)
		case opening && (s.Next.Guess || s.retired(*s.Next.Cell)):
			s.leave(device.Route{Return: s.Next.Return})
		case s.searching() && status.Gateways > 0 && status.NextCell != session.ID().Cell():
			s.leave(device.Route{Return: true, Cell: new(uint8(status.NextCell)), Guess: true})
		default:
			c.limitWait(session, patience)
		}
		return nil
	}
	time.AfterFunc(patience, func() { c.update(c.life, look) }) // it fails only if the session is closed
}

func (s *step) retired(cell uint8) bool {
	return s.tx.Retired(wick.Cell(cell))
}

func (s *step) leave(next device.Route) {
	s.Leave(next)
	s.c.startMove(s.tx.Session())
}

// Reconnect replaces with a return a session that is over, or whose history is [Status.Unavailable] while no document is on its way. It leaves any other alone.
// It does not wait: see
// [Conversation.WaitReady]. What was on its way then goes on by itself, if the newsroom has the same conversation.
// The rest stays in the history as missing. A reconnection never begins a conversation.
// After [wick.ErrNotSaved] it takes up the folder again, as [Open] does.
func (c *Conversation) Reconnect(ctx context.Context) error {
	if err := c.reopen(ctx); err != nil {
		return err
	}
	return c.replace(ctx, func(s *step) error {
		lacksHistory := s.Stage == device.Ready && s.Gap != nil && s.Gap.Unavailable && len(s.Uploads) == 0
		if s.over || s.tx.Status().State == wick.Ending || lacksHistory {
			s.noteGone()
			s.Reconnect()
			s.c.startMove(s.tx.Session())
		}
		return nil
	})
}

// reopen begins a new run, if this one's session has stopped for want of a disk, or a move has left it with none.
func (c *Conversation) reopen(ctx context.Context) error {
	stopped := func() bool {
		err := c.Session().Update(ctx, func(*wick.Tx) error { return nil }) // Err would give only why it first ended
		return errors.Is(err, wick.ErrNotSaved) || errors.Is(err, wick.ErrClosed)
	}
	if !stopped() {
		return nil
	}
	c.swap.Lock()
	defer c.swap.Unlock()
	if !stopped() || c.life.Err() != nil {
		return nil
	}
	c.Session().Close()
	c.run = rand.Text()
	c.greeted.Store(false)
	err := c.resume(ctx)
	if c.life.Err() != nil { // Close may have missed this session
		c.Session().Close()
	}
	return err
}

// BeginAgain begins a conversation under a codename that has had [ErrUnknown], in the cell where it was before. Otherwise it does
// nothing. The codename then works again for anyone who has it, so leave this to the person. A void one gives [ErrVoid].
func (c *Conversation) BeginAgain(ctx context.Context) error {
	return c.replace(ctx, func(s *step) error { return s.BeginAgain() })
}

// replace runs a step, and waits for any move that it has begun.
func (c *Conversation) replace(ctx context.Context, fn func(*step) error) error {
	if err := c.update(ctx, fn); err != nil {
		return err
	}
	m := c.move.Load()
	if m == nil {
		return nil
	}
	select {
	case <-m.done:
		return m.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A move is the replacing of a session.
type move struct {
	from *wick.Session
	done chan struct{}
	err  error // set before done is closed
}

// leaves reports whether there is a move, and it is from that session.
func (m *move) leaves(session *wick.Session) bool { return m != nil && m.from == session }

// startMove is called within the step that leaves a session, so that nobody sees that session end before the move has begun.
func (c *Conversation) startMove(from *wick.Session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.move.Load().leaves(from) {
		return
	}
	m := &move{from: from, done: make(chan struct{})}
	c.move.Store(m)
	c.workers.Go(func() {
		m.err = c.makeMove(from)
		c.move.CompareAndSwap(m, nil)
		close(m.done)
	})
}

func (c *Conversation) makeMove(from *wick.Session) error {
	var route device.Route
	leaving := false
	err := c.update(c.life, func(s *step) error {
		leaving = s.Stage == device.Leaving // unless that step was dropped
		if s.Next.Cell != nil && s.retired(*s.Next.Cell) {
			s.Next = device.Route{Return: s.Next.Return}
		}
		route = s.Next
		return nil
	})
	if err != nil || !leaving {
		return err
	}
	if status := from.Status(); status.State == wick.Open && !status.Stranded {
		briefly, cancel := context.WithTimeout(c.life, farewell)
		defer cancel()
		from.End(briefly) // if this fails, the cell frees the seat later
	}
	c.swap.Lock()
	defer c.swap.Unlock()
	from.Close()
	if c.life.Err() != nil {
		return wick.ErrClosed
	}
	if route.Guess {
		c.patience += c.patience / 4
	}
	return c.dial(c.life, route, true)
}
