package testnet

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/link"
)

// clerkTick keeps a clerk within the rate of updates that nodes accept.
const clerkTick = 60 * time.Millisecond

// A clerk is an authority that sends no probes: a node works for as long as it
// is connected. So a test can break a node and have it stay in the view.
type clerk struct {
	network  *directory.Network
	roster   *directory.Roster
	identity *link.Identity

	mu          sync.Mutex
	descriptors map[link.Key]*directory.Descriptor
	sent        map[*link.Conn]*directory.Edition
	changed     bool
}

func (c *clerk) run(ctx context.Context, address string) error {
	c.descriptors, c.sent = make(map[link.Key]*directory.Descriptor), make(map[*link.Conn]*directory.Edition)
	endpoint := link.Endpoint{Identity: c.identity}
	ln, err := endpoint.Listen(address)
	if err != nil {
		return err
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		endpoint.Serve(ctx, ln, func(link.Key) bool { return true }, func(conn *link.Conn) { c.follow(ctx, conn) })
	})

	var edition *directory.Edition
	var signed time.Time
	for ctx.Err() == nil {
		time.Sleep(clerkTick)
		c.mu.Lock()
		if now := time.Now(); c.changed || now.Sub(signed) > directory.KeepaliveEvery {
			edition, signed, c.changed = edition.Next(c.network, c.sign(now)), now, false
			c.publish(edition)
		}
		c.mu.Unlock()
	}
	return nil
}

func (c *clerk) follow(ctx context.Context, conn *link.Conn) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	defer conn.Close()
	var mine *directory.Descriptor
	for {
		kind, body, err := conn.Receive()
		if err != nil {
			break
		}
		if d, err := directory.ParseDescriptor(body); kind == directory.KindDescriptor && err == nil {
			c.mu.Lock()
			mine, c.descriptors[conn.Peer()], c.sent[conn], c.changed = d, d, nil, true
			c.mu.Unlock()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.descriptors[conn.Peer()] == mine {
		delete(c.descriptors, conn.Peer())
	}
	delete(c.sent, conn)
	c.changed = true
}

func (c *clerk) sign(now time.Time) *directory.Book {
	entries := make([]directory.Entry, len(c.roster.Nodes))
	for i, n := range c.roster.Nodes {
		entries[i] = directory.Entry{Node: n, Status: directory.Absent}
		if d := c.descriptors[n.Identity]; d != nil {
			entries[i].Generation, entries[i].Status = d.Generation, directory.Working
		}
	}
	return directory.Sign(c.network, c.identity, now, directory.UnknownLoss, entries, maps.Clone(c.descriptors))
}

func (c *clerk) publish(e *directory.Edition) {
	for conn, last := range c.sent {
		for _, d := range c.descriptors {
			conn.Queue(directory.KindDescriptor, d.Marshal())
		}
		conn.Send(directory.KindUpdate, e.Since(last))
		c.sent[conn] = e
	}
}
