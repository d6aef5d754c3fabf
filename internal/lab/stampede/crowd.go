package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/lanternpost"
)

const (
	crowdCommand = "crowd"
	// crowdSize keeps a process well within the usual limit on open files.
	crowdSize = 500
	// openEvery is the time between two openings in the whole run. It is the uploads that come at once.
	openEvery = 8 * time.Millisecond
	lookEvery = 500 * time.Millisecond
)

// A tally counts sources by how far they have got.
type tally struct {
	Ready, Receipts, Left, Failed int
	Acknowledged                  int64 // bytes
}

func (t tally) String() string {
	return fmt.Sprintf("%d opened; %d MB acknowledged; %d receipts, %d left, %d failed", t.Ready, t.Acknowledged/1e6, t.Receipts, t.Left, t.Failed)
}

// A crowd is a process of sources. It is given its orders as a line of JSON, and then an empty line
// when the uploads are to begin. It answers with a tally every second.
type crowd struct {
	input io.Writer

	mu    sync.Mutex
	tally tally
}

type orders struct {
	Network, Address, Dir         string
	First, Last, Size, LeaveEvery int
	OpenEvery                     time.Duration
}

func (c *crowd) change(fn func(*tally)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	fn(&c.tally)
}

func (c *crowd) read() tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tally
}

func (c *crowd) release() { fmt.Fprintln(c.input) }

func total(crowds []*crowd) (sum tally) {
	for _, c := range crowds {
		t := c.read()
		sum.Ready += t.Ready
		sum.Receipts += t.Receipts
		sum.Left += t.Left
		sum.Failed += t.Failed
		sum.Acknowledged += t.Acknowledged
	}
	return sum
}

func startCrowds(p *child.Group, room *newsroom, dir string) (crowds []*crowd, err error) {
	processes := (*sources + crowdSize - 1) / crowdSize
	for first := 0; first < *sources; first += crowdSize {
		c, err := startCrowd(p, orders{
			Network: room.network, Address: room.address, Dir: dir, First: first, Last: min(first+crowdSize, *sources) - 1,
			Size: *size, LeaveEvery: *leaveEvery, OpenEvery: time.Duration(processes) * openEvery,
		})
		if err != nil {
			return nil, err
		}
		crowds = append(crowds, c)
	}
	return crowds, nil
}

func startCrowd(p *child.Group, o orders) (c *crowd, err error) {
	c = new(crowd)
	cmd := program(filepath.Base(os.Args[0]), crowdCommand)
	// Real sources have machines of their own, so these must not take the processor from the nodes.
	cmd.Niceness = 10
	cmd.Env = []string{"GOMAXPROCS=2", "GOGC=50"}
	c.input = cmd
	err = p.Start(cmd, func(line string) {
		c.change(func(t *tally) {
			if json.Unmarshal([]byte(line), t) != nil && p.Err() == nil {
				fmt.Println("        " + line)
			}
		})
	})
	if err != nil {
		return nil, err
	}
	return c, json.NewEncoder(c.input).Encode(o)
}

// serveCrowd is the crowd's own end.
func serveCrowd(ctx context.Context) error {
	input := bufio.NewScanner(os.Stdin)
	input.Scan()
	var o orders
	if err := json.Unmarshal(input.Bytes(), &o); err != nil {
		return err
	}
	network, networkErr := wick.LoadNetwork(o.Network)
	address, addressErr := wick.ParseAddress(o.Address)
	if err := errors.Join(networkErr, addressErr); err != nil {
		return err
	}
	released := make(chan struct{})
	go func() {
		input.Scan()
		close(released)
	}()

	var c crowd
	for number := o.First; number <= o.Last; number++ {
		s := source{crowd: &c, size: o.Size, leaves: o.LeaveEvery > 0 && number%o.LeaveEvery == 0}
		cfg := lanternpost.Config{Fresh: true, Wick: wick.Config{Network: network, Proxy: wick.NoProxy, Dir: filepath.Join(o.Dir, fmt.Sprint(number))}}
		rand.Read(cfg.Secret[:])
		time.AfterFunc(time.Duration(number-o.First)*o.OpenEvery, func() {
			if err := s.run(ctx, address, cfg, released); err != nil {
				fmt.Printf("source %d: %v\n", number, err)
				c.change(func(t *tally) { t.Failed++ })
			}
		})
	}
	for ctx.Err() == nil {
		time.Sleep(time.Second)
		if err := json.NewEncoder(os.Stdout).Encode(c.read()); err != nil {
			return err
		}
	}
	return nil
}

type source struct {
	crowd  *crowd
	size   int
	leaves bool
}

func (s source) run(ctx context.Context, address wick.Address, cfg lanternpost.Config, released <-chan struct{}) error {
	c, err := lanternpost.Open(ctx, address, cfg)
	if err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Wick.Dir)
	defer c.Close()
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	s.crowd.change(func(t *tally) { t.Ready++ })
	<-released
	if _, err := c.Upload(ctx, "", "document.pdf", io.LimitReader(rand.Reader, int64(s.size))); err != nil {
		return err
	}
	return s.watch(ctx, c)
}

// watch follows the upload until it has its receipt, or it is time to leave.
func (s source) watch(ctx context.Context, c *lanternpost.Conversation) error {
	for counted := int64(0); ; time.Sleep(lookEvery) {
		history, err := c.History(ctx)
		if err != nil {
			return err
		}
		document := history[0].Document
		s.crowd.change(func(t *tally) { t.Acknowledged += document.Saved - counted })
		counted = document.Saved
		switch {
		case history[0].Delivery == wick.DeliveryFailed:
			return errors.Join(fmt.Errorf("the document is %v", document.Verdict), c.Session().Err())
		case document.Verdict == lanternpost.Verified:
			s.crowd.change(func(t *tally) { t.Receipts++ })
			return nil
		case s.leaves && s.halfWay(c):
			s.crowd.change(func(t *tally) { t.Left++ })
			return nil
		}
	}
}

// halfWay reports whether half of the document has been sent. Acknowledgements would not do, since
// one repair can bring them from under half to all.
func (s source) halfWay(c *lanternpost.Conversation) bool {
	return slices.ContainsFunc(c.Session().Status().Streams, func(st wick.StreamStatus) bool { return 2*st.Sent >= int64(s.size) })
}
