package attack

import (
	"cmp"
	"context"
	"math"
	"slices"

	"example.org/wick/internal/session"
	"example.org/wick/internal/stream"
	"example.org/wick/internal/supply"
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
	for at := w.now + 20*w.rand.Float64(); at < end; at += 10 + 20*w.rand.Float64() {
		for i := range 8 {
			w.write(stream.Intake, at+float64(i)/100, 3000)
		}
	}
	return nil
}

// sending has the source upload a document, which gives it something for every slot.
func sending(w *world, end float64) []float64 {
	w.upload(min(int(end-w.now)*12<<10, 4<<20))
	return nil
}

func runWatcher(ctx context.Context, s Setting) (findings []Finding, err error) {
	sessions, seconds := s.size(160, 400), float64(s.size(60, 600))
	watch := func(t terms, n int, play script) []watched {
		seen, e := crowd(ctx, s.Seed, n, t, func(_ int, w *world) watched { return w.watch(play, settled+seconds) })
		if err = cmp.Or(err, e); err != nil {
			return nil
		}
		return seen
	}
	links := func(l *watched) (up, down []float64) { return l.up, l.down }
	scripts := []struct {
		name string
		play script
	}{{"firing bursts", bursting}, {"passively, chatting sessions", chatting}, {"passively, silent sessions", sayNothing}}
	for _, script := range scripts[:s.size(1, len(scripts))] {
		stepped, constant := watch(terms{}, s.size(20, sessions), script.play), watch(terms{constant: true}, sessions, script.play)
		open, named := match(stepped, byTiming(stepped, links))
		hidden, _ := match(constant, byTiming(constant, links))
		gateway, _ := match(constant, byTiming(constant, func(l *watched) (up, down []float64) { return nil, l.delivered }))
		findings = append(findings,
			Finding{What: script.name + ": default pacing", Unit: "AUC", Chance: 0.5, Success: open},
			Finding{What: script.name + ": default pacing, named outright", Unit: "share", Chance: 1 / float64(len(stepped)), Success: named},
			Finding{What: script.name + ": constant pacing", Unit: "AUC", Chance: 0.5, Success: hidden}.within(watchAUC, "constant pacing", open),
			Finding{What: script.name + ": constant pacing, with the source's gateways", Unit: "AUC", Chance: 0.5, Success: gateway})
	}

	steady, eager := watch(terms{constant: true}, sessions, sending), watch(terms{constant: true, eager: true}, sessions/2, sending)
	hidden, _ := match(steady, byPhase(steady))
	open, _ := match(eager, byPhase(eager))
	findings = append(findings, Finding{What: "during an upload, by the phase of its clock: constant pacing", Unit: "AUC", Chance: 0.5, Success: hidden}.
		within(watchAUC, "slots left to cover at random", open))

	if !s.Short {
		var speeds []float64
		for _, l := range steady {
			speeds = append(speeds, float64(l.uploaded)/1024/seconds)
		}
		findings = append(findings, Finding{What: "cost of constant pacing: an upload's speed", Unit: "KiB/s", Success: mean(speeds)})
	}
	for _, pacing := range []string{"default", "constant"}[:s.size(0, 2)] {
		var waits, up []float64
		for _, l := range watch(terms{constant: pacing == "constant"}, 2000, chatting) {
			waits, up = append(waits, l.waits...), append(up, float64(len(l.up))/seconds)
		}
		findings = append(findings,
			Finding{What: "cost of " + pacing + " pacing: median reply wait", Unit: "s", Success: quantile(waits, 0.5)},
			Finding{What: "cost of " + pacing + " pacing: p99 reply wait", Unit: "s", Success: quantile(waits, 0.99)},
			Finding{What: "cost of " + pacing + " pacing: a chatting source sends", Unit: "packets/s", Success: mean(up)})
	}

	for _, hoarding := range []float64{0, 60}[:s.size(1, 2)] {
		found, e := crowd(ctx, s.Seed, s.size(20, 400), terms{}, func(_ int, w *world) float64 { return w.fireAtRelay(hoarding) })
		what := "with a last-layer relay: one stock fired at once names a gateway"
		if err = cmp.Or(err, e); hoarding > 0 {
			what = "with a last-layer relay: a minute's hoard names a gateway"
		}
		findings = append(findings, Finding{What: what, Unit: "share", Chance: 2.0 / gatewayCount, Success: mean(found)})
	}
	return findings, err
}

func (w *world) watch(play script, end float64) (seen watched) {
	written, read := play(w, end), 0
	w.onRead = func(to stream.Side, bytes int) {
		seen.uploaded += bytes * count(to == stream.Intake && w.now <= end)
		for read += bytes * count(to == stream.Source); len(written) > 0 && read >= messageSize; read -= messageSize {
			seen.waits, written = append(seen.waits, w.now-written[0]), written[1:]
		}
	}
	w.heard = nil
	w.runUntil(end)
	seen.heard, seen.replied, seen.up, seen.down, seen.delivered = w.heard, w.replied, w.up, w.down, w.delivered
	for _, g := range w.gateways {
		for at := settled + math.Mod(g.tick, padInterval); w.constant && at < end; at += padInterval {
			seen.down = append(seen.down, at)
		}
	}
	w.runUntil(end + 60) // for the last waits
	return seen
}

// match scores every pairing of a session with a link. It returns the AUC of the true pairs against
// each session's false ones, and the share of sessions whose best score is their own link's.
func match(all []watched, score func(session, link int) float64) (area, named float64) {
	scores := make([]float64, len(all))
	for i := range all {
		for j := range all {
			scores[j] = score(i, j)
		}
		own := auc(scores[i:i+1], slices.Concat(scores[:i], scores[i+1:]))
		area, named = area+own, named+float64(count(own == 1))
	}
	return area / float64(len(all)), named / float64(len(all))
}

// byTiming scores a pairing by how much likelier the service's packets are to have come from that
// link's, and gone to them, than from a link that sends evenly.
func byTiming(all []watched, frames func(*watched) (up, down []float64)) func(session, link int) float64 {
	const grain, stray = 0.05, 0.1
	last := settled
	for _, l := range all {
		last = max(last, slices.Max(l.up))
	}
	bin := func(t float64) int { return int((min(max(t, settled), last) - settled) / grain) }
	var kernel []float64
	for t := grain / 2; t < longestTransit; t += grain {
		kernel = append(kernel, transitDensity(t))
	}
	// evidence is the log likelihood ratio of a packet at the service, at each time.
	evidence := func(times []float64, direction int, unseen float64) []float64 {
		ratios := make([]float64, bin(last)+1)
		for _, t := range times {
			for k, density := range kernel {
				if i := bin(t) + direction*k; i >= 0 && i < len(ratios) {
					ratios[i] += density * (last - settled) / float64(len(times))
				}
			}
		}
		for i, r := range ratios {
			ratios[i] = math.Log(unseen + (1-unseen)*r)
		}
		return ratios
	}
	sent, received := make([][]float64, len(all)), make([][]float64, len(all))
	for j := range all {
		up, down := frames(&all[j])
		sent[j], received[j] = evidence(up, 1, stray), evidence(down, -1, wholeView.Loss())
	}
	return func(i, j int) (score float64) {
		for _, s := range all[i].heard {
			score += sent[j][bin(s.at)]
		}
		for _, t := range all[i].replied {
			score += received[j][bin(t)]
		}
		return score
	}
}

// byPhase scores a pairing by the likelihood that the session's packets left on the ticks of that
// link's clock. Packets are numbered, so a run with no cover in it averages their holds away.
func byPhase(all []watched) func(session, link int) float64 {
	const phases = 25
	interval := session.ConstantInterval.Seconds()
	likelihoods := make([][phases]float64, len(all))
	for i, s := range all {
		packets := slices.DeleteFunc(slices.Clone(s.heard), func(s sighting) bool { return s.knock })
		slices.SortFunc(packets, func(a, b sighting) int { return a.number - b.number })
		for p := range phases * count(len(packets) > 1) {
			likelihoods[i][p] = phaseLikelihood(packets, (float64(p)+0.5)*interval/phases, interval)
		}
	}
	return func(i, j int) float64 { return likelihoods[i][int(math.Mod(all[j].up[0], interval)/interval*phases)] }
}

// phaseLikelihood runs a hidden Markov model over packets in the order of their numbers. Its state
// is how many slots have gone to cover so far, which the service cannot see.
func phaseLikelihood(packets []sighting, phase, interval float64) (sum float64) {
	first, last := packets[0], packets[len(packets)-1]
	cover := min(max(1-float64(last.number-first.number)*interval/(last.at-first.at), 0.002), 0.9)
	states := make([]float64, int(2*longestTransit/interval))
	var low, number int // the state that states[0] stands for, and the last packet's number
	for n, p := range packets {
		ceiling := int(math.Floor((p.at-phase)/interval)) - p.number // more cover, and it left after it arrived
		if n == 0 {
			low, number = ceiling-len(states)/2, p.number
		}
		if shift := min(ceiling+1-len(states)-low, len(states)); shift > 0 {
			clear(states[copy(states, states[shift:]):])
			low = ceiling + 1 - len(states)
		}
		for ; number < p.number; number++ {
			carried := 0.0
			for k := range states {
				carried = states[k] + carried*cover
				states[k] = carried * (1 - cover)
			}
		}
		total := 0.0
		for k := range states {
			const surprise = 1e-9 // lets the model start, and recover from a long pause
			states[k] = (states[k] + surprise) * (surprise + transitDensity(p.at-phase-float64(p.number+low+k)*interval))
			total += states[k]
		}
		for k := range states {
			states[k] /= total
		}
		sum += math.Log(total)
	}
	return sum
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
	for w.now < settled+400 && len(l.hoard) < stock {
		w.runUntil(w.now + 0.1)
	}
	w.runUntil(w.now + hoarding)
	blocks := len(l.hoard)
	if hoarding == 0 {
		blocks = stock
	}
	var scores [gatewayCount]float64
	firedAt, expected := w.now, float64(blocks)/layerWidth/2*math.Pow(1-hopLoss, layers)
	see := func(gateway int, at float64) {
		scores[gateway] += math.Log1p(expected * transitDensity(at-firedAt) / others)
	}
	w.onTrip = func(t trip) {
		if t.hops == layers && place(t.path[layers-1].Ref) == 0 {
			see(place(t.path[gatewayTier].Ref), t.out[layers-1]+1.5*linkDelay)
		}
	}
	l.fire(blocks, w.keys.forge(0, new(supply.Snapshot)))
	for gateway := range scores {
		for at := w.rand.ExpFloat64() / others; at < longestTransit; at += w.rand.ExpFloat64() / others {
			see(gateway, firedAt+at)
		}
	}
	guess := ref(gatewayTier, slices.Index(scores[:], slices.Max(scores[:])))
	return float64(count(guess == w.gateways[0].ref || guess == w.gateways[1].ref))
}
