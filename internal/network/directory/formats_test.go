package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenView(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	for _, sample := range golden.Samples(t, "view", link.Format, func() []byte { return b.gateway.edition.Since(nil) }) {
		f, l, _ := b.source()
		must.Get(l.Apply(b.now, sample))(t)
		if v := f.View(); v == nil || len(v.Nodes(0)) != 1 || len(v.Cells(benchRoot.Address())) != 1 {
			t.Errorf("the view is %+v", v)
		}
	}
	for _, sample := range golden.Samples(t, "descriptor", link.Format, b.gateway.descriptor.Marshal) {
		if !must.Get(ParseDescriptor(sample))(t).Verify(b.network) {
			t.Error("the descriptor's signature no longer holds")
		}
	}
}

func TestGoldenFiles(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	for i := range b.network.Authorities {
		b.network.Authorities[i].Address = fmt.Sprint("192.0.2.2:", 4700+i)
	}
	b.network.Gateways = []Peer{b.gateway.Peer()}
	for _, sample := range golden.Samples(t, "network", networkFormat, func() []byte { return must.Get(b.network.Marshal())(t) }) {
		if !must.Get(ParseNetwork(sample))(t).SameAs(b.network) {
			t.Error("it is another network")
		}
	}
	var roster Roster
	for i, n := range b.nodes {
		n.ID++
		n.Address = fmt.Sprint("192.0.2.1:", 4700+i)
		roster.Nodes = append(roster.Nodes, n.Node)
	}
	for _, sample := range golden.Samples(t, "roster", rosterFormat, func() []byte { return must.Get(roster.Marshal())(t) }) {
		if got := must.Get(ParseRoster(sample))(t); !slices.Equal(got.Nodes, roster.Nodes) {
			t.Errorf("the roster is %+v", got)
		}
	}
}
