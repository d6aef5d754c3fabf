package mailbox

import (
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

// A restart loses the gateway's keys, and with them the mailbox and the label in every reply block
// that ends here. Its sources know both, and say so when they connect again. So their blocks go on
// working, though no key is saved. A stub lets one packet through, and a source sends none for a reply that it has had.

// An addressee is who has sent a stub, and what its reply is to be labelled.
type addressee struct {
	box   *Box
	label sphinx.Label
}

// keyless takes a packet for a key that the gateway does not have.
func (o *Office) keyless(sealed *node.Packet) {
	stub, payload := sealed.Data.Stubbed()
	if stub == (sphinx.Stub{}) {
		o.counters.Drop(node.DropKey)
		return
	}
	p := node.Packet{Final: true, Stub: stub, Arrived: sealed.Arrived, Due: sealed.Arrived}
	copy(p.Data[:], payload)
	o.Mixer.Send(&p)
}

// deliverOrPark keeps p for a while if its stub has not come yet.
func (o *Office) deliverOrPark(p *node.Packet) {
	delivered := o.deliverByStub(p)
	if delivered {
		return
	}
	if o.parkedAs[p.Stub] != nil { // only the first would be let through
		o.counters.Drop(node.DropKey)
		return
	}
	if o.parked.Len() == limits.Parked {
		o.dropParked()
	}
	kept := *p
	o.parkedAs[p.Stub] = o.parked.PushBack(&kept)
}

func (o *Office) oldestParked() *node.Packet { return o.parked.Front().Value.(*node.Packet) }

func (o *Office) unpark(stub sphinx.Stub) *node.Packet {
	defer delete(o.parkedAs, stub)
	return o.parked.Remove(o.parkedAs[stub]).(*node.Packet)
}

func (o *Office) dropParked() {
	o.unpark(o.oldestParked().Stub)
	o.counters.Drop(node.DropKey)
}

// deliverByStub reports whether p had a stub waiting for it, which it then uses up.
func (o *Office) deliverByStub(p *node.Packet) bool {
	to, found := o.stubs[p.Stub]
	if !found {
		return false
	}
	delete(o.stubs, p.Stub)
	to.box.deliver(to.label, p)
	return true
}

// SetStubs replaces the mailbox's stubs, and delivers the replies that have been waiting for them.
func (b *Box) SetStubs(stubs []mixnet.Stub) {
	o := b.office
	for _, stub := range b.stubs {
		if o.stubs[stub].box == b {
			delete(o.stubs, stub)
		}
	}
	b.stubs = make([]sphinx.Stub, len(stubs))
	for i, stub := range stubs {
		b.stubs[i] = stub.Stub
		o.stubs[stub.Stub] = addressee{b, stub.Label}
		if o.parkedAs[stub.Stub] != nil {
			o.deliverByStub(o.unpark(stub.Stub))
		}
	}
}
