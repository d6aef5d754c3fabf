package lab

// Readers have no messages and suffer no faults of their own, so no plan lists them, and the record only counts them.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"time"

	"example.org/wick"
	"example.org/wick/internal/client/shared"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/lanternpost"
)

// readersPoll is how often each reader is asked how it stands. One that has failed stays so for a minute.
const readersPoll = 5 * time.Second

// A reader is one simulated app.
type reader struct {
	*lanternpost.Reader
	state wick.State // when it was last asked
}

// runReaders opens this process's share of the readers, over the first two thirds of the warm-up, and counts them until ctx ends.
func (c *crowd) runReaders(ctx context.Context, first int) {
	var all []reader
	count := c.scenario.Sessions.Readers
	warmup := c.scenario.Warmup
	trace := &wick.Trace{Sent: c.countSent}
	countedAt := time.Now()
	for number := first; number < count; number += c.step {
		if !sleepUntil(ctx, c.at(warmup*2/3/time.Duration(count)*time.Duration(number)-warmup)) {
			return
		}
		r, err := c.openReader(ctx, number, trace)
		if err != nil {
			slog.Error("a reader cannot start", "error", err)
			c.meter.Add(record.Sample{ReadersEnded: 1})
			continue
		}
		all = append(all, reader{r, wick.Opening})
		if time.Since(countedAt) >= readersPoll {
			countedAt = time.Now()
			c.countReaders(all)
		}
	}
	for len(all) > 0 && sleep(ctx, readersPoll) {
		c.countReaders(all)
	}
}

func (c *crowd) openReader(ctx context.Context, number int, trace *wick.Trace) (*lanternpost.Reader, error) {
	if !scenario.IsControl(number) {
		ctx = shared.With(ctx, c.resources)
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%s reader %d", c.layout.Token, number))
	return lanternpost.OpenReader(ctx, c.layout.Service, wick.Config{Network: c.network, Proxy: wick.NoProxy, Key: key, Pacing: c.pacing(), Trace: trace})
}

// countReaders records what has changed since it was last called.
func (c *crowd) countReaders(all []reader) {
	var news record.Sample
	for i := range all {
		r := &all[i]
		was := r.state
		r.state = r.Status().State
		if r.state == was {
			continue
		}
		if was == wick.Open {
			news.Readers--
		}
		if r.state == wick.Open {
			news.Readers++
		} else if r.state != wick.Opening {
			news.ReadersEnded++
		}
	}
	c.meter.Add(news)
}
