package attack

import (
	"cmp"
	"context"
	"slices"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/rigs/sim"
)

var hoardAttack = Attack{
	Name: "hoard", Title: "the service hoards blocks, and lies about its stock",
	Stage: "the real source on a virtual clock, with forged replies, over a model of newsday's network", Run: runHoard,
}

// A liar is a service that keeps every block that it can, and says that it has spent them all.
type liar struct {
	w      *world
	every  float64 // between its lies, each of which costs two blocks
	hoard  []int   // the blocks' numbers
	next   supply.Number
	lies   uint64
	issued []float64 // when each block was made
}

func (w *world) startLying(every float64) *liar {
	l := &liar{w: w, every: every}
	w.onHeard = l.hear
	w.mint.onBlock = func() { l.issued = append(l.issued, w.now()) }
	return l
}

func (l *liar) hear(h *heard) {
	for i := range h.supply.Blocks {
		l.hoard = append(l.hoard, sim.Number(&h.supply.Blocks[i]))
	}
	l.next = max(l.next, h.supply.First+supply.Number(len(h.supply.Blocks)))
	if len(l.hoard) > 0 && !l.w.takenOver {
		l.w.takenOver = true
		l.lie()
	}
}

func (l *liar) lie() {
	const firstNumber = 1 << 32 // beyond any that the real intake has used
	l.lies++
	snapshot := supply.Snapshot{Capacity: limits.MaxCapacity, Spent: uint32(l.lies) * limits.MaxCapacity, Closed: span(0, l.next)}
	l.fire(2, l.w.keys.forge(firstNumber+l.lies, &snapshot, chatter(uint64(l.w.now()))...))
	l.w.at(l.w.now()+l.every, l.lie)
}

// chatter returns the nth of a run of data frames that are each news, and never add up to a piece.
// They keep the source in conversation, in which it supplies fastest.
func chatter(n uint64) []byte {
	const (
		dataFrame = 0
		streamID  = 1
		from      = 0 // a piece that is next in order is taken however many others wait
		need      = 2
		index     = 0
		size      = 1 << 10 // shorter symbols are ignored
	)
	checksum := uint64(uint32(n)) // so that each is of another piece
	return append(wire.AppendUints(nil, dataFrame, streamID, from, need*size, need, checksum, index), make([]byte, size)...)
}

// fire spends the newest blocks, whose credentials are surely live.
func (l *liar) fire(blocks int, message []byte) {
	for ; blocks > 0 && len(l.hoard) > 0; blocks-- {
		l.w.fire(l.hoard[len(l.hoard)-1], message)
		l.hoard = l.hoard[:len(l.hoard)-1]
	}
}

// densest returns the most of the times, which are in order, that lie within one window.
func densest(times []float64, window float64) (most float64) {
	from := 0
	for i, t := range times {
		for times[from] < t-window {
			from++
		}
		most = max(most, float64(i-from+1))
	}
	return most
}

func runHoard(ctx context.Context, s Setting) (findings []Finding, err error) {
	const (
		minute     = 60.0
		tenSeconds = 10.0
		topRate    = 80 // packets a second: far below the rates for uploads, which a service cannot bring about
		haste      = 39
	)
	long := float64(s.size(120, 3600))
	type haul struct{ minute, long, rate float64 }
	// best is the most that any of the liars got, whatever the time between its lies.
	best := func(t terms, seconds float64) (most haul) {
		gaps := []float64{0.1, 0.25, 0.5, 1, 2, 4}
		hauls, e := crowd(ctx, s.Seed, s.size(3, 4*len(gaps)), t, func(i int, w *world) haul {
			l := w.startLying(gaps[i%len(gaps)])
			for w.now() < settled+200 && !w.takenOver {
				w.runUntil(w.now() + 1)
			}
			w.runUntil(w.now() + seconds)
			return haul{densest(l.issued, minute), densest(l.issued, long), densest(w.up, tenSeconds) / tenSeconds}
		})
		err = cmp.Or(err, e)
		for _, h := range hauls {
			most = haul{max(most.minute, h.minute), max(most.long, h.long), max(most.rate, h.rate)}
		}
		return most
	}
	honest, e := crowd(ctx, s.Seed, s.size(3, 24), terms{}, func(_ int, w *world) haul {
		var issued []float64
		w.mint.onBlock = func() { issued = append(issued, w.now()) }
		w.runUntil(settled + long)
		return haul{densest(issued, minute), densest(issued, long), densest(w.up, tenSeconds) / tenSeconds}
	})
	if e != nil {
		return nil, e
	}
	usual := slices.MaxFunc(honest, func(a, b haul) int { return cmp.Compare(a.long, b.long) })
	stepped := best(terms{}, long)
	constant := best(terms{constant: true}, long)
	hasty := best(terms{haste: haste}, long)
	hastyConstant := best(terms{constant: true, haste: haste}, minute)

	const without = "the clock that the limits run on"
	return []Finding{
		Finding{What: "blocks issued in a minute", Unit: "blocks", Chance: usual.minute, Success: stepped.minute}.
			within(float64(cloak.Budget(duration(minute))), without, hasty.minute),
		Finding{What: "blocks issued in " + duration(long).String(), Unit: "blocks", Chance: usual.long, Success: stepped.long}.
			within(float64(cloak.Budget(duration(long))), without, hasty.long),
		Finding{What: "the source's rate over ten seconds", Unit: "packets/s", Chance: usual.rate, Success: stepped.rate}.
			within(topRate, without, hasty.rate),
		Finding{What: "the same, with constant pacing", Unit: "packets/s", Chance: 1 / limits.ConstantInterval.Seconds(), Success: constant.rate}.
			within(1/limits.ConstantInterval.Seconds()+1/tenSeconds, without, hastyConstant.rate),
	}, err
}
