package deploy

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"example.org/wick/internal/network/directory"
)

// hostsName is what the manual calls the administrator's list.
const hostsName = "hosts.toml"

// placeMachines gives each machine the list's operator, and the site that names it.
func (f *folder) placeMachines() error {
	if err := (directory.Domain{Site: f.hosts.BucketSite, Operator: f.hosts.Operator}).Check(); err != nil {
		return err
	}
	for _, m := range f.machines {
		m.Operator = f.hosts.Operator
	}
	for _, site := range slices.Sorted(maps.Keys(f.hosts.Sites)) {
		if site == "" {
			return errors.New("a site in [sites] has no name; give it one")
		}
		if err := (directory.Domain{Site: site}).Check(); err != nil {
			return err
		}
		for _, address := range f.hosts.Sites[site] {
			host, _, _ := strings.Cut(strings.ToLower(address), ":")
			at := slices.IndexFunc(f.machines, func(m *machine) bool { return m.host == host })
			switch {
			case at < 0:
				return fmt.Errorf("the site %s has %q, which is not one of your machines; give it a role, or take it out", site, address)
			case f.machines[at].Site != "":
				return fmt.Errorf("%s is in the sites %s and %s; list it once", host, f.machines[at].Site, site)
			}
			for _, m := range f.onHost(host) {
				m.Site = site
			}
		}
	}
	return f.checkArchiveApart()
}

// checkArchiveApart fails if one site has a desk and the only archive. The other desks need an archive to go on without that one.
func (f *folder) checkArchiveApart() error {
	if len(f.hosts.Desks) < 2 || f.hosts.BucketSite == "" || f.hosts.Desk["mirror"] != nil {
		return nil
	}
	for _, m := range f.machines {
		if m.Site == f.hosts.BucketSite && m.tier() == directory.IntakeTier {
			return fmt.Errorf("the site %s has the only archive and the desk %s, so its loss would stop the other desks; "+
				"use a bucket at no desk's site, or add a [[desk.mirror]] elsewhere", m.Site, m.host)
		}
	}
	return nil
}

// warnOfSites says what the loss of each site would stop. It says nothing of a list that names no site.
func (f *folder) warnOfSites(out io.Writer) {
	nodes := f.stanzas()
	sites := make(map[string][]string) // the addresses in each
	for _, s := range nodes {
		sites[s.Site] = append(sites[s.Site], s.Address)
	}
	unplaced := sites[""]
	delete(sites, "")
	if len(sites) == 0 {
		return
	}
	mirrored := f.hosts.Desk["mirror"] != nil
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		for _, harm := range harmsOfLosing(site, nodes) {
			fmt.Fprintf(out, "Warning: the site %s has %s.\n", site, harm)
		}
		if site == f.hosts.BucketSite && !mirrored {
			fmt.Fprintf(out, "Warning: the site %s has the bucket, so its loss would take documents and older history; use a bucket that outlasts any of these sites.\n", site)
		}
	}
	if f.hosts.BucketSite == "" && f.hosts.Desk["bucket"] != nil && !mirrored {
		fmt.Fprintf(out, "Warning: the bucket may be lost with a site; set bucket_site in %s, to a name of its own if it is in none of them.\n", f.hostsPath)
	}
	if unplaced != nil {
		fmt.Fprintf(out, "Warning: these are in no site, so each is taken to stand alone: %s.\n", strings.Join(unplaced, ", "))
	}
}

// harmsOfLosing completes "the site has ...", once for each way in which the rest could not do without it.
func harmsOfLosing(site string, nodes []stanza) (harms []string) {
	type group struct {
		tier    int
		service string
		cell    uint8
	}
	var groups []group
	all := make(map[group]int)
	here := make(map[group]int)
	for _, s := range nodes {
		g := group{s.tier(), s.Service, s.Cell}
		if all[g] == 0 {
			groups = append(groups, g)
		}
		all[g]++
		if s.Site == site {
			here[g]++
		}
	}
	for _, g := range groups {
		harm := ""
		switch left := all[g] - here[g]; {
		case g.tier == authorityTier && 2*left <= all[g]:
			harm = "authorities, so after its loss no dead relay would leave the view, and replies would stall"
		case g.tier == directory.IntakeTier && 2*left <= all[g]:
			harm = fmt.Sprintf("desks of cell %d, so its loss would stop that cell", g.cell)
		case g.tier < directory.Layers && left == 0:
			harm = fmt.Sprintf("relays of layer %d, so its loss would stop every packet", g.tier+1)
		case g.tier == directory.GatewayTier && 3*left < all[g]:
			harm = "gateways, so its loss would cut sources off"
		case g.tier == directory.GatewayTier && 3*here[g] > all[g] && here[g] > 1:
			harm = "gateways, which is over a third, so at its loss some sources would wait for their standby"
		}
		if harm != "" {
			harms = append(harms, fmt.Sprintf("%d of the %d %s", here[g], all[g], harm))
		}
	}
	return harms
}
