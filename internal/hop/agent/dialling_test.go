package agent

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
)

func TestEachRoleOpensSocketsOnlyToTheRolesThatItMay(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	b.network.Gateways = []directory.Peer{b.gateway.Peer()}
	roles := map[link.Key]string{b.authorities[1].Key(): "authority", {1}: "stranger"}
	identities := map[string]*link.Identity{"stranger": link.NewIdentity()}
	for _, n := range b.nodes {
		roles[n.Identity] = netfile.Role(n.Node)
		identities[netfile.Role(n.Node)] = n.identity
	}
	view := b.gateway.view
	for _, c := range []struct {
		listedAs string
		intake   bool
		view     *directory.View
		want     []string
	}{
		{"relay:1", false, view, []string{"authority", "gateway", "relay:2"}},
		{"relay:2", false, view, []string{"authority", "gateway", "relay:3"}},
		{"relay:3", false, view, []string{"authority", "gateway", "intake"}},
		{"gateway", false, view, []string{"authority", "gateway", "relay:1"}},
		{"stranger", false, view, []string{"authority", "gateway"}},
		{"relay:3", false, nil, []string{"authority", "gateway"}},
		{"intake", true, view, []string{"authority", "relay:1"}},
		{"stranger", true, view, []string{"authority", "relay:1"}},
		{"relay:3", true, view, []string{"authority", "relay:1"}},
		{"intake", true, nil, []string{"authority"}},
	} {
		var opened []string
		open := func(_ context.Context, _, role string) (net.Conn, error) {
			opened = append(opened, role)
			return nil, errors.ErrUnsupported
		}
		a := New(Config{Network: b.network, Intake: c.intake, Endpoint: link.Endpoint{Identity: identities[c.listedAs], Dialer: open}})
		a.view.Store(c.view)
		for key, role := range roles {
			a.Endpoint().Dial(t.Context(), role, key)
			a.gossip.endpoint.Dial(t.Context(), role, key)
		}
		slices.Sort(opened)
		opened = slices.Compact(opened)
		if !slices.Equal(opened, c.want) {
			t.Errorf("a node that is listed as %s (intake %v, view %v) dials %v, want %v", c.listedAs, c.intake, c.view != nil, opened, c.want)
		}
	}
}
