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
			last.awaitKey() // a phone has memory for one stretch at a time
		}
		p.secret = stretch(e.Codename, e.Address.String())
		close(p.hasSecret)
		p.key = newSettingsKey(e.Codename)
		close(p.hasKey)
	}()
	return p
}
