package newsroom

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
)

const (
	// A working archive is written to this often, and a failing one every maxRetry.
	probeEvery = time.Minute
	// readEvery is how often it is read, with no more patience than an editor's reading has.
	readEvery = 5 * time.Second
)

var (
	errForgetful = errors.New("it gave back other bytes than it was given")
	errNotShared = errors.New("has another archive, so each cell takes the other's history for lost, and a backup has only one's: give all cells one bucket, and bring there what this one has with `lanternpost-desk move`")
)

// archiveHealth is what a node has seen of the archive.
type archiveHealth struct {
	putFailed   atomic.Bool // the latest Put
	readFailed  atomic.Bool // the latest reading
	probeFailed atomic.Bool // the latest probe
	apart       atomic.Bool // it failed only in that another cell has another archive
	right       atomic.Bool // the archive is known to be this newsroom's: see mark.go
	heldBack    atomic.Bool // a removal, or a part that would replace another, waits for the tenancy
	errors      atomic.Int64
	lost        atomic.Int64
}

func (h *archiveHealth) failing() bool {
	return h.putFailed.Load() || h.readFailed.Load() || h.probeFailed.Load()
}

// trouble is what the node is told. It gives its sessions up if the other nodes' archives work.
func (h *archiveHealth) trouble() string {
	switch {
	case h.apart.Load():
		return "another cell " + errNotShared.Error()
	case h.putFailed.Load() || h.probeFailed.Load():
		return "the archive fails, so documents and history wait in the spool: this node's log says why"
	case h.readFailed.Load():
		return fmt.Sprintf("the archive fails, or takes over %v to answer, so editors cannot read earlier history: check it, and the way to it", fetchTimeout)
	}
	return ""
}

// Troubles is [intake.Node.Troubles], and what waits for the operator's word on the archive.
func (n *Newsroom) Troubles() []string {
	troubles := n.node.Troubles()
	if n.health.heldBack.Load() {
		troubles = append(troubles, errNotTenant.Error())
	}
	if err := checkDeletes(n.cfg.Archive); err != nil {
		troubles = append(troubles, err.Error())
	}
	return troubles
}

// ProbeArchive keeps trying the archive until ctx ends. A wrong key or a forgetful bucket then
// shows before any source has sent a document.
func (n *Newsroom) ProbeArchive(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	if n.HasArchive() {
		reading.Go(func() { n.keepReading(ctx) })
	}
	for {
		err := n.probe(ctx)
		if ctx.Err() != nil {
			return
		}
		n.health.apart.Store(errors.Is(err, errNotShared))
		n.health.probeFailed.Store(err != nil)
		if err != nil {
			n.cfg.Log.Error("the archive fails: check that it is up, and its address and keys", "err", err)
		}
		// A node that has given up its sessions makes no other Put, by which to see that the archive is back.
		for range probeEvery / maxRetry {
			if sleep(ctx, maxRetry) != nil {
				return
			}
			if err != nil || n.health.putFailed.Load() {
				break
			}
		}
	}
}

// keepReading does not wait for a probe, which a slow archive can hold up for minutes.
func (n *Newsroom) keepReading(ctx context.Context) {
	for sleep(ctx, readEvery) == nil {
		brief, cancel := context.WithTimeout(ctx, fetchTimeout)
		_, err := n.cfg.Archive.Get(brief, markName, 0)
		cancel()
		if ctx.Err() != nil {
			return
		}
		answered := err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrLost) // the probe judges what it said
		if !answered && !n.health.readFailed.Load() {
			n.cfg.Log.Error("the archive cannot be read in time", "err", err)
		}
		n.health.readFailed.Store(!answered)
	}
}

// CheckArchive writes a few bytes, reads them back, deletes them, and sees that they are gone. It needs no node.
func CheckArchive(ctx context.Context, a Archive) error {
	if err := tryArchive(ctx, a); err != nil {
		return err
	}
	return checkDeletes(a)
}

func tryArchive(ctx context.Context, a Archive) error {
	name := "probe-" + rand.Text()
	if err := a.Put(ctx, name, 0, []byte(name)); err != nil {
		return fmt.Errorf("writing failed: %w", err)
	}
	got, readErr := a.Get(ctx, name, 0)
	deleteErr := a.Delete(ctx, name)
	switch {
	case readErr != nil:
		return fmt.Errorf("reading failed: %w", readErr)
	case !bytes.Equal(got, []byte(name)):
		return errForgetful
	case deleteErr != nil:
		return fmt.Errorf("listing or deleting failed: %w", deleteErr)
	}
	if _, err := a.Get(ctx, name, 0); err == nil {
		return errors.New("what it had deleted could still be read")
	}
	return nil
}

func (n *Newsroom) probe(ctx context.Context) error {
	err := n.mark(ctx)
	if err == nil && n.HasArchive() {
		err = n.archive(ctx, tryArchive)
	}
	if err == nil {
		n.health.putFailed.Store(false)
		err = n.checkShared(ctx)
	}
	return err
}

var lacksMethod = intake.Method[string, bool]("newsroom.lacks/1")

// lacks answers checkShared.
func (n *Newsroom) lacks(ctx context.Context, name string) (bool, error) {
	if !n.HasArchive() {
		return true, nil
	}
	_, err := n.cfg.Archive.Get(ctx, name, 0)
	return errors.Is(err, fs.ErrNotExist), nil
}

// checkShared has the first cell look for something that this one has just put. The mark cannot
// tell, since each cell marks whichever archive it is first given.
func (n *Newsroom) checkShared(ctx context.Context) error {
	first := slices.Min(n.cells.All())
	if first == n.node.Cell() || !n.HasArchive() {
		return nil
	}
	return n.archive(ctx, func(ctx context.Context, a Archive) error {
		name := "probe-" + rand.Text()
		if err := a.Put(ctx, name, 0, []byte(name)); err != nil {
			return err
		}
		lacks, _ := fanout.Ask(ctx, n.cells, first, lacksMethod, name, fanout.Patience) // its silence says nothing
		err := a.Delete(ctx, name)
		if lacks {
			return fmt.Errorf("cell %d %w", first, errNotShared)
		}
		return err
	})
}

// registerMetrics also has the node report the archive's trouble.
func (n *Newsroom) registerMetrics() error {
	n.node.WatchTrouble(n.health.trouble)
	failing := prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "lanternpost_archive_failing", Help: "1 if the archive failed the latest write, reading or probe."},
		func() float64 {
			if n.health.failing() {
				return 1
			}
			return 0
		})
	failures := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "lanternpost_archive_errors_total", Help: "Requests to the archive that failed."},
		func() float64 { return float64(n.health.errors.Load()) })
	lost := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "lanternpost_archive_lost_total", Help: "Reads that found something missing from the archive, or damaged."},
		func() float64 { return float64(n.health.lost.Load()) })
	return errors.Join(n.node.Register(failing), n.node.Register(failures), n.node.Register(lost))
}
