// Package fanout puts one question to many of a newsroom's cells at once.
//
// It promises that a cell which is down holds up only the first few questions. A cell that has
// failed to answer counts as silent at once, until a probe in the background hears from it again.
// One that is only busy is not silent: a question waits for as long as its cell answers probes, up to a limit.
// A node that is itself short of processors waits longer for a probe.
package fanout

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/filing"
)

const (
	// Patience is how long a cell has for a question that takes a read or a commit: longer than an election.
	Patience = 2 * time.Second
	// busyPatience is how long it has if it answers probes meanwhile.
	busyPatience = 20 * time.Second
	// probeEvery is the pause between two probes of a silent cell.
	probeEvery = 200 * time.Millisecond
)

// None is a question or an answer that has nothing to say.
type None = struct{}

var probeMethod = intake.Method[None, None]("lanternpost.probe")

// Silence lists cells that did not answer, in order. As an error it means that they were needed.
type Silence = filing.Silence

// Cells is one node's way to all the cells.
type Cells struct {
	ctx  context.Context // ends the probes
	node *intake.Node

	mu     sync.Mutex
	silent map[wick.Cell]bool // each has a probe running; nil if it insists
}

// New has the node answer probes. Its own end with ctx.
func New(ctx context.Context, node *intake.Node) *Cells {
	c := &Cells{ctx: ctx, node: node, silent: map[wick.Cell]bool{}}
	probeMethod.Serve(node, func(ctx context.Context, _ None) (None, error) { return None{}, c.CheckMajority(ctx) })
	return c
}

// Insisting returns a way to the cells that asks even those that have been silent. It is for the rare
// question where taking a slow cell for a dead one does harm.
func (c *Cells) Insisting() *Cells { return &Cells{node: c.node} }

// CheckMajority fails if this node is cut off from most of its own cell, and so may be out of date.
func (c *Cells) CheckMajority(ctx context.Context) error {
	_, err := c.node.Get(ctx, "health")
	return err
}

// Others returns every cell but this node's own.
func (c *Cells) Others() (others []wick.Cell) {
	for _, info := range c.node.Cells() {
		if info.Cell != c.node.Cell() {
			others = append(others, info.Cell)
		}
	}
	return others
}

// All returns every cell, with this node's own first.
func (c *Cells) All() []wick.Cell { return append([]wick.Cell{c.node.Cell()}, c.Others()...) }

// Listed is [Cells.All] for a list, which must say what it leaves out. It also has the cells that the root has retired
// and that are down, but were never shown to be empty. [Gather] counts those as silent.
func (c *Cells) Listed() []wick.Cell {
	list := c.node.CellList()
	others := list.Lost
	for _, info := range list.Cells {
		if info.Cell != c.node.Cell() && !slices.Contains(others, info.Cell) {
			others = append(others, info.Cell)
		}
	}
	return append([]wick.Cell{c.node.Cell()}, others...)
}

// Several reports whether the newsroom has more than one cell.
func (c *Cells) Several() bool { return len(c.Others()) > 0 }

// An Answer is one cell's.
type Answer[Out any] struct {
	Cell  wick.Cell
	Value Out
	Err   error
}

// Ask asks one cell, which is silent once it has answered neither that nor a probe for as long as limit.
func Ask[In, Out any](ctx context.Context, c *Cells, cell wick.Cell, method intake.Method[In, Out], question In, limit time.Duration) (answer Out, err error) {
	if c.isSilent(cell) {
		return answer, Silence{cell}
	}
	limited, cancel := context.WithTimeout(ctx, max(limit, busyPatience))
	defer cancel()
	err = when.WhileAnswering(limited, limit, func(ctx context.Context) error { return c.probe(ctx, cell) }, func(ctx context.Context) (err error) {
		answer, err = method.Ask(ctx, c.node, cell, question)
		return err
	})
	if ctx.Err() != nil || !errors.Is(err, intake.ErrCellSilent) && !errors.Is(err, when.ErrSilent) {
		return answer, err
	}
	if limited.Err() == nil { // otherwise the cell works, and only this question is stuck
		c.noteSilent(cell)
	}
	return answer, Silence{cell}
}

// Start asks some cells side by side. The channel gets one answer from each, and need not be read to its end.
func Start[In, Out any](ctx context.Context, c *Cells, cells []wick.Cell, method intake.Method[In, Out], question In, limit time.Duration) <-chan Answer[Out] {
	answers := make(chan Answer[Out], len(cells))
	for _, cell := range cells {
		go func() {
			value, err := Ask(ctx, c, cell, method, question, limit)
			answers <- Answer[Out]{cell, value, err}
		}()
	}
	return answers
}

// Gather asks some cells side by side, and waits for all. One that fails in any way counts as silent.
func Gather[In, Out any](ctx context.Context, c *Cells, cells []wick.Cell, method intake.Method[In, Out], question In, limit time.Duration) (values []Out, silent Silence) {
	answers := Start(ctx, c, cells, method, question, limit)
	for range cells {
		a := <-answers
		if a.Err != nil {
			silent = append(silent, a.Cell)
		} else {
			values = append(values, a.Value)
		}
	}
	slices.Sort(silent)
	return values, silent
}

func (c *Cells) isSilent(cell wick.Cell) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.silent[cell]
}

func (c *Cells) noteSilent(cell wick.Cell) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silent != nil && !c.silent[cell] {
		c.silent[cell] = true
		go c.awaitReturn(cell)
	}
}

// awaitReturn probes a silent cell until it answers, or is no longer one of the newsroom's.
func (c *Cells) awaitReturn(cell wick.Cell) {
	for c.ctx.Err() == nil && !c.isBack(cell) {
		time.Sleep(probeEvery)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.silent, cell)
}

func (c *Cells) isBack(cell wick.Cell) bool {
	ctx, cancel := context.WithTimeout(c.ctx, busyPatience)
	defer cancel()
	probe := func(ctx context.Context) error { return c.probe(ctx, cell) }
	err := when.WhileAnswering(ctx, Patience, probe, probe)
	return err == nil || errors.Is(err, intake.ErrNoCell)
}

func (c *Cells) probe(ctx context.Context, cell wick.Cell) error {
	_, err := probeMethod.Ask(ctx, c.node, cell, None{})
	return err
}
