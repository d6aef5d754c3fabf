package directory

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/network/link"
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

var gossipLimits = link.Limits{Frame: MaxUpdate, Backlog: 4 * MaxUpdate}

// A bulletin is what one node passes on to another. It never changes.
type bulletin struct {
	replacements []Replacement
	opinions     []*opinion // by authority; nil where there is none
	notices      []*notice
}

// since returns the update for a receiver that has been sent an earlier bulletin.
func (b *bulletin) since(sent *bulletin) []byte {
	update := encodeReplacements(b.replacements, sent.replacements)
	update = append(update, encodeUpdate(b.opinions, sent.opinions)...)
	return appendNotices(update, b.notices, sent.notices)
}

// A gossip is a node's links for the directory during an outage of the authorities:
// those that it has dialled, and those of its guests. Each end sends the other whatever is new in its bulletin.
type gossip struct {
	network  *Network
	endpoint link.Endpoint
	log      *slog.Logger
	heard    chan *bulletin

	dialled map[Peer]context.CancelFunc // only the Agent's goroutine has it

	mu       sync.Mutex
	latest   *bulletin
	replaced chan struct{} // closed when latest is
	guests   map[link.Key]*link.Conn
	limits   map[link.Key]*rate.Limiter // of the roster's nodes that have been guests
}

func newGossipLimit() *rate.Limiter { return rate.NewLimiter(maxGossipRate, MaxUpdate) }

func newGossip(cfg AgentConfig) *gossip {
	g := &gossip{
		network: cfg.Network, endpoint: cfg.Endpoint, log: cfg.Log, heard: make(chan *bulletin),
		dialled: make(map[Peer]context.CancelFunc), guests: make(map[link.Key]*link.Conn), limits: make(map[link.Key]*rate.Limiter),
		latest: &bulletin{opinions: make([]*opinion, len(cfg.Network.Authorities))}, replaced: make(chan struct{}),
	}
	g.endpoint.Gossip = true
	return g
}

// post replaces the bulletin, if b is any different.
func (g *gossip) post(b *bulletin) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(b.replacements) == len(g.latest.replacements) && slices.Equal(b.opinions, g.latest.opinions) && slices.Equal(b.notices, g.latest.notices) {
		return
	}
	g.latest = b
	close(g.replaced)
	g.replaced = make(chan struct{})
}

// keepLinks keeps a link to each of peers, and to no others.
func (g *gossip) keepLinks(ctx context.Context, wg *sync.WaitGroup, peers []Peer) {
	for peer, hangUp := range g.dialled {
		if !slices.Contains(peers, peer) {
			hangUp()
			delete(g.dialled, peer)
		}
	}
	for _, peer := range peers {
		if g.dialled[peer] == nil && peer.Identity != g.endpoint.Identity.Key() {
			ctx, hangUp := context.WithCancel(ctx)
			g.dialled[peer] = hangUp
			wg.Go(func() { g.dial(ctx, peer) })
		}
	}
}

func (g *gossip) dial(ctx context.Context, peer Peer) {
	limit := newGossipLimit()
	for ctx.Err() == nil {
		conn, err := g.endpoint.Dial(ctx, peer.Address, peer.Identity)
		if err == nil {
			err = g.exchange(ctx, conn, limit)
		}
		g.log.Debug("no link for the directory", "address", peer.Address, "error", err)
		select {
		case <-time.After(redialAfter/2 + rand.N(redialAfter/2)):
		case <-ctx.Done():
		}
	}
}

// admit gives a node that has dialled a place, which replaces any that it had, and returns its
// limit, or nil if it is refused. v may be nil.
func (g *gossip) admit(conn *link.Conn, v *View) *rate.Limiter {
	g.mu.Lock()
	defer g.mu.Unlock()
	full := v == nil && len(g.guests) >= maxStrangers // with no view, anyone may be a node
	unlisted := v != nil && !v.has(conn.Peer())
	if full || unlisted {
		return nil
	}
	if old := g.guests[conn.Peer()]; old != nil {
		old.Close()
	}
	g.guests[conn.Peer()] = conn
	limit := cmp.Or(g.limits[conn.Peer()], newGossipLimit())
	if v != nil {
		g.limits[conn.Peer()] = limit
	}
	return limit
}

func (g *gossip) leave(conn *link.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.guests[conn.Peer()] == conn {
		delete(g.guests, conn.Peer())
	}
}

// expelStrangers hangs up on those who are not on v's roster.
func (g *gossip) expelStrangers(v *View) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for identity, conn := range g.guests {
		if !v.has(identity) {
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
	sent := &bulletin{opinions: make([]*opinion, len(g.network.Authorities))}
	for {
		g.mu.Lock()
		b := g.latest
		replaced := g.replaced
		g.mu.Unlock()

		// An empty update is a sign of life.
		if conn.Send(KindUpdate, b.since(sent)) != nil {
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
	network := g.network.founding()
	last := make([]*opinion, len(g.network.Authorities))
	for {
		conn.SetReadDeadline(time.Now().Add(readingLasts))
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		if kind != KindUpdate {
			return errMalformed
		}
		// Even a sign of life offers the link's opinions again, since they may have come a moment too early.
		if err := limit.WaitN(ctx, max(len(body), leastGossip)); err != nil {
			return err
		}
		news, err := decodeUpdate(network, body, last)
		if err != nil {
			return err
		}
		network = news.network
		for _, o := range news.opinions {
			last[o.authority] = o
		}
		select {
		case g.heard <- &bulletin{network.Replacements, slices.Clone(last), news.notices}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
