package intake_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The node is cut off while the roster changes, and by the time that it is back the authority has gone.
func TestAReplacedNodeLearnsOfItWithNoAuthorityAndDialsNoGateway(t *testing.T) {
	virtual.Test(t, testAReplacedNodeLearnsOfItWithNoAuthorityAndDialsNoGateway)
}

func testAReplacedNodeLearnsOfItWithNoAuthorityAndDialsNoGateway(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 1, Intakes: 3}, intake.Config{})
	for i := range s.Configs { // each is a cluster of its own, which the others cannot call
		s.Configs[i].Dir = filepath.Join(t.TempDir(), "spool")
		s.Configs[i].Cluster = ""
		s.Configs[i].Peers = nil
		must.Succeed(t, intake.Create(s.Configs[i]))
	}
	var uplink uplink
	s.Configs[0].DialContext = uplink.dial
	s.Start()
	uplink.setDown(true)
	testnet.Eventually(t, "the node to find itself cut off", s.Nodes[0].CutOff)

	identity := must.Get(node.LoadIdentity(s.Configs[0].Identity))(t).Key()
	stranger := identity
	stranger[0]++
	roster := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), bytes.Replace(roster, []byte(identity.String()), []byte(stranger.String()), 1), 0o644))
	for _, other := range slices.Concat(s.Net.Tiers[:directory.IntakeTier]...) {
		other.Await(t, func(v *directory.View) bool { return !v.Has(identity) })
	}
	must.Succeed(t, s.Net.Authorities[0].Stop())
	uplink.setDown(false)
	testnet.Eventually(t, "the node to know", func() bool { return s.Nodes[0].Superseded() != "" && !s.Nodes[0].CutOff() })

	for _, other := range slices.Concat(s.Net.Tiers[1:]...) {
		if uplink.hasDialled(other.Address) {
			t.Errorf("the node has dialled a %s", netfile.Role(other.Node))
		}
	}
}

// An uplink makes a node's connections, and notes every attempt.
type uplink struct {
	mu      sync.Mutex
	down    bool
	dialled []string
	conns   []net.Conn
}

func (u *uplink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := netio.Dial(ctx, network, address)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.dialled = append(u.dialled, address)
	if err != nil {
		return nil, err
	}
	if u.down {
		conn.Close()
	}
	u.conns = append(u.conns, conn)
	return conn, nil
}

func (u *uplink) setDown(down bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.down = down
	for _, conn := range u.conns {
		conn.Close()
	}
}

func (u *uplink) hasDialled(address string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Contains(u.dialled, address)
}
