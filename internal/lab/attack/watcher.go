package attack

import (
	"cmp"
	"context"
	"math"
	"slices"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/rigs/sim"
)

var watcherAttack = Attack{
	Name: "watcher", Title: "the service and a watcher of sources' links match sessions to sources",
	Stage: virtualStage, Run: runWatcher,
}

// watchAUC allows for the luck of the draw, in the short form too.
const watchAUC = 0.6

// A watched session is what each of the two saw of it. The attack is to pair the halves.
type watched struct {
	heard               []sighting
	replied             []float64
	up, down, delivered []float64
	waits               []float64
	uploaded            int
}

// A script is what the service and the source do while they are watched.
type script func(w *world, end float64) (written []float64)

func sayNothing(*world, float64) []float64 { return nil }

func chatting(w *world, end float64) []float64 {
	w.converse(stream.Source, 1.0/60, end)
	return w.converse(stream.Intake, 1.0/60, end)
}

// bursting has the service fire most of a stock at once, at times of its own choosing.
func bursting(w *world, end float64) []float64 {
	for at := w.now() + 20*w.Rand.Float64(); at < end; at += 10 + 20*w.Rand.Float64() {
		for i := range 8 {
			w.write(stream.Intake, at+float64(i)/100, 3000)
		}
	}
	return nil
}

// sending has the source upload a document, which gives it something for every slot.
func sending(w *world, end float64) []float64 {
	w.upload(min(int(end-w.now())*12<<10, 4<<20))
	return nil
}

// A vigil is one run of the attack. It keeps the first error, after which its figures mean nothing.
type vigil struct {
	Setting
	sessions int
	seconds  float64
	err      error
}

func runWatcher(ctx context.Context, s Setting) ([]Finding, error) {
	v := &vigil{Setting: s, sessions: s.size(160, 400), seconds: float64(s.size(60, 600))}
	findings := v.matchByTiming(ctx, "firing bursts", bursting)
	if !s.Short {
		findings = slices.Concat(findings,
			v.matchByTiming(ctx, "passively, chatting sessions", chatting),
			v.matchByTiming(ctx, "passively, silent sessions", sayNothing))
	}
	findings = append(findings, v.matchUploads(ctx)...)
	findings = append(findings, v.nameGateway(ctx, "one stock fired at once", 0))
	if !s.Short {
		findings = append(findings, v.nameGateway(ctx, "a minute's hoard", 60))
		findings = slices.Concat(findings, v.cost(ctx, "default", terms{}), v.cost(ctx, "constant", terms{constant: true}))
	}
	return findings, v.err
}

func (v *vigil) watch(ctx context.Context, t terms, sessions int, play script) []watched {
	seen, err := crowd(ctx, v.Seed, sessions, t, func(_ int, w *world) watched { return w.watch(play, settled+v.seconds) })
	v.err = cmp.Or(v.err, err)
	if v.err != nil {
		return nil
	}
	return seen
}

func (v *vigil) matchByTiming(ctx context.Context, name string, play script) []Finding {
	links := func(l *watched) (up, down []float64) { return l.up, l.down }
	gateways := func(l *watched) (up, down []float64) { return nil, l.delivered }
	stepped := v.watch(ctx, terms{}, v.size(20, v.sessions), play)
	constant := v.watch(ctx, terms{constant: true}, v.sessions, play)
	open, named := match(stepped, byTiming(stepped, links))
	hidden, _ := match(constant, byTiming(constant, links))
	betrayed, _ := match(constant, byTiming(constant, gateways))
	return []Finding{
		{What: name + ": default pacing", Unit: "AUC", Chance: 0.5, Success: open},
		{What: name + ": default pacing, named outright", Unit: "share", Chance: 1 / float64(len(stepped)), Success: named},
		Finding{What: name + ": constant pacing", Unit: "AUC", Chance: 0.5, Success: hidden}.within(watchAUC, "constant pacing", open),
		{What: name + ": constant pacing, with the source's gateways", Unit: "AUC", Chance: 0.5, Success: betrayed},
	}
}

func (v *vigil) matchUploads(ctx context.Context) []Finding {
	steady := v.watch(ctx, terms{constant: true}, v.sessions, sending)
	eager := v.watch(ctx, terms{constant: true, eager: true, unshifted: true}, v.sessions/2, sending)
	hidden, _ := match(steady, byPhase(steady))
	open, _ := match(eager, byPhase(eager))
	var speeds []float64
	for _, l := range steady {
		speeds = append(speeds, float64(l.uploaded)/1024/v.seconds)
	}
	return []Finding{
		Finding{What: "during an upload, by the phase of its clock: constant pacing", Unit: "AUC", Chance: 0.5, Success: hidden}.
			within(watchAUC, "the gateways' secret delay, or slots left to cover at random", open),
		{What: "cost of constant pacing: an upload's speed", Unit: "KiB/s", Success: mean(speeds)},
	}
}

func (v *vigil) nameGateway(ctx context.Context, with string, hoarding float64) Finding {
	found, err := crowd(ctx, v.Seed, v.size(20, 400), terms{}, func(_ int, w *world) float64 { return w.fireAtRelay(hoarding) })
	v.err = cmp.Or(v.err, err)
	return Finding{What: "with a last-layer relay: " + with + " names a gateway", Unit: "share", Chance: 2.0 / gatewayCount, Success: mean(found)}
}

func (v *vigil) cost(ctx context.Context, pacing string, t terms) []Finding {
	var waits, up []float64
	for _, l := range v.watch(ctx, t, 2000, chatting) {
		waits = append(waits, l.waits...)
		up = append(up, float64(len(l.up))/v.seconds)
	}
	of := "cost of " + pacing + " pacing: "
	return []Finding{
		{What: of + "median reply wait", Unit: "s", Success: quantile(waits, 0.5)},
		{What: of + "p99 reply wait", Unit: "s", Success: quantile(waits, 0.99)},
		{What: of + "a chatting source sends", Unit: "packets/s", Success: mean(up)},
	}
}

// watch runs a script until end. A constant source's padding is the model's own, and even by
// construction: it is the attack steady that tests a real gateway's.
func (w *world) watch(play script, end float64) (seen watched) {
	written := play(w, end)
	read := 0
	w.onRead = func(to stream.Side, bytes int) {
		seen.uploaded += bytes * count(to == stream.Intake && w.now() <= end)
		read += bytes * count(to == stream.Source)
		for ; len(written) > 0 && read >= messageSize; read -= messageSize {
			seen.waits = append(seen.waits, w.now()-written[0])
			written = written[1:]
		}
	}
	w.heard = nil
	w.runUntil(end)
	seen.heard = w.heard
	seen.replied = w.replied
	seen.up = w.up
	seen.down = w.down
	seen.delivered = w.delivered
	for _, g := range w.gateways {
		for at := settled + math.Mod(g.tick, padInterval); w.constant && at < end; at += padInterval {
			seen.down = append(seen.down, at)
		}
	}
	w.runUntil(end + 60) // for the last waits
	return seen
}

// fireAtRelay has the service fire one stock, or what it can hoard in so many seconds, all at once.
// A relay of the last layer counts what it passes to each gateway, amid newsday's other replies. The
// result is 1 if the likeliest gateway is one of the source's.
func (w *world) fireAtRelay(hoarding float64) float64 {
	const (
		others = 3000.0 / layerWidth / gatewayCount // packets a second from one relay to one gateway
		stock  = 64
	)
	l := w.startLying(0.5)
	for w.now() < settled+400 && len(l.hoard) < stock {
		w.runUntil(w.now() + 0.1)
	}
	w.runUntil(w.now() + hoarding)
	blocks := len(l.hoard)
	if hoarding == 0 {
		blocks = stock
	}
	var scores [gatewayCount]float64
	firedAt := w.now()
	expected := float64(blocks) / layerWidth / 2 * math.Pow(1-hopLoss, layers)
	see := func(gateway int, at float64) {
		scores[gateway] += math.Log1p(expected * transitDensity(at-firedAt) / others)
	}
	w.watchLayers(func(t trip) {
		if t.hops == layers && sim.Place(t.path[layers-1].Ref) == 0 {
			see(sim.Place(t.path[gatewayTier].Ref), t.out[layers-1]+linkDelay)
		}
	})
	l.fire(blocks, w.keys.forge(0, new(supply.Snapshot)))
	for gateway := range scores {
		for at := w.Rand.ExpFloat64() / others; at < longestTransit; at += w.Rand.ExpFloat64() / others {
			see(gateway, firedAt+at)
		}
	}
	guess := slices.Index(scores[:], slices.Max(scores[:]))
	return float64(count(guess == w.Own[0].Place || guess == w.Own[1].Place))
}
