package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/hop/line"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

func TestRestartsWithNoAuthority(t *testing.T) {
	virtual.Test(t, testRestartsWithNoAuthority)
}

func testRestartsWithNoAuthority(t *testing.T) {
	r := newRig(t, testnet.Options{Relays: 1, Authorities: 3})
	old := r.reply(r.path(r.net.First))
	r.passes(old)
	for _, a := range r.net.Authorities {
		a.Stop()
	}

	// The relay of the first layer learns the view from the gateway, and then the gateway from the relays.
	v := r.net.First
	for _, nd := range []*testnet.Node{r.relay, r.net.Tiers[directory.GatewayTier][0]} {
		was := v.Entry(nd.ID).Generation
		nd.Stop()
		nd.Start()
		renewed := func(v *directory.View) bool { return v.Entry(nd.ID).Generation != was }
		for _, other := range slices.Concat(r.net.Tiers[:directory.IntakeTier]...) {
			other.Await(t, renewed)
		}
		v = r.net.Await(t, renewed)
	}
	r.feed = r.dial(r.net.Tiers[directory.IntakeTier][0])
	r.line = must.Get(line.Dial(t.Context(), nil, r.net.Network.Gateways[0]))(t)
	r.passes(r.reply(r.path(v)))

	r.drops("a replay from before the restart", node.DropKey, func() { r.send(old) })
	old.to = r.path(v)[0].Ref
	r.drops("that replay under the new key's name", node.DropTampered, func() { r.send(old) })
}

// startOutage returns a network with short epochs whose authorities have stopped, and the file in which its gateway keeps their word.
func startOutage(t *testing.T) (net *testnet.Net, gateway *testnet.Node, kept string) {
	net = testnet.Start(t, testnet.Options{Relays: 1, Gateways: 1, Authorities: 3, KeyLifetime: 4 * time.Second})
	for _, a := range net.Authorities {
		a.Stop()
	}
	gateway = net.Tiers[directory.GatewayTier][0]
	kept = filepath.Join(filepath.Dir(gateway.Config.Network), "directory-"+gateway.Identity.String()[:8])
	testnet.Eventually(t, "the gateway to keep the directory", func() bool { return exists(kept) })
	return net, gateway, kept
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestTheViewOutlastsARestartOfEveryGatewayWithNoAuthority(t *testing.T) {
	virtual.Test(t, testTheViewOutlastsARestartOfEveryGatewayWithNoAuthority)
}

func testTheViewOutlastsARestartOfEveryGatewayWithNoAuthority(t *testing.T) {
	net, gateway, kept := startOutage(t)
	gateway.Stop()
	later := time.Now().Add(2 * net.Network.KeyLifetime)
	gateway.Start()
	net.Await(t, func(v *directory.View) bool {
		return v.Began().After(later) && len(v.Nodes(directory.GatewayTier)) == 1
	})

	for _, a := range net.Authorities {
		a.Start()
	}
	testnet.Eventually(t, "the file to go", func() bool { return !exists(kept) })
}

func TestNoClockIsBlamedForAViewThatHasLapsed(t *testing.T) {
	virtual.Test(t, testNoClockIsBlamedForAViewThatHasLapsed)
}

func testNoClockIsBlamedForAViewThatHasLapsed(t *testing.T) {
	net, gateway, kept := startOutage(t)
	gateway.Stop()
	must.Succeed(t, os.Remove(kept))
	gateway.Start()
	// If the authorities stopped as an epoch began, the relay may yet give it a later view than its first.
	expiry := func() time.Time { return gateway.Await(t, func(*directory.View) bool { return true }).Expiry() }
	for time.Now().Before(expiry()) {
		time.Sleep(time.Until(expiry()))
	}

	source := port.NewClient(port.ClientConfig{Network: net.Network})
	defer source.Close()
	testnet.Eventually(t, "the source to give up", func() bool { return source.Trouble() != nil })
	if err := source.Trouble(); !errors.Is(err, port.ErrNoDirectory) {
		t.Error(err)
	}
}
