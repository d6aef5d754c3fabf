package record

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/base/when"
)

// rssEvery is how many samples share one reading of the peak memory. Reading it
// for each was a fifth of a quiet relay's profile, and a peak does not go away.
const rssEvery = 10

// A Sample is what one process did since its last sample.
type Sample struct {
	Span    int64 `json:"span"` // microseconds, ending at the event's time
	CPU     int64 `json:"cpu"`  // microseconds, user and system
	PeakRSS int64 `json:"peak_rss"`
	Written int64 `json:"written,omitempty"` // bytes that its disk took, from any process

	Forward           int `json:"forward,omitempty"` // packets that sources and readers sent, cover included
	Cover             int `json:"cover,omitempty"`
	DroppedByFault    int `json:"dropped_by_fault,omitempty"`
	DroppedByOverload int `json:"dropped_by_overload,omitempty"`
	Issued            int `json:"issued,omitempty"`  // blocks that sources made
	Readers           int `json:"readers,omitempty"` // how many more are open
	ReadersEnded      int `json:"readers_ended,omitempty"`

	// The most for any one session.
	HeldMax            int   `json:"held_max,omitempty"`
	CredentialBytesMax int   `json:"credential_bytes_max,omitempty"`
	LagMax             int64 `json:"lag_max,omitempty"`         // microseconds that a source's timer waited for a processor
	ReadersLagMax      int64 `json:"readers_lag_max,omitempty"` // and a reader's
}

// A Meter gathers one process's counts, and writes a Sample each second.
// Its zero value is ready, and it is safe for concurrent use.
type Meter struct {
	Disk string // if set, a folder on the disk whose writes are counted

	mu     sync.Mutex
	counts Sample
}

// Add counts s towards the next sample: sums are added, and maxima raised.
func (m *Meter) Add(s Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &m.counts
	c.Forward += s.Forward
	c.Cover += s.Cover
	c.DroppedByFault += s.DroppedByFault
	c.DroppedByOverload += s.DroppedByOverload
	c.Issued += s.Issued
	c.Readers += s.Readers
	c.ReadersEnded += s.ReadersEnded
	c.LagMax = max(c.LagMax, s.LagMax)
	c.ReadersLagMax = max(c.ReadersLagMax, s.ReadersLagMax)
	c.HeldMax = max(c.HeldMax, s.HeldMax)
	c.CredentialBytesMax = max(c.CredentialBytesMax, s.CredentialBytesMax)
}

// Run writes samples, with the kernel's word on this process's CPU time and
// memory, until ctx ends. The process's name begins with its role, as in
// "relay-2-31" or "source-3".
func (m *Meter) Run(ctx context.Context, w *Writer, process string) {
	last := Now()
	lastCPU := int64(0)
	lastWritten := written(m.Disk)
	rss := int64(0)
	done := false
	for n := 0; !done; n++ {
		select {
		case <-when.Beat(time.Second):
		case <-ctx.Done():
			done = true
		}
		m.mu.Lock()
		s := m.counts
		m.counts = Sample{}
		m.mu.Unlock()

		if n%rssEvery == 0 || done {
			rss = peakRSS()
		}
		now := Now()
		cpu := cpuTime()
		written := written(m.Disk)
		s.Span = now - last
		s.CPU = cpu - lastCPU
		s.Written = written - lastWritten
		s.PeakRSS = rss
		last = now
		lastCPU = cpu
		lastWritten = written
		w.Write(Event{Ev: Sampled, T: now, Node: process, Sample: &s})
	}
}

func cpuTime() int64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return (usage.Utime.Nano() + usage.Stime.Nano()) / 1000
}

// written returns the bytes that have been written to the disk that holds dir, or zero if Linux does not say.
// Its count for one process is no use: that takes a whole run of cached pages for written when one of them is.
func written(dir string) int64 {
	const sectorsField = 6
	const sector = 512
	var info unix.Stat_t
	if dir == "" || unix.Stat(dir, &info) != nil {
		return 0
	}
	device := uint64(info.Dev)
	counts, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(counts))
	if len(fields) <= sectorsField {
		return 0
	}
	sectors, _ := strconv.ParseInt(fields[sectorsField], 10, 64)
	return sectors * sector
}

// peakRSS is in bytes. It does not ask getrusage, whose answer starts from the
// size of the parent process.
func peakRSS() int64 {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, found := strings.Cut(string(status), "VmHWM:")
	if !found {
		_, rest, _ = strings.Cut(string(status), "VmRSS:")
	}
	var kib int64
	fmt.Sscan(rest, &kib)
	return kib << 10
}
