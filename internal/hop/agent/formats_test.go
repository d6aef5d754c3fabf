package agent

import (
	"testing"
	"time"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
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
		if !must.Get(update.ParseDescriptor(sample))(t).Verify(b.network) {
			t.Error("the descriptor's signature no longer holds")
		}
	}
}
