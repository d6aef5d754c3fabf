package deploy_test

import (
	"context"
	"errors"
	"net"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

// awaitStatus waits for a status in which each node's row, after its address and role, begins with its text.
func awaitStatus(t *testing.T, network *testnet.Net, want map[*testnet.Node]string) (err error) {
	t.Helper()
	var out strings.Builder
	defer func() { t.Logf("\n%s%v", &out, err) }()
	testnet.Eventually(t, "the status", func() bool {
		out.Reset()
		err = deploy.Status(t.Context(), network.NetworkFile, 0, &out)
		for nd, text := range want {
			if !regexp.MustCompile(`(?m)^` + nd.Address + ` +\S+ +` + text).MatchString(out.String()) {
				return false
			}
		}
		return true
	})
	return err
}

func TestStatusSaysWhy(t *testing.T) {
	virtual.Test(t, testStatusSaysWhy)
}

func testStatusSaysWhy(t *testing.T) {
	var cutOff, silent atomic.Pointer[testnet.Node]
	network := testnet.Start(t, testnet.Options{Authorities: 3, Relays: 3, Hooks: func(nd *testnet.Node) node.Hooks {
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			if cutOff.Load() == nd {
				return nil, errors.New("a firewall")
			}
			return netio.Dial(ctx, kind, address)
		}
		in := func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if silent.Load() != nd {
					next(p)
				}
			}
		}
		return node.Hooks{Dial: dial, In: in}
	}})
	stopped := network.Tiers[0][0]
	usurped := network.Tiers[directory.GatewayTier][0]
	deaf := network.Tiers[2][0]
	dropper := network.Tiers[2][1]
	authority := network.Authorities[0]

	silent.Store(dropper)
	cutOff.Store(deaf)
	for _, nd := range []*testnet.Node{stopped, usurped, deaf, authority} {
		must.Succeed(t, nd.Stop())
	}
	deaf.Start()
	usurped.Config.Identity += ".other"
	must.Get(netplan.Identity(usurped.Config.Identity))(t)
	usurped.Start()
	err := awaitStatus(t, network, map[*testnet.Node]string{
		authority:              "down +nothing listens there: start its service",
		network.Authorities[1]: "working",
		network.Tiers[0][1]:    "working",
		stopped:                "down +nothing listens there: start its service",
		usurped:                "down +another key answers there: install its files again",
		deaf:                   "absent +it listens, but is paused or has no directory: check that it can reach the authorities",
		dropper:                "probation +it dropped probes",
	})
	if err == nil {
		t.Error("the status did not fail")
	}
}

func TestStatusOfAnUnfinishedNetwork(t *testing.T) {
	virtual.Test(t, testStatusOfAnUnfinishedNetwork)
}

func testStatusOfAnUnfinishedNetwork(t *testing.T) {
	network := must.Get(testnet.New(t.TempDir(), testnet.Options{Relays: 1}))(t)
	t.Cleanup(func() { network.Close() })
	relay := network.Tiers[0][0]
	err := awaitStatus(t, network, map[*testnet.Node]string{relay: "down +nothing listens"})
	if err == nil || !strings.HasPrefix(err.Error(), "no gateway has a directory to give; get most of the authorities") {
		t.Errorf("with nothing running: %v", err)
	}

	// The administrator's roster has another key for the relay than the authority's.
	network.Authorities[0].Start()
	network.Tiers[directory.GatewayTier][0].Start()
	relay.Config.Identity += ".other"
	other := must.Get(netplan.Identity(relay.Config.Identity))(t).Key()
	relay.Start()
	replaceKey(t, network.RosterFile(), relay.Identity, other)
	awaitStatus(t, network, map[*testnet.Node]string{relay: "unlisted +it is not on the roster of " + network.Authorities[0].Address})
}

func replaceKey(t *testing.T, path string, old, key link.Key) {
	text := string(must.Get(os.ReadFile(path))(t))
	must.Succeed(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, old.String(), key.String())), 0o644))
}
