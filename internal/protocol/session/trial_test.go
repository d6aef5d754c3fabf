package session

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
)

// TestTrialOfNewsdaysDocuments sends documents of newsday's sizes, each in a world of its own.
func TestTrialOfNewsdaysDocuments(t *testing.T) {
	took := func(seed uint64, size int) float64 {
		w := newWorld(t, seed, gentle()).open()
		began := w.Now
		w.require(w.until(time.Hour, w.document(stream.Source, size)), "the document never arrived")
		return w.Now.Sub(began).Seconds()
	}
	r := rand.New(rand.NewPCG(1, 1))
	var speeds []float64
	for seed := uint64(0); len(speeds) < 300; seed++ {
		size := min(200_000*math.Exp(r.NormFloat64()*math.Log(15)/2.326), 5e6)
		if size >= 1e5 {
			speeds = append(speeds, size/1024/took(seed, int(size)))
		}
	}
	slices.Sort(speeds)
	t.Logf("p10 %.1f, p50 %.1f KiB/s; 5 MB in %.0f s", speeds[30], speeds[150], took(1, 5e6))
}
