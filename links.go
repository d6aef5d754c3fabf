package wick

import (
	"sync"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/client/port"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

// Links keeps a [Constant] source's connections to its gateways from one session to the next. A service can refuse
// or end a session when it likes, so to hang up or dial again then would be its signal to a watcher of the link.
//
// The zero value is ready for [Config.Links]. Each Dial takes the connections from the session before, which
// can then send nothing. One with another pacing, address, Key or GatewayDraw closes them first.
// All must have the same Network and the same way to it.
//
// Connections that a [Config.Reader] has made are kept whatever the pacing, and pass to a session with any Key. That session then
// keeps to the reader's gateways. Only one whose folder knows of newer authorities than the reader does dials again.
type Links struct {
	owner when.Mutex // held while the port changes hands
	port  *port.Client
	of    linksPurpose

	// The port reports to the holder alone, and each new one is told what it has missed.
	mu       sync.Mutex
	holder   *port.ClientConfig
	up       int
	network  *directory.Network
	gateways []directory.Peer
	absences map[link.Key]port.Absence
}

// A linksPurpose is what chooses the gateways.
type linksPurpose struct {
	address Address
	key     [32]byte // zero for a reader's
	draw    uint64
	pacing  Pacing
}

// Close hangs up. Leave the moment to a person. The next Dial connects again.
func (l *Links) Close() {
	l.owner.Lock()
	defer l.owner.Unlock()
	l.hangUp()
}

func (l *Links) hangUp() {
	if l.port != nil {
		l.port.Close()
	}
	l.port = nil
	l.of = linksPurpose{}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holder = nil
	l.up = 0
	l.network = nil
	l.gateways = nil
}

// take gives a session its port. config's callbacks must not wait. l may be nil.
func (l *Links) take(cfg Config, config *port.ClientConfig) *heldPort {
	if l == nil {
		return &heldPort{Client: port.NewClient(*config)}
	}
	l.owner.Lock()
	defer l.owner.Unlock()
	purpose := linksPurpose{address: config.Service, draw: cfg.GatewayDraw, pacing: cfg.Pacing}
	readers := cfg.Reader || l.port != nil && purpose == l.of && len(l.port.Network().Replacements) >= len(config.Network.Replacements)
	if !readers {
		purpose.key = cfg.Key
	}
	if purpose != l.of {
		l.hangUp()
	}
	if !config.Padded && !readers {
		return &heldPort{Client: port.NewClient(*config)}
	}
	l.of = purpose
	l.handTo(config)
	if l.port == nil {
		l.gateways = config.Gateways // the port reports only changes
		l.absences = config.Absences
		l.port = port.NewClient(l.forwarding(*config))
	}
	return &heldPort{l.port, l, config}
}

func (l *Links) handTo(next *port.ClientConfig) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range l.up {
		l.holder.OnLink(false)
		next.OnLink(true)
	}
	if l.network != nil {
		next.OnNetwork(l.network)
	}
	if l.gateways != nil {
		next.OnGateways(l.gateways, l.absences)
	}
	l.holder = next
}

// forwarding returns config with callbacks that call those of the holder.
func (l *Links) forwarding(config port.ClientConfig) port.ClientConfig {
	locked := func(fn func()) {
		l.mu.Lock()
		defer l.mu.Unlock()
		fn()
	}
	config.OnReply = func(label sphinx.Label, payload []byte) { locked(func() { l.holder.OnReply(label, payload) }) }
	config.OnView = func(v *directory.View) { locked(func() { l.holder.OnView(v) }) }
	config.OnLink = func(up bool) {
		locked(func() {
			if up {
				l.up++
			} else {
				l.up--
			}
			l.holder.OnLink(up)
		})
	}
	config.OnNetwork = func(n *directory.Network) {
		locked(func() {
			l.network = n
			l.holder.OnNetwork(n)
		})
	}
	config.OnGateways = func(gateways []directory.Peer, absences map[link.Key]port.Absence) {
		locked(func() {
			l.gateways = gateways
			l.absences = absences
			l.holder.OnGateways(gateways, absences)
		})
	}
	return config
}

// A heldPort is a session's use of a port: its own, or that of some Links.
type heldPort struct {
	*port.Client
	links  *Links // nil if the port is the session's own
	config *port.ClientConfig
}

// lost reports whether the links have been closed, or taken by another session.
func (p *heldPort) lost() bool {
	if p.links == nil {
		return false
	}
	p.links.mu.Lock()
	defer p.links.mu.Unlock()
	return p.links.holder != p.config
}

// SetCell does nothing once the port is lost, or it would lead the next session's packets astray.
func (p *heldPort) SetCell(cell uint8) {
	if p.links != nil {
		p.links.owner.Lock()
		defer p.links.owner.Unlock()
	}
	if !p.lost() {
		p.Client.SetCell(cell)
	}
}

// Close hangs up, if the port is the session's own.
func (p *heldPort) Close() {
	if p.links == nil {
		p.Client.Close()
	}
}
