package gateway

import (
	"net/netip"

	"example.org/wick/internal/network/link"
)

// sampleSize links are looked at when the gateway is full. An address that has
// a tenth of the places is among them 29 times in 30.
const sampleSize = 32

// places shares the gateway's links among addresses. Any address may have any
// number while there is room, since many sources can stand behind one proxy.
type places struct {
	limit int
	links map[*source]netip.Prefix
	held  map[netip.Prefix]int
}

func newPlaces(limit int) places {
	return places{limit, make(map[*source]netip.Prefix), make(map[netip.Prefix]int)}
}

// take gives s a place. If there is none, it returns who is to be hung up on: a
// link of an address that has more than its share, or else s itself.
func (p *places) take(s *source, from netip.Addr) (loser *source) {
	origin := link.Origin(from)
	p.links[s] = origin
	p.held[origin]++
	if len(p.links) <= p.limit {
		return nil
	}
	loser = s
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
	p.free(loser)
	return loser
}

// free gives up the place of s, if it has one.
func (p *places) free(s *source) {
	origin, ok := p.links[s]
	if !ok {
		return
	}
	delete(p.links, s)
	p.held[origin]--
	if p.held[origin] == 0 {
		delete(p.held, origin)
	}
}
