package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"log"
	"maps"
	mrand "math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
)

// editors is how many requests one node has under way at once.
const editors = 8

type serviceCmd struct {
	Config  string        `arg:"" help:"An intake node's file, from 'check plan'."`
	Records string        `required:"" help:"Where to record: on a disk that will not fail."`
	Pace    time.Duration `default:"15s" help:"The mean time between one node's unprompted messages to one session."`

	clerk clerk
	node  *intake.Node
	mu    sync.Mutex
	open  map[wick.SessionID]bool // has every session that there has been
}

func (c *serviceCmd) Run(ctx context.Context) error {
	cfg, err := intake.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	p, err := loadPlan(filepath.Dir(c.Config))
	if err != nil {
		return err
	}
	name := strings.TrimSuffix(filepath.Base(c.Config), ".toml")
	r, err := newRecorder(c.Records, process{Name: name, End: serviceEnd, Work: p.Work}, cfg.Capacity)
	if err != nil {
		return err
	}
	c.clerk = clerk{r, serviceEnd}
	c.open = map[wick.SessionID]bool{}
	blocks := func(kind string) func(wick.SessionID, []wick.BlockID) {
		return func(s wick.SessionID, ids []wick.BlockID) {
			r.write(line{Kind: kind, Session: s.String(), Blocks: ids})
		}
	}
	if p.Work == ledgerWork {
		cfg.Handle = c.clerk.handle
		cfg.Answer = c.answer
	}
	cfg.ResumeStreams = p.Work != fleetingWork // the plain service keeps its place
	cfg.Trace = &wick.Trace{
		Stocked:   blocks(stocked),
		Discarded: blocks(discarded),
		Spent:     func(s wick.SessionID, id wick.BlockID, _ wick.Purpose) { blocks(spent)(s, []wick.BlockID{id}) },
	}
	go c.watchPeers(ctx)
	c.node, err = intake.Listen(ctx, cfg)
	if err != nil {
		return err
	}
	if p.Work == ledgerWork {
		go c.watchSessions(ctx)
		for range editors {
			go c.edit(ctx, func() []wick.SessionID { return c.sessions(false) })
		}
		listSessions.Serve(c.node, func(context.Context, bool) ([]wick.SessionID, error) { return c.sessions(false), nil })
		for range editors / 2 {
			go c.edit(ctx, func() []wick.SessionID { return c.sessionsElsewhere(ctx) })
		}
	} else {
		go c.acceptStreams(ctx, p.Work)
	}
	go c.audit(ctx)
	return c.node.Wait()
}

func (c *serviceCmd) watchSessions(ctx context.Context) {
	for sleep(ctx, 100*time.Millisecond) {
		log.Print("watch: ", c.node.Watch(ctx, "ledger", func(r intake.Record) {
			l, _ := parseLedger(r.Value)
			_, talking := l.chat()
			c.mu.Lock()
			defer c.mu.Unlock()
			_, known := c.open[r.Session]
			c.open[r.Session] = talking && l.State == wick.Open
			if !known && c.open[r.Session] && c.clerk.told(greetFile) {
				go c.call(ctx, r.Session)
			}
		}))
	}
}

// sessions returns the sessions that can be written to, or all of them.
func (c *serviceCmd) sessions(all bool) []wick.SessionID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.open)), func(id wick.SessionID) bool { return !all && !c.open[id] })
}

var listSessions = intake.Method[bool, []wick.SessionID]("check.sessions/1")

// sessionsElsewhere returns the sessions that can be written to in the other cells that answer.
func (c *serviceCmd) sessionsElsewhere(ctx context.Context) (all []wick.SessionID) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, other := range c.node.Cells() {
		if other.Cell != c.node.Cell() {
			ids, _ := listSessions.Ask(ctx, c.node, other.Cell, true)
			all = append(all, ids...)
		}
	}
	return all
}

// edit writes to random sessions of a list, whichever node owns them.
func (c *serviceCmd) edit(ctx context.Context, list func() []wick.SessionID) {
	for !c.clerk.told(drainFile) {
		open := list()
		if !sleep(ctx, mrand.N(min(2*c.Pace*editors/time.Duration(len(open)+1), c.Pace))) {
			return
		}
		if len(open) == 0 {
			continue
		}
		c.call(ctx, open[mrand.IntN(len(open))])
	}
}

// call has a session's owner write to it.
func (c *serviceCmd) call(ctx context.Context, id wick.SessionID) {
	request := "asked/" + rand.Text()
	if _, err := c.node.Call(ctx, id, []byte(request)); err != nil {
		log.Print("call: ", err)
		return
	}
	// An answer comes after the commit, so any node must now be able to read the request's note.
	if b, err := c.node.Record(ctx, id, request); err == nil && b == nil {
		c.clerk.write(line{Kind: torn, Session: id.String(), Text: "a call was answered, and its record is not there"})
	}
}

func (c *serviceCmd) answer(tx *wick.Tx, request []byte) ([]byte, error) {
	if tx.Get(string(request)) != nil {
		return nil, nil
	}
	tx.Put(string(request), []byte{1})
	return nil, c.clerk.step(tx, func(l *ledger) {
		if _, talking := l.chat(); talking && mrand.IntN(25) == 0 {
			l.send(tx, 8)
		}
		l.say(1 + mrand.IntN(3))
	})
}

// audit waits to be told, and then reads every ledger back from the cluster.
func (c *serviceCmd) audit(ctx context.Context) {
	if !c.clerk.await(ctx, auditFile) {
		return
	}
	for left := c.sessions(true); len(left) > 0 && ctx.Err() == nil; {
		b, err := c.node.Record(ctx, left[0], ledgerKey)
		if err != nil {
			log.Print("audit: ", err)
			sleep(ctx, time.Second)
			continue
		}
		if l, err := parseLedger(b); err == nil {
			c.clerk.write(line{Kind: final, Session: left[0].String(), Ledger: &l})
		}
		left = left[1:]
	}
	if err := c.clerk.answer(audited); err != nil {
		log.Print(err)
	}
}

// watchPeers asks the kernel, twice a second, whom this process is connected to.
func (c *serviceCmd) watchPeers(ctx context.Context) {
	seen := map[netip.Addr]bool{}
	for sleep(ctx, 500*time.Millisecond) {
		mine := map[string]bool{}
		files, _ := filepath.Glob("/proc/self/fd/*")
		for _, file := range files {
			target, _ := os.Readlink(file)
			mine[target] = true
		}
		for _, table := range []string{"tcp", "tcp6"} {
			b, _ := os.ReadFile("/proc/self/net/" + table)
			for row := range strings.Lines(string(b)) {
				if f := strings.Fields(row); len(f) > 9 && mine["socket:["+f[9]+"]"] {
					if a := kernelAddr(f[2]); !seen[a] {
						seen[a] = true
						c.clerk.write(line{Kind: peer, Text: a.String()})
					}
				}
			}
		}
	}
}

// kernelAddr reads an address as /proc/net/tcp has it: in hex, in little-endian words, before a colon.
func kernelAddr(s string) netip.Addr {
	host, _, _ := strings.Cut(s, ":")
	b, _ := hex.DecodeString(host)
	for word := range slices.Chunk(b, 4) {
		slices.Reverse(word)
	}
	a, _ := netip.AddrFromSlice(b)
	return a.Unmap()
}
