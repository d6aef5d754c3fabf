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
	gauge := func(name, help string, value func() int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	r.MustRegister(
		s.commitWait,
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "wick_store_takeovers_total", Help: "Times that this node has found another silent, and seen its shards taken over.",
		}, func() float64 { return float64(s.takeovers.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "wick_store_patience_seconds", Help: "How long another node may go unheard. It grows while signs of life come late.",
		}, func() float64 { return s.signs.patience().Seconds() }),
		gauge("wick_store_term", "Raft's term, which rises with each election.", func() int64 { return int64(s.etcd.Term()) }),
		gauge("wick_store_shards", "Shards that this node owns.", func() int64 { return int64(s.routes.Load().count()) }),
		gauge("wick_store_spool_bytes", "Size of the spool, with its recent history.", s.used.Load),
		gauge("wick_store_spool_cap_bytes", "Size at which uploads wait.", func() int64 { return s.cfg.Cap + s.exempt.Load() }),
		gauge("wick_store_disk_free_bytes", "Room left on the spool's disk.", s.diskFree.Load),
	)
}
