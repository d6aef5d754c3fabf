package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// The phases of a reply's wait, in order. They follow the packet that completed it, and add up to the whole.
const (
	atEditor = iota // until the request that a desk accepted was made
	atDesk          // until the desk had saved it, or that packet left
	atIntake        // until that packet left: it was a later copy, a repair, or short of a block
	inHolds         // what its block asked of the three relays
	onLinks         // the rest of its way, with the relays' ticks and queues
	atSource        // until the source had saved it
	phaseCount
)

var phaseNames = [phaseCount]string{"editor", "desk", "copies", "holds", "links", "source"}

type phases [phaseCount]moment

func (p phases) whole() (sum moment) {
	for _, part := range p {
		sum += part
	}
	return sum
}

// A Phase describes one part of the waits of all the replies that arrived.
type Phase struct {
	P50     Figure `json:"p50"`
	P90     Figure `json:"p90"`
	P99     Figure `json:"p99"`
	Mean    Figure `json:"mean"`
	Slowest Figure `json:"slowest"` // the mean over the hundredth of replies whose whole wait was longest
}

// splitWaits leaves out a reply that never arrived, or that the record has no packet for.
func (l *ledger) splitWaits(replies []*message) (all []phases) {
	for _, m := range replies {
		last, found := l.lastPacket(m)
		if !found {
			continue
		}
		at := m.since
		stretch := func(until moment) moment {
			from := at
			at = max(at, min(until, m.until))
			return at - from
		}
		var p phases
		p[atEditor] = stretch(min(m.asked, last.spent))
		p[atDesk] = stretch(min(m.taken, last.spent))
		p[atIntake] = stretch(last.spent)
		p[inHolds] = stretch(last.spent + last.holds)
		p[onLinks] = stretch(last.opened)
		p[atSource] = stretch(m.until)
		all = append(all, p)
	}
	return all
}

func describePhases(all []phases) map[string]Phase {
	slices.SortFunc(all, func(a, b phases) int { return cmp.Compare(b.whole(), a.whole()) })
	slowest := (len(all) + 99) / 100
	described := map[string]Phase{}
	for phase, name := range phaseNames {
		parts := make([]float64, len(all))
		for i, p := range all {
			parts[i] = p[phase].seconds()
		}
		p := Phase{Mean: mean(parts), Slowest: mean(parts[:slowest])}
		p.P50 = quantile(parts, 0.5)
		p.P90 = quantile(parts, 0.9)
		p.P99 = quantile(parts, 0.99)
		described[name] = p
	}
	return described
}

func mean(values []float64) Figure {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return ratio(sum, float64(len(values)))
}

func (r *Report) phasesRow(name string, of func(Phase) Figure) Row {
	var parts []string
	for _, phase := range phaseNames {
		parts = append(parts, fmt.Sprintf("%s %.3f", phase, of(r.Phases[phase])))
	}
	return Row{name, strings.Join(parts, ", ")}
}
