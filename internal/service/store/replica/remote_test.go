package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/peer"
)

const whoMethod peer.Method[peer.None, int] = "who/1"

func serveWho(cfg *Config, answer func(context.Context) (int, error)) {
	cfg.Methods = new(peer.Mux)
	whoMethod.Serve(cfg.Methods, func(ctx context.Context, _ peer.None) (int, error) { return answer(ctx) })
}

func remoteOf(t *testing.T, cfg Config) *peer.Remote {
	remote := peer.NewRemote(must.Get(NewClient(cfg))(t))
	t.Cleanup(remote.Close)
	return remote
}

func TestARemotePassesOverNodesThatCannotAnswer(t *testing.T) {
	virtual.Test(t, testARemotePassesOverNodesThatCannotAnswer)
}

func testARemotePassesOverNodesThatCannotAnswer(t *testing.T) {
	configs := create(t, 3)
	var frozen cutter
	frozen.hook(&configs[0])
	var addresses []string
	var notReady atomic.Bool
	for i := range configs {
		addresses = append(addresses, configs[i].Address)
		serveWho(&configs[i], func(context.Context) (int, error) {
			if i == 1 && notReady.Load() {
				return 0, peer.ErrNotReady
			}
			return i, nil
		})
	}
	nodes := start(t, configs...)
	remote := remoteOf(t, configs[2])
	must.Get(whoMethod.Ask(patient(t), remote.Any(addresses), peer.None{}))(t)

	frozen.Cut.Store(true)
	notReady.Store(true)
	if answer := must.Get(whoMethod.Ask(patient(t), remote.Any(addresses), peer.None{}))(t); answer != 2 {
		t.Errorf("node %d answered", answer)
	}
	frozen.Cut.Store(false)
	nodes[2].halt()
	if _, err := whoMethod.Ask(patient(t), remote.Any(addresses[1:]), peer.None{}); !errors.Is(err, peer.ErrSilent) {
		t.Errorf("with nobody to answer: %v", err)
	}
}

// A node that has lost its cluster still answers other cells' connections, and would hold their calls for good.
func TestARemotePassesOverANodeWithNoLeader(t *testing.T) {
	virtual.Test(t, testARemotePassesOverANodeWithNoLeader)
}

func testARemotePassesOverANodeWithNoLeader(t *testing.T) {
	configs := create(t, 3)
	serveWho(&configs[0], func(ctx context.Context) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	})
	well := lone(t)
	well.Key = configs[0].Key
	well.Address = freeAddress()
	well.Dir = t.TempDir()
	serveWho(&well, func(context.Context) (int, error) { return 0, nil })
	must.Succeed(t, Create(well))
	nodes := start(t, append(configs, well)...)
	nodes[1].halt()
	nodes[2].halt()
	remote := remoteOf(t, well)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Get(whoMethod.Ask(ctx, remote.Any([]string{configs[0].Address, well.Address}), peer.None{}))(t)
}
