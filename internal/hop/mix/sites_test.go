package mix

import (
	"math"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/sphinx"
)

// viewOfSites has in each tier a node for each letter of layer, which names its site or its operator. A dash has none.
func viewOfSites(layer string, byOperator bool) *directory.View {
	now := time.Now()
	authority := link.NewIdentity()
	network := &directory.Network{Hold: time.Second, KeyLifetime: time.Hour, Authorities: []directory.Peer{{Identity: authority.Key()}}}
	keys := &directory.Descriptor{First: network.Epoch(now), Keys: [][sphinx.KeySize]byte{sphinx.GenerateKey().Public().Bytes()}}
	var entries []directory.Entry
	descriptors := make(map[link.Key]*directory.Descriptor)
	for i := range 4 * len(layer) {
		n := directory.Node{ID: sphinx.NodeID(i), Tier: i / len(layer), Identity: link.Key{byte(i)}}
		domain := directory.Domain{Site: strings.Trim(layer[i%len(layer):][:1], "-"), Operator: "one-for-all"}
		if byOperator {
			domain = directory.Domain{Operator: domain.Site}
		}
		entries = append(entries, directory.Entry{Node: n, Status: directory.Working, Report: domain.Report()})
		descriptors[n.Identity] = keys
	}
	follower := directory.NewFollower(network)
	follower.Add(now, agent.Sign(network, authority, now, directory.Survey{}, entries, descriptors).Bulletin())
	return follower.View()
}

func TestPathsSpreadOverSitesWhereThereAreEnough(t *testing.T) {
	const draws = 10_000
	for _, c := range []struct {
		layer      string
		mostShared int
		lastsGain  float64 // the last relay's load, over that of uniform paths
	}{
		{"abc", 2, 1},
		{"aabb", 2, 1},
		{"abcdefghijkl", 1, 1},
		{"aaaaaabbbc", 2, 0.99 / 0.756},
		{"aaaaaaaaab", 3, 1}, // or b would have 37% of the paths
		{"---", 3, 1},
	} {
		for _, byOperator := range []bool{false, true} {
			v := viewOfSites(c.layer, byOperator)
			mostShared := 0
			throughLast := 0.0
			for i := range draws {
				first := 0
				last := v.Nodes(directory.GatewayTier)[0]
				isLoop := i%2 == 0
				if isLoop {
					first = 2
					last = v.Nodes(1)[0]
				}
				sites := map[byte]int{}
				for _, hop := range must.Get(mixnet.DrawPath(v, first, last))(t) {
					id := int(hop.Ref.Node)
					if site := c.layer[id%len(c.layer)]; id < directory.Layers*len(c.layer) {
						sites[site]++
						mostShared = max(mostShared, sites[site])
					}
					if id == len(c.layer)-1 && !isLoop {
						throughLast++
					}
				}
			}
			want := c.lastsGain * draws / 2 / float64(len(c.layer))
			if mostShared != c.mostShared || math.Abs(throughLast-want) > 6*math.Sqrt(want) {
				t.Errorf("%s: up to %d relays share a name, want %d; the last has %v paths, want %.0f", c.layer, mostShared, c.mostShared, throughLast, want)
			}
		}
	}
}
