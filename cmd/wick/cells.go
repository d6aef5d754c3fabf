package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

const (
	// askTimeout is how long a node has for a question that takes it no work.
	askTimeout = 3 * time.Second
	// orderTimeout covers a service that moves its last entries out of a cell that is being retired.
	orderTimeout = 5 * time.Minute
)

// A service is all the cells behind one address, as found through one node's file.
type service struct {
	cfg   intake.Config
	cells cells.List // just the node's own, if it knows of no other
	// unconfirmed says why there may be more, to a backup that still saves these.
	unconfirmed error
}

func (f intakeFile) findService(ctx context.Context) (*service, error) {
	cfg, err := intake.LoadConfig(f.Config)
	if err != nil {
		return nil, err
	}
	s := &service{cfg: cfg}
	if err := s.askForCells(ctx); err != nil {
		return nil, err
	}
	if len(s.cells) == 0 {
		s.cells = cells.Load(cfg.Dir)
	}
	if _, listed := s.cells.Find(uint8(cfg.Cell)); !listed {
		s.cells = append(s.cells, s.own())
	}
	return s, nil
}

// askForCells asks all the nodes of the file's own cell. It prefers a list in which some node works,
// since that is from the view, and a node that waits to start has only what it remembers.
func (s *service) askForCells(ctx context.Context) error {
	own, err := s.spool(s.own())
	if err != nil {
		return err
	}
	client, err := replica.NewClient(own)
	if err != nil {
		return err
	}
	remote := peer.NewRemote(client)
	defer remote.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, address := range addressesOf(own) {
		wg.Go(func() {
			list, err := cells.MethodList.Ask(ctx, remote.Any([]string{address}), peer.None{})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if list.Live() || len(s.cells) == 0 {
				s.cells = list
			}
			if list.Live() {
				cancel()
			}
		})
	}
	wg.Wait()
	return nil
}

func addressesOf(spool store.Config) []string {
	if spool.Address == "" {
		return nil
	}
	return append([]string{spool.Address}, spool.Peers...)
}

func (s *service) own() cells.Cell { return cells.Cell{Number: uint8(s.cfg.Cell)} }

func (s *service) isOwn(cell cells.Cell) bool { return api.Cell(cell.Number) == s.cfg.Cell }

// spool returns the key and the addresses by which a cell is reached.
func (s *service) spool(cell cells.Cell) (store.Config, error) {
	return spoolconfig.OfCell(s.cfg, cell)
}

func (s *service) withAdmin(cell cells.Cell, use func(*replica.Admin) error) error {
	spool, err := s.spool(cell)
	if err != nil {
		return err
	}
	admin, err := replica.NewAdmin(spool)
	if err != nil {
		return err
	}
	defer admin.Close()
	return use(admin)
}

// ask makes a request of some live node of a cell.
func ask[In, Out any](ctx context.Context, s *service, cell cells.Cell, method peer.Method[In, Out], in In) (Out, error) {
	return askBy(ctx, s, cell, (*peer.Remote).Any, method, in)
}

// A way chooses among a cell's nodes.
type way func(r *peer.Remote, addresses []string) peer.Send

func askBy[In, Out any](ctx context.Context, s *service, cell cells.Cell, by way, method peer.Method[In, Out], in In) (out Out, err error) {
	spool, err := s.spool(cell)
	if err != nil {
		return out, err
	}
	client, err := replica.NewClient(spool)
	if err != nil {
		return out, err
	}
	defer client.Close()
	return method.Ask(ctx, by(peer.NewRemote(client), addressesOf(spool)), in)
}

// cellOrder is the arguments of the commands that change a cell's admission.
type cellOrder struct {
	intakeFile
	Cell uint8 `arg:"" help:"The cell's number. It need not be the file's own."`
}

func (c cellOrder) give(ctx context.Context, order directory.Admission, done string) error {
	s, err := c.findService(ctx)
	if err != nil {
		return err
	}
	cell, found := s.cells.Find(c.Cell)
	if !found {
		return fmt.Errorf("this node knows of no cell %d: see `wick cluster status`", c.Cell)
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	if _, err := askBy(ctx, s, cell, (*peer.Remote).One, cells.MethodAdmit, order); err != nil {
		return fmt.Errorf("cell %d: %w", c.Cell, err)
	}
	fmt.Printf("Cell %d is %v. %s\n", c.Cell, order, done)
	return nil
}

type clusterClose struct{ cellOrder }

func (c *clusterClose) Run(ctx context.Context) error {
	return c.give(ctx, directory.Closed, "Its sessions go on, and newcomers go to any cell that is open.")
}

type clusterOpen struct{ cellOrder }

func (c *clusterOpen) Run(ctx context.Context) error {
	return c.give(ctx, directory.Open, "It takes its share of newcomers.")
}

type clusterRetire struct{ cellOrder }

func (c *clusterRetire) Run(ctx context.Context) error {
	return c.give(ctx, directory.Retired,
		"It holds nothing. Have the root say so, with `wick key cells --retire`. Then take its nodes off the authorities' roster, stop them, and erase their spools and their copies of the service's key.")
}
