package newsroom

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A working archive is probed this often, and a failing one every maxRetry.
const probeEvery = time.Minute

var errForgetful = errors.New("it gave back other bytes than it was given")

// archiveHealth is what a node has seen of the archive.
type archiveHealth struct {
	putFailed   atomic.Bool // the latest Put
	probeFailed atomic.Bool // the latest probe
	right       atomic.Bool // the archive is known to be this newsroom's: see mark.go
	errors      atomic.Int64
	lost        atomic.Int64
}

func (h *archiveHealth) failing() bool { return h.putFailed.Load() || h.probeFailed.Load() }

// Troubles is [intake.Node.Troubles], and the archive's.
func (n *Newsroom) Troubles() []string {
	troubles := n.node.Troubles()
	if n.health.failing() {
		troubles = append(troubles, "the archive fails, so documents and history wait in the spool: this node's log says why")
	}
	return troubles
}

// ProbeArchive keeps trying the archive until ctx ends. A wrong key or a forgetful bucket then
// shows before any source has sent a document.
func (n *Newsroom) ProbeArchive(ctx context.Context) {
	for {
		err := n.probe(ctx)
		if ctx.Err() != nil {
			return
		}
		n.health.probeFailed.Store(err != nil)
		pause := probeEvery
		if err != nil {
			n.cfg.Log.Error("the archive fails: check that it is up, and its address and keys", "err", err)
			pause = maxRetry
		}
		if sleep(ctx, pause) != nil {
			return
		}
	}
}

// CheckArchive writes a few bytes, reads them back, deletes them, and sees that they are gone. It needs no node.
func CheckArchive(ctx context.Context, a Archive) error {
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
		err = n.archive(ctx, CheckArchive)
	}
	if err == nil {
		n.health.putFailed.Store(false)
	}
	return err
}

func (n *Newsroom) registerMetrics() error {
	failing := prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "lanternpost_archive_failing", Help: "1 if the archive failed the latest write or probe."},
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
