package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/link"
)

const (
	// connectTimeout keeps an attempt made during an outage from outlasting it by much, as TCP's
	// backing off would. It leaves out the handshake: to hang up on a busy peer only makes it busier.
	connectTimeout = 2 * time.Second

	// scrapeTimeout keeps a silent client of the metrics port from holding a socket.
	scrapeTimeout = 10 * time.Second
)

// A Node is what a running node has, whatever its role.
type Node struct {
	Config   Config
	Hooks    Hooks
	Endpoint link.Endpoint
	Log      *slog.Logger // never give it anything of a source's: no address, no mailbox
	Counters *Counters
	Registry *prometheus.Registry // for the role's own metrics

	metrics http.Server
}

// Open loads the node's identity, and starts its log and its metrics.
func Open(cfg Config, hooks Hooks) (*Node, error) {
	id, err := LoadIdentity(cfg.Identity)
	if err != nil {
		return nil, err
	}
	n := &Node{
		Config:   cfg,
		Hooks:    hooks,
		Endpoint: link.Endpoint{Identity: id, Dialer: impatient(hooks.Dial), Listener: hooks.Listen},
		Log:      slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: cfg.Log})),
		Counters: hooks.Counters,
		Registry: prometheus.NewRegistry(),
	}
	if n.Counters == nil {
		n.Counters = new(Counters)
	}
	if cfg.Metrics == "" {
		return n, nil
	}
	ln, err := net.Listen("tcp", loopbackByDefault(cfg.Metrics))
	if err != nil {
		return nil, fmt.Errorf("metrics: %w", err)
	}
	n.Counters.register(n.Registry)
	n.Registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Registry, promhttp.HandlerOpts{}))
	n.metrics.Handler, n.metrics.ReadTimeout = mux, scrapeTimeout
	go n.metrics.Serve(ln)
	return n, nil
}

// impatient returns dial, or the system's if that is nil, with connectTimeout.
func impatient(dial link.DialFunc) link.DialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		return dial(ctx, network, address)
	}
}

func loopbackByDefault(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host == "" {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return address
}

// ShowClock adds this machine's clock's error to the metrics.
func (n *Node) ShowClock(c *directory.Clock) {
	opts := prometheus.GaugeOpts{Name: "wick_clock_error_seconds", Help: "How far this machine's clock is ahead of the authorities', beyond a second."}
	n.Registry.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 {
		ahead, _ := c.Error(time.Now())
		return ahead.Seconds()
	}))
}

// Close stops serving metrics.
func (n *Node) Close() { n.metrics.Close() }
