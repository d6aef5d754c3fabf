package port

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/link"
	"example.org/wick/internal/mix"
	"example.org/wick/sphinx"
)

var (
	// ErrOffline means that no gateway is connected, or none has sent a view yet.
	ErrOffline = errors.New("not connected to a gateway")
	// ErrNoService means that no intake node of the service is working.
	ErrNoService = errors.New("the service has no working intake node")
	// ErrNoPath means that some layer has no working relay.
	ErrNoPath = mix.ErrNoPath
)

// ClientConfig is what a source brings to the network. The callbacks are
// optional. They run on the Client's two goroutines, perhaps both at once, may
// call any method but Close, and hold up one gateway's replies while they run.
type ClientConfig struct {
	Network *directory.Network
	Service [32]byte // whose intake nodes Send reaches

	// Gateways is the choice that OnGateways last reported, if any.
	Gateways []link.Key

	// Padded makes each gateway send four frames a second, replies or padding.
	Padded bool

	Dial link.DialFunc // nil means the system's

	// OnReply is given a payload for sphinx.Open, which it may not keep.
	OnReply func(label sphinx.Label, payload []byte)
	// OnView is told of each new view. Calls may cross, so View has the last word.
	OnView func(*directory.View)
	// OnLink is told when a link to a gateway comes up or goes down.
	OnLink func(up bool)
	// OnGateways is told of a new choice of gateways, which is to be saved.
	OnGateways func([]link.Key)
}

// A Mailbox is a place where a source can be sent replies.
type Mailbox struct {
	Gateway sphinx.Ref
	Name    sphinx.Mailbox
}

// A Client is a source's attachment. It keeps two gateways, follows the
// directory through both, and runs no timer while its links are up.
type Client struct {
	cfg      ClientConfig
	secret   [32]byte // from which each gateway's mailbox is derived
	follower *directory.Follower
	cancel   context.CancelFunc
	done     sync.WaitGroup

	mu    sync.Mutex
	slots []*slot
}

// NewClient starts to connect, and returns at once.
func NewClient(cfg ClientConfig) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{cfg: cfg, follower: directory.NewFollower(cfg.Network), cancel: cancel}
	rand.Read(c.secret[:])
	c.chooseGateways()
	for _, s := range c.slots {
		c.done.Go(func() { s.run(ctx) })
	}
	return c
}

// Close hangs up, and returns when no callback is running.
func (c *Client) Close() {
	c.cancel()
	c.done.Wait()
}

// View returns the newest view, or nil before the first.
func (c *Client) View() *directory.View { return c.follower.View() }

// Mailboxes returns ours at each gateway that is connected and in the view. A
// mailbox keeps its name across reconnections, for as long as the Client lives.
func (c *Client) Mailboxes() []Mailbox {
	v := c.View()
	c.mu.Lock()
	defer c.mu.Unlock()
	var boxes []Mailbox
	for _, s := range c.slots {
		if ref, ok := working(v, s.gateway.Identity); ok && s.line != nil {
			boxes = append(boxes, Mailbox{ref, s.line.mailbox})
		}
	}
	return boxes
}

// working finds a gateway in the view.
func working(v *directory.View, gateway link.Key) (sphinx.Ref, bool) {
	if v == nil {
		return sphinx.Ref{}, false
	}
	if n, ok := v.Lookup(gateway); ok {
		for _, ref := range v.Nodes(directory.TierGateway) {
			if ref.Node == n.ID {
				return ref, true
			}
		}
	}
	return sphinx.Ref{}, false
}

// Send sends message to a random intake node of the service, over a fresh path.
// It never blocks. An error means only that this packet is lost.
func (c *Client) Send(message []byte) error {
	return c.send(func(path sphinx.Path) (*sphinx.Packet, error) { return sphinx.NewPacket(path, message) })
}

// SendCover is Send with nothing to say, which only the intake node can tell.
func (c *Client) SendCover() error { return c.send(sphinx.NewCover) }

func (c *Client) send(wrap func(sphinx.Path) (*sphinx.Packet, error)) error {
	v := c.View()
	line := c.pickLine(v, time.Now())
	if v == nil || line == nil {
		return ErrOffline
	}
	intakes := v.Intakes(c.cfg.Service)
	if len(intakes) == 0 {
		return ErrNoService
	}
	path, err := mix.DrawPath(v, 0, intakes[mix.Rand.IntN(len(intakes))])
	if err != nil {
		return err
	}
	p, err := wrap(path)
	if err != nil {
		return err
	}
	return line.Send(path[0].Ref, p)
}

// SendPacket sends a packet that the caller has made. It never blocks.
func (c *Client) SendPacket(to sphinx.Ref, p *sphinx.Packet) error {
	line := c.pickLine(c.View(), time.Now())
	if line == nil {
		return ErrOffline
	}
	return line.Send(to, p)
}

// pickLine returns a link at random, to a gateway in the view if there is one.
// A source sends every few seconds, so this is also when links are looked after.
func (c *Client) pickLine(v *directory.View, now time.Time) *Line {
	c.mu.Lock()
	defer c.mu.Unlock()
	var best *slot
	first := mix.Rand.IntN(guards)
	for i := range c.slots {
		s := c.slots[(first+i)%len(c.slots)]
		if s.review(v, now) && (best == nil || !best.downSince.IsZero() && s.downSince.IsZero()) {
			best = s
		}
	}
	if best == nil {
		return nil
	}
	best.probe(now)
	return best.line
}
