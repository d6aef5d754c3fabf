// Stampede has thousands of sources upload a document at the same moment to a real desk on its default
// settings, while some of them leave half way. It exits 0 if all the others get a receipt and no node
// ever takes more than 2 GiB. It is what `make stampede` starts, and it needs Linux.
//
//	main.go      the run, and its verdict
//	newsroom.go  the network, the bucket and the desks
//	crowd.go     the sources, a few hundred to a process
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"example.org/wick/internal/rigs/child"
)

const (
	memoryLimit = 2 << 30
	reportEvery = 10 * time.Second
	// stillLimit ends a run in which nothing moves. It is several times what a departed source can cost.
	stillLimit = 3 * time.Minute
)

var (
	sources    = flag.Int("sources", 8000, "how many upload")
	size       = flag.Int("size", 1_000_000, "the bytes of each document")
	leaveEvery = flag.Int("leave-every", 4, "one in so many leaves half way")
	nodes      = flag.Int("nodes", 3, "intake nodes")
	relays     = flag.Int("relays", 5, "relays in each layer")
	loss       = flag.Float64("loss", 0, "the share of packets that each hop drops")
	nodesDir   = flag.String("dir", "", "where the nodes keep their files (default: the temporary folder)")
	sourcesDir = flag.String("sources-dir", "", "where the sources keep theirs, three times their documents (default: the same)")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if flag.Arg(0) == crowdCommand {
		err = serveCrowd(ctx)
	} else {
		err = run(ctx)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "stampede:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp(*nodesDir, "stampede-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folders, err := os.MkdirTemp(*sourcesDir, "stampede-sources-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folders)
	p := child.NewGroup(ctx)
	defer p.Stop()

	room, err := startNewsroom(p, dir)
	if err != nil {
		return err
	}
	defer room.bucket.Close()
	crowds, err := startCrowds(p, room, folders)
	if err != nil {
		return err
	}
	fmt.Printf("Opening %d conversations.\n", *sources)
	if err := follow(p, room, crowds, func(t tally) bool { return t.Ready+t.Failed == *sources }); err != nil {
		return err
	}
	fmt.Printf("Each uploads %d bytes, and one in %d leaves half way.\n", *size, *leaveEvery)
	for _, c := range crowds {
		c.release()
	}
	if err := follow(p, room, crowds, func(t tally) bool { return t.Receipts+t.Left+t.Failed == *sources }); err != nil {
		return err
	}
	return judge(room, total(crowds))
}

// follow reports on the sources and the nodes until done says so, or nothing moves.
func follow(ctx context.Context, room *newsroom, crowds []*crowd, done func(tally) bool) error {
	var last tally
	began := time.Now()
	moved := time.Now()
	reported := time.Now()
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		now := total(crowds)
		if now != last {
			last = now
			moved = time.Now()
		}
		if done(now) || time.Since(reported) >= reportEvery {
			reported = time.Now()
			fmt.Printf("%4.0f s  %v\n        %v\n", time.Since(began).Seconds(), now, room)
		}
		if done(now) {
			return nil
		}
		if time.Since(moved) > stillLimit {
			return fmt.Errorf("nothing has moved for %v", stillLimit)
		}
	}
}

func judge(room *newsroom, t tally) (err error) {
	if t.Failed > 0 {
		err = fmt.Errorf("%d sources stayed and got no receipt", t.Failed)
	}
	if *leaveEvery > 0 && t.Left < *sources / *leaveEvery {
		err = errors.Join(err, fmt.Errorf("only %d sources left half way: the rest were too quick, so use a larger document", t.Left))
	}
	for i, d := range room.desks {
		peak := int64(child.PeakMemory(d.pid))
		fmt.Printf("Node %d took at most %d MiB.\n", i, peak>>20)
		if peak == 0 || peak > memoryLimit {
			err = errors.Join(err, fmt.Errorf("node %d is not known to have stayed within %d MiB", i, memoryLimit>>20))
		}
	}
	return err
}
