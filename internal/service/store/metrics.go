package store

import "github.com/prometheus/client_golang/prometheus"

func newCommitWait() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "wick_store_commit_seconds",
		Help:    "Time from asking for a commit to its being saved by a majority.",
		Buckets: []float64{0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 1, 4},
	})
}

// Register adds the store's metrics to r.
func (s *Store) Register(r prometheus.Registerer) {
	s.replica.Register(r)
	s.archiver.Register(r)
	r.MustRegister(
		s.commitWait,
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "wick_store_takeovers_total", Help: "Times that this node has found another silent, and seen its shards taken over.",
		}, func() float64 { return float64(s.takeovers.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "wick_store_troubles", Help: "Things that are wrong with this node, as its status lists them.",
		}, func() float64 { return float64(len(s.Verdict())) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "wick_store_withdrawn", Help: "1 while this node takes no shards, because another is better off.",
		}, func() float64 {
			if s.checkup.withdrawn.Load() {
				return 1
			}
			return 0
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "wick_store_sync_seconds", Help: "The quickest of the last few syncs of this node's log.",
		}, func() float64 { return s.replica.SyncTime().Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "wick_store_shards", Help: "Shards that this node owns.",
		}, func() float64 { return float64(s.routes.Load().count()) }),
	)
}
