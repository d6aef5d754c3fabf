package newsroom

// A conversation begins without a word to the other cells, so that none that is down can hold it up.
// Two cells may therefore have one codename. Usually a source's first cell went down with its hello,
// and it moved on to another. Such twins are found afterwards, by comparing lists of IDs in memory.
// The one with the weaker claim is set apart, as a second beginning is within a cell, and keeps all
// that it has.
//
// Any number of nodes may do this at once, and late. A claim only ever grows stronger, and a session
// yields only if its own is still as it was when compared. So the strongest never yields.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// compareEvery is how often a node shows its new conversations to the other cells.
	compareEvery = time.Second
	// recountEvery is how often it shows them all again. That finds twins which began at the same
	// instant, and were each shown to a node that had yet to hear of the other.
	recountEvery = 10 * time.Minute
	// maxCompared is the most IDs in one question.
	maxCompared = 10_000
)

var twinsMethod = intake.Method[[]lanternpost.ID, []lanternpost.ID]("newsroom.twins")

// A census is this cell's conversations, as Watch has seen them.
type census struct {
	comparing sync.Mutex

	mu       sync.Mutex
	sessions map[wick.SessionID]lanternpost.ID
	holders  map[lanternpost.ID]int // how many of those sessions have each
	arrivals []lanternpost.ID       // in order, since the last recount
	shown    map[wick.Cell]int      // how many of the arrivals each cell has seen
}

func newCensus() *census {
	return &census{sessions: map[wick.SessionID]lanternpost.ID{}, holders: map[lanternpost.ID]int{}, shown: map[wick.Cell]int{}}
}

// note takes a session's latest head.
func (c *census) note(session wick.SessionID, h *head) {
	c.mu.Lock()
	defer c.mu.Unlock()
	holds := h.Stage == live || h.Stage == frozen
	before, held := c.sessions[session]
	if held && holds && before == h.ID {
		return
	}
	if held {
		delete(c.sessions, session)
		c.holders[before]--
		if c.holders[before] == 0 {
			delete(c.holders, before)
		}
	}
	if holds {
		c.sessions[session] = h.ID
		c.holders[h.ID]++
		c.arrivals = append(c.arrivals, h.ID)
	}
}

// among returns those of another cell's conversations that this cell seems to have too.
func (c *census) among(_ context.Context, ids []lanternpost.ID) ([]lanternpost.ID, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(ids, func(id lanternpost.ID) bool { return c.holders[id] == 0 }), nil
}

func (c *census) unshown(cell wick.Cell) []lanternpost.ID {
	c.mu.Lock()
	defer c.mu.Unlock()
	rest := c.arrivals[c.shown[cell]:]
	return rest[:min(len(rest), maxCompared)]
}

func (c *census) markShown(cell wick.Cell, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shown[cell] += count
}

func (c *census) recount() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrivals = slices.Collect(maps.Keys(c.holders))
	clear(c.shown)
}

// keepComparing looks for twins until ctx ends. Only one runs at a time.
func (n *Newsroom) keepComparing(ctx context.Context) {
	n.census.comparing.Lock()
	defer n.census.comparing.Unlock()
	recounted := time.Now()
	for sleep(ctx, compareEvery) == nil {
		if time.Since(recounted) > recountEvery {
			n.census.recount()
			recounted = time.Now()
		}
		var cells sync.WaitGroup
		for _, cell := range n.cells.Others() {
			cells.Go(func() { n.compareWith(ctx, cell) })
		}
		cells.Wait()
	}
}

// compareWith shows a cell the next conversations that it has not seen. After a failure they are shown again.
func (n *Newsroom) compareWith(ctx context.Context, cell wick.Cell) {
	ids := n.census.unshown(cell)
	if len(ids) == 0 {
		return
	}
	twins, err := fanout.Ask(ctx, n.cells, cell, twinsMethod, ids, fanout.Patience)
	if err != nil {
		return
	}
	for _, id := range twins {
		err = errors.Join(err, n.partTwins(ctx, id, cell))
	}
	if err == nil {
		n.census.markShown(cell, len(ids))
	}
}

// partTwins sets apart whichever of this cell's conversation and another cell's has the weaker claim.
func (n *Newsroom) partTwins(ctx context.Context, id lanternpost.ID, cell wick.Cell) error {
	ctx, cancel := context.WithTimeout(ctx, locatePatience)
	defer cancel()
	ours, err := n.claimHere(ctx, id)
	if err != nil || ours == nil {
		return err
	}
	theirs, err := fanout.Ask(ctx, n.cells, cell, claimMethod, id, fanout.Patience)
	if err != nil || theirs == nil {
		return err
	}
	weaker := ours
	if ours.beats(theirs) {
		weaker = theirs
	}
	_, err = yieldMethod.Ask(ctx, n.node, weaker.Session.Cell(), yielding{id, *weaker})
	return err
}

// A yielding asks a cell to give up a claim.
type yielding struct {
	ID    lanternpost.ID
	Claim claim
}

var yieldMethod = intake.Method[yielding, fanout.None]("newsroom.yield")

// yieldHere gives a session a line of its own, has it yield, and takes it out of the codename's line.
// If the last step is lost, whoever next finds the session there takes it out.
func (n *Newsroom) yieldHere(ctx context.Context, y yielding) (none fanout.None, err error) {
	session := y.Claim.Session
	if err := n.lineApart(ctx, session); err != nil {
		return none, err
	}
	_, err = n.call(ctx, session, request{Op: opYield, ID: y.ID, Used: y.Claim.Used})
	if err != nil {
		return none, err
	}
	return none, n.leave(ctx, y.ID, session)
}

// yield sets a live session apart, unless its claim has grown stronger than the one that lost.
func (s *step) yield(id lanternpost.ID, used bool) error {
	if s.ID != id {
		return nil // it has yielded already
	}
	if s.Stage != live || s.unsettled() {
		return errMoved
	}
	// What has arrived counts, even if the handler has been put off.
	if err := s.receive(); err != nil && !errors.Is(err, format.ErrMalformed) {
		return err
	}
	if s.used() != used {
		return errMoved
	}
	return s.setApart()
}
