package lobby

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"example.org/wick/internal/hop/limits"
)

const MaxHandshakes = limits.Handshakes // for the tests outside the package

var (
	greedy = netip.MustParsePrefix("192.0.2.1/32")
	modest = netip.MustParsePrefix("192.0.2.2/32")
)

func TestAFullLobbyPutsOutTheGreediest(t *testing.T) {
	l := newLobby()
	early := l.enter(t.Context(), modest)
	var crowd []*visitor
	for range 2 * limits.Handshakes {
		crowd = append(crowd, l.enter(t.Context(), greedy))
	}
	if early.ctx.Err() != nil {
		t.Error("the modest address was put out")
	}
	// One address has all the room that nobody else wants.
	if kept := slices.IndexFunc(crowd, func(v *visitor) bool { return v.ctx.Err() == nil }); len(crowd)-kept != limits.Handshakes-1 {
		t.Errorf("the greedy address kept %d places", len(crowd)-kept)
	}
	for _, v := range append(crowd, early) {
		v.leave()
	}
	if len(l.visitors)+len(l.parties) > 0 {
		t.Error("the lobby remembers those who have left")
	}
}

func TestAddressesTakeTurnsAtAProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby()
		l.idle = 1
		first := l.enter(t.Context(), greedy)
		first.work()
		var served []netip.Prefix
		for _, origin := range slices.Insert(slices.Repeat([]netip.Prefix{greedy}, 100), 50, modest) {
			v := l.enter(t.Context(), origin)
			go func() {
				v.work()
				served = append(served, origin)
				v.leave()
			}()
		}
		synctest.Wait()
		first.leave()
		synctest.Wait()
		if place := slices.Index(served, modest); place > 1 || len(served) != 101 || l.idle != 1 {
			t.Errorf("the modest address had turn %d of %d, and %d processors are idle", place, len(served), l.idle)
		}
	})
}

// Newcomers arrive twice as fast as turns are given, and a peer takes ten turns to answer.
func TestAnOverrunLobbyFinishesWhatItBegins(t *testing.T) {
	const turns = 2 * limits.Handshakes
	l := newLobby()
	var begun []*visitor
	finished := 0
	for range turns {
		for range 2 {
			l.enter(t.Context(), greedy).state = visitorWaiting
		}
		v := l.next()
		if slices.Contains(begun, v) {
			finished++
			v.leave()
			continue
		}
		l.employ(v)
		begun = append(begun, v)
		if len(begun) > 10 {
			begun[len(begun)-11].state = visitorWaiting
		}
		v.state = visitorResting
	}
	if finished < turns/2-10 {
		t.Errorf("%d handshakes were begun, and %d finished", len(begun), finished)
	}
}
