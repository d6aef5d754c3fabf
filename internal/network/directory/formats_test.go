package directory

import (
	"fmt"
	"maps"
	"runtime"
	"testing"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/rootkey"
)

func TestGoldenNetwork(t *testing.T) {
	n := &Network{Hold: 450 * time.Millisecond, KeyLifetime: time.Hour, Gateways: []Peer{{"192.0.2.1:4700", link.Key{3}}}}
	for i := range byte(3) {
		n.Authorities = append(n.Authorities, Peer{fmt.Sprint("192.0.2.2:470", i), link.IdentityFromSeed([32]byte{0xff, i}).Key()})
	}
	n.Domains = map[link.Key]Domain{{3}: {Site: "north", Operator: "the-paper"}}
	for i, sample := range golden.Samples(t, "network", networkFormat, func() []byte { panic("write it with netfile.MarshalNetwork") }) {
		if i == 2 {
			if must.Get(ParseNetwork(sample))(t).SameAs(n) {
				t.Error("the signatures do not cover quiet_slot")
			}
			n.QuietSlot = 5 * time.Minute
		}
		if got := must.Get(ParseNetwork(sample))(t); !got.SameAs(n) || i > 0 && !maps.Equal(got.Domains, n.Domains) {
			t.Error("it is another network")
		}
	}
}

// Certificates are public, and each is verified only once.
func TestACopyOfAnotherNodesCertificateIsWorthNothing(t *testing.T) {
	root := rootkey.New([32]byte{1})
	v := &View{network: &Network{KeyLifetime: time.Hour}, charters: Charters{root.Address(): root.Charter(0, 0, nil)}}
	owner := Entry{Node: Node{Identity: link.Key{1}, Service: root.Address()}}
	owner.Report.Certificate = root.Certify(owner.Identity, charter.Certificate{Until: charter.Never})
	verified := must.Get(v.checkCertificate(owner))(t)
	copier := owner
	copier.Identity = link.Key{9}
	if _, err := v.checkCertificate(copier); err != ErrUncertified {
		t.Errorf("got %v", err)
	}
	runtime.KeepAlive(verified)
}

// What decodes an update is not trusted, so it must have no way to be believed without a signature.
func TestOnlyWhatThisPackageHasVerifiedCounts(t *testing.T) {
	authority := link.NewIdentity()
	n := &Network{KeyLifetime: time.Hour, Authorities: []Peer{{Identity: authority.Key()}}}
	now := time.Now()
	claim := Claim{Signed: now.UnixMicro(), Epoch: n.Epoch(now), Entries: []Entry{{Node: Node{Tier: GatewayTier}, Status: Absent}}}
	signed := n.Sign(claim, authority)
	f := NewFollower(n)
	if f.Add(now, Bulletin{Opinions: Opinions{{Claim: signed.Claim}}}) {
		t.Error("an opinion counted that was never verified")
	}
	if !f.Add(now, Bulletin{Opinions: Opinions{signed}}) {
		t.Error("the authority's own did not")
	}
	if f.Add(now, Bulletin{Notices: []*Notice{{Descriptor: &Descriptor{Made: now.Add(time.Second)}}}}) {
		t.Error("a notice counted that nobody has countersigned")
	}
}
