package lab

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/service/store/replica"
)

// electionPatience is how long a fault on a leader waits for there to be one.
const electionPatience = 5 * time.Second

// An umpire settles the undecided strikes, each once and at its time, so that the hosts, the nodes and
// the record agree on who was struck. The chief keeps it.
type umpire struct {
	layout  *Layout
	strikes []scenario.Strike // by number; Nodes are the targets once decided is closed
	decided []chan struct{}
}

func newUmpire(l *Layout) *umpire {
	u := &umpire{layout: l}
	for _, s := range l.Strikes {
		if s.Undecided {
			u.strikes = append(u.strikes, s)
			u.decided = append(u.decided, make(chan struct{}))
		}
	}
	return u
}

func (u *umpire) addRoutes(mux *http.ServeMux) {
	route(mux, "/targets", func(ctx context.Context, number int) ([]string, error) {
		if number < 0 || number >= len(u.strikes) {
			return nil, fmt.Errorf("there is no undecided strike %d", number)
		}
		select {
		case <-u.decided[number]:
			return u.strikes[number].Nodes, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
}

func (u *umpire) run(ctx context.Context, zero time.Time) {
	for i := range u.strikes {
		s := &u.strikes[i]
		if !sleepUntil(ctx, zero.Add(s.At)) {
			return
		}
		var leaders []string
		if s.Target == scenario.Leader {
			leaders = u.leaders(ctx)
		}
		s.Nodes = s.Decide(u.strikes[:i], leaders)
		close(u.decided[i])
	}
}

// leaders asks every cell who leads it.
func (u *umpire) leaders(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, electionPatience)
	defer cancel()
	cells := u.layout.cells()
	leaders := make([][]string, len(cells))
	var all sync.WaitGroup
	for i, cell := range cells {
		all.Go(func() {
			var err error
			leaders[i], err = u.layout.leadersOf(ctx, cell)
			if err != nil {
				slog.Error("a cell has no leader to strike", "cell", i, "error", err)
			}
		})
	}
	all.Wait()
	return slices.Concat(leaders...)
}

// admin returns an operator's hold on the cell of an intake node.
func (l *Layout) admin(p Process) (*replica.Admin, error) {
	spool, err := spoolconfig.Of(l.intakeConfig(p, ""))
	if err != nil {
		return nil, err
	}
	return replica.NewAdmin(spool)
}

// leadersOf asks as `wick cluster status` does. A node that is cut off may still think that it leads, so there can be two.
func (l *Layout) leadersOf(ctx context.Context, cell []Process) (names []string, err error) {
	if len(cell) == 1 {
		return []string{cell[0].Name}, nil
	}
	admin, err := l.admin(cell[0])
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	owners := l.owners()
	for {
		for _, node := range admin.Status(ctx) {
			if node.Leader {
				names = append(names, owners[node.Address])
			}
		}
		if names != nil {
			return names, nil
		}
		if !sleep(ctx, retryPause) {
			return nil, ctx.Err()
		}
	}
}

// targets names whom a strike hits. For an undecided one it waits until the umpire has said, or ctx ends.
func (l *Layout) targets(ctx context.Context, s *scenario.Strike) (names []string) {
	if !s.Undecided {
		return s.Nodes
	}
	for l.askBoard(ctx, chief, "/targets", s.Number, &names) != nil && sleep(ctx, retryPause) {
	}
	return names
}

// hits returns the test of whether a strike that has begun is on one node.
func (l *Layout) hits(ctx context.Context, name string) func(*scenario.Strike) bool {
	return func(s *scenario.Strike) bool { return slices.Contains(l.targets(ctx, s), name) }
}
