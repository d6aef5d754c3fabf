package source

import (
	"crypto/rand"
	"sync"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// A preparation is the stretching that a new folder needs. It takes a phone many
// seconds, so it is done while the source notes the codename.
type preparation struct {
	codename lanternpost.Codename
	address  wick.Address
	await    func() (lanternpost.Secret, settingsKey)
}

// Prepare starts the slow part of [Client.Enter], and returns at once. It sends and writes nothing.
func (c *Client) Prepare(e Entrance) { go c.prepare(e).await() }

func (c *Client) prepare(e Entrance) preparation {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.prepared
	if last.await != nil && last.codename == e.Codename && last.address == e.Address {
		return last
	}
	await := sync.OnceValues(func() (lanternpost.Secret, settingsKey) {
		if last.await != nil {
			last.await() // each stretch takes 256 MiB, so they must not pile up
		}
		var salt settingsSalt
		rand.Read(salt[:])
		secret := stretch(e.Codename, e.Address.String())
		if c.NeedsLink {
			return secret, salt.key(secret)
		}
		return secret, salt.key(salt.stretch(e.Codename))
	})
	c.prepared = preparation{e.Codename, e.Address, await}
	return c.prepared
}
