package scenario

import (
	"slices"
	"testing"
	"time"
)

func TestASiteIsAThirdOfEverything(t *testing.T) {
	s := load(t, "site-lost", 0.01, "network.intake=6", "network.relays=[6,6,6]")
	strikes := s.Draw(nil).Strikes
	counts := map[string]int{}
	for _, name := range strikes[0].Nodes {
		counts[name[:len(name)-2]]++
		if s.Network.SiteOf(name) != s.Network.SiteOf(strikes[0].Nodes[0]) {
			t.Errorf("%s is in another site", name)
		}
	}
	for group, want := range map[string]int{"authority": 1, "intake": 2, "relay-1": 2, "relay-2": 2, "relay-3": 2} {
		if counts[group] != want {
			t.Errorf("the site has %d of %s, want %d: %v", counts[group], group, want, strikes[0].Nodes)
		}
	}
	if len(strikes[0].Nodes) != 13 {
		t.Errorf("the site has %v, want four gateways too", strikes[0].Nodes)
	}
}

func TestEachPairOfSitesHasItsRoundTrip(t *testing.T) {
	n := Network{Sites: 4, SiteRoundTrips: []time.Duration{1, 2, 3, 12, 13, 23}}
	for a := range 4 {
		for b := a + 1; b < 4; b++ {
			if want := time.Duration(10*a + b); n.RoundTripBetween(a, b) != want || n.RoundTripBetween(b, a) != want {
				t.Errorf("%d-%d is %d, want %d", a, b, n.RoundTripBetween(a, b), want)
			}
		}
		if n.RoundTripBetween(a, a) != 0 {
			t.Errorf("site %d is far from itself", a)
		}
	}
}

func TestAFaultThatMayMeetTheLeaderSparesIt(t *testing.T) {
	s := load(t, "sick-leader", 0.01, "fault.0.target=intake", "fault.0.count=3", "fault.0.at=110s", "fault.0.for=5s",
		"fault.1.target=intake", "fault.1.do=pause", "fault.1.count=1", "fault.1.at=170s")
	strikes := s.Draw(nil).Strikes
	slow := strikes[0]
	kill := strikes[1]
	pause := strikes[2]
	if !slow.Undecided || !kill.Undecided || kill.Number != 1 || pause.Undecided || len(pause.Nodes) != 1 {
		t.Fatalf("the strikes are %+v", strikes)
	}
	slow.Nodes = slow.Decide(nil, []string{"intake-1"})
	killed := slices.Sorted(slices.Values(kill.Decide([]Strike{slow}, nil)))
	if !slices.Equal(slow.Nodes, []string{"intake-1"}) || !slices.Equal(killed, []string{"intake-0", "intake-2"}) {
		t.Errorf("%v was slowed, and %v killed", slow.Nodes, killed)
	}
}
