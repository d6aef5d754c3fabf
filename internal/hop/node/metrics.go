package node

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
)

// Metrics serves numbers in Prometheus's text format. Prometheus's own client would double the
// modules that a volunteer has to trust, for a dozen numbers that are only ever read.
type Metrics struct {
	mu      sync.Mutex
	writers []func(io.Writer)
}

// Add has write called at every scrape, to add metrics of its own.
func (m *Metrics) Add(write func(io.Writer)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.writers = append(m.writers, write)
}

// Show adds one number. It is a counter if its name ends in _total, and otherwise a gauge.
func (m *Metrics) Show(name, help string, read func() float64) {
	m.ShowEach(name, help, map[string]func() float64{"": read})
}

// ShowEach is Show for several numbers of one name, by their labels, such as {file="roster"}.
func (m *Metrics) ShowEach(name, help string, reads map[string]func() float64) {
	kind := "gauge"
	if strings.HasSuffix(name, "_total") {
		kind = "counter"
	}
	m.Add(func(w io.Writer) {
		fmt.Fprintf(w, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", name, help, kind)
		for labels, read := range reads {
			fmt.Fprintf(w, "%s%s %g\n", name, labels, read())
		}
	})
}

func (m *Metrics) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	m.mu.Lock()
	writers := m.writers
	m.mu.Unlock()
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	for _, write := range writers {
		write(w)
	}
}

func (m *Metrics) showProcess() {
	const (
		userTicks      = 14
		systemTicks    = 15
		residentPages  = 24
		ticksInASecond = 100
	)
	m.Show("process_cpu_seconds_total", "The processor time that this node has used.", func() float64 {
		return (processStat(userTicks) + processStat(systemTicks)) / ticksInASecond
	})
	m.Show("process_resident_memory_bytes", "The memory that this node has in use.", func() float64 {
		return processStat(residentPages) * float64(os.Getpagesize())
	})
}

// processStat returns a field of proc_pid_stat(5), by its number there, or zero on another system.
func processStat(field int) float64 {
	text, _ := os.ReadFile("/proc/self/stat")
	const firstAfterName = 3 // the name is in brackets, and may hold anything
	fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:])
	if field-firstAfterName >= len(fields) {
		return 0
	}
	value, _ := strconv.ParseFloat(string(fields[field-firstAfterName]), 64)
	return value
}
