package port

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// gatewaysIn takes a word for each gateway: its site, and perhaps a slash and its operator.
func gatewaysIn(layout string) (peers []directory.Peer, domains map[link.Key]directory.Domain) {
	domains = make(map[link.Key]directory.Domain)
	for i, word := range strings.Fields(layout) {
		site, operator, _ := strings.Cut(word, "/")
		peers = append(peers, directory.Peer{Identity: link.Key{byte(i)}})
		domains[link.Key{byte(i)}] = directory.Domain{Site: site, Operator: operator}
	}
	return peers, domains
}

func seedOf(i int) [32]byte { return sha256.Sum256(fmt.Append(nil, i)) }

func TestASampleIsSpreadAndNoGatewayGainsByItsSite(t *testing.T) {
	const sources = 3000
	for layout, mostShared := range map[string]int{
		"a b c":                               1,
		"a a a a b b b b c c c c":             1,
		"a/x a/x b/x b/x c/x c/x":             1,
		"a/x b/x c/y d/y e/z f/z g/w":         1,
		"a a a b b c c d e / /":               1,
		"a a a a a a b b b b b b":             2,
		"a a a a a a a a a a alone/its-own c": 3,
	} {
		peers, domains := gatewaysIn(layout)
		places := make([][sampleSize]float64, len(peers))
		for i := range sources {
			order := drawOrder(seedOf(i), peers, domains)
			if len(order) != len(peers) {
				t.Fatalf("%s: the order has %d gateways", layout, len(order))
			}
			names := map[string]int{}
			for place, p := range order[:sampleSize] {
				places[p.Identity[0]][place]++
				names["site "+domains[p.Identity].Site]++
				if strings.Contains(layout, "/y") { // only there are there enough operators
					names["operator "+domains[p.Identity].Operator]++
				}
			}
			delete(names, "site ")
			for name, count := range names {
				if count > mostShared {
					t.Fatalf("%s: source %d has %d gateways with the %s", layout, i, count, name)
				}
			}
		}
		fair := float64(sources) / float64(len(peers))
		for gateway, counts := range places {
			for place, count := range counts {
				if math.Abs(count-fair) > 5*math.Sqrt(fair) {
					t.Errorf("%s: gateway %d has place %d in %v samples, and its share is %.0f", layout, gateway, place, count, fair)
				}
			}
		}
	}
}

// A source that returns on a new device draws again from its codename, and should show itself to no more gateways.
func TestANewGatewayChangesFewDraws(t *testing.T) {
	const sources = 1000
	peers, domains := gatewaysIn("a a a a b b b b c c c c a")
	strangers := 0
	for i := range sources {
		before := drawOrder(seedOf(i), peers[:12], domains)[:sampleSize]
		for _, p := range drawOrder(seedOf(i), peers, domains)[:sampleSize] {
			if !slices.Contains(before, p) {
				strangers++
			}
		}
	}
	// The newcomer alone takes 3 places in 13.
	if strangers > sources*2/5 {
		t.Errorf("%d sources would dial %d more gateways", sources, strangers)
	}
}
