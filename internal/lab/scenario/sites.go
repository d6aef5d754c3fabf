package scenario

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxSites keeps the list of round trips, which has one for each pair, writable by hand.
const maxSites = 16

// SiteOf gives the site of a named node. The nodes of each role, layer and cell are dealt to the sites in turn.
func (n *Network) SiteOf(name string) int {
	number, _ := strconv.Atoi(name[strings.LastIndex(name, "-")+1:])
	if RoleOf(name) == Intake {
		number %= n.Intake / max(1, n.Cells())
	}
	return number % max(1, n.Sites)
}

// SiteNodes names every node of a site.
func (n *Network) SiteNodes(site int) []string {
	all := slices.Concat(n.Nodes(Authority), n.Nodes(Intake), n.Nodes(Gateway), n.Nodes(Relay))
	return slices.DeleteFunc(all, func(name string) bool { return n.SiteOf(name) != site })
}

// RoundTripBetween is what distance adds between the intake nodes of two sites.
func (n *Network) RoundTripBetween(a, b int) time.Duration {
	if a == b || n.SiteRoundTrips == nil {
		return 0
	}
	low := min(a, b)
	high := max(a, b)
	pairsBefore := pairs(n.Sites) - pairs(n.Sites-low)
	return n.SiteRoundTrips[pairsBefore+high-low-1]
}

func pairs(sites int) int { return sites * (sites - 1) / 2 }

// readSites reads the keys of [network] that say where the nodes are.
func (n *Network) readSites(t *table) {
	if t.has("sites") {
		n.Sites = t.integer("sites", 1, maxSites)
	}
	if !t.has("site_round_trips") {
		return
	}
	trips, isList := t.value("site_round_trips").([]any)
	for _, value := range trips {
		trip, ok := asDuration(value)
		if ok {
			n.SiteRoundTrips = append(n.SiteRoundTrips, trip)
		}
	}
	switch {
	case !t.has("sites"):
		t.fail("site_round_trips", "needs sites; add that, or remove this")
	case n.Sites == 0: // already reported
	case !isList || len(trips) != pairs(n.Sites) || len(n.SiteRoundTrips) != len(trips):
		t.fail("site_round_trips", `must list %d durations such as "30ms", one for each pair of sites: 0-1, 0-2, 1-2 and so on`, pairs(n.Sites))
	}
}
