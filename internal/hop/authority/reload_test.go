package authority_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/sphinx"
)

func TestTheRosterIsReloaded(t *testing.T) {
	virtual.Test(t, testTheRosterIsReloaded)
}

func testTheRosterIsReloaded(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Authorities: 1})
	authority := network.Authorities[0]
	host, _, _ := net.SplitHostPort(authority.Address)
	must.Succeed(t, authority.Stop())
	authority.Config.Metrics = net.JoinHostPort(host, "9470")
	authority.Start()
	awaitRefusal := func(value string) {
		t.Helper()
		testnet.Eventually(t, "the gauge of refusal to be "+value, func() bool {
			response, err := http.Get("http://" + authority.Config.Metrics + "/metrics")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return strings.Contains(string(text), `wick_authority_file_refused{file="roster"} `+value)
		})
	}
	write := func(text string) { must.Succeed(t, os.WriteFile(network.RosterFile(), []byte(text), 0o644)) }
	original := string(must.Get(os.ReadFile(network.RosterFile()))(t))
	awaitRefusal("0")

	added := network.Add(t, 1)
	added.Start()
	before := network.Await(t, func(v *directory.View) bool { return has(v, added) && len(v.Nodes(1)) == 3 })
	good := string(must.Get(os.ReadFile(network.RosterFile()))(t))
	for _, bad := range []string{good + "oops", strings.ReplaceAll(good, "relay:3", "relay:2")} {
		write(bad)
		awaitRefusal("1")
		network.Await(t, func(v *directory.View) bool { return slices.Equal(v.Roster(), before.Roster()) })
		write(good)
		awaitRefusal("0")
	}

	write(original)
	network.Await(t, func(v *directory.View) bool { return len(v.Roster()) < len(before.Roster()) })
}

func TestNamingSitesMovesNoNodeOutOfTheView(t *testing.T) {
	virtual.Test(t, testNamingSitesMovesNoNodeOutOfTheView)
}

func testNamingSitesMovesNoNodeOutOfTheView(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Authorities: 3})
	roster := must.Get(netfile.LoadRoster(network.RosterFile()))(t)
	domain := func(n directory.Node) directory.Domain {
		return directory.Domain{Site: fmt.Sprint("site-", n.ID%2), Operator: "the-paper"}
	}
	for _, n := range roster.Nodes {
		roster.Place(n.Identity, domain(n))
	}
	must.Succeed(t, os.WriteFile(network.RosterFile(), must.Get(roster.Marshal())(t), 0o644))
	after := network.Await(t, func(v *directory.View) bool {
		return !slices.ContainsFunc(roster.Nodes, func(n directory.Node) bool { return v.Domain(n.ID) != domain(n) })
	})
	if after.Digest() != network.First.Digest() {
		t.Error("some relay has begun a new generation")
	}
	if first := [directory.Layers]sphinx.NodeID{after.Nodes(0)[0].Node, after.Nodes(1)[0].Node, after.Nodes(2)[0].Node}; after.Spreads(first) {
		t.Errorf("a path may pass %v, which are all in one site", first)
	}
}
