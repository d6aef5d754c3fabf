package port

import (
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

// SendStubs gives each gateway the stubs of the blocks that were made for its keys before v: once
// for each link, and again if it loses its keys. Call it after OnLink and OnView. stubs must not use the Client.
func (c *Client) SendStubs(v *directory.View, stubs func(gateway sphinx.NodeID) []mixnet.Stub) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.sample {
		ref, listed := working(v, g.gateway.Identity)
		if !listed || g.line == nil || c.held.Load() {
			continue
		}
		if g.line.hasStubs && v.Accepts(g.line.stubsBefore) {
			continue
		}
		g.line.hasStubs = true
		g.line.stubsBefore = ref
		// A padded link must not show whether there are any.
		orphans := stubs(ref.Node)
		if len(orphans) > 0 || c.cfg.Padded {
			g.line.conn.Send(mixnet.FrameStubs, mixnet.StubsFrame(orphans))
		}
	}
}
