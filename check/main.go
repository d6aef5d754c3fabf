// Check tests Wick's promises from the outside. It has its own source and service, written on the
// public API; its own record of what they sent and got back; and its own judge of that record.
// Under internal/ it imports only package child, which starts processes, and it shares nothing else
// with the lab. README.md says how to run it.
//
//	source.go    the sources' program          service.go  the intake nodes' program
//	record.go    the lines that they write     judge.go    the promises, held against those lines
//	search.go    looks for a source's traces in the service's memory and on its disk
//	plan.go      keys and files for a network, on one machine or on many
//	run.go       one seed from start to verdict, on machines (machine.go) that fail (faults.go)
//	shapes.go    what each seed does: a storm of short faults, or a trial of long ones (trial*.go)
//	build.go     builds the programs, with a planted bug if asked
//
// A run has one of six workloads, each with a part of the judge to itself:
//
//	ledger.go    both ends in handlers and Update      judge_ledger.go
//	plain.go     both ends in Read, Write and Accept   judge_plain.go
//	fleeting.go  the same, at a service whose crashes cut its streams   judge_plain.go
//	tips.go      the tip line's sources, and editor.go at the real desk   judge_tips.go
//	client.go    the sources' program as a person sees it   judge_client.go
//	forward.go   two TCP programs, through connect and serve
//
// judge_progress.go finds whatever neither moves nor fails.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type commands struct {
	Run     runCmd     `cmd:"" help:"Run seeds on this machine, and judge them. Needs root."`
	Build   buildCmd   `cmd:"" help:"Build the programs for 'run --bin', on a machine that has Go."`
	Plants  plantsCmd  `cmd:"" help:"Plant each bug in turn, and fail unless it is caught. Needs root."`
	Plan    planCmd    `cmd:"" help:"Make the keys and files for a network on separate machines."`
	Source  sourceCmd  `cmd:"" help:"Run sources until they are drained."`
	Service serviceCmd `cmd:"" help:"Run one intake node."`
	Editor  editorCmd  `cmd:"" help:"Run the tip line's editors, and its bucket."`
	Forward forwardCmd `cmd:"" hidden:""`
	Mark    markCmd    `cmd:"" help:"Wait until the network and the cluster work, and record that instant."`
	Search  searchCmd  `cmd:"" help:"Search a service's memory and disk for traces of the sources."`
	Judge   judgeCmd   `cmd:"" help:"Hold the records under a folder against the promises."`
	Seed    seedCmd    `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A seed uses about a core. It is given two, because a starved node counts as dead.
	side := kong.Vars{"side": fmt.Sprint(max(1, runtime.NumCPU()/2))}
	k := kong.Parse(&commands{}, side, kong.BindTo(ctx, (*context.Context)(nil)))
	k.FatalIfErrorf(k.Run())
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// await polls done, and reports whether it held within the limit.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for start := time.Now(); !done(); {
		if time.Since(start) > limit || !sleep(ctx, 200*time.Millisecond) {
			return false
		}
	}
	return true
}

// A workload is what the two ends do with the network.
type workload string

const (
	ledgerWork   workload = "ledger"
	plainWork    workload = "plain"
	fleetingWork workload = "fleeting"
	tipsWork     workload = "tips"
	clientWork   workload = "client"
	forwardWork  workload = "forward"
)

// atDesk reports whether the service is the real desk.
func (w workload) atDesk() bool { return w == tipsWork || w == clientWork }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
