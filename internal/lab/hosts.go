package lab

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/rigs/loopback"
)

// roles lists what a process can be, in the order in which a host starts them.
var roles = []string{scenario.Editor, scenario.Archive, scenario.Authority, scenario.Intake, scenario.Gateway, scenario.Relay, scenario.Source}

// readerRole is for a list of hosts alone. The hosts that name it take the readers off those of the sources.
const readerRole = "reader"

// maxHosts bounds the connections that the board has to serve.
const maxHosts = 1000

// A Host is one machine of a run.
type Host struct {
	Name  string   // what the other hosts call it: a name or an address
	Roles []string // what it takes; none means whatever no other host names
}

// thisMachine is the list of hosts for a run that stays on loopback.
func thisMachine() []Host { return []Host{{Name: loopback.NewHost()}} }

// bind is the address that the host's processes listen on: every one that it
// has, unless it is named by a loopback address.
func (h Host) bind() string {
	if net.ParseIP(h.Name).IsLoopback() {
		return h.Name
	}
	return "0.0.0.0"
}

// ParseHosts reads a list of hosts: one a line, its name and then its roles.
// A # starts a comment.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		for _, role := range words[1:] {
			if !slices.Contains(roles, role) && role != readerRole {
				return nil, fmt.Errorf("line %d: %q is not a role; use %s, %s", i+1, role, strings.Join(roles, ", "), readerRole)
			}
		}
		hosts = append(hosts, Host{Name: words[0], Roles: words[1:]})
	}
	if len(hosts) == 0 || len(hosts) > maxHosts {
		return nil, fmt.Errorf("it lists %d hosts; list from 1 to %d, one a line", len(hosts), maxHosts)
	}
	return hosts, nil
}

// hostsFor returns the indexes of the hosts that may take a role.
func hostsFor(hosts []Host, role string) ([]int, error) {
	var named, spare []int
	for i, h := range hosts {
		if slices.Contains(h.Roles, role) {
			named = append(named, i)
		} else if len(h.Roles) == 0 {
			spare = append(spare, i)
		}
	}
	if len(named) > 0 {
		return named, nil
	}
	if role == scenario.Archive {
		return hostsFor(hosts, scenario.Editor)
	}
	if role == readerRole {
		return hostsFor(hosts, scenario.Source)
	}
	if len(spare) == 0 {
		return nil, fmt.Errorf("no host takes the role %q; add it to a line of the list of hosts", role)
	}
	return spare, nil
}
