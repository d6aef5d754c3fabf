package child

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
)

// A Group is processes that stand or fall together. Its context ends when one of them does, and
// they all stop when it ends.
type Group struct {
	context.Context
	fail    context.CancelCauseFunc
	running sync.WaitGroup
}

// NewGroup returns a group that also ends with ctx.
func NewGroup(ctx context.Context) *Group {
	g := new(Group)
	g.Context, g.fail = context.WithCancelCause(ctx)
	return g
}

// Start starts a process, and gives each line of its output to a function.
func (g *Group) Start(p *Process, each func(line string)) error {
	output, end := io.Pipe()
	p.Output = end
	if err := p.Start(); err != nil {
		return err
	}
	context.AfterFunc(g, func() { p.Stop() })
	go func() { end.CloseWithError(p.Wait(context.Background())) }()
	g.running.Go(func() {
		last := ""
		lines := bufio.NewScanner(output)
		for lines.Scan() {
			last = lines.Text()
			each(last)
		}
		g.fail(errors.Join(fmt.Errorf("%s has stopped: %s", filepath.Base(p.Path), last), lines.Err()))
		io.Copy(io.Discard, output) // if it was a long line that ended the scan
	})
	return nil
}

// Stop returns once all have gone.
func (g *Group) Stop() {
	g.fail(nil)
	g.running.Wait()
}
