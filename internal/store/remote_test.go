package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/must"
)

func TestARemotePassesOverNodesThatCannotAnswer(t *testing.T) {
	t.Parallel()
	configs := create(t, 3)
	var frozen cutter
	frozen.hook(&configs[0])
	var addresses []string
	var notReady atomic.Bool
	for i := range configs {
		addresses = append(addresses, configs[i].Address)
		configs[i].Ask = func(_ context.Context, request []byte) ([]byte, error) {
			if i == 1 && notReady.Load() {
				return nil, ErrNotReady
			}
			return []byte{byte(i)}, nil
		}
	}
	nodes := start(t, configs...)
	remote := must.Get(NewRemote(configs[2]))(t)
	defer remote.Close()
	must.Get(remote.Ask(patient(t), addresses, nil))(t)

	frozen.cut.Store(true)
	notReady.Store(true)
	if answer := must.Get(remote.Ask(patient(t), addresses, nil))(t); answer[0] != 2 {
		t.Errorf("node %d answered", answer[0])
	}
	frozen.cut.Store(false)
	nodes[2].halt()
	if _, err := remote.Ask(patient(t), addresses[1:], nil); !errors.Is(err, ErrSilent) {
		t.Errorf("with nobody to answer: %v", err)
	}
}

// A node that has lost its cluster still answers other cells' connections, and would hold their calls for good.
func TestARemotePassesOverANodeWithNoLeader(t *testing.T) {
	t.Parallel()
	configs := create(t, 3)
	configs[0].Ask = func(ctx context.Context, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	well := lone(t)
	well.Key = configs[0].Key
	well.Address = freeAddress()
	well.Dir = t.TempDir()
	well.Ask = func(context.Context, []byte) ([]byte, error) { return nil, nil }
	must.Succeed(t, Create(well))
	nodes := start(t, append(configs, well)...)
	nodes[1].halt()
	nodes[2].halt()
	remote := must.Get(NewRemote(well))(t)
	defer remote.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Get(remote.Ask(ctx, []string{configs[0].Address, well.Address}, nil))(t)
}
