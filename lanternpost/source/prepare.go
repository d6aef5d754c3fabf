package source

import (
	"example.org/wick"
	"example.org/wick/lanternpost"
)

// A preparation is the two stretches that a new folder needs. Each takes a phone many seconds,
// so they are done while the source notes the codename, and while the session opens.
type preparation struct {
	codename lanternpost.Codename
	address  wick.Address

	hasSecret chan struct{}
	secret    lanternpost.Secret
	hasKey    chan struct{}
	key       settingsKey
}

func (p *preparation) awaitSecret() lanternpost.Secret {
	<-p.hasSecret
	return p.secret
}

func (p *preparation) awaitKey() settingsKey {
	<-p.hasKey
	return p.key
}

// Prepare starts the slow part of [Client.Enter], and returns at once. It sends and writes nothing.
func (c *Client) Prepare(e Entrance) { c.prepare(e) }

func (c *Client) prepare(e Entrance) *preparation {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.prepared
	if last != nil && last.codename == e.Codename && last.address == e.Address {
		return last
	}
	p := &preparation{codename: e.Codename, address: e.Address, hasSecret: make(chan struct{}), hasKey: make(chan struct{})}
	c.prepared = p
	go func() {
		if last != nil {
			last.awaitSecret() // each stretch takes 256 MiB, so they must not pile up
			last.awaitKey()
		}
		go p.makeKey()
		p.secret = stretch(e.Codename, e.Address.String())
		close(p.hasSecret)
	}()
	return p
}

func (p *preparation) makeKey() {
	if !stretchSideBySide() {
		p.awaitSecret() // the session needs that first
	}
	p.key = newSettingsKey(p.codename)
	close(p.hasKey)
}
