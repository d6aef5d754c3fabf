package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/client/port"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/network/directory"
)

// upLimit is how long a network may take to come up before that is an error.
const upLimit = time.Minute

// Up runs a mix network on this machine until ctx ends, with its files in dir.
// It leaves the intake to the caller, and writes a file for each of its nodes. web may be nil.
func Up(ctx context.Context, network scenario.Network, web *Web, dir string, console io.Writer) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	l, err := LoadLayout(dir)
	if err != nil {
		l, err = planUp(dir, network)
		if err != nil {
			return err
		}
	} else if !reflect.DeepEqual(l.Scenario.Network, network) || l.Scenario.Duration > 0 {
		return fmt.Errorf("%s holds a network with other settings; remove it, or choose another folder", dir)
	}
	if web != nil {
		if err := l.offerWeb(web); err != nil {
			return err
		}
	}

	live, abort := context.WithCancelCause(ctx)
	cfg := HostConfig{Start: time.Now(), Data: filepath.Join(dir, "data"), Records: dir, Console: console}
	h, err := newHost(l, cfg, abort, []string{scenario.Authority, scenario.Gateway, scenario.Relay})
	defer os.RemoveAll(filepath.Join(dir, partsDir))
	defer h.end(roles...)
	defer abort(nil)
	if err != nil {
		return err
	}
	var ready atomic.Bool
	for p, c := range h.children {
		h.check(c.Start())
		go func() {
			select {
			case <-live.Done():
			case err := <-c.crashes:
				if !ready.Load() {
					abort(fmt.Errorf("%s failed: %w", p.Name, err))
					return
				}
				fmt.Fprintf(console, "%s has ended: %v\n", p.Name, err) // killing a node is a fair thing to try
			}
		}()
	}
	if err := awaitNetwork(live, l); err != nil && live.Err() == nil {
		return err
	}
	if live.Err() == nil {
		ready.Store(true)
		printUp(console, l)
	}
	<-live.Done()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(live)
}

func planUp(dir string, network scenario.Network) (*Layout, error) {
	l, err := NewLayout(dir, &scenario.Scenario{Network: network, Sessions: scenario.Sessions{Unsealed: true}}, thisMachine())
	if err != nil {
		return nil, err
	}
	for _, p := range l.withRole(scenario.Intake) {
		cfg := l.intakeConfig(p, l.path("data", p.Name))
		cfg.NoArchive = true
		if err := errors.Join(intake.Create(cfg), writeFile(l.path(p.Name+".toml"), func() ([]byte, error) { return toml.Marshal(cfg) })); err != nil {
			return nil, errors.Join(err, os.Remove(l.path(layoutFile)))
		}
	}
	return l, nil
}

// awaitNetwork returns once a source can see every relay and gateway at work.
func awaitNetwork(ctx context.Context, l *Layout) error {
	network, err := directory.LoadNetwork(l.path(networkFile))
	if err != nil {
		return err
	}
	client := port.NewClient(port.ClientConfig{Network: network})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, upLimit)
	defer cancel()
	want := append(l.Scenario.Network.Relays[:], l.Scenario.Network.Gateways)
	for tier := 0; tier < len(want); {
		if view := client.View(); view != nil && len(view.Nodes(tier)) == want[tier] {
			tier++
		} else if !sleep(ctx, boardPoll) {
			return fmt.Errorf("the network did not come up; see the logs in %s", l.path(logsDir))
		}
	}
	return nil
}

func printUp(console io.Writer, l *Layout) {
	n := l.Scenario.Network
	fmt.Fprintf(console, "ready: %d + %d + %d relays, %d gateways, %d authorities\n\n", n.Relays[0], n.Relays[1], n.Relays[2], n.Gateways, n.Authorities)
	fmt.Fprintf(console, "  network   %s\n", l.path(networkFile))
	for _, p := range l.withRole(scenario.Intake) {
		fmt.Fprintf(console, "  intake    %s\n", l.path(p.Name+".toml"))
	}
	fmt.Fprintf(console, "  address   %s\n", l.Service)
	fmt.Fprintf(console, "  logs      %s\n\n", l.path(logsDir))
	fmt.Fprintf(console, "Sessions plan for a loss of %.0f%% each way until the authorities have measured it, which takes up to two minutes.\n", 100*directory.UnknownLoss)
	fmt.Fprintf(console, "This network loses %.0f%%, so early figures for copies and speed may differ from later ones.\n\n", 100*n.OneWayLoss())
	fmt.Fprintf(console, "Try `wick ping %s`. Ctrl-C stops the network.\n", l.path(networkFile))
}
