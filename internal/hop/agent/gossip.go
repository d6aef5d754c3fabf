package agent

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/base/when"
	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

const (
	// gossipGap lets signatures that come together be passed on together.
	gossipGap = 30 * time.Millisecond
	// maxGossipRate, in bytes a second, bounds the signatures that one peer can have verified, however
	// often it dials. Each update counts as leastGossip at least.
	maxGossipRate = 256 << 10
	leastGossip   = 4 << 10
	// maxStrangers bounds the links of a node that has no View, and so no roster to check them by.
	maxStrangers = 128
)

var gossipLimits = link.Limits{Frame: limits.Update, Backlog: 4 * limits.Update}

// A gossip is a node's links for the directory during an outage of the authorities:
// those that it has dialled, and those of its guests. Each end sends the other whatever is new in its bulletin.
type gossip struct {
	network  *directory.Network
	endpoint link.Endpoint
	log      *slog.Logger
	heard    chan directory.Bulletin
	seed     maphash.Seed // of its sample
	// strangers is one limit for all who are off the roster. With leastGossip, it also bounds their links.
	strangers *rate.Limiter

	mu       sync.Mutex
	latest   *Edition
	replaced chan struct{} // closed when latest is
	guests   map[link.Key]*link.Conn
	limits   map[link.Key]*rate.Limiter // of the roster's nodes that have had links
}

func newGossipLimit() *rate.Limiter { return rate.NewLimiter(maxGossipRate, limits.Update) }

func newGossip(cfg Config) *gossip {
	g := &gossip{
		network: cfg.Network, endpoint: cfg.Endpoint, log: cfg.Log, heard: make(chan directory.Bulletin), replaced: make(chan struct{}),
		guests: make(map[link.Key]*link.Conn), limits: make(map[link.Key]*rate.Limiter),
	}
	g.latest = g.latest.Next(directory.Bulletin{})
	g.endpoint.Gossip = true
	g.strangers = newGossipLimit()
	g.seed = maphash.MakeSeed()
	return g
}

// sample reorders peers, and returns those that this node dials. They stay the same until it restarts.
func (g *gossip) sample(peers []directory.Peer) []directory.Peer {
	slices.SortFunc(peers, func(a, b directory.Peer) int {
		return cmp.Compare(maphash.Comparable(g.seed, a.Identity), maphash.Comparable(g.seed, b.Identity))
	})
	return peers[:min(len(peers), hoplimits.GossipPeers)]
}

// post replaces the bulletin, if b is any different.
func (g *gossip) post(b directory.Bulletin) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(b.Replacements) == len(g.latest.Replacements) && b.Opinions == g.latest.Opinions && slices.Equal(b.Notices, g.latest.Notices) {
		return
	}
	g.latest = g.latest.Next(b)
	close(g.replaced)
	g.replaced = make(chan struct{})
}

// dial makes one link, and runs it until it fails.
func (g *gossip) dial(ctx context.Context, peer directory.Peer) {
	conn, err := g.endpoint.Dial(ctx, peer.Address, peer.Identity)
	if err == nil {
		err = g.exchange(ctx, conn, g.limit(peer.Identity))
	}
	g.log.Debug("no link for the directory", "address", peer.Address, "error", err)
}

// limit returns a node's, which outlasts its links.
func (g *gossip) limit(node link.Key) *rate.Limiter {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limits[node] = cmp.Or(g.limits[node], newGossipLimit())
	return g.limits[node]
}

// admit gives a node that has dialled a place, which replaces any that it had, unless it is refused. v may be nil.
func (g *gossip) admit(conn *link.Conn, v *directory.View) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v == nil && len(g.guests) >= maxStrangers { // with no view, anyone may be a node
		return false
	}
	if old := g.guests[conn.Peer()]; old != nil {
		old.Close()
	}
	g.guests[conn.Peer()] = conn
	return true
}

// tellStranger gives the directory, which is public, to a node that is off the roster, and reads nothing from it.
func (g *gossip) tellStranger(ctx context.Context, conn *link.Conn) {
	g.mu.Lock()
	latest := g.latest
	g.mu.Unlock()
	body := latest.Since(nil)
	if !g.strangers.AllowN(time.Now(), max(len(body), leastGossip)) {
		return
	}
	conn.SetLimits(gossipLimits)
	if conn.Send(KindUpdate, body) == nil {
		when.Sleep(ctx, KeepaliveEvery) // closing drops what is unsent, and has the node dial again
	}
}

func (g *gossip) leave(conn *link.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.guests[conn.Peer()] == conn {
		delete(g.guests, conn.Peer())
	}
}

// expelStrangers hangs up on those who are not on v's roster.
func (g *gossip) expelStrangers(v *directory.View) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for identity, conn := range g.guests {
		if !v.Has(identity) {
			conn.Close()
		}
	}
}

// exchange runs one link until it fails, and closes it.
func (g *gossip) exchange(ctx context.Context, conn *link.Conn, limit *rate.Limiter) error {
	conn.SetLimits(gossipLimits)
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() {
		defer cancel() // or what waits for the limit would outlast a link that has been replaced
		defer conn.Close()
		g.send(ctx, conn)
	})
	return g.receive(ctx, conn, limit)
}

func (g *gossip) send(ctx context.Context, conn *link.Conn) {
	var sent *Edition
	for {
		g.mu.Lock()
		b := g.latest
		replaced := g.replaced
		g.mu.Unlock()

		// An empty update is a sign of life.
		if conn.Send(KindUpdate, b.Since(sent)) != nil {
			return
		}
		sent = b
		time.Sleep(gossipGap)
		select {
		case <-replaced:
		case <-time.After(KeepaliveEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (g *gossip) receive(ctx context.Context, conn *link.Conn, limit *rate.Limiter) error {
	updates := update.NewReader(g.network)
	for {
		conn.SetReadDeadline(time.Now().Add(readingLasts))
		kind, body, err := conn.Receive()
		if err != nil || kind != KindUpdate {
			return cmp.Or(err, update.ErrMalformed)
		}
		// Even a sign of life offers the link's opinions again, since they may have come a moment too early.
		if err := limit.WaitN(ctx, max(len(body), leastGossip)); err != nil {
			return err
		}
		b, err := updates.Read(body)
		if err != nil {
			return err
		}
		select {
		case g.heard <- b:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
