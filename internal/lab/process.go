package lab

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/wick/internal/command/garbage"
	"example.org/wick/internal/hop/authority"
	"example.org/wick/internal/hop/gateway"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/relay"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

const (
	profilesDir = "profiles"
	// signalledProfile is how long a profile asked for with SIGUSR1 lasts.
	signalledProfile = 10 * time.Second
)

// ProcessConfig is what a host tells one of its processes.
type ProcessConfig struct {
	Name     string
	Start    time.Time // of the warm-up
	Disk     string
	Records  string
	Profile  bool // over the scenario's duration
	ReadBack bool // the run is over: only say what the disk has kept
}

// A process is the inside of one of a host's children.
type process struct {
	ProcessConfig
	layout   *Layout
	scenario *scenario.Scenario // as its district sees it
	self     Process
	zero     time.Time
	writer   *record.Writer
	meter    record.Meter
}

// RunProcess is the whole life of one of a host's children.
func RunProcess(ctx context.Context, l *Layout, cfg ProcessConfig) (err error) {
	i := slices.IndexFunc(l.Processes, func(p Process) bool { return p.Name == cfg.Name })
	if i < 0 {
		return fmt.Errorf("the plan has no process %q", cfg.Name)
	}
	p := &process{ProcessConfig: cfg, layout: l, scenario: l.district(l.Processes[i].District), self: l.Processes[i], zero: l.zero(cfg.Start)}
	p.writer, err = record.Create(partsOf(cfg.Records, cfg.Start), cfg.Name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer func() {
		cancel()
		background.Wait()
		err = errors.Join(err, p.writer.Close())
	}()
	// A network that is only up has no duration, and nobody to read its samples.
	if !cfg.ReadBack && l.Scenario.Duration > 0 {
		if p.self.Role() == scenario.Intake {
			p.meter.Disk = filepath.Dir(p.Disk) // its own folder is gone after a wipe
		}
		p.meter.Closely = p.self.Role() == scenario.Intake || p.self.Role() == scenario.Editor
		background.Go(func() { p.meter.Run(ctx, p.writer, cfg.Name) })
		background.Go(func() { p.keepToCPUs(ctx) })
	}
	background.Go(func() { p.profiles(ctx) })

	switch p.self.Role() {
	case scenario.Relay:
		go garbage.Quiet(ctx)
		return relay.Run(ctx, l.nodeConfig(p.self), p.hooks(ctx))
	case scenario.Gateway:
		cfg := l.nodeConfig(p.self)
		cfg.Web = l.webConfig(p.self)
		go garbage.Gateway(ctx)
		return gateway.Run(ctx, cfg, p.hooks(ctx))
	case scenario.Authority:
		go garbage.Quiet(ctx)
		return authority.Run(ctx, node.AuthorityConfig{Config: l.nodeConfig(p.self), Roster: l.path(rosterFile)}, p.hooks(ctx))
	case scenario.Intake:
		return p.runIntake(ctx)
	case scenario.Archive:
		return p.runArchive(ctx)
	case scenario.Source:
		if p.self.Readers {
			return p.runReaders(ctx)
		}
		return p.runSources(ctx)
	default:
		return p.runEditors(ctx)
	}
}

func (p *process) hooks(ctx context.Context) node.Hooks {
	j := &injector{network: p.scenario.Network, role: p.self.Role(), zero: p.zero, strikes: strikesOn(p.Name, p.layout.Strikes), meter: &p.meter}
	j.hits = p.layout.hits(ctx, p.Name)
	j.fail = func(err error) { log.Fatal(err) } // the report then has a crash
	return j.hooks(ctx)
}

// at is the instant of one of the scenario's times.
func (p *process) at(t time.Duration) time.Time { return p.zero.Add(t) }

// profiles takes the profile that was asked for, and one more at each SIGUSR1.
func (p *process) profiles(ctx context.Context) {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	var begun <-chan time.Time
	if p.Profile && time.Now().Before(p.at(p.scenario.Duration)) {
		begun = time.After(time.Until(p.zero))
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-begun:
			p.profile(ctx, time.Until(p.at(p.scenario.Duration)))
		case <-asked:
			p.profile(ctx, signalledProfile)
		}
	}
}

// profile watches the CPU for a while, and then writes down the heap and the goroutines.
func (p *process) profile(ctx context.Context, length time.Duration) {
	write := func(kind string, to func(*os.File) error) error {
		f, err := os.Create(filepath.Join(p.Records, profilesDir, p.Name+"."+kind))
		if err != nil {
			return err
		}
		return errors.Join(to(f), f.Close())
	}
	err := errors.Join(
		os.MkdirAll(filepath.Join(p.Records, profilesDir), 0o755),
		write("cpu", func(f *os.File) error {
			if err := pprof.StartCPUProfile(f); err != nil {
				return err
			}
			sleep(ctx, length)
			pprof.StopCPUProfile()
			return nil
		}),
		write("heap", func(f *os.File) error { return pprof.Lookup("heap").WriteTo(f, 0) }),
		write("goroutines", func(f *os.File) error { return pprof.Lookup("goroutine").WriteTo(f, 1) }),
	)
	if err != nil {
		slog.Error("no profile", "error", err)
	}
}
