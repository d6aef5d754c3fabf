package attack

import (
	"cmp"
	"context"
	"math"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/sim"
)

var phaseAttack = Attack{
	Name: "phase", Title: "the service and a watcher of links match constant sources by when their clocks tick",
	Stage: virtualStage, Run: runPhase,
}

// A service that keeps a source's queue at a gateway full can number the source's slots: one reply
// gets through in each, and acknowledgements count them. With the slots numbered, it averages the
// holds away. Here it is simply told the numbers, which is the most that any such trick could give.
type slotCounter struct {
	first    float64   // when slot 0 was; not for the service to use but to number slots
	up, down []float64 // estimates of that time, but for a constant: one from each packet, and one from each reply
}

// sent takes a packet that left in the slot at one time, and reached the service at another.
func (c *slotCounter) sent(left, arrived float64) {
	slot := math.Round((left - c.first) / padInterval)
	c.up = append(c.up, arrived-slot*padInterval)
}

// queued takes a reply that the service fired at one time, and that was ready to be pulled at
// another. It is told the first slot that could take the reply, as if it had fired no others.
func (c *slotCounter) queued(fired, ready float64) {
	slot := math.Ceil((ready - pullLag - c.first) / padInterval)
	c.down = append(c.down, fired-slot*padInterval)
}

// A timed session is the service's two estimates of when its clock ticks, and what the watcher saw.
type timed struct{ up, down, seen float64 }

// timeClock has the service send a message every two seconds or so, and the source answer it, for so long.
func (w *world) timeClock(seconds float64) timed {
	c := &slotCounter{first: w.cloak.NextSlot().Sub(sim.Genesis).Seconds()}
	up, _ := w.hello.Delays()
	w.OnTrip = func(t sim.Trip) {
		if !t.Reply && !t.Cover && t.Arrives() {
			c.sent(w.now(), w.now()+(t.Transit+up).Seconds())
		}
	}
	w.onQueued = c.queued
	var write func()
	write = func() {
		w.write(stream.Intake, w.now(), 10)
		w.write(stream.Source, w.now(), 10)
		w.at(w.now()+1+w.Rand.ExpFloat64(), write)
	}
	write()
	w.runUntil(w.now() + seconds)
	return timed{up: mean(c.up), down: mean(c.down), seen: w.up[0]}
}

// matchPhases returns the AUC of pairing sessions with links by an estimate. The attacker learns
// the estimate's usual error from the first half of the sessions, which stand for sources of its own.
func matchPhases(all []timed, estimate func(timed) float64) float64 {
	angle := func(session, link timed) float64 { return 2 * math.Pi * (estimate(session) - link.seen) / padInterval }
	own := all[:len(all)/2]
	sought := all[len(all)/2:]
	var sin, cos float64
	for _, c := range own {
		sin += math.Sin(angle(c, c))
		cos += math.Cos(angle(c, c))
	}
	usual := math.Atan2(sin, cos)
	area, _ := match(make([]watched, len(sought)), func(i, j int) float64 { return math.Cos(angle(sought[i], sought[j]) - usual) })
	return area
}

func runPhase(ctx context.Context, s Setting) ([]Finding, error) {
	seconds := float64(s.size(200, 3600))
	var err error
	// areas returns the AUCs of the estimates from packets going up, and from replies going down.
	areas := func(t terms, sessions int) (up, down float64) {
		all, e := crowd(ctx, s.Seed, sessions, t, func(_ int, w *world) timed { return w.timeClock(seconds) })
		err = cmp.Or(err, e)
		return matchPhases(all, func(c timed) float64 { return c.up }), matchPhases(all, func(c timed) float64 { return c.down })
	}
	up, down := areas(terms{constant: true}, s.size(320, 800))
	openUp, openDown := areas(terms{constant: true, unshifted: true}, s.size(80, 200))
	const without = "the gateways' secret delay"
	after := " after " + duration(seconds).String()
	return []Finding{
		Finding{What: "by its packets," + after, Unit: "AUC", Chance: 0.5, Success: up}.within(watchAUC, without, openUp),
		Finding{What: "by its replies," + after, Unit: "AUC", Chance: 0.5, Success: down}.within(watchAUC, without, openDown),
	}, err
}
