// Package archiver keeps a cell's log in its archives, and rebuilds a spool from it. The rules are package archivelog's,
// and this package has the clock and the I/O. The rules' numbers are those of journal/archive-log.md.
//
// It promises that:
//   - a recovered spool holds a state that the cell really had, with all that a barrier has confirmed;
//   - a cluster that a recovery has replaced, or whose disks are behind the log, confirms nothing, and stops for good;
//   - a write that no archive has is confirmed only under a lease, which a recovery outwaits;
//   - no write of a cell of several nodes waits for it, while that lease holds.
//
// A node's part is in these files:
//
//	archiver.go  start, check the spool against the archives, and stop
//	record.go    what each beat commits, and so what every node knows
//	run.go       as the leader, commit the beats
//	tail.go      and keep the changes between them
//	segments.go  store those in one archive, with snapshots
//	lane.go      confirm them
//	lag.go       tell every node whether that is in time
//	upkeep.go    read them back, and prune
//	reach.go     by way of the other nodes, if only they reach an archive
//	barrier.go   wait until they are stored
//	lease.go     confirm writes meanwhile, and store the last of them when the cell is replaced
//	memory.go    and let the machine vouch for a quick restart
//	archive.go   an archive's folder, with a limit on each request
//	recover.go   rebuild a spool, with replay.go
//	stopped.go   once the earlier cluster is proved to confirm no more
//	root.go      and ask the root for each key, on the operator's machine
package archiver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

const (
	// checkPatience is how long a starting node waits for an archive's word. A leader hears it later, if it comes.
	checkPatience = 5 * time.Second
	// pollEvery is how often a node that waits looks again.
	pollEvery = 100 * time.Millisecond
	// farewell lets the other nodes hear why the cell stops, before this one leaves them without a majority.
	farewell = 500 * time.Millisecond
)

// An Archiver is one node's part in its cell's log.
type Archiver struct {
	replica  *replica.Replica
	cfg      replica.Config
	archives []archive // none in a rehearsal
	origin   Origin
	checked  time.Time // when it started, if every archive answered then

	ctx     context.Context // ends with the replica, or with a refusal as its cause
	refuse  context.CancelCauseFunc
	running sync.WaitGroup

	run      atomic.Pointer[run] // nil unless this node leads
	reported lastReport
	metrics  metrics
	lease    lease
}

// Open returns once the archives that answer have no objection to the spool. ctx bounds only the wait.
func Open(ctx context.Context, r *replica.Replica) (*Archiver, error) {
	a := &Archiver{replica: r, cfg: r.Config(), metrics: newMetrics()}
	a.ctx, a.refuse = context.WithCancelCause(r.Context())
	rec, err := a.adopt(ctx)
	if err != nil {
		return nil, err
	}
	a.origin = rec.Origin
	a.lease.held.Last = recall(a.cfg, rec.History)
	if !a.origin.Rehearsal {
		a.archives, err = archivesOf(a.cfg, &a.metrics)
		if err != nil {
			return nil, err
		}
	}
	barrierMethod.Serve(a.cfg.Methods, a.serveBarrier)
	if len(a.archives) == 0 {
		return a, nil
	}
	began := time.Now()
	all, err := a.check(ctx, a.lease.held.Last)
	if err != nil {
		return nil, err
	}
	if all && r.Outdated() == nil {
		a.checked = began
		a.remember(rec.History)
	}
	runsMethod.Serve(a.cfg.Methods, func(context.Context, peer.None) (peer.None, error) { return peer.None{}, a.ctx.Err() })
	grantMethod.Serve(a.cfg.Methods, a.serveGrant)
	requestMethod.Serve(a.cfg.Methods, a.serveRequest)
	pruneMethod.Serve(a.cfg.Methods, a.servePrune)
	lagMethod.Serve(a.cfg.Methods, a.serveLag)
	a.running.Go(a.keepAskingLag)
	a.running.Go(a.keepLeading)
	a.running.Go(a.keepReading)
	a.running.Go(a.keepCleared)
	if err := a.awaitFirstConfirmation(ctx); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Close stops the archiver.
func (a *Archiver) Close() {
	a.refuse(nil)
	a.running.Wait()
}

// Origin says where the cluster's spool came from.
func (a *Archiver) Origin() Origin { return a.origin }

// Writes reports whether this node is the one that writes the log.
func (a *Archiver) Writes() bool { return a.run.Load() != nil }

// Done is closed when the archiver stops.
func (a *Archiver) Done() <-chan struct{} { return a.ctx.Done() }

// Refusal returns [archivelog.ErrSuperseded] or [archivelog.ErrBehind] once the node must not serve, and otherwise nil.
func (a *Archiver) Refusal() error {
	if err := context.Cause(a.ctx); isRefusal(err) {
		return err
	}
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, archivelog.ErrSuperseded) || errors.Is(err, archivelog.ErrBehind)
}

// check lists the archives, and then reads the record through a majority (rule 9). If the spool is not the cell's latest,
// it says so in the record, so that no node serves it again even while the archives are down.
func (a *Archiver) check(ctx context.Context, remembered time.Time) (allAnswered bool, _ error) {
	listings, allAnswered := a.listBriefly(ctx, remembered) // one that fails is empty, and objects to nothing
	var refusal error
	_, err := a.amend(ctx, func(rec *record) bool {
		for i, l := range listings {
			if err := rec.History.Check(l); err != nil {
				rec.Refusal = refusalOf(err, a.archives[i])
				refusal = rec.Refusal.err()
				return true
			}
		}
		return false
	})
	if refusal == nil {
		return allAnswered, err
	}
	if !a.replica.Lone() {
		sleep(ctx, farewell)
	}
	return allAnswered, refusal
}

// listBriefly takes when the machine remembers the lease to have been cleared, if it does. Once one archive has answered,
// the others may not use up the last of that [archivelog.ShortBreak], in which the node has yet to hear the authorities.
func (a *Archiver) listBriefly(ctx context.Context, remembered time.Time) (_ []archivelog.Listing, allAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	listings := make([]archivelog.Listing, len(a.archives))
	errs := make([]error, len(a.archives))
	var listing sync.WaitGroup
	for i, in := range a.archives {
		listing.Go(func() {
			listings[i], errs[i] = in.list(ctx, "")
			if errs[i] == nil && !remembered.IsZero() {
				time.AfterFunc(time.Until(remembered.Add(archivelog.ShortBreak-checkPatience)), cancel)
			}
		})
	}
	listing.Wait()
	return listings, errors.Join(errs...) == nil
}

// awaitFirstConfirmation keeps a recovered cluster from serving until some archive has it (rule 18).
func (a *Archiver) awaitFirstConfirmation(ctx context.Context) error {
	began := time.Now()
	for warned := false; ; {
		rec, _, err := a.read()
		if err != nil || rec.Claim == "" || rec.Kept != 0 {
			return err
		}
		if r := a.run.Load(); r != nil && r.kept() != 0 {
			return nil
		}
		if !warned && time.Since(began) > checkPatience {
			warned = true
			a.replica.Describe(func() int { return 0 }, a.awaitingArchive)
			a.cfg.Log.Warn("not serving yet", "waiting_for", "an archive to take the recovered spool", "trouble", a.Trouble())
		}
		if !sleep(ctx, pollEvery) || a.ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), a.Refusal(), a.replica.Ended(context.Background()))
		}
	}
}

// awaitingArchive is the verdict of a node that waits in awaitFirstConfirmation.
func (a *Archiver) awaitingArchive() health.Verdict {
	why := "no archive has taken the restored spool yet: see that one takes writes"
	if trouble := a.Trouble(); trouble != "" {
		why += " (" + trouble + ")"
	}
	return health.Verdict{{Kind: health.Starting, Why: why}}
}

// keepLeading makes a run whenever this node leads.
func (a *Archiver) keepLeading() {
	for a.ctx.Err() == nil {
		_, changed := a.replica.Leader()
		if a.replica.Leading() {
			err := a.lead()
			if isRefusal(err) {
				_, err = a.check(a.ctx, time.Time{}) // a leader that was deposed meets its successor's beats
			}
			if isRefusal(err) {
				a.refuse(err)
			}
			if err != nil && a.ctx.Err() == nil && a.replica.Leading() {
				a.cfg.Log.Warn("the log's writer starts again", "why", err)
			}
		}
		select {
		case <-changed:
		case <-time.After(archivelog.BeatEvery):
		case <-a.ctx.Done():
		}
	}
}

// keepReading has the machine remember each record, and stops the node once one has a refusal.
func (a *Archiver) keepReading() {
	for sleep(a.ctx, pollEvery*2) {
		rec, _, err := a.read()
		if err == nil {
			a.remember(rec.History)
		}
		if isRefusal(err) {
			if !a.replica.Lone() {
				sleep(a.ctx, farewell)
			}
			a.refuse(err)
		}
	}
}

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// signal wakes whoever waits on c, which has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

type metrics struct {
	requests *prometheus.CounterVec
	bytes    *prometheus.CounterVec
	troubles prometheus.Counter
}

func newMetrics() metrics {
	byVerb := func(name, help string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"verb"})
	}
	return metrics{
		requests: byVerb("wick_store_log_requests_total", "Requests that this node has made of the archives, for the cell's log."),
		bytes:    byVerb("wick_store_log_bytes_total", "Bytes of the cell's log that this node has put and got."),
		troubles: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "wick_store_log_troubles_total", Help: "Times that this node, as the leader, found an archive failing, or lacking part of the log.",
		}),
	}
}

// Register adds the log's metrics to r.
func (a *Archiver) Register(r prometheus.Registerer) {
	r.MustRegister(a.metrics.requests, a.metrics.bytes, a.metrics.troubles, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "wick_store_log_lag_seconds", Help: "How far the slowest archive's log trails the cell. It is zero on a node that does not lead.",
	}, func() float64 {
		if r := a.run.Load(); r != nil {
			return r.mostLag().Seconds()
		}
		return 0
	}))
}
