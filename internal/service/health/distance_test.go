package health

import (
	"testing"
	"time"
)

// scatter puts one node 30 ms from all the others, which are 80 ms from each other.
func (w *world) scatter(central *node) {
	w.trips = map[[2]*node]time.Duration{}
	for _, a := range w.nodes {
		for _, b := range w.others(a) {
			w.trips[[2]*node{a, b}] = 80 * time.Millisecond
			if a == central || b == central {
				w.trips[[2]*node{a, b}] = 30 * time.Millisecond
			}
		}
	}
	w.pass(2 * settleFor)
	w.expect(w.leader == central && w.moves == 1, "the central node leads")
}

func TestTheLeadStaysWhereItIsAmongNodesThatAreClose(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		w.pass(5 * time.Minute)
		w.expect(w.moves == 0, "the lead has not moved")
	})
}

func TestTheCentralNodeLeadsAgainOnlyOnceItHasSettled(t *testing.T) {
	eachWorld(t, func(w *world, other, central *node) {
		w.scatter(central)
		central.blocked = w.others(central)
		for _, n := range central.blocked {
			n.blocked = []*node{central}
		}
		w.leader = other // by an election
		w.pass(time.Minute)
		w.expect(w.moves == 1, "its last offer has not been taken up")
		w.mend()
		w.pass(settleFor - time.Second)
		w.expect(w.leader == other, "it has time to catch up")
		w.pass(offersWithin + 3*time.Second)
		w.expect(w.leader == central, "it leads again")
	})
}

func TestACentralNodeThatIsSlowNowAndThenDoesNotLead(t *testing.T) {
	eachWorld(t, func(w *world, _, central *node) {
		w.scatter(central)
		for range 5 {
			central.sync = 200 * time.Millisecond
			w.pass(time.Second)
			w.mend()
			w.pass(time.Minute)
		}
		w.expect(w.leader != central && w.moves == 2, "the lead has left it once")
		w.pass(unfitFor)
		w.expect(w.leader == central, "it leads again")
	})
}

func TestANodeThatAnswersLateIsNotTakenForCentral(t *testing.T) {
	eachWorld(t, func(w *world, _, starved *node) {
		starved.wait = 2 * leastWait
		w.trips = map[[2]*node]time.Duration{}
		for _, n := range w.others(starved) {
			w.trips[[2]*node{n, starved}] = 50 * time.Millisecond
		}
		w.pass(2 * settleFor)
		w.expect(w.moves == 0, "the lead has stayed")
	})
}

func TestABusyLeaderIsNotTakenForDistant(t *testing.T) {
	eachWorld(t, func(w *world, _, _ *node) {
		for range 60 {
			w.trips = map[[2]*node]time.Duration{}
			w.leader.wait = 2 * leastWait
			for _, n := range w.others(w.leader) {
				n.wait = leastWait / 2
				w.trips[[2]*node{w.leader, n}] = w.leader.wait
			}
			w.pass(time.Second)
		}
		w.expect(w.moves == 0, "the lead has stayed")
	})
}
