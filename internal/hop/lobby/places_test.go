package lobby

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"example.org/wick/internal/network/link"
)

func TestOneAddressCannotKeepOthersOut(t *testing.T) {
	const limit = 1000
	for _, pattern := range []string{"192.0.2.1%.0s", "2001:db8:0:1::%s"} {
		p := NewPlaces(limit)
		greedy := map[*link.Conn]bool{}
		press := func() {
			for i := range limit {
				s := new(link.Conn)
				if loser := p.Take(s, from(netip.MustParseAddr(fmt.Sprintf(pattern, fmt.Sprint(i))))); loser == nil {
					greedy[s] = true
				} else if loser != s {
					t.Fatal("the greedy address put another link out")
				}
			}
		}
		press()
		for i := range 200 {
			if loser := p.Take(new(link.Conn), from(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}))); !greedy[loser] {
				t.Fatalf("newcomer %d did not take the place of the greedy address", i)
			}
		}
		press()
		if len(p.links) != limit || len(p.held) != 201 {
			t.Errorf("%d links from %d addresses", len(p.links), len(p.held))
		}
		for s := range p.links {
			p.Free(s)
			p.Free(s)
		}
		if len(p.held) > 0 {
			t.Error("an address is remembered after its links have gone")
		}
	}
}

func from(ip netip.Addr) net.Addr { return &net.TCPAddr{IP: ip.AsSlice()} }
