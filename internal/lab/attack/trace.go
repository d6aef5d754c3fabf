package attack

import (
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"
)

// mostFollowed is enough messages to measure an entropy to a fifth of a bit.
const mostFollowed = 600

// trace returns the chance that a reply is each of the packets that came out on sources' links,
// given that it is one. Holds have no memory, so a packet that leaves a relay is equally likely to be
// any of those inside. This watcher is even told which packets a relay drops.
func (tr *traffic) trace(reply int) map[int32]float64 {
	chances := map[int32]float64{int32(reply): 1}
	from := tr.trips[reply].in[0]
	for layer := range layers {
		next := map[int32]float64{}
		for _, events := range tr.events[layer] {
			inside := 0.0
			for _, e := range events[sort.Search(len(events), func(i int) bool { return events[i].at >= from }):] {
				if e.at > from+longestTransit+1 {
					break
				} else if e.leaving == 0 {
					inside += chances[e.trip]
				} else if inside > negligible {
					next[e.trip] = inside / float64(e.leaving)
					inside -= next[e.trip]
				}
			}
		}
		chances = next
	}
	maps.DeleteFunc(chances, func(i int32, _ float64) bool { return tr.to[i] == nobody })
	total := 0.0
	for _, chance := range chances {
		total += chance
	}
	for i := range chances {
		chances[i] /= total
	}
	return chances
}

const negligible = 1e-9

// followOne traces one packet of each message, if it arrives. It returns the mean entropy of the
// guess at its source, and how often the best guess is right.
func (tr *traffic) followOne() (bits, named float64) {
	var entropies, hits []float64
	for _, volley := range tr.volleys {
		source := tr.to[volley[0]]
		if source == nobody || len(hits) == mostFollowed {
			continue
		}
		guess := map[int]float64{}
		entropy := 0.0
		best := 0.0
		for i, chance := range tr.trace(volley[0]) {
			guess[tr.to[i]] += chance
		}
		for _, p := range guess {
			entropy -= p * math.Log2(p)
			best = max(best, p)
		}
		entropies = append(entropies, entropy)
		hits = append(hits, float64(count(guess[source] == best)))
	}
	return mean(entropies), mean(hits)
}

// followCopies is followOne for all the copies of a message, of which one at least arrives. Their
// fates are not independent, so the watcher learns from half of the messages how to weigh them. The
// entropy is its mean surprise at the truth, on the other half.
func (tr *traffic) followCopies(copies int) (bits, named float64) {
	const decoys = 100 // wrong sources that it studies for each message
	var taught, unknown []sample
	var sizes []int
	rng := rand.New(rand.NewPCG(1, 1))
	volleys := slices.DeleteFunc(slices.Clone(tr.volleys), func(v []int) bool { return len(v) != copies })
	lineups := make([][]sample, min(len(volleys), mostFollowed))
	var tracing errgroup.Group
	tracing.SetLimit(runtime.GOMAXPROCS(0))
	for n := range lineups {
		tracing.Go(func() error {
			lineups[n] = tr.suspects(volleys[n])
			return nil
		})
	}
	_ = tracing.Wait() // none fails
	for n, suspects := range lineups {
		if !slices.ContainsFunc(suspects, func(s sample) bool { return s.sought }) {
			continue
		}
		if n%2 == 0 {
			unknown = append(unknown, suspects...)
			sizes = append(sizes, len(suspects))
			continue
		}
		for _, s := range suspects {
			if s.sought || rng.IntN(len(suspects)) < decoys {
				taught = append(taught, s)
			}
		}
	}
	if len(taught) == 0 {
		return math.NaN(), math.NaN()
	}
	var surprises, hits []float64
	scores := learn(taught, unknown)
	for _, size := range sizes {
		truth := scores[slices.IndexFunc(unknown, func(s sample) bool { return s.sought })]
		odds := 0.0
		ties := 0.0
		for _, score := range scores[:size] {
			odds += math.Exp(score - truth)
			ties += float64(count(score == truth))
		}
		surprises = append(surprises, math.Log2(odds))
		hits = append(hits, float64(count(truth == slices.Max(scores[:size])))/ties)
		scores = scores[size:]
		unknown = unknown[size:]
	}
	return mean(surprises), mean(hits)
}

// suspects returns what speaks for each source that any copy may have reached: the chances of each
// copy and of each of its packets, and how many packets it had at about that time.
func (tr *traffic) suspects(volley []int) (suspects []sample) {
	type evidence struct {
		byCopy   []float64
		byPacket map[int32]float64
	}
	var sent float64
	bySource := map[int]evidence{}
	truth := nobody
	for c, reply := range volley {
		if tr.trips[reply].hops == 0 {
			continue
		}
		sent = tr.trips[reply].in[0]
		truth = max(truth, tr.to[reply])
		for i, chance := range tr.trace(reply) {
			if _, ok := bySource[tr.to[i]]; !ok {
				bySource[tr.to[i]] = evidence{make([]float64, len(volley)), map[int32]float64{}}
			}
			e := bySource[tr.to[i]]
			e.byCopy[c] += chance
			e.byPacket[i] += chance
		}
	}
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		e := bySource[source]
		s := sample{sought: source == truth}
		packets := append(slices.Collect(maps.Values(e.byPacket)), make([]float64, len(volley)+1)...)
		slices.Sort(packets)
		for _, chance := range slices.Concat([]float64{mean(e.byCopy)}, slices.Sorted(slices.Values(e.byCopy)), packets[len(packets)-len(volley)-1:]) {
			s.features = append(s.features, small(int(-6*math.Log2(chance+negligible))))
		}
		for _, window := range [][2]float64{{-3, 0}, {-1, 0.2}, {0, 1}, {0, 2}, {0, 3}, {3, 6}} {
			times := tr.arrivals[source]
			s.features = append(s.features, small(sort.SearchFloat64s(times, sent+window[1])-sort.SearchFloat64s(times, sent+window[0])))
		}
		suspects = append(suspects, s)
	}
	return suspects
}
