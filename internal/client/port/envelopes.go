package port

import (
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

// An envelope is a packet's header and keys, made ahead of its message.
type envelope struct {
	*sphinx.Envelope
	holds time.Duration
}

// envelopeBatch fills the eight lanes of the curve arithmetic, which makes a
// packet a third of the work.
const envelopeBatch = 4

// Envelopes are made in batches, and each is given out once. None is given for another view than its own, so paths are as
// uniform as if each were drawn at the last moment. Nothing in one depends on who takes it.
type Envelopes struct {
	Batch        int // the most that are made at once
	Destinations int // for how many some are kept

	mu    sync.Mutex
	piles []*pile // the oldest first
}

// A destination is a service's cell in one view.
type destination struct {
	view    *directory.View
	service [32]byte
	cell    uint8
}

// A pile is the unused envelopes for one destination.
type pile struct {
	to        destination
	envelopes []envelope
	batch     int // the size of the next
}

// toService returns the next envelope.
func (c *Client) toService(v *directory.View) (*envelope, error) {
	cell := c.destination(v)
	return c.cfg.Envelopes.take(destination{v, c.cfg.Service, cell.Number}, cell.LastHops)
}

func (e *Envelopes) take(to destination, lastHops []sphinx.Ref) (*envelope, error) {
	e.mu.Lock()
	p := e.pileFor(to)
	if len(p.envelopes) == 0 {
		count := p.batch
		p.batch = min(envelopeBatch*count, e.Batch)
		e.mu.Unlock()
		made, err := address(to.view, lastHops, count)
		if err != nil {
			return nil, err
		}
		e.mu.Lock()
		p.envelopes = append(made, p.envelopes...)
	}
	defer e.mu.Unlock()
	next := &p.envelopes[0]
	p.envelopes = p.envelopes[1:]
	return next, nil
}

func (e *Envelopes) pileFor(to destination) *pile {
	if at := slices.IndexFunc(e.piles, func(p *pile) bool { return p.to == to }); at >= 0 {
		return e.piles[at]
	}
	if len(e.piles) == e.Destinations {
		e.piles = slices.Delete(e.piles, 0, 1)
	}
	p := &pile{to: to, batch: 1} // views change in flurries, and a quiet source would waste the rest
	e.piles = append(e.piles, p)
	return p
}

// address returns count envelopes, each on a fresh path to one of lastHops.
func address(v *directory.View, lastHops []sphinx.Ref, count int) (_ []envelope, err error) {
	if len(lastHops) == 0 {
		return nil, errNoLastHop
	}
	paths := make([]sphinx.Path, count)
	for i := range paths {
		paths[i], err = mixnet.DrawPath(v, 0, lastHops[mixnet.Rand.IntN(len(lastHops))])
		if err != nil {
			return nil, err
		}
	}
	made, err := sphinx.NewEnvelopes(paths)
	envelopes := make([]envelope, len(made))
	for i := range made {
		envelopes[i] = envelope{&made[i], paths[i].Holds()}
	}
	return envelopes, err
}
