package port

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// drawOrder puts gateways in the order in which a source would take them. Only the seed decides it.
//
// The gateways stand round a circle, with those of one site or operator side by side, and the first three are from
// three points that are a third of it apart. So no two share a site that has a third of the gateways or fewer, and
// yet each gateway is as likely as any other. To take one from each site would give every source to a gateway that stood alone.
func drawOrder(seed [32]byte, gateways []directory.Peer, domains map[link.Key]directory.Domain) []directory.Peer {
	ranks := make(map[string][]byte)
	rank := func(name string) []byte {
		if ranks[name] == nil {
			sum := sha256.Sum256(append(seed[:], name...))
			ranks[name] = sum[:]
		}
		return ranks[name]
	}
	compare := func(a, b string) int { return bytes.Compare(rank(a), rank(b)) }
	rest := slices.SortedFunc(slices.Values(gateways), func(a, b directory.Peer) int { return compare(string(a.Identity[:]), string(b.Identity[:])) })
	if len(domains) == 0 || len(rest) < sampleSize {
		return rest
	}

	var circle []directory.Domain
	for _, gateway := range gateways {
		circle = append(circle, domains[gateway.Identity])
	}
	group := groupsOf(circle)
	slices.SortFunc(circle, func(a, b directory.Domain) int {
		return cmp.Or(compare(group(a), group(b)), compare(a.Site, b.Site), compare(a.Operator, b.Operator))
	})
	// A point names a domain, and its best gateway is taken. So a new gateway changes few sources' draws.
	start := uint64(binary.BigEndian.Uint32(rank("start of the circle")))
	var first []directory.Peer
	for i := range uint64(sampleSize) {
		point := uint32(start + i<<32/sampleSize)
		domain := circle[uint64(point)*uint64(len(circle))>>32]
		if at := slices.IndexFunc(rest, func(p directory.Peer) bool { return domains[p.Identity] == domain }); at >= 0 {
			first = append(first, rest[at])
			rest = slices.Delete(rest, at, at+1)
		}
	}
	return append(first, rest...)
}

// groupsOf returns what gives one name to all the domains that a chain of shared sites and operators joins.
func groupsOf(domains []directory.Domain) func(directory.Domain) string {
	parents := make(map[string]string)
	root := func(name string) string {
		for parents[name] != "" {
			name = parents[name]
		}
		return name
	}
	for _, d := range domains {
		site := root("site " + d.Site)
		operator := root("operator " + d.Operator)
		if d.Site != "" && d.Operator != "" && site != operator {
			parents[max(site, operator)] = min(site, operator)
		}
	}
	return func(d directory.Domain) string {
		if d.Site == "" {
			return root("operator " + d.Operator)
		}
		return root("site " + d.Site)
	}
}
