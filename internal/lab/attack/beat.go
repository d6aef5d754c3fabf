package attack

// Here the service is honest in all that it sends. It only pings, and looks for a link that carries
// constant pacing: by a beat, or by its steady load. That says which addresses run Wick, and not whose
// session each has. But a list of suspects has one source on it.

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/network/mixnet"
)

// beatConfigs returns the sources under test, and after them idle default ones, which show what luck gives,
// and constant ones that have been given a beat.
func (p *pursuit) beatConfigs() []wick.Config {
	configs := p.configs(wick.Stepped)
	for i := subjects + fastSources; i < len(configs); i++ {
		dial := configs[i].DialContext
		configs[i].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			c, err := dial(ctx, network, address)
			return &beating{Conn: c}, err
		}
	}
	return configs
}

// A beating link gathers the pieces of a packet, and sends them with the pull that follows. Its way down still has no beat.
type beating struct {
	net.Conn

	mu       sync.Mutex
	pulls    int
	gathered []byte
}

func (b *beating) Write(p []byte) (int, error) {
	const (
		longestPull = 100
		opening     = 8 // short writes, after which the handshake is over
	)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gathered = append(b.gathered, p...)
	b.pulls += count(len(p) <= longestPull)
	if len(p) > longestPull && b.pulls > opening {
		return len(p), nil
	}
	_, err := b.Conn.Write(b.gathered)
	b.gathered = b.gathered[:0]
	return len(p), err
}

func (p *pursuit) beat() (findings []Finding) {
	// Every other home fills its own link for a second, a fiftieth of the time.
	p.town.bustle(p.spy, 500*time.Millisecond, false, func() int { return 1 })
	p.town.ping(p.spy)
	began := p.town.now()
	readings := p.readings(5)
	p.sleepUntil(began + 60*float64(slices.Max(readings)) + 1) // the search would disturb the sources' clocks
	for _, minutes := range readings {
		until := began + 60*float64(minutes)
		byBeat := p.single(fmt.Sprintf("by a beat, in %d minutes", minutes), func(home int) float64 { return p.town.beat(home, until) })
		if p.town.kbit == slowestKept*1000 && minutes >= 5 {
			byBeat[0] = byBeat[0].within(luckyShare, byBeat[0].Control.Without, byBeat[0].Control.Success)
		}
		byLoad := p.single(fmt.Sprintf("by a steady load, in %d minutes", minutes), func(home int) float64 { return p.town.load(home, until) })
		findings = slices.Concat(findings, byBeat, byLoad)
	}
	return findings
}

// single scores one source at a time against all the homes that run no Wick.
func (p *pursuit) single(how string, score func(home int) float64) []Finding {
	scores := make([]float64, homes)
	for i, home := range p.homes {
		scores[i] = score(home)
	}
	others := scores[len(p.all):]
	var named, ranks []float64
	for _, own := range scores[:len(p.all)] {
		ranks = append(ranks, auc([]float64{own}, others))
		named = append(named, float64(count(own > slices.Max(others))))
	}
	what := fmt.Sprintf("%d Mbit/s, %s: ", p.town.kbit/1000, how)
	control := func(all []float64) *Control { return &Control{"the pieces", mean(all[subjects+fastSources:])} }
	return []Finding{
		{What: what + p.Pacing + " sources named", Unit: "share", Chance: 1 / float64(len(others)+1), Success: mean(named[:subjects]), Control: control(named)},
		{What: what + "their rank", Unit: "AUC", Chance: 0.5, Success: mean(ranks[:subjects]), Control: control(ranks)},
		{What: what + "the rank of idle default ones", Unit: "AUC", Chance: 0.5, Success: mean(ranks[subjects:][:fastSources])},
	}
}

func (w *town) echoesUntil(home int, until float64) []echo {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.echoes[home]), func(e echo) bool { return e.at > until })
}

// load grows as a home's link is less often idle. It grants the service what the lab has and a real line
// has not: every home's idle delay is known exactly, and never drifts.
func (w *town) load(home int, until float64) float64 {
	var values []float64
	for _, e := range w.echoesUntil(home, until) {
		if e.took < queueLength*0.6 { // or the home's own traffic has filled the link
			values = append(values, -math.Exp(-e.took))
		}
	}
	return mean(values)
}

// beat returns by how many standard errors a home's echoes were late, in the worst part of each quarter
// second. It does not know the clock's phase, nor its rate to within 100 parts in a million, and tries them all.
func (w *town) beat(home int, until float64) (best float64) {
	echoes := w.echoesUntil(home, until)
	busy := float64(mixnet.PacketFrameSize) * 8 / (float64(w.kbit) / 4) // one packet's milliseconds on the uplink
	// A home's own traffic makes a few echoes very late, so the measure levels off.
	late := func(e echo) float64 { return -math.Exp(-e.took / busy) }
	var sum, squares float64
	values := make([]float64, len(echoes))
	for i, e := range echoes {
		values[i] = late(e)
		sum += values[i]
		squares += values[i] * values[i]
	}
	all := float64(len(echoes))
	average := sum / all
	deviation := math.Sqrt(squares/all - average*average)

	const bins = 1000
	period := mixnet.PadInterval.Seconds()
	width := int(min(busy, 100) / 1000 / period * bins)
	step := busy / 1000 / 2 / (until - echoes[0].at)
	for steps := -math.Ceil(100e-6 / step); steps*step <= 100e-6; steps++ {
		var n, excess [bins]float64
		for i, e := range echoes {
			_, phase := math.Modf(e.at * (1 + steps*step) / period)
			n[int(phase*bins)]++
			excess[int(phase*bins)] += values[i] - average
		}
		var inside, more float64
		for b := range bins + width {
			inside += n[b%bins]
			more += excess[b%bins]
			if b >= width {
				inside -= n[b-width]
				more -= excess[b-width]
				best = max(best, more/deviation/math.Sqrt(max(inside, 1)))
			}
		}
	}
	return best
}
