package replica

// Where no node and no archive can vouch for the disks at hand, an operator can. His word is that the nodes which do not answer
// are switched off, and that no disk of those which do has gone back. A node that was off cannot vouch for anyone afterwards, so
// the cell may go on without it, even if it is listed. model/list_test.go checks both halves.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/service/peer"
)

const (
	// proceedMethod takes the addresses of the nodes that are off.
	proceedMethod peer.Method[[]string, peer.None] = "wick.proceed/2"
	// vouchMethod says that no restore has replaced the cell. That can cease to be true, so no node keeps it for later.
	vouchMethod peer.Method[int64, Vouched] = "wick.vouch/1"

	// proceedFor is how long an operator's word holds: for a start and its elections.
	proceedFor = time.Minute
	// startPatience is how much of that the command may spend on waiting for nodes to start.
	startPatience = proceedFor / 2

	orProceed = "If that cannot be mended, see that each missing node is switched off, that no disk here was put back to a copy or a snapshot, " +
		"and that no restore has replaced the cell. Then run `wick cluster proceed INTAKE_FILE`"
)

// ErrNoneWaits means that [Admin.Proceed] found nothing to do.
var ErrNoneWaits = errors.New("no node waits for this, so nothing was changed: see `wick cluster status`")

var errNoneAsked = errors.New("the nodes are down, still starting, or wait for something else, so nothing was changed: see `wick cluster status`")

// An operatorsWord is what a node was last told by [Admin.Proceed].
type operatorsWord struct {
	mu    sync.Mutex
	given time.Time
	off   []string
}

func (w *operatorsWord) take(_ context.Context, off []string) (peer.None, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.given = time.Now()
	w.off = off
	return peer.None{}, nil
}

// covers reports whether the word still holds, and says that some nodes are off.
func (w *operatorsWord) covers(addresses ...string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	mayRun := func(address string) bool { return !slices.Contains(w.off, address) }
	return time.Since(w.given) < proceedFor && !slices.ContainsFunc(addresses, mayRun)
}

// coversStart reports whether the word is about this start: every node that is silent now was off then.
func (w *operatorsWord) coversStart(copies []report, reports map[string]report) bool {
	silent, _ := silentNodes(copies, reports)
	return w.covers(silent...)
}

// heardFrom ends the word once a node that was off has been switched on.
func (w *operatorsWord) heardFrom(address string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.Contains(w.off, address) {
		w.given = time.Time{}
	}
}

// Vouched is a node's answer to an operator who vouches for one stretch of its hearing the authorities.
type Vouched struct {
	Stretch  int64 // names the present one, for the operator's next call
	Confirms bool
}

func (s *Replica) vouch(_ context.Context, stretch int64) (Vouched, error) {
	if s.cfg.Vouch == nil {
		return Vouched{Confirms: true}, nil
	}
	return s.cfg.Vouch(stretch), nil
}

// vouchFor reports whether a node confirms writes. It vouches only for a stretch that had begun when it asked.
func (a *Admin) vouchFor(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	answer, err := vouchMethod.Ask(ctx, a.peers.Apart(address), 0)
	if err == nil && !answer.Confirms {
		answer, err = vouchMethod.Ask(ctx, a.peers.Apart(address), answer.Stretch)
	}
	return err == nil && answer.Confirms
}

// awaitAsking returns the reports once a node asks for the word. One that is still starting may be silent, or not have said
// what it waits for, so only a leader that serves shows that none will ask.
func (a *Admin) awaitAsking(ctx context.Context) (map[string]report, error) {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < startPatience; time.Sleep(2 * pollEvery) {
		reports := a.survey(ctx)
		if slices.ContainsFunc(inOrder(reports), func(r report) bool { return strings.Contains(r.Waiting, orProceed) }) {
			return reports, nil
		}
		if chief := leaderOf(0, reports); chief.Leader && chief.Waiting == "" {
			return nil, ErrNoneWaits
		}
	}
	return nil, errNoneAsked
}

// Proceed gives the operator's word to the nodes that answer. It returns once their leader can confirm a write.
func (a *Admin) Proceed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proceedFor)
	defer cancel()
	reports, err := a.awaitAsking(ctx)
	if err != nil {
		return err
	}
	off, _ := silentNodes(copiesOf(newestCluster(reports), reports), reports)
	for address := range reports {
		if _, err := proceedMethod.Ask(ctx, a.peers.Apart(address), off); err != nil {
			return fmt.Errorf("telling %s: %w", address, err)
		}
	}
	for ctx.Err() == nil {
		if chief := leaderOf(0, a.survey(ctx)); chief.Leader && chief.Waiting == "" && a.vouchFor(ctx, chief.Address) {
			return nil
		}
		time.Sleep(2 * pollEvery)
	}
	return errors.New("the nodes were told, and still do not serve, or hear too few authorities: see `wick cluster status`")
}
