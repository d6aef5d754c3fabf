package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/sphinx"
)

// An outage is a bench of six gateways whose authorities have fallen silent. The first gateway is the dishonest one, if any is.
type outage struct {
	*bench
	gateways []*benchNode
	relay    *benchNode
}

func newOutage(t testing.TB) *outage {
	o := &outage{bench: newBench(t, 25, time.Hour)}
	o.relay = o.nodes[0]
	o.nodes = append(o.nodes[:1:1], o.nodes[74:]...) // two relays will do
	for _, n := range o.nodes {
		if n.Tier == GatewayTier {
			o.gateways = append(o.gateways, n)
		}
	}
	o.sign()
	o.setOutage(true)
	return o
}

// sign has all three authorities tell every node.
func (o *outage) sign() {
	for i := range o.authorities {
		book := o.book(i)
		for _, n := range o.nodes {
			n.hear(book)
		}
	}
	o.pass(time.Second)
}

func (o *outage) setOutage(on bool) {
	for _, n := range o.nodes {
		n.outage = on
	}
}

// tell passes a bulletin on, by way of its encoding.
func (o *outage) tell(b *bulletin, listeners ...*benchNode) {
	none := make([]*opinion, len(o.authorities))
	news := must.Get(decodeUpdate(o.network, appendNotices(encodeUpdate(b.opinions, none), b.notices, nil), none))(o.t)
	for _, n := range listeners {
		n.overhear(o.now, &bulletin{opinions: news.opinions, notices: news.notices})
		n.turn(o.now)
	}
}

// gossip has the nodes tell each other all that they know, for a second. The intake node has a link only to the relays.
func (o *outage) gossip() {
	for range 4 {
		for _, n := range o.nodes {
			unlinked := func(other *benchNode) bool {
				if n.Tier == IntakeTier || other.Tier == IntakeTier {
					return min(n.Tier, other.Tier) >= Layers
				}
				return max(n.Tier, other.Tier) < Layers
			}
			o.tell(n.bulletin(), slices.DeleteFunc(slices.Clone(o.nodes), unlinked)...)
		}
		o.pass(time.Second / 4)
	}
}

func (o *outage) pass(d time.Duration) {
	o.now = o.now.Add(d)
	for _, n := range o.nodes {
		n.turn(o.now)
	}
}

func (o *outage) restart(n *benchNode) {
	n.keeper = newKeeper(o.network, n.identity)
	n.outage = true
	n.turn(o.now)
}

// viewAt returns the View of a new source that hears only one gateway, and any extra notices from it.
func (o *outage) viewAt(gateway *benchNode, extra ...*notice) *View {
	f := NewFollower(o.network)
	for i := range byte(witnesses) {
		must.Get(f.NewStream(link.Key{i}).Apply(o.now, appendNotices(slices.Clone(gateway.edition.whole), extra, nil)))(o.t)
	}
	return f.View()
}

// usable checks that all sources and nodes have one View, and that n can unwrap what is made from it.
func (o *outage) usable(what string, n *benchNode) {
	o.t.Helper()
	want := o.viewAt(o.gateway)
	for _, other := range o.nodes {
		if other.view.public != want.public || other.Tier == GatewayTier && o.viewAt(other).public != want.public {
			o.t.Fatalf("%s: node %d or its sources have another view", what, other.ID)
		}
	}
	if !delivers(want, n) {
		o.t.Fatalf("%s: node %d cannot be used", what, n.ID)
	}
}

// forge returns a notice of new keys that the relay has signed, and some gateways countersigned.
func (o *outage) forge(generation Generation, gateways ...*benchNode) *notice {
	o.now = o.now.Add(time.Millisecond)
	d := &Descriptor{Made: o.now, Generation: generation, First: o.network.Epoch(o.now), Keys: []keyBytes{{9, byte(generation)}}}
	d.Sign(o.network, o.relay.identity)
	return o.countersign(newNotice(o.network, d), gateways...)
}

func (o *outage) countersign(n *notice, gateways ...*benchNode) *notice {
	n = &notice{n.Descriptor, n.id, slices.Clone(n.signatures)}
	for _, g := range gateways {
		n.signatures = append(n.signatures, &countersignature{g.Identity, g.identity.Sign(n.countersigned())})
	}
	return n
}

// unused returns a generation that the relay has not had.
func (o *outage) unused(i Generation) Generation { return (o.relay.ring.generation + i) % generations }

func TestARestartedNodeIsUsableWithNoAuthority(t *testing.T) {
	o := newOutage(t)
	old := o.relay.keys[0]
	o.restart(o.relay)
	o.gossip()
	o.gossip()
	o.usable("a relay", o.relay)
	if v := o.viewAt(o.gateway); v.Forwards(sphinx.Ref{Node: o.relay.ID, Key: old.ID}) || o.relay.keys[0].Private == old.Private {
		t.Error("a key from before the restart is still in use")
	}

	for range 3 {
		o.pass(time.Hour)
		o.gossip()
		o.usable("in a later epoch", o.relay)
	}

	intake := o.nodes[len(o.nodes)-1]
	o.restart(intake)
	o.gossip()
	o.gossip()
	o.usable("an intake node", intake)

	for _, g := range o.gateways {
		o.restart(g)
	}
	o.gossip()
	o.gossip()
	o.usable("a gateway, after all have restarted", o.gateway)
	o.usable("the relay, after all gateways have restarted", o.relay)

	before := o.viewAt(o.gateway)
	o.setOutage(false)
	o.sign()
	o.pass(beaconEvery)
	if after := o.viewAt(o.gateway); after.public != before.public || len(o.gateway.edition.notices) > 0 {
		t.Error("the authorities' return changed the view, or left a notice standing")
	}
}

func TestTheAuthoritiesOverruleANotice(t *testing.T) {
	o := newOutage(t)
	n := o.forge(o.unused(1), o.gateways...)
	o.setOutage(false)
	o.sign()
	o.pass(beaconEvery)
	if !delivers(o.viewAt(o.gateway, n), o.relay) {
		t.Error("a notice from before the authorities' last word counted")
	}
}

func TestANoticeNeedsMostGateways(t *testing.T) {
	o := newOutage(t)
	want := o.viewAt(o.gateway)
	if o.viewAt(o.gateway, o.forge(o.unused(1), append(o.gateways[:3:3], o.relay)...)) != want {
		t.Error("half of the gateways and a relay changed a key")
	}
	if o.viewAt(o.gateway, o.forge(o.unused(1), o.gateways[:4]...)) == want {
		t.Error("most of the gateways could not")
	}

	update := appendNotices(nil, []*notice{o.forge(o.unused(1), o.gateways[0])}, nil)
	for i := range update {
		forged := slices.Clone(update)
		forged[i] ^= 1
		if _, err := decodeUpdate(o.network, forged, make([]*opinion, 3)); err == nil {
			t.Errorf("byte %d is covered by no signature", i)
		}
	}
	twice := appendNotices(nil, []*notice{o.forge(o.unused(1), o.gateways[0], o.gateways[0])}, nil)
	if _, err := decodeUpdate(o.network, twice, nil); !errors.Is(err, errMalformed) {
		t.Errorf("one gateway's signature twice: %v", err)
	}
}

func TestGatewaysRefuseWhatTheAuthoritiesWould(t *testing.T) {
	for name, prepare := range map[string]func(*outage) *notice{
		"the authorities are there": func(o *outage) *notice {
			o.setOutage(false)
			return o.forge(o.unused(1), o.gateways[:2]...)
		},
		"the generation has left the view": func(o *outage) *notice {
			o.relay.Status = Absent
			o.relay.unfit = true
			o.sign()
			return o.forge(o.relay.Generation)
		},
		"the relay was found silent": func(o *outage) *notice {
			o.nodes[1].Tier = o.relay.Tier
			o.relay.Status = Probation
			o.relay.Strikes = 1
			o.sign()
			return o.forge(o.unused(1))
		},
		"it has only just had a generation": func(o *outage) *notice {
			o.relay.unfit = true
			o.tell(&bulletin{notices: []*notice{o.forge(o.unused(1))}}, o.gateways...)
			o.gossip()
			return o.forge(o.unused(2))
		},
		"it is dated in the future": func(o *outage) *notice {
			o.now = o.now.Add(time.Minute)
			defer func() { o.now = o.now.Add(-time.Minute) }()
			return o.forge(o.unused(1))
		},
	} {
		o := newOutage(t)
		n := prepare(o)
		o.tell(&bulletin{notices: []*notice{n}}, o.gateways...)
		o.gossip()
		if e := o.gateway.view.Entry(o.relay.ID); e.key == n.Keys[0] {
			t.Errorf("a notice was certified, though %s", name)
		}
	}
}

// The relay shows some gateways one key, and the rest another. A dishonest gateway keeps its own
// signature back, and certifies whichever it can for its own sources alone.
func TestARelayAndAGatewayCannotGiveSourcesDifferentKeys(t *testing.T) {
	for shown := range 6 {
		o := newOutage(t)
		liar := o.gateways[0]
		honest := o.gateways[1:]
		o.nodes = slices.DeleteFunc(o.nodes, func(n *benchNode) bool { return n == liar || n == o.relay })
		o.gateways = honest
		first := o.forge(o.unused(1))
		second := o.forge(o.unused(2))
		o.tell(&bulletin{notices: []*notice{first}}, honest[:shown]...)
		o.tell(&bulletin{notices: []*notice{second}}, honest[shown:]...)
		var private []*notice
		for _, n := range []*notice{first, second} {
			for _, g := range honest {
				for _, theirs := range g.bulletin().notices {
					if theirs.id == n.id {
						n = n.with(g.view, theirs.signatures...)
					}
				}
			}
			private = append(private, o.countersign(n, liar))
		}
		o.gossip()
		o.gossip()
		want := o.viewAt(o.gateway, private...)
		for _, g := range honest {
			if o.viewAt(g) != want {
				t.Fatalf("with the first key shown to %d gateways, the liar's sources use another than gateway %d's", shown, g.ID)
			}
		}
	}
}

func FuzzNotice(f *testing.F) {
	o := newOutage(f)
	f.Add(appendNotices(nil, []*notice{o.forge(o.unused(1), o.gateways[:3]...)}, nil))
	want := o.viewAt(o.gateway)
	f.Fuzz(func(t *testing.T, update []byte) {
		follower, l, _ := o.source()
		l.Apply(o.now, o.gateway.edition.whole)
		l.Apply(o.now, update)
		if follower.View() != want {
			t.Error("the view changed")
		}
	})
}
