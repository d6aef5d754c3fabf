package attack

import (
	"math"
	"slices"

	"example.org/wick/internal/protocol/limits"
)

// This file is how the service and the watcher of watcher.go pair what each has seen.

// match scores every pairing of a session with a link. It returns the AUC of the true pairs against
// each session's false ones, and the share of sessions whose best score is their own link's.
func match(all []watched, score func(session, link int) float64) (area, named float64) {
	scores := make([]float64, len(all))
	for i := range all {
		for j := range all {
			scores[j] = score(i, j)
		}
		own := auc(scores[i:i+1], slices.Concat(scores[:i], scores[i+1:]))
		area += own
		named += float64(count(own == 1))
	}
	return area / float64(len(all)), named / float64(len(all))
}

// byTiming scores a pairing by how much likelier the service's packets are to have come from that
// link's, and gone to them, than from a link that sends evenly.
func byTiming(all []watched, frames func(*watched) (up, down []float64)) func(session, link int) float64 {
	const (
		grain = 0.05
		stray = 0.1
	)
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
	sent := make([][]float64, len(all))
	received := make([][]float64, len(all))
	for j := range all {
		up, down := frames(&all[j])
		sent[j] = evidence(up, 1, stray)
		received[j] = evidence(down, -1, network.ListedLoss)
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
	interval := limits.ConstantInterval.Seconds()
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
	first := packets[0]
	last := packets[len(packets)-1]
	cover := min(max(1-float64(last.number-first.number)*interval/(last.at-first.at), 0.002), 0.9)
	states := make([]float64, int(2*longestTransit/interval))
	var low, number int // the state that states[0] stands for, and the last packet's number
	for n, p := range packets {
		ceiling := int(math.Floor((p.at-phase)/interval)) - p.number // more cover, and it left after it arrived
		if n == 0 {
			low = ceiling - len(states)/2
			number = p.number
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
