package record

import (
	"context"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// seldomEvery is how many samples share one reading of the peak memory and of the threads' waits. Reading the
	// peak for each was a fifth of a quiet relay's profile, and neither goes away.
	seldomEvery = 10
	// stallEvery is the beat of an intake node's own timers, so watching for stalls wakes it no more often.
	stallEvery = 20 * time.Millisecond
)

// A Sample is what one process did since its last sample.
type Sample struct {
	Span    int64 `json:"span"` // microseconds, ending at the event's time
	CPU     int64 `json:"cpu"`  // microseconds, user and system
	PeakRSS int64 `json:"peak_rss"`
	Written int64 `json:"written,omitempty"` // bytes that its disk took, from any process

	// In microseconds.
	Kernel   int64 `json:"kernel,omitempty"`    // the part of CPU that went on sockets, files and pages
	Runnable int64 `json:"runnable,omitempty"`  // its threads waited for a processor
	DiskBusy int64 `json:"disk_busy,omitempty"` // its disk had work, from any process
	StallMax int64 `json:"stall_max,omitempty"` // the latest that one of its timers ran

	// A host's own samples have these: see CPUs.
	Host Processors `json:"host,omitzero"`
	Lab  Processors `json:"lab,omitzero"`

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
	// Closely is for a process that every reply passes through. Its stalls are measured, and its waits each second.
	Closely bool
	Host    CPUs // if it speaks for the whole machine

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
	c.StallMax = max(c.StallMax, s.StallMax)
	c.HeldMax = max(c.HeldMax, s.HeldMax)
	c.CredentialBytesMax = max(c.CredentialBytesMax, s.CredentialBytesMax)
}

// Run writes samples, with the kernel's word on this process's CPU time and
// memory, until ctx ends. The process's name begins with its role, as in
// "relay-2-31" or "source-3".
func (m *Meter) Run(ctx context.Context, w *Writer, process string) {
	if m.Closely {
		go m.watchForStalls(ctx)
	}
	last := totals{at: Now(), disk: diskUnder(m.Disk), runnable: runnable()}
	last.nodes, last.lab = m.Host.read()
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

		now := totals{at: Now(), disk: diskUnder(m.Disk), runnable: last.runnable}
		now.cpu, now.kernel = cpuTime()
		seldom := n%seldomEvery == 0 || done
		if seldom {
			rss = peakRSS()
		}
		if seldom || m.Closely {
			now.runnable = runnable()
		}
		now.nodes, now.lab = m.Host.read()
		s.PeakRSS = rss
		s.setChange(last, now)
		last = now
		w.Write(Event{Ev: Sampled, T: now.at, Node: process, Sample: &s})
	}
}

// totals are what the kernel has counted so far.
type totals struct {
	at, cpu, kernel, runnable int64 // microseconds
	disk                      disk
	nodes, lab                Processors
}

func (s *Sample) setChange(from, to totals) {
	s.Span = to.at - from.at
	s.CPU = to.cpu - from.cpu
	s.Kernel = to.kernel - from.kernel
	s.Runnable = max(to.runnable-from.runnable, 0) // a thread that ends takes its count along
	s.Written = to.disk.written - from.disk.written
	s.DiskBusy = to.disk.busy - from.disk.busy
	s.Host.Add(to.nodes, 1)
	s.Host.Add(from.nodes, -1)
	s.Lab.Add(to.lab, 1)
	s.Lab.Add(from.lab, -1)
}

func (m *Meter) watchForStalls(ctx context.Context) {
	for ctx.Err() == nil {
		due := when.OnBeat(time.Now(), stallEvery)
		time.Sleep(time.Until(due))
		m.Add(Sample{StallMax: time.Since(due).Microseconds()})
	}
}
