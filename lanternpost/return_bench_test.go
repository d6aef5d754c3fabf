package lanternpost_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// BenchmarkReturn brings a history to a new device, at the usual pacing.
func BenchmarkReturn(b *testing.B)       { benchmarkReturn(b, false) }
func BenchmarkSealedReturn(b *testing.B) { benchmarkReturn(b, true) }

func benchmarkReturn(b *testing.B, sealed bool) {
	for _, entries := range []int{1_000, 10_000} {
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			r := rig.Start(b, 1, 0, newsroom.Config{})
			if sealed {
				r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
			}
			s := r.Begin()
			for i := range entries {
				s.Say(fmt.Sprint(strings.Repeat("word ", 20), i))
			}
			must.Succeed(b, s.WaitSent(b.Context()))
			isLast := func(e lanternpost.Entry) bool { return e.Seq == entries-1 }
			for b.Loop() {
				cfg := wick.Config{Network: r.Network, Proxy: wick.NoProxy, Dir: b.TempDir()}
				c := must.Get(lanternpost.Open(b.Context(), r.Address, lanternpost.Config{Wick: cfg, Secret: s.Config.Secret, Return: true}))(b)
				began := time.Now()
				must.Succeed(b, c.WaitPreview(b.Context()))
				for p := c.Preview(b.Context()); p != nil && !slices.ContainsFunc(p.Newest, isLast); p = c.Preview(b.Context()) {
					time.Sleep(20 * time.Millisecond)
				}
				b.ReportMetric(time.Since(began).Seconds(), "s-to-newest")
				must.Succeed(b, c.WaitReady(b.Context()))
				c.Close()
			}
		})
	}
}

// BenchmarkNewest times each return to a sealed history of 10,000 messages until its last is shown, through holds and loss.
func BenchmarkNewest(b *testing.B) {
	const entries = 10_000
	r := rig.StartAsDeployed(b, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana"}})
	s := r.Open(lanternpost.Config{Secret: lanternpost.Secret{1}, Fresh: true, Wick: wick.Config{Pacing: wick.Fast}})
	must.Succeed(b, s.WaitReady(b.Context()))
	for i := range entries {
		s.Say(fmt.Sprint(strings.Repeat("word ", 20), i))
	}
	must.Succeed(b, s.WaitSent(b.Context()))
	office.Editor("ana").Write(s.ID, lanternpost.FromEditor, "the last")
	isLast := func(e lanternpost.Entry) bool { return string(e.Text) == "the last" }
	var took []time.Duration
	for b.Loop() {
		began := time.Now()
		cfg := wick.Config{Network: r.Network, Proxy: wick.NoProxy, Dir: b.TempDir()}
		c := must.Get(lanternpost.Open(b.Context(), r.Address, lanternpost.Config{Wick: cfg, Secret: s.Config.Secret, Return: true}))(b)
		for p := c.Preview(b.Context()); p == nil || !slices.ContainsFunc(p.Newest, isLast); p = c.Preview(b.Context()) {
			time.Sleep(20 * time.Millisecond)
		}
		took = append(took, time.Since(began).Round(100*time.Millisecond))
		c.Close()
	}
	slices.Sort(took)
	b.Log(took)
}
