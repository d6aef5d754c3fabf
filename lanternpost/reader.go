package lanternpost

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/wick"
)

// ErrInConversation means that a [Reader] already has a conversation open.
var ErrInConversation = errors.New("the reader's connections carry a conversation already: close that first")

// A reader whose session has failed opens another after reopenAfter, or up to ten times that. When a cell is
// retired, all its readers hear of it at once.
var reopenAfter = time.Minute

// A Reader is an app's standing connection to a tip line. The app keeps one for every user, so that none stands out by having one.
// It has no codename, and the newsroom's editors never see it. It is safe for concurrent use.
type Reader struct {
	address wick.Address
	cfg     wick.Config
	values  context.Context
	links   wick.Links

	mu      sync.Mutex
	session *wick.Session // closed while lent is set
	lent    bool          // a conversation has the links, or is opening on them
	closed  bool
}

// OpenReader starts a reader, and returns at once, even offline. [wick.Config.Reader] says what cfg needs.
// OpenReader sets that, and Links, Handle and HandleEarly.
func OpenReader(ctx context.Context, address wick.Address, cfg wick.Config) (*Reader, error) {
	r := &Reader{address: address, cfg: cfg, values: context.WithoutCancel(ctx)}
	r.cfg.Reader = true
	r.cfg.Links = &r.links
	r.cfg.HandleEarly = true // as a conversation's
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.dial(); err != nil {
		return nil, err
	}
	return r, nil
}

// dial is for whoever holds the lock.
func (r *Reader) dial() error {
	var failed sync.Once
	cfg := r.cfg
	cfg.Handle = func(tx *wick.Tx) error {
		if isOver(tx.Status()) {
			failed.Do(func() { r.replaceLater(tx.Session()) })
		}
		return r.padGreeting(tx)
	}
	session, err := wick.Dial(r.values, r.address, cfg)
	if err == nil {
		r.session = session
	}
	return err
}

// sealedOpening is the length of a beginning's hello and introduction.
const sealedOpening = 320

// padGreeting makes a reader's first write as long as a sealed source's, or its packet would have room for one more block.
func (r *Reader) padGreeting(tx *wick.Tx) error {
	status := tx.Status()
	if len(status.Streams) == 0 || isOver(status) {
		return nil
	}
	greeting := status.Streams[0]
	if greeting.Sent > 0 || greeting.Written >= sealedOpening || readCard(r.address, tx.Card()).trust == nil {
		return nil
	}
	_, err := tx.Write(greeting.ID, make([]byte, sealedOpening-greeting.Written))
	return err
}

func (r *Reader) replaceLater(session *wick.Session) {
	time.AfterFunc(reopenAfter+rand.N(9*reopenAfter), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.session == session && !r.lent && !r.closed {
			r.replace()
		}
	})
}

// replace is for whoever holds the lock. If it fails, it is tried again later.
func (r *Reader) replace() error {
	r.session.Close()
	err := r.dial()
	if err != nil {
		r.replaceLater(r.session)
	}
	return err
}

// Open is [Open] on the reader's connections, so nothing is dialled. When the conversation is closed, or if it does not
// open, the reader goes on.
//
// The conversation uses the reader's gateways, and not those that its codename would choose, and its folder keeps them from
// then on. Its cell is still the codename's. The network, the pacing and the way to the gateways are the reader's, so leave them out of cfg.Wick.
func (r *Reader) Open(ctx context.Context, cfg Config) (*Conversation, error) {
	if err := r.lend(&cfg.Wick); err != nil {
		return nil, err
	}
	cfg.released = sync.OnceValue(r.takeBack)
	return Open(ctx, r.address, cfg)
}

// lend stops the reader, and has c use its connections.
func (r *Reader) lend(c *wick.Config) error {
	way := c.Proxy != "" || c.Web || c.DialContext != nil || c.Links != nil
	if way || c.Network != nil || c.Pacing != wick.Stepped || c.SlowLink != nil || c.GatewayDraw != 0 {
		return errors.New("a conversation on a reader's connections has the reader's Network, Pacing, Links, SlowLink, GatewayDraw, Proxy, Web and DialContext: leave those out")
	}
	c.Network = r.cfg.Network
	c.Pacing = r.cfg.Pacing
	c.Links = r.cfg.Links
	c.SlowLink = r.cfg.SlowLink
	c.GatewayDraw = r.cfg.GatewayDraw
	c.Proxy = r.cfg.Proxy
	c.Web = r.cfg.Web
	c.DialContext = r.cfg.DialContext

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.closed:
		return wick.ErrClosed
	case r.lent:
		return ErrInConversation
	}
	r.lent = true
	return r.session.Close()
}

// takeBack is called once the conversation has let go of the connections.
func (r *Reader) takeBack() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lent = false
	if r.closed {
		r.links.Close()
		return nil
	}
	return r.replace()
}

func (r *Reader) present() *wick.Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.session
}

// Status returns the state of the reader's session. One that has failed is replaced within ten minutes.
// While a conversation is open, ask that instead.
func (r *Reader) Status() wick.Status { return r.present().Status() }

// Changed returns a channel that is closed when next the Status may have changed.
func (r *Reader) Changed() <-chan struct{} { return r.present().Changed() }

// NetworkChanged is [wick.Session.NetworkChanged]. While a conversation is open, tell its session instead.
func (r *Reader) NetworkChanged() { r.present().NetworkChanged() }

// Close stops the reader, and hangs up. A conversation that is open keeps the connections until it is closed too.
func (r *Reader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	err := r.session.Close()
	if !r.lent {
		r.links.Close()
	}
	return err
}
