// Package veil is all that a source's program decides about its own anonymity. The screens and
// the terminal can reach the network only through it, so it can be audited without them.
//
// It promises that:
//   - nothing is dialled without a stretched codename, which chooses the gateways;
//   - a conversation that began through a proxy never goes without one;
//   - nothing goes to a newsroom over a link that is too slow to hide on, until the person agrees;
//   - a session that replaces another keeps its gateways, and with constant pacing its very connections,
//     so that a newsroom cannot signal to a watcher by refusing, moving or ending sessions;
//   - a page can reach no host but its own and the gateways, and only its owner can open the local one (page.go).
package veil

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/client/proxy"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

// ErrNeedsProxy is for a conversation that began through a proxy, and now has none.
var ErrNeedsProxy error = words.New("Nothing was sent. This conversation began through a proxy, and never goes without one. Start Lanternpost again with --proxy.")

// A Route is a source's one way to the network. Set its fields, which are as in [wick.Config], before the first call.
type Route struct {
	Network *wick.Network
	Proxy   string
	Web     bool
	// Volatile is for the page in a browser.
	Volatile bool

	draw   uint64
	links  wick.Links
	padded atomic.Bool // links may be up

	slowMade, slowAccepted sync.Once
	slow                   chan struct{} // closed by AcceptSlowLink
}

// AcceptSlowLink records the person's consent to a link that is too slow to hide on. It lasts as long as the Route.
func (r *Route) AcceptSlowLink() { r.slowAccepted.Do(func() { close(r.slowLink()) }) }

func (r *Route) slowLink() chan struct{} {
	r.slowMade.Do(func() { r.slow = make(chan struct{}) })
	return r.slow
}

// DrawNewGateways records the person's consent to new gateways. Call it before anything else.
func (r *Route) DrawNewGateways() { r.draw = uint64(time.Now().UnixNano()) }

// Terms are what a conversation is always opened with. They are saved with it.
type Terms struct {
	Address  wick.Address
	Secret   lanternpost.Secret
	Constant bool // pacing
	Proxied  bool // it began through a proxy
}

// Terms returns those of a conversation that is new on this computer.
func (r *Route) Terms(address wick.Address, secret lanternpost.Secret, constant bool) Terms {
	return Terms{address, secret, constant, r.proxied()}
}

// MustAsk reports that a return would go with no proxy, though nobody has said that it should. Only a
// conversation's own folder knows that it began through one, so elsewhere the person is asked first.
func (r *Route) MustAsk() bool { return r.Proxy != wick.NoProxy && !r.proxied() }

func (r *Route) proxied() bool {
	route, _ := proxy.Choose(r.Proxy) // after an error nothing is dialled
	return route.Address() != ""
}

// A Visit is what may differ from one opening of a conversation to the next.
type Visit struct {
	Dir       string
	Return    bool
	Cell      *wick.Cell // nil if any will do
	Fast      bool       // the person has chosen speed, knowing the risk
	OnTrouble func(error)
}

// Open opens a conversation. With constant pacing the connections stay, whatever it returns, until [Route.HangUp].
func (r *Route) Open(ctx context.Context, t Terms, v Visit) (*lanternpost.Conversation, error) {
	if t.Proxied && !r.proxied() {
		return nil, ErrNeedsProxy
	}
	cfg := wick.Config{
		Network: r.Network, Proxy: r.Proxy, Web: r.Web, GatewayDraw: r.draw, Links: &r.links, SlowLink: r.slowLink(),
		Dir: v.Dir, Volatile: r.Volatile, Cell: v.Cell, OnTrouble: v.OnTrouble,
	}
	r.padded.Store(t.Constant)
	if t.Constant {
		cfg.Pacing = wick.Constant
	} else if v.Fast {
		cfg.Pacing = wick.Fast
	}
	return lanternpost.Open(ctx, t.Address, lanternpost.Config{Wick: cfg, Secret: t.Secret, Return: v.Return, Fresh: !v.Return})
}

// HangUp closes the connections that constant pacing has kept. Call it because of what the person does, and never the newsroom.
func (r *Route) HangUp() {
	r.links.Close()
	r.padded.Store(false)
}

// Padded reports whether there are such connections. The program must then not end until the person says so.
func (r *Route) Padded() bool { return r.padded.Load() }
