package agent

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/hop/keyring"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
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
		if n.Tier == directory.GatewayTier {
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
			n.hear(o.now, book)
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
func (o *outage) tell(b directory.Bulletin, listeners ...*benchNode) {
	news := must.Get(update.NewReader(o.network).Read(encode(b)))(o.t)
	for _, n := range listeners {
		n.overhear(o.now, news)
		n.turn(o.now)
	}
}

// gossip has the nodes tell each other all that they know, for a second. The intake node has a link only to the relays.
func (o *outage) gossip() {
	for range 4 {
		for _, n := range o.nodes {
			unlinked := func(other *benchNode) bool {
				if n.Tier == directory.IntakeTier || other.Tier == directory.IntakeTier {
					return min(n.Tier, other.Tier) >= directory.Layers
				}
				return max(n.Tier, other.Tier) < directory.Layers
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
func (o *outage) viewAt(gateway *benchNode, extra ...*directory.Notice) *directory.View {
	f := directory.NewFollower(o.network)
	for i := range byte(2) {
		must.Get(newBenchLink(f, link.Key{i}).Apply(o.now, withNotices(gateway.edition.Since(nil), extra...)))(o.t)
	}
	return f.View()
}

// usable checks that all sources and nodes have one View, and that n can unwrap what is made from it.
func (o *outage) usable(what string, n *benchNode) {
	o.t.Helper()
	want := o.viewAt(o.gateway)
	for _, other := range o.nodes {
		if !alike(other.view, want) || other.Tier == directory.GatewayTier && !alike(o.viewAt(other), want) {
			o.t.Fatalf("%s: node %d or its sources have another view", what, other.ID)
		}
	}
	if !delivers(want, n) {
		o.t.Fatalf("%s: node %d cannot be used", what, n.ID)
	}
}

// forge returns a notice of new keys that the relay has signed, and some gateways countersigned.
func (o *outage) forge(generation directory.Generation, gateways ...*benchNode) *directory.Notice {
	o.now = o.now.Add(time.Millisecond)
	d := &directory.Descriptor{Made: o.now, Generation: generation, First: o.network.Epoch(o.now), Keys: []directory.MixingKey{{9, byte(generation)}}}
	d.Sign(o.network, o.relay.identity)
	return o.countersign(must.Get(o.network.VerifyNotice(d))(o.t), gateways...)
}

func (o *outage) countersign(n *directory.Notice, gateways ...*benchNode) *directory.Notice {
	for _, g := range gateways {
		n = n.Countersigned(g.identity)
	}
	return n
}

// unused returns a generation that the relay has not had.
func (o *outage) unused(i directory.Generation) directory.Generation {
	return (o.relay.ring.Generation() + i) % directory.Generations
}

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
	o.pass(limits.BeaconEvery)
	if after := o.viewAt(o.gateway); !alike(after, before) || len(o.gateway.edition.Notices) > 0 {
		t.Error("the authorities' return changed the view, or left a notice standing")
	}
}

// There are only 4,096 generations, and a node that has just started cannot know which it has had.
func TestARestartThatDrawsTheListedGenerationIsUsableWithNoAuthority(t *testing.T) {
	o := newOutage(t)
	listed := o.relay.ring.Generation()
	o.restart(o.relay)
	o.draw(o.relay, listed)
	o.gossip()
	o.gossip()
	o.usable("a relay", o.relay)
}

func TestANodeDrawsAgainIfTheGatewaysWillNotHaveItsGeneration(t *testing.T) {
	o := newOutage(t)
	o.restart(o.relay)
	o.tell(o.gateway.bulletin(), o.relay)
	for _, g := range o.gateways {
		g.departed[stay{o.relay.ID, o.relay.own.Generation}] = o.now
	}
	for range 2 * noticePatience / (5 * time.Second) {
		o.gossip()
		o.pass(4 * time.Second)
	}
	o.usable("a relay", o.relay)
}

// draw has a node that has just started turn out to have drawn that generation.
func (o *outage) draw(n *benchNode, generation directory.Generation) {
	for n.ring.Generation() != generation {
		n.ring = keyring.New(n.epoch)
	}
	n.epoch--
	n.turn(o.now)
}

func TestTheAuthoritiesOverruleANotice(t *testing.T) {
	o := newOutage(t)
	n := o.forge(o.unused(1), o.gateways...)
	o.setOutage(false)
	o.sign()
	o.pass(limits.BeaconEvery)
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

	once := withNotices(nil, o.forge(o.unused(1), o.gateways[0]))
	for i := range once {
		forged := slices.Clone(once)
		forged[i] ^= 1
		if _, err := update.NewReader(o.network).Read(forged); err == nil {
			t.Errorf("byte %d is covered by no signature", i)
		}
	}
	n := o.forge(o.unused(1), o.gateways[0])
	if _, err := o.network.VerifyNotice(n.Descriptor, *n.Approvals()[0], *n.Approvals()[0]); !errors.Is(err, directory.ErrForged) {
		t.Errorf("one gateway's signature twice: %v", err)
	}
}

func TestGatewaysRefuseWhatTheAuthoritiesWould(t *testing.T) {
	for name, prepare := range map[string]func(*outage) *directory.Notice{
		"the authorities are there": func(o *outage) *directory.Notice {
			o.setOutage(false)
			return o.forge(o.unused(1), o.gateways[:2]...)
		},
		"the generation has left the view": func(o *outage) *directory.Notice {
			o.relay.Status = directory.Absent
			o.relay.unfit = true
			o.sign()
			return o.forge(o.relay.Generation)
		},
		"the relay was found silent": func(o *outage) *directory.Notice {
			o.nodes[1].Tier = o.relay.Tier
			o.relay.Status = directory.Probation
			o.relay.Strikes = 1
			o.sign()
			return o.forge(o.unused(1))
		},
		"it has only just had a generation": func(o *outage) *directory.Notice {
			o.relay.unfit = true
			o.tell(directory.Bulletin{Notices: []*directory.Notice{o.forge(o.unused(1))}}, o.gateways...)
			o.gossip()
			return o.forge(o.unused(2))
		},
		"it is dated in the future": func(o *outage) *directory.Notice {
			o.now = o.now.Add(time.Minute)
			defer func() { o.now = o.now.Add(-time.Minute) }()
			return o.forge(o.unused(1))
		},
	} {
		o := newOutage(t)
		n := prepare(o)
		o.tell(directory.Bulletin{Notices: []*directory.Notice{n}}, o.gateways...)
		o.gossip()
		if e := o.gateway.view.Entry(o.relay.ID); e.Key == n.Keys[0] {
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
		o.tell(directory.Bulletin{Notices: []*directory.Notice{first}}, honest[:shown]...)
		o.tell(directory.Bulletin{Notices: []*directory.Notice{second}}, honest[shown:]...)
		var private []*directory.Notice
		for _, n := range []*directory.Notice{first, second} {
			for _, g := range honest {
				for _, theirs := range g.bulletin().Notices {
					n = n.Joined(g.view, theirs)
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
	f.Add(withNotices(nil, o.forge(o.unused(1), o.gateways[:3]...)))
	want := o.viewAt(o.gateway)
	f.Fuzz(func(t *testing.T, update []byte) {
		follower, l, _ := o.source()
		l.Apply(o.now, o.gateway.edition.Since(nil))
		l.Apply(o.now, update)
		if follower.View() != want {
			t.Error("the view changed")
		}
	})
}
