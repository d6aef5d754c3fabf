package directory

import (
	"fmt"
	"regexp"
	"strings"

	"example.org/wick/sphinx"
)

// A Domain says what a node can fail with, or be watched with. An empty name is unknown, and is shared with no other node.
type Domain struct {
	Site     string `toml:"site,omitempty"`     // a building or a provider
	Operator string `toml:"operator,omitempty"` // an organisation
}

var domainName = regexp.MustCompile(`^[a-z0-9-]{0,24}$`)

// Check returns an error unless a file may have d.
func (d Domain) Check() error {
	for _, name := range d.names() {
		if !domainName.MatchString(name) {
			return fmt.Errorf("%q cannot name a site or an operator; use up to 24 small letters, digits and hyphens", name)
		}
	}
	return nil
}

func (d Domain) names() [2]string { return [2]string{d.Site, d.Operator} }

// Report returns d as an authority signs it for a relay or a gateway, which makes no report of its own. So a
// domain has a vote apart from its node's, and a roster that gains one moves nobody out of the view.
func (d Domain) Report() Report {
	if d == (Domain{}) {
		return Report{}
	}
	return Report{Contact: d.Site + "/" + d.Operator}
}

// Domain returns that of a relay or a gateway.
func (v *View) Domain(id sphinx.NodeID) Domain {
	site, operator, _ := strings.Cut(v.member(id).Report.Contact, "/")
	return Domain{site, operator}
}

// maxRefused is the largest share of all paths that the rule for sites may refuse, and likewise that for operators.
// The paths that are left get what those would have had, so this bounds what a relay gains by standing alone.
const maxRefused = 0.3

// Spreads reports whether a path may have these relays, one from each layer.
func (v *View) Spreads(relays [Layers]sphinx.NodeID) bool {
	for kind, most := range v.mostShared {
		if most == Layers {
			continue
		}
		a := v.Domain(relays[0]).names()[kind]
		b := v.Domain(relays[1]).names()[kind]
		c := v.Domain(relays[2]).names()[kind]
		three := a != "" && a == b && b == c
		two := a != "" && (a == b || a == c) || b != "" && b == c
		if three || two && most == 1 {
			return false
		}
	}
	return true
}

// indexDomains finds the strictest rule for which there are enough sites, and then enough operators.
func (v *View) indexDomains() {
	for kind := range v.mostShared {
		counts := make(map[string][Layers]int)
		for layer := range Layers {
			for _, ref := range v.tiers[layer] {
				name := v.Domain(ref.Node).names()[kind]
				count := counts[name]
				count[layer]++
				counts[name] = count
			}
		}
		size := [Layers]int{len(v.tiers[0]), len(v.tiers[1]), len(v.tiers[2])}
		var three, two int // how many paths have so many relays, or more, under one name
		delete(counts, "")
		for _, n := range counts {
			all := n[0] * n[1] * n[2]
			three += all
			two += n[0]*n[1]*size[2] + n[0]*size[1]*n[2] + size[0]*n[1]*n[2] - 2*all
		}
		limit := int(maxRefused * float64(size[0]*size[1]*size[2]))
		switch {
		case two == 0 || three > limit:
			v.mostShared[kind] = Layers
		case two > limit:
			v.mostShared[kind] = 2
		default:
			v.mostShared[kind] = 1
		}
	}
}
