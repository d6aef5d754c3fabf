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
	point [pointSize]byte
	hops  [hops]hopSecrets
}

func (d *draft) init(path *Path, seed *Seed) {
	d.path = path
	d.seedSecrets = seed.secrets()
}

// exchange works out the drafts' secrets. Each hop's exchange depends on the one
// before, so it is across drafts that the curve arithmetic is batched.
func exchange(drafts []*draft) {
	exchanges := make([]x25519.Exchange, len(drafts))
	for j := range drafts {
		exchanges[j].Start(&drafts[j].ephemeral)
	}
	for i := range hops {
		for j := range drafts {
			exchanges[j].Peer = drafts[j].path[i].Key.base
		}
		x25519.ExchangeAll(exchanges)
		for j := range drafts {
			d := drafts[j]
			e := &exchanges[j]
			if i == 0 {
				d.point = e.Public
			}
			d.hops[i].derive(&e.Public, &e.Shared)
			if i < relays {
				e.Blind(&d.hops[i].blind)
			}
		}
	}
}

// wrap writes the header, encrypting the route from the last hop back to the
// first. The last hop's field is kind and parts, and random padding. It
// returns the stub of the header as the last hop will see it.
func (d *draft) wrap(out *header, kind Kind, parts ...[]byte) Stub {
	*out.point() = d.point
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
		copy(route[len(field):], mac[:])
		subtle.XORBytes(route, route, d.hops[i].stream[:])
		*mac = d.hops[i].mac(route)
	}
	return stub
}
