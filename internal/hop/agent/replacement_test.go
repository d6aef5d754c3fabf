package agent

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/rigs/must"
)

// proposal gives a seat of n to successor, with the approval of signers.
func proposal(n *directory.Network, seat int, successor *link.Identity, signers ...*link.Identity) []directory.Replacement {
	r := directory.Replacement{Number: len(n.Replacements) + 1, Retired: n.Authorities[seat].Identity, Successor: directory.Peer{Address: "192.0.2.9:4700", Identity: successor.Key()}}
	for _, signer := range signers {
		r.Approvals = append(r.Approvals, netfile.Approve(n, r, signer))
	}
	return []directory.Replacement{r}
}

// replace has the other authorities give a seat to a new one, and tell the gateway. It returns the retired key.
func (b *bench) replace(seat int) *link.Identity {
	retired := b.authorities[seat]
	successor := link.NewIdentity()
	b.network = must.Get(b.network.Updated(proposal(b.network, seat, successor, b.authorities...)))(b.t)
	b.authorities[seat] = successor
	b.say(0, 1, 2)
	return retired
}

// lie is an opinion that node 0 is absent, by whoever has a seat in n.
func (b *bench) lie(n *directory.Network, liar *link.Identity) *Book {
	truth := b.book(0)
	entries := slices.Clone(truth.Opinion.Entries)
	entries[0].Status = directory.Absent
	return Sign(n, liar, b.now, b.survey, entries, truth.Descriptors)
}

func TestSourcesFollowReplacements(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	present, presentLink, _ := b.source()
	away, awayLink, _ := b.source()
	b.send(presentLink)
	for _, seat := range []int{0, 1, 2, 0} {
		b.replace(seat)
		t.Logf("a replacement takes %d bytes to a source that is connected", b.send(presentLink))
		if got := present.Network(); !slices.Equal(got.Authorities, b.network.Authorities) {
			t.Fatalf("the source has the authorities %v", got.Authorities)
		}
	}
	t.Logf("each adds %d bytes to joining", len(encode(directory.Bulletin{Replacements: b.network.Replacements}))/4)

	b.nodes[0].Status = directory.Absent
	b.say(0, 1, 2)
	b.wait(2 * editionGap)
	b.send(presentLink)
	b.send(awayLink)
	for _, f := range []*directory.Follower{present, away} {
		if v := f.View(); v == nil || v.Listed(0) || !v.Listed(1) {
			t.Error("a source does not follow the new authorities")
		}
	}
}

func TestOnlyThoseWhoStayCanReplace(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	n := b.network
	a := b.authorities
	thief := link.NewIdentity()
	other := *n
	other.Hold++
	moved := proposal(n, 2, thief, a[0], a[1])
	moved[0].Successor.Address = "192.0.2.66:4700"
	for name, forged := range map[string][]directory.Replacement{
		"nobody":                   proposal(n, 2, thief),
		"one key":                  proposal(n, 2, thief, a[0]),
		"one key twice":            proposal(n, 2, thief, a[0], a[0]),
		"one key and the leaver":   proposal(n, 2, thief, a[0], a[2]),
		"one key and the newcomer": proposal(n, 2, thief, a[0], thief),
		"another network's":        proposal(&other, 2, thief, a[0], a[1]),
		"a second seat for a key":  proposal(n, 2, a[0], a[0], a[1]),
		"another address":          moved,
	} {
		f, l, _ := b.source()
		if _, err := l.Apply(b.now, encode(directory.Bulletin{Replacements: forged})); !errors.Is(err, directory.ErrForged) || f.Network() != n {
			t.Errorf("%s: got %v", name, err)
		}
	}

	retired := b.replace(2)
	if _, err := b.network.Updated(proposal(b.network, 0, thief, a[1], retired)); err == nil {
		t.Error("a retired key approved a replacement")
	}
	if _, err := b.network.Updated(proposal(b.network, 0, retired, a...)); err == nil {
		t.Error("a retired key came back")
	}
}

func TestALoneAuthorityNamesItsSuccessor(t *testing.T) {
	lone := link.NewIdentity()
	n := &directory.Network{Authorities: []directory.Peer{{Identity: lone.Key()}}}
	must.Get(n.Updated(proposal(n, 0, link.NewIdentity(), lone)))(t)
}

// A hostile gateway holds two retired keys: a majority of the first authorities.
func TestASourceIsNeverTakenBack(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	first := b.network
	f, honest, hostile := b.source()
	b.send(honest)
	retired := []*link.Identity{b.replace(0), b.replace(1)}
	b.send(honest)
	latest := f.Network()

	// That it knows of no replacement is no offence: an honest gateway may be behind too.
	must.Get(hostile.Apply(b.now, whole(b.lie(first, retired[0]), b.lie(first, retired[1]))))(t)
	fork := proposal(first, 2, link.NewIdentity(), retired...)
	if _, err := hostile.Apply(b.now, encode(directory.Bulletin{Replacements: fork})); !errors.Is(err, directory.ErrForged) {
		t.Errorf("a second replacement number 1: got %v", err)
	}
	if f.Network() != latest || !f.View().Listed(0) {
		t.Error("retired keys changed what the source believes")
	}
}

func TestARetiredOpinionLosesItsVote(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	f, honest, hostile := b.source()
	first := b.network
	retired := b.replace(0)
	b.say(0, 1, 2)
	b.wait(Pulse)

	// The stolen key's word is the latest of its seat, and arrives before the news.
	must.Get(hostile.Apply(b.now, whole(b.lie(first, retired))))(t)
	b.send(honest)
	must.Get(hostile.Apply(b.now, whole(b.lie(first, b.authorities[1]))))(t)
	if !f.View().Listed(0) {
		t.Error("a retired key and one liar made a majority")
	}
}

func TestReplacementsInTheFile(t *testing.T) {
	ids := []*link.Identity{link.NewIdentity(), link.NewIdentity(), link.NewIdentity()}
	n := &directory.Network{Hold: 1, KeyLifetime: time.Hour, Gateways: []directory.Peer{{Address: "g:1", Identity: link.Key{1}}}}
	for _, id := range ids {
		n.Authorities = append(n.Authorities, directory.Peer{Address: "a:1", Identity: id.Key()})
	}
	successor := link.NewIdentity()
	n = must.Get(n.Updated(proposal(n, 1, successor, ids...)))(t)
	n = must.Get(n.Updated(proposal(n, 0, ids[0], successor, ids[2])))(t) // it only moves
	text := string(must.Get(netfile.MarshalNetwork(n))(t))
	if got := must.Get(directory.ParseNetwork([]byte(text)))(t); fmt.Sprint(got) != fmt.Sprint(n) {
		t.Errorf("%s came back as %v", text, got)
	}
	for _, edited := range []string{
		strings.Replace(text, successor.Key().String(), link.Key{9}.String(), 1),
		strings.Replace(text, "1ns", "2ns", 1),
		text[:strings.LastIndex(text, "[[replacement.approval]]")],
	} {
		if _, err := directory.ParseNetwork([]byte(edited)); err == nil {
			t.Errorf("took an edited file:\n%s", edited)
		}
	}
	if _, err := directory.ParseNetwork([]byte("version = 99\nnovelty = true")); !errors.Is(err, version.ErrNewer) {
		t.Errorf("a newer file: got %v", err)
	}
}
