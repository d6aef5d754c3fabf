package lab

// Readers have no messages and suffer no faults of their own, so no plan lists them, and the record only counts them.
// They have processes of their own, since in the field no source waits for a reader's processor.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/client/shared"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/lanternpost"
)

const (
	// readersPoll is how often readers are counted. One that has failed stays so for a minute.
	readersPoll = 5 * time.Second
	// No reader begins to open while its process is readersBehind. It would take that for the network's silence, and try again.
	readersBehind = 250 * time.Millisecond
)

// A readership is one process's share of the readers.
type readership struct {
	*process
	network   *wick.Network
	resources shared.Resources
	trace     wick.Trace
	behind    atomic.Bool

	mu  sync.Mutex
	all []reader
}

// A reader is one simulated app.
type reader struct {
	*lanternpost.Reader
	state   wick.State // when it was last asked
	changed <-chan struct{}
}

// runReaders opens the readers over the first two thirds of the warm-up, and counts them until ctx ends.
func (p *process) runReaders(ctx context.Context) (err error) {
	if p.ReadBack {
		return nil
	}
	r := &readership{process: p, trace: wick.Trace{Sent: p.countSent}}
	r.network, err = wick.LoadNetwork(p.layout.path(networkFile))
	if err != nil {
		return err
	}
	r.resources = p.share(ctx, func(late time.Duration) {
		r.behind.Store(late > readersBehind)
		p.meter.Add(record.Sample{ReadersLagMax: late.Microseconds()})
	})
	go r.openAll(ctx)
	for sleep(ctx, readersPoll) {
		r.count()
	}
	return nil
}

func (r *readership) openAll(ctx context.Context) {
	processes := r.layout.readerProcesses()
	count := r.scenario.Sessions.Readers
	warmup := r.scenario.Warmup
	var numbers []int
	for number := slices.Index(processes, r.self); number < count; number += len(processes) {
		numbers = append(numbers, number)
	}
	at := func(i int) time.Time { return r.at(warmup*2/3/time.Duration(count)*time.Duration(numbers[i]) - warmup) }
	startInTurn(ctx, len(numbers), at, func(i int) {
		for r.behind.Load() && sleep(ctx, crowdBeat) {
		}
		if err := r.open(ctx, numbers[i]); err != nil {
			slog.Error("a reader cannot start", "error", err)
			r.meter.Add(record.Sample{ReadersEnded: 1})
		}
	})
}

func (r *readership) open(ctx context.Context, number int) error {
	if !scenario.IsControl(number) {
		ctx = shared.With(ctx, r.resources)
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%s reader %d", r.layout.Token, number))
	opened, err := lanternpost.OpenReader(ctx, r.layout.Service, wick.Config{Network: r.network, Proxy: wick.NoProxy, Key: key, Pacing: r.pacing(), Trace: &r.trace})
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = append(r.all, reader{Reader: opened, state: wick.Opening})
	return nil
}

// count records what has changed since it was last called.
func (r *readership) count() {
	r.mu.Lock()
	defer r.mu.Unlock()
	var news record.Sample
	for i := range r.all {
		was := r.all[i].state
		is := r.all[i].ask()
		if is == was {
			continue
		}
		if was == wick.Open {
			news.Readers--
		}
		if is == wick.Open {
			news.Readers++
		} else if is != wick.Opening {
			news.ReadersEnded++
		}
	}
	r.meter.Add(news)
}

// ask brings the reader's state up to date, and returns it.
func (r *reader) ask() wick.State {
	select {
	case <-r.changed:
		r.changed = nil
	default:
	}
	if r.changed == nil {
		r.changed = r.Changed()
		r.state = r.Status().State
	}
	return r.state
}
