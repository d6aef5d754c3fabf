package deploy

// This file is how one host holds an authority, a gateway and one relay, so that three partners with a server each can form a network.

import (
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strings"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/network/directory"
)

// sharedMetrics are the ports of the metrics, on a host that has several nodes.
var sharedMetrics = map[string]string{"relay": ":9470", "gateway": ":9471", "authority": ":9472"}

func (f *folder) onHost(host string) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.host != host })
}

// share says why a new node cannot stand beside the others of its host, or else notes that it does.
func (f *folder) share(m *machine) error {
	for _, other := range f.onHost(m.host) {
		switch {
		case m.tier() == directory.IntakeTier || other.tier() == directory.IntakeTier:
			return fmt.Errorf("%s is listed twice; give a %s a machine of its own, since whoever sees both it and the network's packets can find its sources", m.host, f.application())
		case m.kind() == other.kind():
			return fmt.Errorf("%s is listed twice; a host may have an authority, a gateway and one relay, and no more", m.host)
		case m.port == other.port || m.Web != "" && other.port == webPort:
			return fmt.Errorf(`the %s and the %s of %s both need port %s; give one another, as in "%[3]s:4701"`, other.kind(), m.kind(), m.host, other.port)
		case f.hosts.Node["metrics"] != nil:
			return fmt.Errorf("the nodes of %s cannot all have the metrics under [node]; take that out, and they have ports 9470 to 9472", m.host)
		}
		m.shared = true
		other.shared = true
	}
	return nil
}

// name tells a node from the others of its host.
func (m *machine) name() string {
	if m.shared {
		return fmt.Sprintf("the %s of %s", m.kind(), m.host)
	}
	return m.host
}

// ownSettings returns those that no two nodes of a host may have alike.
func (m *machine) ownSettings() (identity, metrics string) {
	if m.shared {
		return m.kind() + ".key", sharedMetrics[m.kind()]
	}
	return identityFile, ":9470"
}

func (f *folder) sharedKeyPath(host, kind string) string {
	return f.path(keysDir, host+"+"+kind+".key")
}

// takeLoneKey lets a node that the last run left alone on its host keep its identity, now that it has company.
func (f *folder) takeLoneKey(m *machine) error {
	lone := f.path(keysDir, m.host+".key")
	role, _ := os.ReadFile(f.path(machinesDir, m.host, "role")) // there is none before the first run
	if !m.shared || string(role) != m.kind() || !exists(lone) || exists(f.keyPath(m)) {
		return nil
	}
	return durable.Rename(lone, f.keyPath(m))
}

// warnOfSharing says what shared hosts cost, the guests' included. An authority beside a relay learns nothing more of any source.
func (f *folder) warnOfSharing(out io.Writer) {
	nodes := map[string]int{}
	gateways := map[string]bool{}
	for _, s := range f.stanzas() {
		host, _, _ := net.SplitHostPort(s.Address)
		nodes[host]++
		gateways[host] = gateways[host] || s.tier() == directory.GatewayTier
	}
	maps.DeleteFunc(nodes, func(host string, n int) bool { return n == 1 || !gateways[host] })
	if len(nodes) == 0 {
		return
	}
	fmt.Fprintf(out, `Warning: these hosts have several nodes, which costs anonymity: %s.
  A host with a gateway and a relay sees a source's address and one of its three hops, so only two holds are hidden from it.
  Whoever takes most of the authorities' hosts can choose every path, and so link any source to its service and its session.
  One gateway's host together with a service can find that service's sources who use it. If a layer has one relay, its loss stops every packet.
`, strings.Join(slices.Sorted(maps.Keys(nodes)), ", "))
}
