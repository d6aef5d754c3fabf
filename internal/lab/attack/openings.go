package attack

// The simulation's disks take a fixed time, and its newsroom is a model. So the attack on readers also watches openings at a real one.

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

const (
	openingEvery   = 25 * time.Millisecond
	openingWatched = 30 * time.Second
	realOpenings   = 2000 // of each kind
)

// An opener starts one kind of session.
type opener func(context.Context, wick.Address, wick.Config) (io.Closer, error)

func openSource(ctx context.Context, address wick.Address, cfg wick.Config) (io.Closer, error) {
	return lanternpost.Open(ctx, address, lanternpost.Config{Wick: cfg, Secret: cfg.Key, Fresh: true})
}

func openReader(ctx context.Context, address wick.Address, cfg wick.Config) (io.Closer, error) {
	return lanternpost.OpenReader(ctx, address, cfg)
}

func openMute(ctx context.Context, address wick.Address, cfg wick.Config) (io.Closer, error) {
	return wick.Dial(ctx, address, cfg)
}

func watchRealOpenings(ctx context.Context, s Setting) (finding Finding, err error) {
	err = s.stage(func(t testnet.T) {
		service := testservice.New(t, testnet.Options{Relays: 3, Hold: duration(meanHold), Loss: hopLoss, Intakes: 1}, intake.Config{})
		room := must.Get(newsroom.Open(ctx, newsroom.Config{Intake: service.Configs[0], Archive: newsroom.Folder(t.TempDir()), Log: slog.New(slog.DiscardHandler)}))(t)
		defer room.Close()
		finding = Finding{What: "at opening, on real nodes and a real newsroom", Unit: "AUC", Chance: 0.5}
		finding.Success = learnAndGuess(watchOpenings(ctx, t, service, realOpenings, openReader))
		control := learnAndGuess(watchOpenings(ctx, t, service, realOpenings/2, openMute))
		finding = finding.within(readersAUC, string(noGreeting), control)
	})
	return finding, err
}

// watchOpenings opens n sources and n others in turn, and returns what their links showed.
func watchOpenings(ctx context.Context, t testnet.T, service *testservice.Service, n int, other opener) []sample {
	samples := make([]sample, 2*n)
	var watchers sync.WaitGroup
	for i := range samples {
		samples[i].sought = i%2 == 0
		open := other
		if samples[i].sought {
			open = openSource
		}
		watchers.Go(func() { samples[i].features = watchOpening(ctx, t, service, open) })
		time.Sleep(openingEvery)
	}
	watchers.Wait()
	return samples
}

func watchOpening(ctx context.Context, t testnet.T, service *testservice.Service, open opener) []uint8 {
	var mu sync.Mutex
	var seen linkTrace
	began := time.Now()
	note := func(times *[]float64) {
		mu.Lock()
		defer mu.Unlock()
		*times = append(*times, time.Since(began).Seconds())
	}
	cfg := wick.Config{Network: service.Network, Proxy: wick.NoProxy, Dir: t.TempDir()}
	rand.Read(cfg.Key[:])
	cfg.Trace = &wick.Trace{
		Sent:    func(wick.SessionID, bool) { note(&seen.up) },
		Arrived: func(wick.SessionID, wick.Arrival) { note(&seen.down) },
	}
	session := must.Get(open(ctx, service.Address, cfg))(t)
	time.Sleep(time.Until(began.Add(openingWatched)))
	session.Close()
	return seen.features(0, openingWatched.Seconds())
}
