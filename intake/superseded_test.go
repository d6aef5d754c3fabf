package intake_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The copy has the live node's identity, so a first start that showed in the view would hide that node from the next.
func TestACopyOfALiveNodeNeverStartsHoweverOftenItTries(t *testing.T) {
	virtual.Test(t, testACopyOfALiveNodeNeverStartsHoweverOftenItTries)
}

func testACopyOfALiveNodeNeverStartsHoweverOftenItTries(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{Answer: tell})
	session := must.Get(s.Dial(s.Source()))(t)
	twin := s.Configs[0]
	host, _, _ := strings.Cut(twin.Cluster, ":")
	twin.Listen = host + ":17100"
	twin.Cluster = host + ":15100"
	twin.Dir = filepath.Join(t.TempDir(), "spool")
	must.Succeed(t, intake.Create(twin))
	for range 3 {
		wantNoStart(t, twin, "already serves cell 0")
	}
	converse(t, s.Nodes[0], session, "unharmed")
}

func TestANodeLearnsThatTheRosterHasGivenItsCellToAnother(t *testing.T) {
	virtual.Test(t, testANodeLearnsThatTheRosterHasGivenItsCellToAnother)
}

func testANodeLearnsThatTheRosterHasGivenItsCellToAnother(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 1, Intakes: 3}, intake.Config{})
	for i := range s.Configs { // each is a cluster of its own, which the others cannot call
		s.Configs[i].Dir = filepath.Join(t.TempDir(), "spool")
		s.Configs[i].Cluster = ""
		s.Configs[i].Peers = nil
		must.Succeed(t, intake.Create(s.Configs[i]))
	}
	s.Start()
	identity := must.Get(node.LoadIdentity(s.Configs[0].Identity))(t).Key()
	stranger := identity
	stranger[0]++
	roster := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), bytes.Replace(roster, []byte(identity.String()), []byte(stranger.String()), 1), 0o644))
	s.Net.Await(t, func(v *directory.View) bool { return !v.Has(identity) })
	testnet.Eventually(t, "the earlier node to know", func() bool { return s.Nodes[0].Superseded() != "" })
	if why := s.Nodes[1].Superseded(); why != "" {
		t.Errorf("its heir says that %s", why)
	}
	s.Stop(1)
	s.Stop(2)
	time.Sleep(time.Minute)
	if s.Nodes[0].Superseded() == "" {
		t.Error("it serves again while its heirs are down")
	}
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), roster, 0o644))
	testnet.Eventually(t, "it to be taken back", func() bool { return s.Nodes[0].Superseded() == "" })
}

func TestANodeThatIsCutFromTheAuthoritiesLearnsOfANewCell(t *testing.T) {
	virtual.Test(t, testANodeThatIsCutFromTheAuthoritiesLearnsOfANewCell)
}

func testANodeThatIsCutFromTheAuthoritiesLearnsOfANewCell(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 1}, intake.Config{})
	linked, cut := context.WithCancel(t.Context())
	defer cut()
	authority := s.Net.Network.Authorities[0].Address
	s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == authority && linked.Err() != nil {
			return nil, linked.Err()
		}
		conn, err := netio.Dial(ctx, network, address)
		if err == nil && address == authority {
			context.AfterFunc(linked, func() { conn.Close() })
		}
		return conn, err
	}
	s.Start()
	cut()
	s.AddCell()
	s.StartNodes([]int{1})
	testnet.Eventually(t, "the first cell to count the second", func() bool { return len(s.Nodes[0].Cells()) == 2 })
}
