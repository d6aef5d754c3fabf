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
	"example.org/wick/internal/service/store/archivelog"
)

const (
	// proceedMethod takes the addresses of the nodes that are off.
	proceedMethod peer.Method[[]string, peer.None] = "wick.proceed/2"
	// vouchMethod says that no restore has begun to replace these nodes. That can cease to be true, so no node keeps it for later.
	vouchMethod peer.Method[int64, Vouched] = "wick.vouch/1"

	// proceedFor is how long an operator's word holds: for a start and its elections.
	proceedFor = time.Minute
	// startPatience is how much of that the command may spend on waiting for nodes to start.
	startPatience = proceedFor / 2
	// clearPatience is how long sound archives may take to clear a lease.
	clearPatience = 10 * time.Second

	orProceed = "If that cannot be mended, see that each missing node is switched off, that no disk here was put back to a copy or a snapshot, " +
		"and that no restore has begun to replace these nodes. Then run `wick cluster proceed INTAKE_FILE`"
	// OrVouch is for a cell that has started, and so needs only that last part of the word.
	OrVouch = "If one cannot be mended, see that no restore has begun to replace these nodes. Then run `wick cluster proceed INTAKE_FILE`"
)

// ErrNoneWaits means that [Admin.Proceed] found nothing to do.
var ErrNoneWaits = errors.New("no node waits for this, so nothing was changed: see `wick cluster status`")

var errNoneAsked = errors.New("the nodes are down, still starting, or wait for something else, so nothing was changed: see `wick cluster status`")

var errWordTooOld = errors.New("the cell confirms nothing yet, since it heard the authorities so long after your word that a restore may have come between. " +
	"If none has begun, run this again")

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
	Lasted   time.Duration
	Confirms bool
}

func (s *Replica) vouch(_ context.Context, stretch int64) (Vouched, error) {
	if s.cfg.Vouch == nil {
		return Vouched{Confirms: true}, nil
	}
	return s.cfg.Vouch(stretch), nil
}

// askVouched vouches for a stretch, or only asks if that is zero. A node that does not answer confirms nothing.
func (a *Admin) askVouched(ctx context.Context, address string, stretch int64) Vouched {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	answer, err := vouchMethod.Ask(ctx, a.peers.Apart(address), stretch)
	if err != nil {
		return Vouched{}
	}
	return answer
}

// vouchFor reports whether a node confirms writes, with a word that was given at some time. If that came too early
// for the node's stretch, it fails once the archives have had their time to clear the lease.
func (a *Admin) vouchFor(ctx context.Context, address string, given time.Time) (confirms bool, _ error) {
	answer := a.askVouched(ctx, address, 0)
	age := archivelog.Between(given, time.Now())
	switch {
	case answer.Confirms:
		return true, nil
	case archivelog.WordCovers(age, answer.Lasted):
		return a.askVouched(ctx, address, answer.Stretch).Confirms, nil
	case answer.Lasted >= clearPatience:
		return false, errWordTooOld
	}
	return false, nil
}

// awaitAsking returns the nodes that wait to be told which others are off, or none if only the lease waits. One that is still
// starting may be silent, or not have said what it waits for, so only a leader that confirms shows that none will ask.
func (a *Admin) awaitAsking(ctx context.Context) (map[string]report, error) {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < startPatience; time.Sleep(2 * pollEvery) {
		reports := a.survey(ctx)
		if slices.ContainsFunc(inOrder(reports), func(r report) bool { return strings.Contains(r.Waiting, orProceed) }) {
			return reports, nil
		}
		if chief := leaderOf(0, reports); chief.Leader && chief.Waiting == "" {
			if a.askVouched(ctx, chief.Address, 0).Confirms {
				return nil, ErrNoneWaits
			}
			return nil, nil
		}
	}
	return nil, errNoneAsked
}

// Proceed gives the operator's word to the nodes that answer. It returns once their leader can confirm a write.
func (a *Admin) Proceed(ctx context.Context) error {
	given := time.Now()
	ctx, cancel := context.WithTimeout(ctx, proceedFor)
	defer cancel()
	reports, err := a.awaitAsking(ctx)
	if err != nil {
		return err
	}
	for address := range reports {
		off, _ := silentNodes(copiesOf(newestCluster(reports), reports), reports)
		// A node that is not yet upgraded cannot take the word. It need not, to follow a leader that has.
		if _, err := proceedMethod.Ask(ctx, a.peers.Apart(address), off); err != nil && !errors.Is(err, &peer.Error{Code: peer.NoMethod}) {
			return fmt.Errorf("telling %s: %w", address, err)
		}
	}
	for ; ctx.Err() == nil; time.Sleep(2 * pollEvery) {
		if chief := leaderOf(0, a.survey(ctx)); chief.Leader && chief.Waiting == "" {
			if confirms, err := a.vouchFor(ctx, chief.Address, given); confirms || err != nil {
				return err
			}
		}
	}
	return errors.New("the nodes were told, and still do not serve, or hear too few authorities: see `wick cluster status`")
}
