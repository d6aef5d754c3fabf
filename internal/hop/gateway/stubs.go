package gateway

// A restart loses the gateway's keys, and with them the mailbox and the label in every reply block
// that ends here. Its sources know both, and say so when they connect again. So their blocks go on
// working, though no key is saved. A stub lets one packet through, and a source sends none for a reply that it has had.

import (
	"slices"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

// An addressee is who has sent a stub, and what its reply is to be labelled.
type addressee struct {
	source *source
	label  sphinx.Label
}

// keyless takes a packet for a key that the gateway does not have.
func (g *gateway) keyless(sealed *node.Packet) {
	stub, payload := sealed.Data.Stubbed()
	if stub == (sphinx.Stub{}) {
		g.counters.Drop(node.DropKey)
		return
	}
	p := node.Packet{Final: true, Stub: stub, Arrived: sealed.Arrived, Due: sealed.Arrived}
	copy(p.Data[:], payload)
	g.mixer.Send(&p)
}

// deliverOrPark keeps p for a while if its stub has not come yet.
func (g *gateway) deliverOrPark(p *node.Packet) {
	delivered := g.deliverByStub(p)
	if delivered {
		return
	}
	if len(g.parked) == maxParked {
		g.dropParked()
	}
	kept := *p
	g.parked = append(g.parked, &kept)
}

func (g *gateway) dropParked() {
	g.parked[0] = nil
	g.parked = g.parked[1:]
	g.counters.Drop(node.DropKey)
}

// deliverByStub reports whether p had a stub waiting for it, which it then uses up.
func (g *gateway) deliverByStub(p *node.Packet) bool {
	to, found := g.stubs[p.Stub]
	if !found {
		return false
	}
	delete(g.stubs, p.Stub)
	to.source.deliver(to.label, p)
	return true
}

// takeStubs replaces the link's stubs, and delivers the replies that have been waiting for them.
func (s *source) takeStubs(body []byte) error {
	if !s.asks.AllowN(s.g.now, 1) {
		return s.strike(node.DropRate)
	}
	stubs, ok := mixnet.ParseStubs(body)
	if !ok {
		return s.strike(node.DropMalformed)
	}
	s.dropStubs()
	s.stubs = make([]sphinx.Stub, len(stubs))
	for i, stub := range stubs {
		s.stubs[i] = stub.Stub
		s.g.stubs[stub.Stub] = addressee{s, stub.Label}
	}
	s.g.parked = slices.DeleteFunc(s.g.parked, s.g.deliverByStub)
	return nil
}

func (s *source) dropStubs() {
	for _, stub := range s.stubs {
		if s.g.stubs[stub].source == s {
			delete(s.g.stubs, stub)
		}
	}
	s.stubs = nil
}
