package intake

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"example.org/wick/internal/hop/node"
)

// metrics are the node's totals. They say nothing of any one session.
type metrics struct {
	openings, refusals, demands, deferred, displaced, replies, pushedBack atomic.Int64
}

func (n *Node) register(r prometheus.Registerer) {
	const prefix = "wick_intake_"
	counter := func(name, help string, v *atomic.Int64) {
		opts := prometheus.CounterOpts{Name: prefix + name, Help: help}
		r.MustRegister(prometheus.NewCounterFunc(opts, func() float64 { return float64(v.Load()) }))
	}
	gauge := func(name, help string, read func() int64) {
		opts := prometheus.GaugeOpts{Name: prefix + name, Help: help}
		r.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return float64(read()) }))
	}
	flag := func(name, help string, holds func() bool) {
		gauge(name, help, func() int64 {
			if holds() {
				return 1
			}
			return 0
		})
	}
	overShards := func(count func(*shard) int) func() int64 {
		return func() (sum int64) {
			for sh := range n.owned() {
				sum += int64(count(sh))
			}
			return sum
		}
	}
	m := &n.metrics
	counter("openings_total", "Sessions opened.", &m.openings)
	counter("refusals_total", "Hellos refused because the cluster is at its limit, or overloaded.", &m.refusals)
	counter("displaced_total", "Sessions and openings that were ended to make way for others.", &m.displaced)
	counter("demands_total", "Hellos sent back for a proof of work.", &m.demands)
	counter("deferred_total", "Hellos, and strangers' packets, dropped unread under strain, which their sources send again.", &m.deferred)
	counter("blocks_spent_total", "Replies sent.", &m.replies)
	counter("pushed_back_total", "Writes refused, with a time to retry, because replies were queueing.", &m.pushedBack)
	gauge("replies_in_flight", "Admitted replies that are not yet acknowledged, in packets.", func() int64 { return n.state().RepliesInFlight })
	gauge("replies_budget", "The most of those, while replies are queueing; otherwise 0.", func() int64 { return n.state().RepliesBudget })

	gauge("waiting", "Sessions' passes, and calls, that wait for processor time.", func() int64 { return n.turnstiles.waiting() + n.limiters.waiting() })
	gauge("shards", "Shards that this node owns.", overShards(func(*shard) int { return 1 }))
	flag("replies_at_risk", "1 while this node cannot reach most first-layer relays, or most authorities.", func() bool {
		why, _ := n.port.Trouble()
		return why != ""
	})
	gauge("certificate_seconds_left", "Until this node's certificate runs out, and sources send it nothing.", func() int64 {
		return n.keyring.certificate.Until.Unix() - n.Now().Unix()
	})
	flag("holds_root", "1 if this node holds the service's root key, so that its theft could not be undone.", n.keyring.keys.HoldsRoot)
	gauge("sessions", "Open sessions that this node owns.", overShards((*shard).count))
	gauge("sessions_limit", "The most sessions that the whole cluster admits.", func() int64 { return int64(n.limit) })
	gauge("readers", "Readers that this node serves, and has heard in the last seven minutes and seven quiet slots.", func() int64 { return int64(n.Readers()) })
	gauge("readers_memory_bytes", "The memory that they take.", n.readers.memory.Load)
	counter("readers_evicted_total", "Readers dropped for lack of memory, until their next packet.", &n.readers.evicted)
	counter("readers_dropped_total", "Readers' packets dropped because readers had used their share of the processors.", &n.readers.dropped)
	counter("readers_replies_total", "Replies sent to readers.", &n.readers.replies)
	gauge("strain", "1 while commits are slow, and 2 once few newcomers are let in for it.", func() int64 {
		switch state := n.state(); {
		case state.Overloaded:
			return 2
		case state.Strained:
			return 1
		}
		return 0
	})
	gauge("sessions_starved", "Sessions that wait for reply blocks.", overShards(func(sh *shard) int { return len(sh.starved()) }))
	gauge("sessions_idle", "Sessions that have begun nothing, as the application tells it.", func() int64 { return int64(n.state().Idle) })
	gauge("openings_abandoned", "Openings that their sources have not followed up.", func() int64 { return int64(n.state().Abandoned) })
	gauge("work_bits", "The proof of work that a new session costs.", func() int64 { return int64(n.state().Price) })
	flag("strangers_rationed", "1 while room is so short that strangers are slowed.", func() bool { return n.state().Rationed })
	gauge("buffered_bytes", "Bytes that streams hold, in memory or only in the spool.", func() int64 { return n.state().Buffered })
	gauge("buffered_memory_bytes", "Those of them that are in memory.", func() int64 { return n.state().Memory })
	gauge("buffered_limit_bytes", "The memory that streams may take.", func() int64 { return n.state().StreamsBudget })
	gauge("kept_memory_bytes", "Memory that only deleting frees: the spool's index.", func() int64 { return n.state().Kept })
	gauge("memory_limit_bytes", "The memory budget.", func() int64 { return n.budget })
	gauge("granted_bytes", "Bulk bytes that sources have been given room for.", func() int64 { return n.state().Granted })
	counter("bulk_bytes_total", "Bulk bytes taken.", &n.health.taken)
	gauge("uploads_waiting", "Sessions whose source has bulk bytes to send, and no room for them.", func() int64 { return int64(n.state().HeldBack) })
	seconds := func(spell *atomic.Int64) func() int64 {
		return func() int64 { return spell.Load() / int64(time.Second) }
	}
	gauge("uploads_still_seconds", "For how long some have waited while none has moved.", seconds(&n.health.still))
	gauge("unsaved_seconds", "For how long this node has been unable to write.", seconds(&n.health.unsaved))
	gauge("spool_bytes", "The size of the spool.", func() int64 { used, _ := n.store.Usage(); return used })
	gauge("spool_limit_bytes", "The size at which new bulk streams wait.", func() int64 { _, limit := n.store.Usage(); return limit })

	n.store.Register(r)
}

// newRegistry returns a registry whose metrics are served among those that every node has.
func newRegistry(served *node.Metrics) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector())
	served.Add(func(w io.Writer) {
		families, _ := registry.Gather() // all that could be gathered
		for _, family := range families {
			expfmt.MetricFamilyToText(w, family)
		}
	})
	return registry
}
