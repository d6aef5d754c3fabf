package authority

import (
	"testing"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/netfile"
)

func TestAnAuthorityDialsOnlyAuthoritiesAndGateways(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	a := authority{core: w.authorities[0].core}
	if !a.mayDial(w.authorities[1].identity.Key()) {
		t.Error("it may not dial another authority")
	}
	for _, n := range w.nodes {
		if may := a.mayDial(n.Identity); may != (n.Tier == directory.GatewayTier) {
			t.Errorf("whether it may dial a %s is %v", netfile.Role(n.Node), may)
		}
	}
}
