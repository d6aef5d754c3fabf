package sphinx

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"time"

	"example.org/wick/internal/base/x25519"
)

// A header is a point, an encrypted route, and the route's MAC.
type header [headerSize]byte

func (h *header) point() *[pointSize]byte { return (*[pointSize]byte)(h[:pointSize]) }
func (h *header) route() []byte           { return h[pointSize : pointSize+routeSize] }
func (h *header) mac() *[macSize]byte     { return (*[macSize]byte)(h[pointSize+routeSize:]) }

func (p *Path) check() error {
	for i, hop := range p {
		if hop.Key == nil {
			return fmt.Errorf("sphinx: hop %d of the path has no key", i+1)
		}
		if i < relays && (hop.Hold < 0 || hop.Hold > MaxHold) {
			return ErrHold
		}
	}
	return nil
}

// A draft is a header in the making.
type draft struct {
	path *Path
	seedSecrets
	points [hops][pointSize]byte
	hops   [hops]hopSecrets
}

func (d *draft) init(path *Path, seed *Seed) {
	d.path = path
	d.seedSecrets = seed.secrets()
}

// exchange works out the drafts' secrets, with a key of its own for each hop.
func exchange(drafts []*draft) {
	exchanges := make([]x25519.Exchange, hops*len(drafts))
	for k := range exchanges {
		d := drafts[k/hops]
		exchanges[k].Start((*[32]byte)(d.ephemeral[k%hops*32:]))
		exchanges[k].Peer = d.path[k%hops].Key.base
	}
	x25519.ExchangeAll(exchanges)
	for k := range exchanges {
		d := drafts[k/hops]
		e := &exchanges[k]
		d.points[k%hops] = e.Public
		d.hops[k%hops].derive(&e.Public, &e.Shared)
	}
}

// wrap writes the header, encrypting the route from the last hop back to the
// first. The last hop's field is kind and parts, and random padding. It
// returns the stub of the header as the last hop will see it.
func (d *draft) wrap(out *header, kind Kind, parts ...[]byte) Stub {
	*out.point() = d.points[0]
	route := out.route()
	mac := out.mac()
	last := d.padding
	field := append(last[:0], byte(kind))
	for _, p := range parts {
		field = append(field, p...)
	}

	// Each relay shifts its field out and key stream in. The last hop's MAC
	// covers that filler, so the sender has to foresee it.
	filler := route[lastFieldSize:]
	clear(filler)
	for i := range relays {
		n := (i + 1) * relayFieldSize
		stream := d.hops[i].stream[:]
		subtle.XORBytes(filler[:n], filler[:n], stream[len(stream)-n:])
	}
	subtle.XORBytes(route, last[:], d.hops[relays].stream[:])
	*mac = d.hops[relays].mac(route)
	stub := Stub(mac[:])

	for i := relays - 1; i >= 0; i-- {
		copy(route[relayFieldSize:], route)
		field := append(route[:0], byte(KindForward))
		field = d.path[i+1].Ref.append(field)
		field = binary.BigEndian.AppendUint16(field, uint16(d.path[i].Hold.Round(time.Millisecond).Milliseconds()))
		field = append(field, d.layers[i][:]...)
		field = append(field, mac[:]...)
		copy(route[len(field):], d.points[i+1][:])
		subtle.XORBytes(route, route, d.hops[i].stream[:])
		*mac = d.hops[i].mac(route)
	}
	return stub
}
