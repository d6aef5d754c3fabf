// Package lab runs scenarios against real processes, sockets and disks.
//
//	scenario ──NewLayout──▶ Layout and keys ──RunHost, on each host──▶ records ──Merge──▶ report
//	                                              │ starts, kills and pauses
//	                                              ▼
//	          RunProcess: a node, a share of the sources, or the editors
//
// A run is a layout and a start time. Every process works out its own traffic
// and faults from those two, and takes no commands; [Run] is the case of one
// host. A scenario with several cells is cut into districts, each with its own plan, sources
// and editors. The few facts that cannot be planned are on a board that a district's editors keep.
//
//	layout.go, hosts.go, cells.go    who runs where, with which keys
//	host.go, disks.go                a host, and the faults that come from outside a process
//	processors.go                    which of a host's processors the sources get
//	process.go                       the inside of a process, which is one of these:
//	  editors.go, board.go             a district's editors, and its board
//	  overview.go                      the sum of the boards
//	  deskclient.go, failover.go       how they reach the desk, whichever node is up
//	  office.go                        their keys, and how they seal
//	  crowd.go, source.go              a share of the sources
//	  newsroom.go, desk.go             an intake node, with its desk
//	timetable.go                     the traffic, as far as it is settled
//	inject.go, partition.go          the faults that a process does to itself
//	distance.go, slowdisk_linux.go   an intake node's distance from other sites, and its slow disk
//	umpire.go                        whom a fault on a leader strikes
//	witness.go                       the lab's own account of the blocks
//	handin.go, judge.go              how the hosts judge a large run themselves
//	merge.go                         from records or judgements to the report
//	day.go                           a cell that already holds a day
//	up.go                            a network with no scenario
//
// The lab promises that the code under test is the code that ships, reached
// only through its hooks and its public API; that the schedule never waits for
// the system; and that no process outlives its host. docs/lab.md is the manual.
package lab

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"example.org/wick/internal/lab/report"
	"example.org/wick/internal/lab/scenario"
)

// The time that the nodes get to start and find each other before the warm-up.
const (
	startLead        = 3 * time.Second
	startLeadPerNode = 20 * time.Millisecond
)

// Run runs a scenario on this machine, and writes its record and its report to out. Its cell begins with so many old conversations.
func Run(ctx context.Context, sc *scenario.Scenario, out string, profile []string, old int, console io.Writer) (*report.Report, error) {
	// The disks go beside the records, since a temporary folder may be memory.
	if err := os.MkdirAll(out, 0o755); err != nil {
		return nil, err
	}
	work, err := os.MkdirTemp(out, "work-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(work)
	sc.Sessions.Unsealed = sc.Sessions.Unsealed || old > 0 // it is the desk's own search that is timed
	l, err := NewLayout(work, sc, thisMachine())
	if err != nil {
		return nil, err
	}
	lead := startLead + startLeadPerNode*time.Duration(len(l.Processes))
	var history *day
	if old > 0 {
		history, err = loadDay(ctx, l, old, console)
		if err != nil {
			return nil, err
		}
		defer history.bucket.Close()
		lead += dayLead
	}
	start := time.Now().Add(lead)
	fmt.Fprintf(console, "%s: %d processes, %d sessions; logs in %s\n", sc.Name, len(l.Processes), sc.Sessions.Count, filepath.Join(out, logsDir))
	if err := RunHost(ctx, l, HostConfig{Start: start, Data: work, Records: out, Profile: profile, Console: console, day: history}); err != nil {
		return nil, err
	}
	parts := partsOf(out, start)
	r, err := Merge(l, parts, out, console)
	if err != nil {
		return nil, err
	}
	err = os.RemoveAll(parts)
	os.Remove(filepath.Dir(parts)) // it stays if an interrupted run has parts in it
	return r, err
}
