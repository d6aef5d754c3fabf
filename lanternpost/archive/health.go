package archive

import (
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
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// A working archive is written to this often, and a failing one every probeAgain.
	probeEvery = time.Minute
	probeAgain = 10 * time.Second
	// readEvery is how often it is read, with no more patience than an editor's reading has.
	readEvery = 5 * time.Second
)

var errNotShared = errors.New("has another archive, so each cell takes the other's history for lost, and a backup has only one's: give all cells the same buckets, and keep this one's as a [[mirror]] until they are filled")

// health is what a node has seen of the archive.
type health struct {
	putFailed   atomic.Bool // the latest Put
	readFailed  atomic.Bool // the latest reading
	oneSilent   atomic.Bool // the latest reading of each copy
	probeFailed atomic.Bool // the latest probe
	apart       atomic.Bool // it failed only in that another cell has another archive
	right       atomic.Bool // the archive is known to be this newsroom's: see mark.go
	errors      atomic.Int64
	lost        atomic.Int64
}

func (h *health) failing() bool {
	return h.putFailed.Load() || h.readFailed.Load() || h.oneSilent.Load() || h.probeFailed.Load()
}

// trouble is what the node is told. It gives its sessions up if the other nodes' archives work.
func (h *health) trouble() string {
	switch {
	case h.apart.Load():
		return "another cell " + errNotShared.Error()
	case h.putFailed.Load() || h.probeFailed.Load():
		return "the archive fails, so documents and history wait in the spool: this node's log says why"
	case h.readFailed.Load():
		return fmt.Sprintf("the archive fails, or takes over %v to answer, so editors cannot read earlier history: check it, and the way to it", fetchTimeout)
	case h.oneSilent.Load():
		return "one archive does not answer, so documents and history wait in the spool: this node's log says which"
	}
	return ""
}

// Troubles returns what waits for the operator's word, and is no better on another node.
func (c *Client) Troubles() (troubles []string) {
	if err := checkDeletes(c.store); err != nil {
		troubles = append(troubles, ErrKeepsVersions.Error())
	}
	return append(troubles, c.alarm.troubles(c.node.Now())...)
}

// Failing reports that the archive has failed the latest write, reading or probe.
func (c *Client) Failing() bool { return c.health.failing() }

// Unreadable reports that it has failed the latest reading.
func (c *Client) Unreadable() bool { return c.health.readFailed.Load() }

// Probe keeps trying the archive until ctx ends. A wrong key or a forgetful bucket then
// shows before any source has sent a document.
func (c *Client) Probe(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() { c.keepReading(ctx) })
	for _, a := range Copies(c.store) {
		if bucket, is := unguarded(a).(*Bucket); is {
			reading.Go(func() { c.keepClearingMarkers(ctx, bucket) })
		}
	}
	for {
		err := c.probe(ctx)
		if ctx.Err() != nil {
			return
		}
		c.health.apart.Store(errors.Is(err, errNotShared))
		c.health.probeFailed.Store(err != nil)
		if err != nil {
			c.log.Error("the archive fails: check that it is up, and its address and keys", "err", err)
		}
		// A node that has given up its sessions makes no other Put, by which to see that the archive is back.
		for range probeEvery / probeAgain {
			when.Sleep(ctx, probeAgain)
			if ctx.Err() != nil {
				return
			}
			if err != nil || c.health.putFailed.Load() {
				break
			}
		}
	}
}

// keepReading does not wait for a probe, which a slow archive can hold up for minutes.
func (c *Client) keepReading(ctx context.Context) {
	for {
		when.Sleep(ctx, readEvery)
		brief, cancel := context.WithTimeout(ctx, fetchTimeout)
		_, err := c.store.Get(brief, markName, 0)
		cancel()
		if ctx.Err() != nil {
			return
		}
		answered := err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrLost) // the probe judges what it said
		if !answered && !c.health.readFailed.Load() {
			c.log.Error("the archive cannot be read in time", "err", err)
		}
		c.health.readFailed.Store(!answered)
		if len(Copies(c.store)) > 1 {
			c.readEach(ctx)
		}
	}
}

// readEach notices a copy that fails, which reading alone would hide.
func (c *Client) readEach(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	err := inEach(c.store, func(a Archive) error {
		_, err := readMark(brief, a, markName, new(mark))
		return err
	})
	if ctx.Err() == nil && !c.health.oneSilent.Swap(err != nil) && err != nil {
		c.log.Error("an archive cannot be read in time", "err", err)
	}
}

func (c *Client) probe(ctx context.Context) error {
	err := c.Claim(ctx)
	if err == nil {
		err = c.use(ctx, tryArchive)
	}
	if err == nil {
		err = checkRoom(c.store, format.PartSize)
	}
	if err == nil {
		c.health.putFailed.Store(false)
		err = c.checkShared(ctx)
	}
	return err
}

var lacksMethod = intake.Method[string, bool]("newsroom.lacks/1")

// lacks answers checkShared.
func (c *Client) lacks(ctx context.Context, name string) (bool, error) {
	err := inEach(c.store, func(a Archive) error { // one that is shared does not stand for the others
		_, err := a.Get(ctx, name, 0)
		return err
	})
	return errors.Is(err, fs.ErrNotExist), nil
}

// checkShared has the first cell look for something that this one has just put. The mark cannot
// tell, since each cell marks whichever archive it is first given.
func (c *Client) checkShared(ctx context.Context) error {
	first := slices.Min(c.cells.All())
	if first == c.node.Cell() {
		return nil
	}
	return c.use(ctx, func(ctx context.Context, a Archive) error {
		name := "probe-" + rand.Text()
		if err := a.Put(ctx, name, 0, []byte(name)); err != nil {
			return err
		}
		lacks, _ := fanout.Ask(ctx, c.cells, first, lacksMethod, name, fanout.Patience) // its silence says nothing
		err := a.Delete(ctx, name)
		if lacks {
			return fmt.Errorf("cell %d %w", first, errNotShared)
		}
		return err
	})
}

// Serve has the node report the archive's metrics and trouble, and answer the other cells' probes.
func (c *Client) Serve() error {
	lacksMethod.Serve(c.node, c.lacks)
	damagedMethod.Serve(c.node, c.takeDamage)
	c.node.WatchTrouble(c.health.trouble)
	c.node.WatchAlarms(c.Troubles)
	failing := prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "lanternpost_archive_failing", Help: "1 if the archive failed the latest write, reading or probe."},
		func() float64 {
			if c.health.failing() {
				return 1
			}
			return 0
		})
	failures := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "lanternpost_archive_errors_total", Help: "Requests to the archive that failed."},
		func() float64 { return float64(c.health.errors.Load()) })
	lost := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "lanternpost_archive_lost_total", Help: "Reads that found something missing from the archive, or damaged."},
		func() float64 { return float64(c.health.lost.Load()) })
	flawed := prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "lanternpost_archive_flawed_parts", Help: "Parts of documents and history that the scrub has found some archive, or all, to lack."},
		func() float64 {
			f := c.alarm.findings()
			return float64(f.Short + f.Lost)
		})
	mended := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "lanternpost_archive_losses_total", Help: "Times that the scrub has found something missing or damaged in one archive, and sound in another."},
		func() float64 { return float64(c.alarm.findings().Losses) })
	return errors.Join(c.node.Register(failing), c.node.Register(failures), c.node.Register(lost), c.node.Register(flawed), c.node.Register(mended))
}
