package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

var errUnwell = errors.New("not every node is serving well: see docs/deploy.md")

type statusCmd struct {
	clusterStatus
	// Lets new keys be installed while the bucket is down or the spool is full; there is no gain to measure. Off because green must
	// mean that all works. Use it in a script that waits for nodes to start, as install.sh does. See journal/sick-desks.md.
	Serving bool `help:"Pass over the troubles with which a node still serves, such as a full spool or a bucket that is down."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	if c.Serving {
		return c.printOnly(ctx, os.Stdout, health.Verdict.AgainstServing)
	}
	return c.clusterStatus.Run(ctx)
}

type clusterStatus struct{ intakeFile }

func (c *clusterStatus) Run(ctx context.Context) error { return c.print(ctx, os.Stdout) }

func (c *clusterStatus) print(ctx context.Context, w io.Writer) error {
	return c.printOnly(ctx, w, nil)
}

// printOnly counts every trouble if counts is nil.
func (c *clusterStatus) printOnly(ctx context.Context, w io.Writer, counts func(health.Verdict) health.Verdict) error {
	s, err := c.findService(ctx)
	if err != nil {
		return err
	}
	states := s.inspectAll(ctx)
	if counts != nil {
		for i := range states {
			states[i].keepOnly(counts)
		}
	}
	return cmp.Or(printCells(w, states), s.checkMembers(states))
}

// checkMembers fails if the file's own node is no member, or one of its peers runs and has been removed.
// Whoever wrote the file counts on their copies and their votes.
func (s *service) checkMembers(states []cellStatus) error {
	for _, state := range states {
		if !s.isOwn(state.Cell) || len(state.nodes) == 0 {
			continue
		}
		if !slices.ContainsFunc(state.nodes, func(n replica.NodeStatus) bool { return n.Address == s.cfg.Cluster && !n.Removed }) {
			return fmt.Errorf("this file's node, %s, is not in the cluster: let it join with `wick cluster add`, or ask on another", s.cfg.Cluster)
		}
		for _, n := range state.nodes {
			if n.Removed && n.Up && slices.Contains(s.cfg.Peers, n.Address) {
				return fmt.Errorf("%s has been removed, yet runs and is in peers: stop it, or let it join with `wick cluster add`", n.Address)
			}
		}
	}
	return nil
}

func printCells(w io.Writer, states []cellStatus) error {
	if len(states) == 1 {
		return states[0].printAlone(w)
	}
	var unwell error
	for i, state := range states {
		if i > 0 {
			fmt.Fprintln(w)
		}
		if !state.printAmongOthers(w) {
			unwell = errUnwell
		}
	}
	return unwell
}

// A cellStatus is what one cell's nodes say.
type cellStatus struct {
	cells.Cell
	nodes []replica.NodeStatus
	state *cells.State // nil if no node could say
	err   error        // why its nodes could not even be asked
}

// keepOnly drops the troubles that do not count.
func (c *cellStatus) keepOnly(counts func(health.Verdict) health.Verdict) {
	for i, node := range c.nodes {
		c.nodes[i].Verdict = counts(node.Verdict)
	}
}

func (s *service) inspectAll(ctx context.Context) []cellStatus {
	states := make([]cellStatus, len(s.cells))
	var wg sync.WaitGroup
	for i, cell := range s.cells {
		wg.Go(func() { states[i] = s.inspect(ctx, cell) })
	}
	wg.Wait()
	return states
}

func (s *service) inspect(ctx context.Context, cell cells.Cell) cellStatus {
	status := cellStatus{Cell: cell}
	if cell.Admission == directory.Retired {
		return status
	}
	status.err = s.withAdmin(cell, func(admin *replica.Admin) error {
		status.nodes = admin.Status(ctx)
		return nil
	})
	serving := func(n replica.NodeStatus) bool { return n.Up && n.Waiting == "" }
	if !slices.ContainsFunc(status.nodes, serving) {
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	state, err := ask(ctx, s, cell, cells.MethodState, peer.None{})
	if err == nil {
		status.state = &state
	}
	return status
}

// printAlone is for a service with one cell, whose operator need not know the word.
func (c cellStatus) printAlone(w io.Writer) error {
	if c.err != nil {
		return c.err
	}
	well := printNodes(w, c.nodes)
	c.printReaders(w)
	if c.Admission == directory.Closed {
		fmt.Fprintf(w, "New sessions are refused, until `wick cluster open` is run for cell %d.\n", c.Number)
	}
	if !well {
		return errUnwell
	}
	return nil
}

func (c cellStatus) printAmongOthers(w io.Writer) (well bool) {
	switch {
	case c.Admission == directory.Retired:
		fmt.Fprintf(w, "Cell %d: retired. Once `wick key show` says so too, take its nodes off the roster.\n", c.Number)
		return true
	case c.err != nil:
		fmt.Fprintf(w, "Cell %d: %v\n", c.Number, c.err)
		return false
	case c.state == nil:
		fmt.Fprintf(w, "Cell %d: not serving\n", c.Number)
	default:
		fmt.Fprintf(w, "Cell %d: %v, %d sessions\n", c.Number, c.state.Admission, c.state.Sessions)
		c.printReaders(w)
	}
	return printNodes(w, c.nodes) && c.state != nil
}

func (c cellStatus) printReaders(w io.Writer) {
	if c.state != nil && c.state.Readers > 0 {
		fmt.Fprintf(w, "Readers: about %d\n", c.state.Readers)
	}
}

func printNodes(w io.Writer, nodes []replica.NodeStatus) (well bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSHARDS\tLOG\tRELEASE\tSPOOL\tSTATE")
	well = true
	for _, n := range nodes {
		if !printNode(table, n) {
			well = false
		}
	}
	table.Flush()
	printSilences(w, nodes)
	for _, n := range nodes {
		if n.SetAside > 0 {
			fmt.Fprintf(w, "The node at %s keeps earlier data in %d set-aside folders. They keep what has been deleted since. Once you know that nothing is missing, add .erase to their names, and the node overwrites them.\n", n.Address, n.SetAside)
		}
	}
	return well
}

// printSilences says how fresh the table's word on the mix network is, since a cut is a trouble only once it has lasted.
func printSilences(w io.Writer, nodes []replica.NodeStatus) {
	var heard []string
	for _, n := range nodes {
		if n.Silence != nil {
			heard = append(heard, fmt.Sprintf("%.0f s ago by %s", n.Silence.Seconds(), n.Address))
		}
	}
	if len(heard) > 0 {
		fmt.Fprintf(w, "The mix network was last heard %s.\n", strings.Join(heard, ", "))
	}
}

func printNode(table io.Writer, n replica.NodeStatus) (well bool) {
	switch {
	case n.Removed:
		fmt.Fprintf(table, "%s\t-\t-\t-\t-\tremoved: stop it, or add it again\n", n.Address)
		return true
	case !n.Up && n.Invited:
		fmt.Fprintf(table, "%s\t-\t-\t-\t-\tinvited: start it or remove it, or the others will wait for it after a power cut\n", n.Address)
		return false
	case !n.Up:
		fmt.Fprintf(table, "%s\t-\t-\t-\t-\tno answer\n", n.Address)
		return false
	case n.Waiting != "":
		fmt.Fprintf(table, "%s\t-\t%d\t%s\t-\twaiting for %s\n", n.Address, n.Commit, n.Release, n.Waiting)
		return false
	}
	fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%d of %d MiB\t%s\n", n.Address, n.Shards, n.Commit, n.Release, n.Used>>20, n.Cap>>20, stateOf(n))
	return len(n.Verdict) == 0
}

// stateOf describes a node that is up, and waits for nothing.
func stateOf(n replica.NodeStatus) string {
	var troubles []string
	serves := true
	for _, t := range n.Verdict {
		troubles = append(troubles, t.String())
		serves = serves && t.Serves()
	}
	said := strings.Join(troubles, "; and ")
	if !serves {
		return said
	}
	state := "serving"
	if n.Leader {
		state += ", leader"
	}
	if said != "" {
		state += ", but " + said
	}
	return state
}
