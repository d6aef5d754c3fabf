package netfile

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/rootkey"
	"example.org/wick/sphinx"
)

func TestFiles(t *testing.T) {
	key := func(i byte) link.Key { return link.Key{i} }
	network := &directory.Network{
		Hold: time.Second, KeyLifetime: time.Hour, Rates: []float64{0.1, 2, 12, 48}, Web: map[link.Key]string{key(2): "wss://g/"},
		Authorities: []directory.Peer{{Address: "a:1", Identity: key(1)}}, Gateways: []directory.Peer{{Address: "g:1", Identity: key(2)}},
	}
	text, _ := MarshalNetwork(network)
	if got, err := directory.ParseNetwork(text); err != nil || fmt.Sprint(got) != fmt.Sprint(network) {
		t.Errorf("%s came back as %v, %v", text, got, err)
	}
	roster := &Roster{Nodes: []directory.Node{
		{ID: 7, Tier: 1, Address: "r:1", Identity: key(3)},
		{ID: 8, Tier: directory.IntakeTier, Address: "i:1", Identity: key(4), Service: [32]byte{5}, Cell: 2},
	}}
	text, _ = roster.Marshal()
	if got, err := ParseRoster(text); err != nil || !slices.Equal(got.Nodes, roster.Nodes) {
		t.Errorf("%s came back as %v, %v", text, got, err)
	}
	if _, err := ParseRoster(slices.Concat(text, text)); fmt.Sprint(err) != "two nodes have the id 7; give each its own" {
		t.Error(err)
	}
	// No hold means no mixing, and must not come of a forgotten line.
	if _, err := directory.ParseNetwork(nil); !strings.HasPrefix(fmt.Sprint(err), "set hold") {
		t.Error(err)
	}
	if _, err := directory.ParseNetwork([]byte("hold = '1s'\nheld = 2")); fmt.Sprint(err) != `line 2: unknown key "held"; remove it, or check its spelling` {
		t.Error(err)
	}
}

func FuzzFiles(f *testing.F) {
	peer := fmt.Sprintf("address = 'a:1'\nidentity = '%v'\n", link.Key{1})
	f.Add([]byte("hold = '1s'\n[[authority]]\n" + peer + "[[gateway]]\n" + peer))
	f.Add([]byte("[[node]]\nid = 1\nrole = 'gateway'\n" + peer))
	f.Fuzz(func(t *testing.T, text []byte) {
		if n, err := directory.ParseNetwork(text); err == nil && n.Span() < 2 {
			t.Error("no keys ahead")
		}
		if r, err := ParseRoster(text); err == nil {
			r.Marshal()
		}
	})
}

func TestGoldenRoster(t *testing.T) {
	var roster Roster
	for tier := range directory.IntakeTier + 1 {
		n := directory.Node{ID: sphinx.NodeID(tier + 1), Tier: tier, Address: fmt.Sprint("192.0.2.1:", 4700+tier), Identity: link.IdentityFromSeed([32]byte{byte(tier)}).Key()}
		if tier == directory.IntakeTier {
			n.Service = rootkey.New([32]byte{1}).Address()
		}
		roster.Nodes = append(roster.Nodes, n)
	}
	roster.Place(roster.Nodes[0].Identity, directory.Domain{Site: "north", Operator: "the-paper"})
	for i, sample := range golden.Samples(t, "roster", rosterFormat, func() []byte { return must.Get(roster.Marshal())(t) }) {
		if got := must.Get(ParseRoster(sample))(t); !slices.Equal(got.Nodes, roster.Nodes) || i > 0 && !maps.Equal(got.Domains, roster.Domains) {
			t.Errorf("the roster is %+v", got)
		}
	}
}

func TestANetworkIsWrittenInTheOldestVersionThatSaysItAll(t *testing.T) {
	for _, version := range []string{"1", "2", "3"} {
		sample := must.Get(os.ReadFile("../directory/testdata/golden/network." + version))(t)
		if text := must.Get(MarshalNetwork(must.Get(directory.ParseNetwork(sample))(t)))(t); !bytes.Equal(text, sample) {
			t.Errorf("version %s became:\n%s", version, text)
		}
	}
}
