package screens

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

const wrongHost = "This desk does not go by that name. Its operator can add the name to other_hosts in the desk's file."

// goesBy reports whether a request's Host is one of the desk's. A web page elsewhere can have its
// own name resolve to the desk (DNS rebinding), and the browser then lets it read the answers. It
// cannot do that with a bare address or with localhost, so those are always taken.
func (s *Screens) goesBy(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return true
	}
	same := func(name string) bool {
		return strings.EqualFold(strings.TrimSuffix(name, "."), strings.TrimSuffix(host, "."))
	}
	return same("localhost") || slices.ContainsFunc(s.cfg.Hosts, same)
}
