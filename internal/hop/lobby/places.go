package lobby

import (
	"net"
	"net/netip"

	"example.org/wick/internal/network/link"
)

// sampleSize links are looked at when the gateway is full. An address that has
// a tenth of the places is among them 29 times in 30.
const sampleSize = 32

// Places shares a gateway's links among addresses. Any address may have any
// number while there is room, since many sources can stand behind one proxy.
type Places struct {
	limit int
	links map[*link.Conn]netip.Prefix
	held  map[netip.Prefix]int
}

// NewPlaces returns so many free places.
func NewPlaces(limit int) Places {
	return Places{limit, make(map[*link.Conn]netip.Prefix), make(map[netip.Prefix]int)}
}

// Take gives c a place. If there is none, it returns who is to be hung up on: a
// link of an address that has more than its share, or else c itself.
func (p *Places) Take(c *link.Conn, from net.Addr) (loser *link.Conn) {
	origin := Origin(from)
	p.links[c] = origin
	p.held[origin]++
	if len(p.links) <= p.limit {
		return nil
	}
	loser = c
	seen := 0
	for other, theirs := range p.links {
		if p.held[theirs] > p.held[p.links[loser]] {
			loser = other
		}
		seen++
		if seen == sampleSize {
			break
		}
	}
	p.Free(loser)
	return loser
}

// Free gives up the place of c, if it has one.
func (p *Places) Free(c *link.Conn) {
	origin, ok := p.links[c]
	if !ok {
		return
	}
	delete(p.links, c)
	p.held[origin]--
	if p.held[origin] == 0 {
		delete(p.held, origin)
	}
}
